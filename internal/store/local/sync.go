package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/groupcommit"
)

// SyncMode selects how a writer makes files durable. journal/durable-commit.md compares the modes.
type SyncMode uint8

const (
	// SyncHedged is the default. It syncs a few files with fsync and many with one syncfs. Because syncfs also waits
	// for other programs' writes, fsync calls start when it is slow, and the first method to finish ends the wait.
	SyncHedged SyncMode = iota
	// SyncFiles commits with fsync only, so it does not flush other programs' writes. It is off because it is several
	// times slower for small files. Use it on a file system whose syncfs is not durable, such as a FUSE mount.
	SyncFiles
	// SyncFileSystem uses only syncfs, which takes the fewest system calls. It is off because every commit then waits
	// for other programs' writes. Use it on a file system that has no other writer.
	SyncFileSystem
)

// ParseSyncMode parses "hedged", "fsync" or "syncfs". An empty name is SyncHedged.
func ParseSyncMode(name string) (SyncMode, error) {
	switch name {
	case "", "hedged":
		return SyncHedged, nil
	case "fsync":
		return SyncFiles, nil
	case "syncfs":
		return SyncFileSystem, nil
	}
	return 0, fmt.Errorf("invalid sync mode %q: expected hedged, fsync or syncfs", name)
}

const (
	// fsyncConcurrency bounds a writer's threads and descriptors in fsync. While no more paths than this are
	// pending, they are synced in one parallel round and syncfs is not used.
	fsyncConcurrency = 32
	// The hedge starts when a syncfs has run for about as long as fsync would take for all pending paths.
	minHedgeDelay     = 50 * time.Millisecond
	hedgeDelayPerPath = 50 * time.Microsecond
	// A syncfs that flushes another program's writes also delays fsync. After two consecutive calls that exceed
	// slowSyncDuration, syncfs is suspended for suspensionFactor times the duration of the last call.
	slowSyncDuration = time.Second
	suspensionFactor = 16
	// fileSystemTarget is the sync target that covers all paths.
	fileSystemTarget = ""
)

// syncer implements group commit: callers that request the same target while it is being synced share its next sync.
type syncer struct {
	tree *directoryTree
	// directory is opened before any write, because syncfs reports only the writeback errors that follow the open.
	directory    *os.File
	fsyncSlots   chan struct{}
	pendingCount atomic.Int64
	// fileSystemStart is the start time of the running syncfs, or nil.
	fileSystemStart atomic.Pointer[time.Time]
	// fileSystemErr is sticky. syncfs reports an error once, without naming the file, so after one error
	// only fsync can show that a file is durable. Only the running sync of fileSystemTarget accesses it.
	fileSystemErr error
	// slowSyncCount counts consecutive slow syncfs calls, and is accessed like fileSystemErr.
	slowSyncCount int
	isSuspended   atomic.Bool
	// rounds is keyed by target, and runs one sync of a target at a time.
	rounds groupcommit.Queue[string, struct{}]
}

func newSyncer(tree *directoryTree, directory *os.File) *syncer {
	return &syncer{tree: tree, directory: directory, fsyncSlots: make(chan struct{}, fsyncConcurrency)}
}

// syncPaths makes all earlier writes to the given files and directories durable.
func (s *syncer) syncPaths(ctx context.Context, paths ...string) error {
	pendingCount := s.pendingCount.Add(int64(len(paths)))
	defer s.pendingCount.Add(-int64(len(paths)))
	mode := s.tree.syncMode
	if len(paths) == 0 || mode == SyncFiles ||
		mode == SyncHedged && (pendingCount <= fsyncConcurrency || s.isSuspended.Load()) {
		return s.syncEachPath(ctx, paths)
	}
	var hedge <-chan time.Time
	if mode == SyncHedged {
		hedge = time.After(s.computeHedgeDelay(pendingCount))
	}
	fsyncCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	fsyncResult := make(chan error, 1)
	startFsync := sync.OnceFunc(func() { go func() { fsyncResult <- s.syncEachPath(fsyncCtx, paths) }() })
	round := s.requestSync(fileSystemTarget)
	for roundDone := round.Done(); ; {
		select {
		case <-roundDone:
			if round.Err == nil {
				return nil
			}
			roundDone = nil
			startFsync()
		case <-hedge:
			startFsync()
		case err := <-fsyncResult:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *syncer) computeHedgeDelay(pendingCount int64) time.Duration {
	delay := minHedgeDelay + time.Duration(pendingCount)*hedgeDelayPerPath
	if start := s.fileSystemStart.Load(); start != nil {
		delay -= time.Since(*start)
	}
	return delay
}

func (s *syncer) syncEachPath(ctx context.Context, paths []string) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for index := 0; index < len(paths) && groupCtx.Err() == nil; index++ {
		select {
		case s.fsyncSlots <- struct{}{}:
			group.Go(func() error {
				round := s.requestSync(paths[index])
				<-round.Done()
				<-s.fsyncSlots
				return round.Err
			})
		case <-groupCtx.Done():
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// requestSync returns a sync of target that has not started yet.
func (s *syncer) requestSync(target string) *groupcommit.Group[struct{}] {
	return s.rounds.JoinGroup(target, nil, func(*struct{}) error { return s.syncTarget(target) })
}

func (s *syncer) syncTarget(target string) error {
	switch {
	case target != fileSystemTarget:
		return s.tree.syncPath(target)
	case s.isSuspended.Load():
		return errors.New("syncfs is suspended")
	case s.fileSystemErr == nil:
		s.fileSystemErr = s.syncAllPaths()
	}
	return s.fileSystemErr
}

// syncAllPaths holds a reference to the descriptor, because a syncfs that fsync overtook can outlive the writer.
func (s *syncer) syncAllPaths() error {
	descriptor, err := s.directory.SyscallConn()
	if err != nil {
		return err
	}
	s.fileSystemStart.Store(new(time.Now()))
	// The time that fsync would take for the writer's own paths does not count as slow.
	fsyncDuration := time.Duration(s.pendingCount.Load()) * hedgeDelayPerPath
	defer func() { s.recordSyncDuration(time.Since(*s.fileSystemStart.Swap(nil)) - fsyncDuration) }()
	controlErr := descriptor.Control(func(fd uintptr) { err = s.tree.syncFileSystem(int(fd)) })
	return errors.Join(controlErr, err)
}

func (s *syncer) recordSyncDuration(duration time.Duration) {
	s.slowSyncCount++
	if duration <= slowSyncDuration {
		s.slowSyncCount = 0
	}
	if s.slowSyncCount >= 2 && s.tree.syncMode == SyncHedged {
		s.isSuspended.Store(true)
		time.AfterFunc(suspensionFactor*duration, func() { s.isSuspended.Store(false) })
	}
}

// syncAncestors makes the name of relativePath durable, without syncfs.
func (s *syncer) syncAncestors(relativePath string) error {
	return s.syncEachPath(context.Background(), s.tree.listAncestors(relativePath))
}
