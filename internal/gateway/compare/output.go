package compare

import (
	"context"

	"golang.org/x/sync/semaphore"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// Up to segmentWriteConcurrency segments, with the entries of maxWritingFullCount full ones together, are encoded and written
	// concurrently. A large object has up to thousands of segments of one entry. See journal/fixed-costs.md.
	segmentWriteConcurrency = 128
	maxWritingFullCount     = 16
	// spareSegmentCount is the number of written segments whose memory is kept for later ones.
	spareSegmentCount = 8
	// maxReportedFailures is the number of failures that one run names in its batches. The manifest holds all.
	maxReportedFailures = 20
)

// storedSegment describes a durable segment.
type storedSegment struct {
	summary    *wire.Segment
	checkpoint *wire.ListCheckpoint
	failures   []*hopcopyv1.ObjectFailure
}

// storeSegments writes and emits the segments that fill makes a segmenter finish.
func (c *Config) storeSegments(ctx context.Context, fill func(context.Context, *manifest.Segmenter) error) error {
	buffers := make(pipeline.BufferPool[manifest.Entry], c.scaleWindow(spareSegmentCount))
	return c.emitBatches(ctx, c.writeSegments(func(ctx context.Context, emit func(manifest.Output) error) error {
		outputCount := uint64(0)
		segmenter := manifest.NewSegmenter(c.Layout, func(output manifest.Output) error {
			if outputCount++; outputCount <= c.skippedCount {
				return nil
			}
			return emit(output)
		})
		segmenter.AllocateEntries, segmenter.OtherWork = buffers.TakeBuffer, c.OtherWork
		segmenter.Options = c.options
		segmenter.Options.SkipsArchived = c.options.SkipsArchived && !c.isQuotingRestores()
		checkpoint, err := manifest.ReadOpenSentinels(ctx, c.Work, c.JobID, c.Pass, c.Checkpoint)
		if err == nil {
			err = segmenter.RestoreCheckpoint(checkpoint)
		}
		if err != nil {
			return err
		}
		return fill(ctx, segmenter)
	}, buffers))
}

func (c *Config) addEntries(
	ctx context.Context,
	batches pipeline.Stream[[]manifest.Entry],
	to *manifest.Segmenter,
) error {
	return batches(ctx, func(entries []manifest.Entry) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			if entries[i].GetMask(decision.Send) != 0 && c.ObserveNeeded != nil {
				c.ObserveNeeded(entries[i].Object)
			}
			err = to.AddEntry(entries[i], c.isSentinel(entries[i].Key))
		}
		return err
	})
}

// writeSegments releases the entries of each written segment to buffers.
func (c *Config) writeSegments(outputs pipeline.Stream[manifest.Output], buffers pipeline.BufferPool[manifest.Entry],
) pipeline.Stream[storedSegment] {
	entrySlots := semaphore.NewWeighted(int64(c.scaleWindow(maxWritingFullCount)) * recordfile.MaxRecords)
	countSlots := func(output manifest.Output) int64 { return int64(min(len(output.Entries), recordfile.MaxRecords)) }
	admittedOutputs := func(ctx context.Context, emit func(manifest.Output) error) error {
		return outputs(ctx, func(output manifest.Output) error {
			if err := entrySlots.Acquire(ctx, countSlots(output)); err != nil {
				return err
			}
			return emit(output)
		})
	}
	return pipeline.Map(admittedOutputs, segmentWriteConcurrency,
		func(ctx context.Context, output manifest.Output) (stored storedSegment, err error) {
			defer entrySlots.Release(countSlots(output))
			defer buffers.ReleaseBuffer(output.Entries)
			if err := c.restoreSentinels(ctx, output.Segment); err != nil {
				return stored, err
			}
			stored = storedSegment{summary: output.Summarize(c.Layout), checkpoint: output.Checkpoint}
			c.knownMounts.addRecordWrites(stored.summary.Demands, output.Entries)
			failureCount := min(int(stored.summary.Failed.Objects), maxReportedFailures)
			for i := 0; len(stored.failures) < failureCount; i++ {
				entry := &output.Entries[i]
				if mask := entry.GetMask(decision.Fail); mask != 0 {
					failure := &hopcopyv1.ObjectFailure{Key: []byte(entry.Key), Cause: entry.DescribeFailures(c.spec, mask)}
					stored.failures = append(stored.failures, failure)
				}
			}
			stored.summary.Digest, err = manifest.WriteSegment(ctx, c.Work, c.JobID, c.Pass, output.Index,
				c.Attempt.Encode(output.Index), output.Segment)
			if err == nil {
				err = manifest.WriteSentinelFiles(ctx, c.Work, c.JobID, c.Pass, output.SentinelFiles)
			}
			if err == nil && c.ObserveSegment != nil {
				err = c.ObserveSegment(ctx, output.Entries)
			}
			if err != nil {
				return stored, err
			}
			return stored, c.recordExpectations(ctx, output)
		})
}

// emitBatches emits one batch for each checkpoint.
func (c *Config) emitBatches(ctx context.Context, segments pipeline.Stream[storedSegment]) error {
	batch := &wire.ListBatch{}
	remainingFailures := maxReportedFailures
	return segments(ctx, func(stored storedSegment) error {
		failures := stored.failures[:min(len(stored.failures), remainingFailures)]
		remainingFailures -= len(failures)
		batch.Failures = append(batch.Failures, failures...)
		batch.Segments = append(batch.Segments, stored.summary)
		batch.Checkpoint = stored.checkpoint
		if batch.Checkpoint == nil {
			return nil
		}
		c.addCounts(batch.Checkpoint, string(batch.Checkpoint.LastKey))
		complete := batch
		batch = &wire.ListBatch{}
		return c.Emit(complete)
	})
}

// addCounts sets what the stages before the segmenter have counted up to lastKey, or in all if that is "".
func (c *Config) addCounts(checkpoint *wire.ListCheckpoint, lastKey string) {
	checkpoint.HasFile = c.hasFile.Load()
	for _, rules := range c.ruleSets {
		checkpoint.SelectionCounts = append(checkpoint.SelectionCounts, rules.CountThrough(lastKey)...)
	}
}
