package local

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	uploadShardCount = 256
	// partConcurrency lets one part of an upload decrypt a block while another writes. The kernel serializes
	// buffered writes to a file, so further threads would spin there and hold I/O slots.
	partConcurrency = 2
)

// An uploadShard is a writer's state for the uploads that hash to it. A collision costs only time.
type uploadShard struct {
	partSlots *semaphore.Weighted
	// detachSlot admits one of the parts that found their data file in use.
	detachSlot *semaphore.Weighted
	// logMutex makes an append and the update of lastLog atomic.
	logMutex sync.Mutex
	lastLog  *logState
}

// A logState describes one part log. An upload that is removed and started again has a new log at the same path.
type logState struct {
	path string
	// areNamesDurable is set when the directory entries of the upload, its data file and this log have been synced.
	areNamesDurable atomic.Bool
}

func (w *Writer) selectShard(directory string) *uploadShard {
	return &w.uploadShards[xxhash.Sum64String(directory)%uploadShardCount]
}

func (s *uploadShard) appendRecord(target *Store, logPath string, part store.Part) (*logState, error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	isFirstRecord, err := target.appendPartRecord(logPath, part)
	if isFirstRecord || s.lastLog == nil || s.lastLog.path != logPath {
		s.lastLog = &logState{path: logPath}
	}
	return s.lastLog, err
}
