// Package local implements store.Store on a POSIX directory.
//
// Below store.MetadataDirectory, the package reserves these paths:
//
//	staging/job-J/writer-G/W/N/I       files that writer W of gateway G is about to publish
//	staging/job-J/writer-G/W/N/slot-*  a file that W displaces from the key that N/key records
//	staging/job-J/fenced-G             tombstone of gateway G
//	staging/job-J/upload-U/data        the parts of upload U, at their offsets
//	staging/job-J/upload-U/log-G       the part log of gateway G
//	displaced/                         displaced files of other programs that could not be restored
//	fences/job-J                       tombstone of job J
//	tmp/                               metadata files that are being written
//
// Five invariants determine the order of writes:
//
//  1. A file is moved to its key only after its content is synced and verified.
//  2. A call returns only after all that it reports is synced.
//  3. Every published file is moved out of the writer's directory, so removing that directory fences the writer.
//  4. The parts of an upload are removed only after the published object is synced.
//  5. A displaced file is removed only if it is the one that was compared.
package local

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Store is a directory. It holds no descriptors between calls, so it follows a root that is remounted or replaced.
// PinMount restricts that to one mount point.
type Store struct {
	directoryTree
	versionReader
	metadataFiles
	// Warn is that of store.Options. It may be set before the first call.
	Warn func(message string)
	// DeliversOnce and IsSentinel are those of store.Options too.
	DeliversOnce bool
	IsSentinel   func(key string) bool

	// outcomeTimeout is defaultOutcomeTimeout. Tests replace it.
	outcomeTimeout time.Duration

	fencer fencer
	// ignoresModes is set once a writer has found that the file system stores no permission bits.
	ignoresModes atomic.Bool
	// hasStalled is set once warnOfStall has warned.
	hasStalled atomic.Bool
	// ancestorSyncer lets concurrent metadata writes share the syncs of their directories. It never calls syncfs.
	ancestorSyncer *syncer
}

var _ store.Store = (*Store)(nil)

// Open returns the store at root without accessing it. The root itself may be a symbolic link.
func Open(root string, syncMode SyncMode) (*Store, error) {
	if root == "" {
		return nil, fmt.Errorf("empty directory path: %w", os.ErrInvalid)
	}
	absoluteRoot, err := filepath.Abs(root)
	if err != nil {
		return nil, fmt.Errorf("resolve directory %q: %w", root, err)
	}
	s := &Store{
		Warn: func(string) {}, outcomeTimeout: defaultOutcomeTimeout,
		directoryTree: directoryTree{
			root: absoluteRoot, nameCollisions: newNameCollisionChecker(), runLimitBytes: extsort.DefaultRunBytes,
			syncMode: syncMode, syncFileSystem: syncFileSystem, readDirent: unix.ReadDirent, renameFile: renameFile,
		},
	}
	tree := &s.directoryTree
	tree.syncPath = tree.syncConfinedPath
	tree.reportStall = s.warnOfStall
	s.ancestorSyncer = newSyncer(tree, nil)
	s.versionReader = versionReader{tree: tree}
	s.metadataFiles = metadataFiles{tree: tree, syncer: s.ancestorSyncer}
	s.fencer = fencer{tree: tree, syncer: s.ancestorSyncer, removeStaged: s.removeStaged}
	return s, nil
}

// OpenBelow returns the store at an existing subdirectory of root. It follows no symbolic link below root.
func OpenBelow(root, subdirectory string, syncMode SyncMode) (*Store, error) {
	if err := validatePath(subdirectory); err != nil {
		return nil, err
	}
	s, err := Open(filepath.Join(root, subdirectory), syncMode)
	if err == nil {
		s.rootPrefix = subdirectory + "/"
	}
	return s, err
}

// warnOfStall names only the first directory, because a listing reads many of one mount at a time.
func (s *Store) warnOfStall(prefix string) {
	if !s.hasStalled.Swap(true) {
		s.Warn(fmt.Sprintf("the read of directory %q has not returned for %v, and the job waits for it; "+
			"if it is a share, repair it or mount it again", s.resolvePath(prefix), stallWarningDelay))
	}
}

// Close implements store.Store.
func (s *Store) Close() error { return nil }
