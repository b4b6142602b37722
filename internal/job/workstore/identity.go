// Package workstore manages the identity file that distinguishes a work store from any other directory or prefix,
// such as a mount point without its mount. See journal/work-store-identity.md.
package workstore

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// IdentityName is the metadata file that holds an Identity.
const IdentityName = "work-store.json"

const identityVersion = 1

var (
	// ErrNoIdentity means that a location lacks the identity file.
	ErrNoIdentity = errors.New("no work store identity")
	// ErrOtherIdentity means that a location is not the work store that the coordinators have recorded.
	ErrOtherIdentity = errors.New("another work store identity")

	errCorruptIdentity = errors.New("the work store identity is corrupt")
)

// Identity names one work store. It is comparable, and the zero value means none.
type Identity struct {
	Version int    `json:"version"`
	ID      string `json:"id"`
	// LossUnixNanos is when the store was last declared lost or restored, or zero. It never decreases.
	LossUnixNanos int64 `json:"loss_unix_nanos,omitempty"`
}

// NewIdentity returns a random identity without a declared loss.
func NewIdentity() Identity { return Identity{Version: identityVersion, ID: rand.Text()} }

// DeclareLoss returns a new identity that replaces i, and every identity whose loss was declared earlier.
func (i Identity) DeclareLoss() Identity {
	successor := NewIdentity()
	successor.LossUnixNanos = max(time.Now().UnixNano(), i.LossUnixNanos+1)
	return successor
}

// CheckAgainst returns ErrOtherIdentity unless coordinators that have recorded the identity recorded may use the
// store at url, whose identity is i.
func (i Identity) CheckAgainst(recorded Identity, url string) error {
	if recorded == (Identity{}) || i == recorded || i.LossUnixNanos > recorded.LossUnixNanos {
		return nil
	}
	return fmt.Errorf("%q has %w, %s, expected %s; %s or, if it is lost or restored, run "+
		"'hopcopy work-store init %[1]s --lost'", url, ErrOtherIdentity, i.ID, recorded.ID, describeRemedy(url))
}

// Encode returns the content of the identity file.
func (i Identity) Encode() []byte {
	encoded, _ := json.Marshal(i) // Every field is encodable.
	return append(encoded, '\n')
}

// DecodeIdentity parses the result of Encode.
func DecodeIdentity(encoded []byte) (decoded Identity, _ error) {
	err := json.Unmarshal(encoded, &decoded)
	switch {
	case decoded.Version > identityVersion:
		return Identity{}, fmt.Errorf("%s has format version %d, expected %d", IdentityName, decoded.Version, identityVersion)
	case err != nil || decoded.Version < 1 || decoded.ID == "":
		return Identity{}, errCorruptIdentity
	}
	return decoded, nil
}

// ReadIdentity returns the identity of work, the store at url, or ErrNoIdentity.
func ReadIdentity(ctx context.Context, work store.Metadata, url string) (Identity, error) {
	encoded, err := work.ReadMetadata(ctx, IdentityName)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return Identity{}, fmt.Errorf("read the identity of the work store %q: %w", url, err)
	}
	return parseIdentityFile(url, encoded, err == nil)
}

// parseIdentityFile is DecodeIdentity with errors that state the remedy for the store at url.
func parseIdentityFile(url string, encoded []byte, isFound bool) (Identity, error) {
	if !isFound {
		return Identity{}, fmt.Errorf("%q has %w; %s; if it is new or from an earlier release, run "+
			"'hopcopy work-store init %[1]s'; add --lost only if it is lost or restored", url, ErrNoIdentity, describeRemedy(url))
	}
	identity, err := DecodeIdentity(encoded)
	if errors.Is(err, errCorruptIdentity) {
		err = fmt.Errorf("%w; run 'hopcopy work-store init %s --lost'", err, url)
	}
	return identity, err
}

func describeRemedy(url string) string {
	if _, isDirectory := storeurl.GetDirectory(url); isDirectory {
		return "mount the work store there"
	}
	return "check the work store's URL"
}

// CreateIdentity gives work the identity proposed unless it has one, and returns the one that it then has.
func CreateIdentity(ctx context.Context, work store.Metadata, url string, proposed Identity) (Identity, error) {
	err := work.CreateMetadata(ctx, IdentityName, proposed.Encode())
	if errors.Is(err, store.ErrExists) {
		return ReadIdentity(ctx, work, url)
	} else if err != nil {
		return Identity{}, fmt.Errorf("create the identity of the work store %q: %w", url, err)
	}
	return proposed, nil
}

// Initialize returns the identity of the store at url, which it creates if there is none. With isLost, it replaces
// that identity by one that declares a loss.
func Initialize(ctx context.Context, url string, isLost bool) (Identity, error) {
	work, err := backend.Open(ctx, url, store.Options{})
	if err != nil {
		return Identity{}, err
	}
	defer work.Close()
	identity, err := ReadIdentity(ctx, work, url)
	isAbsent := errors.Is(err, ErrNoIdentity)
	switch {
	case isLost && (err == nil || isAbsent || errors.Is(err, errCorruptIdentity)):
		identity = identity.DeclareLoss()
		return identity, work.WriteMetadata(ctx, IdentityName, identity.Encode())
	case isAbsent:
		return CreateIdentity(ctx, work, url, NewIdentity())
	}
	return identity, err
}
