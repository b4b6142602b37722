package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// ioConcurrency bounds the threads and descriptors that a writer uses to write, verify and rename.
	ioConcurrency = 16
	// maxIdleDirectories bounds the empty staging directories that a writer keeps for reuse.
	// FinishJob removes them one by one.
	maxIdleDirectories                = ioConcurrency
	maxBackgroundRemovals             = 128
	defaultFileMode       fs.FileMode = 0o644
	defaultDirectoryMode  fs.FileMode = 0o755
)

// Writer implements store.Writer. It resolves the path of its directory again for each file,
// so each passes through the name that a fence removes.
type Writer struct {
	store           *Store
	syncer          *syncer
	directory       string
	jobID           string
	jobDirectory    string
	logSuffix       string
	attributes      attributeSetter
	ioSlots         *semaphore.Weighted
	openPartSlots   *semaphore.Weighted
	completionSlots *semaphore.Weighted
	uploadShards    [uploadShardCount]uploadShard
	// idleDirectories holds empty directories for batches, and idleSlotDirectories those without a slot.
	idleDirectories, idleSlotDirectories chan string
	// removals removes the empty directories that exceed those. ext4 may make each wait for a discard request.
	removals errgroup.Group
	// removeDirectory leaves what it cannot remove to FinishJob. Tests replace it.
	removeDirectory func(directory string)
}

func newWriter(s *Store, directory *os.File, jobID, gatewayID string) *Writer {
	w := &Writer{
		store:               s,
		syncer:              newSyncer(&s.directoryTree, directory),
		directory:           directory.Name(),
		jobID:               jobID,
		jobDirectory:        s.resolvePath(locateJob(jobID)),
		logSuffix:           "/" + logNamePrefix + url.PathEscape(gatewayID),
		ioSlots:             semaphore.NewWeighted(ioConcurrency),
		openPartSlots:       semaphore.NewWeighted(maxOpenPartCount),
		completionSlots:     semaphore.NewWeighted(completionConcurrency),
		idleDirectories:     make(chan string, maxIdleDirectories),
		idleSlotDirectories: make(chan string, maxIdleDirectories),
	}
	w.removals.SetLimit(maxBackgroundRemovals)
	w.removeDirectory = func(directory string) { _ = s.usePath("remove", directory, s.removeStaged) }
	for index := range w.uploadShards {
		w.uploadShards[index].partSlots = semaphore.NewWeighted(partConcurrency)
		w.uploadShards[index].detachSlot = semaphore.NewWeighted(1)
	}
	return w
}

// Close implements store.Writer.
func (w *Writer) Close() error { return errors.Join(w.removals.Wait(), w.syncer.directory.Close()) }

func runWithSlot(ctx context.Context, slots *semaphore.Weighted, operation func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return operation()
}

// generateStagingPath returns an unused path in the writer's directory.
func (w *Writer) generateStagingPath() string { return w.directory + "/" + rand.Text() }

// useStagingDirectory lends use a directory to itself. It returns it to idleDirectories only if use succeeds.
func (w *Writer) useStagingDirectory(idleDirectories chan string, use func(directory string) error) (err error) {
	var directory string
	select {
	case directory = <-idleDirectories:
	default:
		directory = w.generateStagingPath()
		if err := w.store.makeDirectory(directory); err != nil {
			return err
		}
	}
	if err = use(directory); err == nil && idleDirectories != nil {
		select {
		case idleDirectories <- directory:
			return nil
		default:
		}
		if w.removals.TryGo(func() error {
			w.removeDirectory(directory)
			return nil
		}) {
			return nil
		}
	}
	w.removeDirectory(directory)
	return err
}

// CheckFence returns store.ErrFenced if the root exists and the writer's directory does not.
func (w *Writer) CheckFence() error {
	if err := w.store.readStatus(w.directory, &unix.Stat_t{}); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := w.store.checkDirectory(""); err != nil {
		return err
	}
	return fmt.Errorf("%w: %q was removed", store.ErrFenced, w.directory)
}

// classifyError attributes a missing path to the fence if the writer is fenced.
// NFS reports ESTALE for the descriptor of a directory that another client has removed.
func (w *Writer) classifyError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || hasErrno(err, unix.ESTALE) {
		if fenceErr := w.CheckFence(); fenceErr != nil {
			err = fenceErr
		}
	}
	return classifyError(err)
}

// validateObject returns a *store.ObjectError if the directory cannot represent the object.
func (t *directoryTree) validateObject(object store.Object) error {
	isDirectoryKey := strings.HasSuffix(object.Key, "/")
	if isDirectoryKey && object.Size > 0 || !isDirectoryKey && object.Kind == store.KindDirectory {
		return &store.ObjectError{
			Key: object.Key, Err: errors.New(`a key must end in "/" if and only if it is a directory of size 0`),
		}
	}
	if err := t.nameCollisions.checkPreserved(object.Key); err != nil {
		return &store.ObjectError{Key: object.Key, Err: err}
	}
	return t.validateKey(object.Key)
}

// CheckObject implements store.Store.
func (s *Store) CheckObject(source store.Object) error {
	if err := s.validateObject(source); err != nil {
		return err
	}
	parents := parentCache{store: s}
	defer parents.close()
	_, _, err := parents.openParent(source.Key)
	if err == nil {
		_, err = statKey(&parents, source.Key)
	}
	if errors.Is(err, store.ErrChanged) {
		err = unix.EISDIR
		if strings.HasSuffix(source.Key, "/") {
			err = unix.ENOTDIR
		}
	}
	return convertKeyError(source.Key, err)
}

// selectMode returns the permission bits to publish. The owner can always read a file and modify a directory.
func selectMode(source store.Object) fs.FileMode {
	mode := defaultFileMode
	requiredBits := ownerRead
	if strings.HasSuffix(source.Key, "/") {
		mode = defaultDirectoryMode
		requiredBits = 0o700
	}
	if source.Mode.Perm() != 0 {
		mode = source.Mode.Perm()
	}
	return mode | requiredBits
}
