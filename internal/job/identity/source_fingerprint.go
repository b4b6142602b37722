package identity

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// SourceFingerprintURL stands for the result of FingerprintSource in ComputeKey.
const SourceFingerprintURL = "source-fingerprint"

// FingerprintSource lets a destination's host recognize the source directory at url without a write. It hashes the
// ctime of the first key, or of an empty root, because the roots of separate disks have equal inode numbers.
func FingerprintSource(ctx context.Context, url string, warn func(message string)) (uint64, error) {
	path, _ := storeurl.GetDirectory(url)
	directory, err := local.Open(path, local.SyncHedged)
	if err != nil {
		return 0, err
	}
	directory.Warn = warn
	for object, err := range directory.List(ctx, store.KeyRange{}) {
		if err == nil {
			path = filepath.Join(path, object.Key)
			break
		}
	}
	var status unix.Stat_t
	_ = unix.Lstat(path, &status) // A missing directory has the zero time.
	return xxhash.Sum64(fmt.Append(nil, path, status.Ctim)), ctx.Err()
}
