package server

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// A tokenSalt is "SEQUENCE.RANDOM". It is empty before the first rotation, and has no sequence if release 36b45491
// chose it.
type tokenSalt string

func (s tokenSalt) parseSequence() int64 {
	text, _, _ := strings.Cut(string(s), ".")
	sequence, _ := strconv.ParseInt(text, 10, 64)
	return sequence
}

func (s tokenSalt) generateSuccessor() tokenSalt {
	return tokenSalt(fmt.Sprint(max(s.parseSequence()+1, time.Now().UnixNano()), ".", rand.Text()))
}

// savedSalt is the work store's copy of the salt, which outlasts a loss or a rollback of the replicated state.
type savedSalt struct {
	workStoreURL string
	// A salt in cached needs no refresh while there is a leader, because the replicated state has each later rotation.
	cached    atomic.Pointer[tokenSalt]
	refreshes singleflight.Group
}

// saltRefreshTimeout keeps a hung directory from blocking every request that has a token.
const saltRefreshTimeout = 2 * time.Second

func (s *savedSalt) readSalt(ctx context.Context) (tokenSalt, error) {
	if salt := s.cached.Load(); salt != nil {
		return *salt, nil
	}
	return s.loadSalt(ctx)
}

// openWorkStore fails for a directory without an identity, which may be the mount point of one that has a salt.
func (s *savedSalt) openWorkStore(ctx context.Context) (store.Store, error) {
	work, err := backend.Open(ctx, s.workStoreURL, store.Options{})
	if err != nil {
		return nil, err
	}
	return workstore.PinCurrent(ctx, work, s.workStoreURL)
}

// refreshSalt is loadSalt with one read for all concurrent callers, and with saltRefreshTimeout.
func (s *savedSalt) refreshSalt(ctx context.Context) (tokenSalt, error) {
	select {
	case result := <-s.refreshes.DoChan("", func() (any, error) { return s.loadSalt(context.WithoutCancel(ctx)) }):
		return result.Val.(tokenSalt), result.Err
	case <-time.After(saltRefreshTimeout):
		return "", context.DeadlineExceeded
	}
}

// loadSalt keeps a newer salt in cached, so that an emptied work store undoes no rotation.
func (s *savedSalt) loadSalt(ctx context.Context) (tokenSalt, error) {
	work, err := s.openWorkStore(ctx)
	if err != nil {
		return "", err
	}
	defer work.Close()
	content, err := work.ReadMetadata(ctx, tokenSaltKey)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return "", err
	}
	for salt := tokenSalt(content); ; {
		previous := s.cached.Load()
		if previous != nil && !salt.isNewer(*previous) {
			return *previous, nil
		}
		if s.cached.CompareAndSwap(previous, &salt) {
			return salt, nil
		}
	}
}

// writeSalt stores salt with write, which is store.Store's WriteMetadata or CreateMetadata.
func (s *savedSalt) writeSalt(
	ctx context.Context,
	salt tokenSalt,
	write func(store.Store, context.Context, string, []byte) error,
) error {
	work, err := s.openWorkStore(ctx)
	if err != nil {
		return err
	}
	defer work.Close()
	return write(work, ctx, tokenSaltKey, []byte(salt))
}

// A SharedSalt carries a rotation of the read token between the work stores of one cluster.
type SharedSalt struct{ salt tokenSalt }

func (s tokenSalt) isNewer(other tokenSalt) bool {
	return s != "" && other == "" || s.parseSequence() > other.parseSequence()
}

// ReadNewestSalt returns, also with an error, the newest salt of the readable work stores.
func ReadNewestSalt(ctx context.Context, workStoreURLs []string) (newest SharedSalt, err error) {
	for _, url := range workStoreURLs {
		salt, readErr := (&savedSalt{workStoreURL: url}).readSalt(ctx)
		if err = errors.Join(err, readErr); salt.isNewer(newest.salt) {
			newest.salt = salt
		}
	}
	return newest, err
}

// IsInitial reports whether s precedes the first rotation.
func (s SharedSalt) IsInitial() bool { return s.salt == "" }

// Rotate returns a salt that revokes the token of s.
func (s SharedSalt) Rotate() SharedSalt { return SharedSalt{s.salt.generateSuccessor()} }

// SaveIfNewer writes s to a work store that no coordinator is using, unless that has a later rotation.
func (s SharedSalt) SaveIfNewer(ctx context.Context, workStoreURL string) error {
	saved := &savedSalt{workStoreURL: workStoreURL}
	present, err := saved.readSalt(ctx)
	if err != nil || !s.salt.isNewer(present) {
		return err
	}
	return saved.writeSalt(ctx, s.salt, store.Store.WriteMetadata)
}
