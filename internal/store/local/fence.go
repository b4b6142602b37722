package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// Fencing writes a tombstone and then removes the writer's directory. OpenWriter creates the directory and then
// checks the tombstones. In every interleaving, either OpenWriter fails or its directory is removed, and a writer
// never creates its directory again.

// writerNameLength gives the name of a writer's own directory 40 random bits.
const writerNameLength = 8

func locateJob(jobID string) string { return stagingPrefix + "job-" + url.PathEscape(jobID) }

func locateJobTombstone(jobID string) string { return fencesPrefix + "job-" + url.PathEscape(jobID) }

func locateWriter(jobID, gatewayID string) string {
	return locateJob(jobID) + "/writer-" + url.PathEscape(gatewayID)
}

func locateWriterTombstone(jobID, gatewayID string) string {
	return locateJob(jobID) + "/fenced-" + url.PathEscape(gatewayID)
}

// OpenWriter implements store.Store. The result is a *Writer.
func (s *Store) OpenWriter(_ context.Context, jobID, gatewayID string) (store.Writer, error) {
	// Each writer has its own directory, so a later one does not revive it in a root that was emptied or replaced.
	directory := locateWriter(jobID, gatewayID) + "/" + rand.Text()[:writerNameLength]
	// Checking first as well keeps a late call from restoring the directory of an open writer that is fenced.
	if err := s.fencer.enforceTombstones(jobID, gatewayID); err != nil {
		return nil, classifyError(err)
	}
	if err := s.createDirectory(directory); err != nil {
		return nil, classifyError(cmp.Or(s.fencer.enforceTombstones(jobID, gatewayID), err))
	}
	if err := s.fencer.enforceTombstones(jobID, gatewayID); err != nil {
		return nil, classifyError(err)
	}
	handle, err := s.openFile(s.resolvePath(directory), directoryFlags, 0)
	if err != nil {
		// A concurrent fence has removed the directory.
		return nil, classifyError(cmp.Or(s.fencer.enforceTombstones(jobID, gatewayID), err))
	}
	w := newWriter(s, handle, jobID, gatewayID)
	if err := w.prepareStaging(directory); err != nil {
		return nil, errors.Join(w.classifyError(err), w.Close())
	}
	return w, nil
}

func (w *Writer) prepareStaging(relativeDirectory string) (err error) {
	if w.attributes, err = w.store.probeAttributes(w.generateStagingPath()); err != nil {
		return err
	}
	// A staged file has its final mode, but is not below the directories that restrict access to it.
	if err := w.setPathMode(w.jobDirectory, 0o700); err != nil {
		return err
	}
	if err := w.store.ancestorSyncer.syncAncestors(relativeDirectory); err != nil {
		return err
	}
	return w.store.usePath("probe", w.generateStagingPath(), w.store.nameCollisions.probeFileSystem)
}

// FenceWriter implements store.Store.
func (s *Store) FenceWriter(_ context.Context, jobID, gatewayID string) error {
	if err := s.fencer.fenceDirectory(locateWriter(jobID, gatewayID),
		locateWriterTombstone(jobID, gatewayID)); err != nil {
		return classifyError(err)
	}
	// If the job has finished, the tombstone has just created the job's directory again.
	if err := s.fencer.enforceTombstone(locateJob(jobID), locateJobTombstone(jobID)); !errors.Is(err, store.ErrFenced) {
		return classifyError(err)
	}
	return nil
}

// FinishJob implements store.Store.
func (s *Store) FinishJob(_ context.Context, jobID string) error {
	if err := s.fencer.fenceDirectory(locateJob(jobID), locateJobTombstone(jobID)); err != nil {
		return classifyError(err)
	}
	return classifyError(errors.Join(s.recordNewRootMode(), s.removeStaleTemporaryFiles()))
}

// ListOpenJobs implements store.JobLister.
func (s *Store) ListOpenJobs(ctx context.Context) (jobIDs []string, _ error) {
	err := s.visitEntries(ctx, stagingPrefix, func(name string) error {
		escapedID, isJob := strings.CutPrefix(strings.TrimSuffix(name, "/"), "job-")
		if jobID, err := url.PathUnescape(escapedID); isJob && err == nil {
			jobIDs = append(jobIDs, jobID)
		}
		return nil
	})
	return jobIDs, classifyError(ignoreMissing(err))
}

// A fencer writes tombstones, and removes the directories that they refer to.
type fencer struct {
	tree   *directoryTree
	syncer *syncer
	// removeStaged is Store.removeStaged.
	removeStaged func(confinedPath) error
}

func (f *fencer) enforceTombstones(jobID, gatewayID string) error {
	if err := f.enforceTombstone(locateJob(jobID), locateJobTombstone(jobID)); err != nil {
		return err
	}
	return f.enforceTombstone(locateWriter(jobID, gatewayID), locateWriterTombstone(jobID, gatewayID))
}

// enforceTombstone removes directory and returns store.ErrFenced if tombstone exists.
func (f *fencer) enforceTombstone(directory, tombstone string) error {
	if err := f.tree.readStatus(f.tree.resolvePath(tombstone), &unix.Stat_t{}); err != nil {
		return ignoreMissing(err)
	}
	if err := f.revokeDirectory(directory); err != nil {
		return err
	}
	return fmt.Errorf("%w: %q exists", store.ErrFenced, f.tree.resolvePath(tombstone))
}

func (f *fencer) fenceDirectory(directory, tombstone string) error {
	err := f.createTombstone(tombstone)
	if err != nil {
		// A full file system may have space for the tombstone once the staged data is removed.
		if f.revokeDirectory(directory) != nil || f.createTombstone(tombstone) != nil {
			return err
		}
	}
	return f.revokeDirectory(directory)
}

func (f *fencer) createTombstone(tombstone string) error {
	if err := f.tree.createDirectory(path.Dir(tombstone)); err != nil {
		return err
	}
	file, err := f.tree.openFile(f.tree.resolvePath(tombstone), unix.O_CREAT|unix.O_WRONLY, metadataMode)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), f.syncer.syncAncestors(tombstone))
}

// revokeDirectory renames directory and removes it. The rename defeats every later path lookup, so the removal does
// not race with a running writer. The removal defeats a system call that had already resolved the directory.
func (f *fencer) revokeDirectory(directory string) error {
	parent, name := path.Split(directory)
	revokedPath := f.tree.resolvePath(parent + "revoked-" + name)
	removeRevoked := func() error { return ignoreMissing(f.tree.usePath("remove", revokedPath, f.removeStaged)) }
	if err := removeRevoked(); err != nil {
		return err
	}
	if err := ignoreMissing(f.tree.renamePath(f.tree.resolvePath(directory), revokedPath)); err != nil {
		return err
	}
	if err := removeRevoked(); err != nil {
		return err
	}
	return ignoreMissing(f.tree.syncPath(f.tree.resolvePath(parent)))
}
