// Package scan runs the tasks of a scan: a sequence of steps over one store, of which the large ones are divided by key
// range. Each task ends within seconds, unless its store is slow to seek. Its result is the checkpoint.
// A small scan is one task. See journal/sharded-check.md.
package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// MaxSliceDuration is when a slice with a fast seek starts no further key. It bounds the work that the loss of a task
	// repeats.
	MaxSliceDuration = 4500 * time.Millisecond
	// A slice runs for at least minSeekMultiple times the duration of its seek, which the next slice has to repeat.
	// See journal/bug-502-slow-seek.md.
	minSeekMultiple = 5
	// The rest of an overdue first slice has at most maxPiecesPerSlice pieces for as many keys as that slice has processed.
	// The task of a smaller piece would take longer to open and to seek than to scan. See journal/large-fleet.md.
	maxPiecesPerSlice = 4
)

// A Piece is a part of a key range.
type Piece struct {
	Keys              store.KeyRange
	EstimatedKeyCount int64
}

// A Space knows approximately how the keys of a step are distributed.
type Space interface {
	// SplitRange divides keys into at most count ascending pieces of similar size. It may omit parts that hold no work.
	SplitRange(ctx context.Context, keys store.KeyRange, count int) ([]Piece, error)
	// FindLimit returns the last key of a prefix of keys that holds about keyCount keys, or keys.LastKey.
	FindLimit(ctx context.Context, keys store.KeyRange, keyCount int64) (lastKey string, err error)
}

// A Step has either Run, or Open and Scan. A task may be repeated after an interruption at any point.
type Step struct {
	// Run does a step that is not divided. It may change the scan's state.
	Run func(ctx context.Context) error
	// Open returns nil if the step has nothing to do.
	Open func(ctx context.Context) (Space, error)
	// Scan processes the keys of a slice in order, until Slice.EndsAfter is true. It only reads the scan's state.
	Scan func(ctx context.Context, slice *Slice) error
	// EndsTask gives the leader the scan's state before the next step starts.
	EndsTask bool
}

// A Slice is the part of a step that one task processes.
type Slice struct {
	Keys store.KeyRange
	// Found is added to the scan's state if the task succeeds.
	Found *wire.ScanState

	isOverdue *atomic.Bool
	// startTime precedes Step.Open. minEndTime is zero until the seek has ended.
	startTime, minEndTime time.Time
	keyCount              int64
	// checkpoint is empty unless the slice has ended early.
	checkpoint string
}

// EndsAfter counts keyCount keys up to key as processed. If it returns true, the caller must process no later key.
func (s *Slice) EndsAfter(key string, keyCount int64) bool {
	s.keyCount += keyCount
	if s.minEndTime.IsZero() {
		s.RecordSeek()
	}
	if s.isOverdue.Load() && !time.Now().Before(s.minEndTime) {
		s.checkpoint = key
	}
	return s.checkpoint != ""
}

// RecordSeek counts the slice's time so far as its seek. The first call of EndsAfter does that, so only a caller that
// processes keys before its store has answered needs it.
func (s *Slice) RecordSeek() {
	s.minEndTime = s.startTime.Add(minSeekMultiple * time.Since(s.startTime))
}

// RetryIfUnordered calls process, which sets Found, again from the first key if a listing has failed with
// store.ErrUnordered. The store sorts its later listings.
func (s *Slice) RetryIfUnordered(process func() error) error {
	err := process()
	if errors.Is(err, store.ErrUnordered) {
		s.keyCount, s.checkpoint, s.minEndTime = 0, "", time.Time{}
		err = process()
	}
	return err
}

// A Task runs one wire.ScanTask.
type Task struct {
	// State is what the earlier tasks and steps have found.
	State *wire.ScanState

	message   *wire.ScanTask
	isOverdue atomic.Bool
}

// NewTask returns the task of message. A nil message stands for the whole scan.
func NewTask(message *wire.ScanTask) *Task {
	return &Task{State: cmp.Or(proto.CloneOf(message.GetState()), &wire.ScanState{}), message: message}
}

// HasShard reports whether other tasks of the scan may be running.
func (t *Task) HasShard() bool { return t.message.GetShard() != nil }

// IsFirst reports whether the task starts at the scan's first step.
func (t *Task) IsFirst() bool { return t.message.GetStep() == 0 && !t.HasShard() }

// GetSliceKeyCount returns zero if slices have no limit.
func (t *Task) GetSliceKeyCount() int64 { return t.message.GetSliceKeyCount() }

// Run runs the task, and returns nil if that has ended the scan.
func (t *Task) Run(ctx context.Context, steps []*Step) (*wire.ScanProgress, error) {
	if t.GetSliceKeyCount() > 0 {
		defer time.AfterFunc(MaxSliceDuration, func() { t.isOverdue.Store(true) }).Stop()
	}
	index := t.message.GetStep()
	if int(index) > len(steps) || t.HasShard() && (int(index) == len(steps) || steps[index].Open == nil) {
		return nil, fmt.Errorf("the scan has no step %d for task {%v}", index, t.message)
	}
	if t.HasShard() {
		return t.runShard(ctx, steps[index])
	}
	for ; int(index) < len(steps); index++ {
		remaining, err := t.runStep(ctx, steps[index])
		if err != nil {
			return nil, err
		}
		if len(remaining) > 0 || (steps[index].EndsTask || t.isOverdue.Load()) && int(index)+1 < len(steps) {
			return &wire.ScanProgress{NextStep: index + 1, State: t.State, Remaining: encodePieces(remaining)}, nil
		}
	}
	return nil, nil
}

// runStep returns what it leaves to tasks with shards.
func (t *Task) runStep(ctx context.Context, step *Step) (remaining []Piece, _ error) {
	if step.Run != nil {
		return nil, step.Run(ctx)
	}
	startTime := time.Now()
	space, err := step.Open(ctx)
	if space == nil || err != nil {
		return nil, err
	}
	var rest store.KeyRange
	limit, err := t.findLimit(ctx, space, rest)
	if err != nil {
		return nil, err
	}
	pieceCount := max(int64(t.message.GetSplitCount()), 1)
	if limit == "" {
		slice := t.newSlice(rest, startTime)
		if err := step.Scan(ctx, slice); err != nil {
			return nil, err
		}
		t.State.Add(slice.Found)
		if rest.StartAfter = slice.checkpoint; rest.StartAfter == "" {
			return nil, nil
		}
		if remaining, err = space.SplitRange(ctx, rest, 1); len(remaining) != 1 || err != nil {
			return remaining, err
		}
		pieceCount = min(pieceCount, maxPiecesPerSlice*remaining[0].EstimatedKeyCount/max(slice.keyCount, 1))
		if pieceCount <= 1 {
			return remaining, nil
		}
	}
	return space.SplitRange(ctx, rest, int(pieceCount))
}

func (t *Task) runShard(ctx context.Context, step *Step) (*wire.ScanProgress, error) {
	startTime := time.Now()
	shard := t.message.GetShard()
	keys := store.KeyRange{
		StartAfter: string(shard.GetKeys().GetStartAfter()),
		LastKey:    string(shard.GetKeys().GetLastKey()),
	}
	space, err := step.Open(ctx)
	if space == nil || err != nil {
		return &wire.ScanProgress{}, err
	}
	estimate := shard.GetEstimatedKeyCount()
	if count := int(t.message.GetSplitCount()); count > 1 {
		pieces, err := space.SplitRange(ctx, keys, count)
		if len(pieces) != 1 || err != nil {
			return &wire.ScanProgress{Remaining: encodePieces(pieces)}, err
		}
		keys, estimate = pieces[0].Keys, pieces[0].EstimatedKeyCount
	}
	limit, err := t.findLimit(ctx, space, keys)
	if err != nil {
		return nil, err
	}
	slice := t.newSlice(store.KeyRange{StartAfter: keys.StartAfter, LastKey: limit}, startTime)
	if err := step.Scan(ctx, slice); err != nil {
		return nil, err
	}
	var remaining []Piece
	if keys.StartAfter = cmp.Or(slice.checkpoint, limit); keys.StartAfter != keys.LastKey {
		remaining = []Piece{{keys, estimate - slice.keyCount}}
		if estimate <= slice.keyCount {
			remaining, err = space.SplitRange(ctx, keys, 1)
		}
	}
	return &wire.ScanProgress{
		State: slice.Found, Remaining: encodePieces(remaining),
		ScannedKeyCount: slice.keyCount, ScanNanos: int64(time.Since(startTime)),
	}, err
}

// findLimit bounds a slice in advance, so that no listing prefetches pages beyond it.
func (t *Task) findLimit(ctx context.Context, space Space, keys store.KeyRange) (string, error) {
	if t.GetSliceKeyCount() == 0 {
		return keys.LastKey, nil
	}
	return space.FindLimit(ctx, keys, t.GetSliceKeyCount())
}

func (t *Task) newSlice(keys store.KeyRange, startTime time.Time) *Slice {
	return &Slice{Keys: keys, Found: &wire.ScanState{}, isOverdue: &t.isOverdue, startTime: startTime}
}

func encodePieces(pieces []Piece) (shards []*wire.Shard) {
	for _, piece := range pieces {
		keys := &wire.KeyRange{StartAfter: []byte(piece.Keys.StartAfter), LastKey: []byte(piece.Keys.LastKey)}
		shards = append(shards, &wire.Shard{Keys: keys, EstimatedKeyCount: piece.EstimatedKeyCount})
	}
	return shards
}

// NewWholeSlice returns a slice of all keys that never ends early.
func NewWholeSlice() *Slice { return NewTask(nil).newSlice(store.KeyRange{}, time.Now()) }
