package workstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ErrIdentityChanged means that a pinned directory has another identity than when it was pinned.
var ErrIdentityChanged = errors.New("the identity of the work store has changed while it was in use")

// IsBareDirectory reports whether url names a directory that has no identity file now.
func IsBareDirectory(url string) bool {
	directory, isDirectory := storeurl.GetDirectory(url)
	if !isDirectory {
		return false
	}
	_, err := os.Stat(filepath.Join(directory, store.MetadataDirectory, IdentityName))
	return errors.Is(err, fs.ErrNotExist)
}

// NewRootCheck returns the store.Options.RootCheck with which a gateway opens the work store at url. It accepts the
// first identity that it finds, and those that replace it. Its errors are transient, so a missing mount is an outage.
func NewRootCheck(url string) *store.RootCheck {
	var mutex sync.Mutex
	var accepted Identity
	var acceptedContent string
	return &store.RootCheck{Name: IdentityName, CheckContent: func(content []byte, isFound bool) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isFound && acceptedContent != "" && string(content) == acceptedContent {
			return nil
		}
		present, err := parseIdentityFile(url, content, isFound)
		if err != nil {
			return err
		}
		if err = present.CheckAgainst(accepted, url); err == nil {
			accepted, acceptedContent = present, string(content)
		}
		return err
	}}
}

// Pin returns a store that replaces work, the store at url. While a directory lacks the identity expected, each call
// passes the cause to reportMismatch, and returns store.ErrOutage without a retry. A bucket cannot be unmounted, so it
// is returned as it is. After an error, work is closed.
func Pin(
	ctx context.Context, work store.Store, url string, expected Identity, reportMismatch func(error),
) (store.Store, error) {
	if _, isDirectory := storeurl.GetDirectory(url); !isDirectory {
		return work, nil
	}
	if err := work.Close(); err != nil {
		return nil, err
	}
	checkContent := func(content []byte, isFound bool) error {
		present, err := parseIdentityFile(url, content, isFound)
		if err == nil && present != expected {
			err = ErrIdentityChanged
		}
		if err == nil {
			return nil
		}
		reportMismatch(err)
		return fmt.Errorf("%w: %w", store.ErrOutage, err)
	}
	return backend.Open(ctx, url,
		store.Options{RootCheck: &store.RootCheck{Name: IdentityName, CheckContent: checkContent}})
}

// PinCurrent is Pin with the identity that a directory has now. It returns ErrNoIdentity if that has none.
func PinCurrent(ctx context.Context, work store.Store, url string) (store.Store, error) {
	if _, isDirectory := storeurl.GetDirectory(url); !isDirectory {
		return work, nil
	}
	current, err := ReadIdentity(ctx, work, url)
	if err != nil {
		return nil, errors.Join(err, work.Close())
	}
	return Pin(ctx, work, url, current, func(error) {})
}
