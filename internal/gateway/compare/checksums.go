package compare

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// hashEntries sets the Checksum of each of entries, and clears its ListedDigests. An entry that cannot be read, or that
// differs from the user's checksum list, fails at every destination that selects it.
func (h *hasher) hashEntries(ctx context.Context, entries []*manifest.Entry) error {
	return h.visitObjects(ctx, len(entries), func(ctx context.Context, i int) error {
		err := h.hashEntry(ctx, entries[i])
		entries[i].ListedDigests = nil
		if isObjectFailure(err) {
			failSource(entries[i], describeFailure(err))
		} else if err != nil {
			return fmt.Errorf("hash source object %q: %w", entries[i].Key, err)
		}
		return nil
	})
}

// hashEntry sets the entry's Checksum if its content has all of its ListedDigests.
func (h *hasher) hashEntry(ctx context.Context, entry *manifest.Entry) error {
	if entry.Kind != store.KindFile && len(entry.ListedDigests) > 0 {
		return &store.ObjectError{
			Key: entry.Key, Err: errors.New("the key is in the checksum list but is a symbolic link or a directory"),
		}
	}
	verified, mismatch, err := h.compareListedDigests(ctx, entry)
	if mismatch != nil { // No checksum of the provider covers the response to a ranged read.
		verified, mismatch, err = h.compareListedDigests(ctx, entry)
	}
	if err = cmp.Or(err, mismatch); err != nil {
		return err
	}
	entry.Checksum = verified
	for _, digest := range entry.ListedDigests {
		if len(digest) == md5.Size && entry.Size > manifest.MinBucketPartSize {
			entry.ListedMD5 = digest
		}
	}
	return nil
}

// compareListedDigests reads the entry's object once. mismatch names the first of its ListedDigests that differs.
func (h *hasher) compareListedDigests(ctx context.Context, entry *manifest.Entry,
) (_ checksum.Digest, mismatch, _ error) {
	hashes := make([]hash.Hash, len(entry.ListedDigests))
	for i, digest := range entry.ListedDigests {
		hashes[i] = digest.NewHash()
	}
	digest, err := h.hashObject(ctx, entry.Object, hashes...)
	if err != nil {
		return digest, nil, err
	}
	for i, expected := range entry.ListedDigests {
		if actual := hashes[i].Sum(nil); string(actual) != string(expected) {
			cause := fmt.Errorf("%s checksum is %x, but the checksum list has %x", expected.AlgorithmName(), actual, expected)
			return digest, &store.ObjectError{Key: entry.Key, Err: cause}, nil
		}
	}
	return digest, nil, nil
}
