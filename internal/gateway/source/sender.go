package source

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A chunkSender reads the pending entries of one task into chunks, and applies the destinations' replies to its tracker.
type chunkSender struct {
	source      *Source
	stores      *stores
	token       *wire.FencingToken
	task        *wire.SegmentTask
	reservation *reservation
	tracker     *tracker
	// pacer is nil unless the task has a rate.
	pacer *objectPacer
	// stopDispatch ends the transfer with an error once its open operations are done. aborted also ends those.
	stopDispatch context.CancelCauseFunc
	aborted      <-chan struct{}

	// operations counts the open deliveries and completion calls.
	operations sync.WaitGroup
	// deliveredBytes is indexed by destination.
	deliveredBytes []atomic.Int64
	// isUnchecked holds, by entry index, whether a source bucket had no checksum for the content that was read.
	isUnchecked []atomic.Bool
}

// startRound starts the deliveries and completions of all pending entries. No operation may be open.
func (s *chunkSender) startRound(ctx, dispatchCtx context.Context, staged compare.StagedParts) (err error) {
	if err := s.reservation.dispatchTicket.waitForPredecessor(dispatchCtx); err != nil {
		return err
	}
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer s.reservation.dispatchTicket.release()
	packer := newPacker(s.source.layout.ChunkBytes, func(plan chunkPlan) error { return s.startPack(dispatchCtx, plan) })
	if s.pacer != nil {
		packer.maxObjectCount = min(packer.maxObjectCount, s.pacer.limiter.Burst())
	}
	for index := range s.tracker.entries {
		object := &s.tracker.entries[index].Object
		switch mask := s.tracker.getPendingMask(index); {
		case mask == 0:
		case s.tracker.entries[index].Role == manifest.RoleCompletion:
			err = s.startUpload(ctx, dispatchCtx, index, staged)
		case s.source.layout.IsMultipart(object.Size):
			uploads.Add(1)
			s.source.streams.startRange(s.task.GetDemandMask(), object.Key, func() {
				defer uploads.Done()
				if err := s.startUpload(ctx, dispatchCtx, index, staged); err != nil {
					s.stopDispatch(err)
				}
			})
			err = context.Cause(dispatchCtx)
		default:
			err = packer.addObject(index, object, mask)
		}
		if err != nil {
			return err
		}
	}
	return packer.flushPacks()
}

func (s *chunkSender) waitForOperations() { s.operations.Wait() }

func (s *chunkSender) countUncheckedObjects() (count int64) {
	for entryIndex := range s.isUnchecked {
		if s.isUnchecked[entryIndex].Load() {
			count++
		}
	}
	return count
}
