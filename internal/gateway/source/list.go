package source

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// RunListing runs a ListTask, and passes its batches to emit and any sample of the source to emitSample.
func (s *Source) RunListing(ctx context.Context, pass *wire.Pass, task *wire.ListTask,
	emit func(*wire.ListBatch) error, emitSample func(*wire.StoreSample), warn func(message string),
) (*wire.TaskResult, error) {
	stores, err := s.getStores()
	if err != nil {
		return nil, err
	}
	ctx = context.WithValue(ctx, unlistedMaskKey{}, task.GetUnlistedMask())
	config, err := s.buildListingConfig(stores.source, stores.work, pass, task, emit)
	if err != nil {
		return nil, err
	}
	if err := config.DeferLaterSentinels(ctx, time.Unix(0, pass.GetStartUnixNanos())); err != nil {
		return nil, err
	}
	config.Warn = warn
	if config.Salt != 0 {
		config.EmitSample = emitSample
	}
	// With a fixed seed, a job reads the same samples as its dry run.
	sampler := &byteSampler{drawUniform: rand.New(rand.NewPCG(0, 0)).Float64}
	// A sample of a resumed listing would not represent the keys before the checkpoint.
	if s.compressor != nil && task.GetCheckpoint().GetSegmentCount() == 0 {
		config.ObserveNeeded = sampler.addObject
	}
	callCtx := attachToken(ctx, s.issueToken(pass))
	if overlaps := s.newOverlapChecker(&config); overlaps != nil {
		if err := overlaps.createIdentities(callCtx); err != nil {
			return nil, err
		}
		config.CheckEntries = overlaps.checkEntries
	}
	if err := compare.Run(callCtx, config); err != nil {
		return nil, err
	}
	order, hasOrder := stores.source.(store.OrderReporter)
	if hasOrder && order.IsUnordered() && len(task.GetCheckpoint().GetLastKey()) > 0 {
		return nil, fmt.Errorf("%w, so keys before the checkpoint may be missing", store.ErrUnordered)
	}
	if err := s.checkSourceAliases(callCtx, stores.source); err != nil {
		return nil, err
	}
	if err := s.checkEnclosingJobs(ctx, stores.work); err != nil {
		return nil, err
	}
	if err := s.confirmMounts(callCtx); err != nil {
		return nil, err
	}
	result := &wire.TaskResult{}
	if result.SelectionReport, err = config.BuildSelectionReport(); err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	result.CompressionRatioBound = sampler.computeRatioBound(ctx, stores.source)
	result.ContentSample = sampler.inspectContent(ctx, stores.source, s.layout, config.IsDryRun)
	return result, nil
}

func (s *Source) buildListingConfig(
	source, work store.Store, pass *wire.Pass, task *wire.ListTask, emit func(*wire.ListBatch) error,
) (compare.Config, error) {
	config := compare.Config{
		Source:            checkedSource{source, s.config.Assignment.GetSpec().GetSource()},
		Work:              work,
		Destinations:      s.getListingDestinations(),
		JobID:             s.config.JobID,
		Pass:              pass.GetNumber(),
		Layout:            s.layout,
		HashMemory:        s.config.MemoryLimit,
		Checkpoint:        task.GetCheckpoint(),
		IsDryRun:          s.config.Assignment.GetSpec().GetDryRun(),
		HashLimit:         task.GetHashLimit(),
		ComparesAllCopies: task.GetComparesAllCopies(),
		Salt:              task.GetSampleSalt(),
		Emit: func(batch *wire.ListBatch) error {
			for _, destination := range s.destinations {
				batch.Checkpoint.NewestRunStart = max(batch.Checkpoint.NewestRunStart, destination.newestRunStart.Load())
			}
			return emit(batch)
		},
	}
	if !config.IsDryRun {
		config.RecordMount = func(ctx context.Context, name string) error {
			return s.recordMounts(ctx, func(int) string { return name })
		}
	}
	config.GetAncestorStore = s.config.GetAncestorStore
	config.ReadChecker, _ = source.(store.ReadChecker)
	if err := config.ApplySelection(s.config.Assignment.GetSpec()); err != nil {
		return config, outcome.WithClass(outcome.Fatal, err)
	}
	config.FindOrigins = s.newFinder(source, task.GetReuseTerms(), config.PublishLast).FindOrigins
	return config, nil
}

// confirmMounts follows a complete listing, which has had the destinations record the mounts of its keys.
func (s *Source) confirmMounts(ctx context.Context) error {
	spec := s.config.Assignment.GetSpec()
	if !spec.GetSelection().GetConfirmMounts() || spec.GetDryRun() {
		return nil
	}
	return s.recordMounts(ctx, func(index int) string { return compare.FormatConfirmationName(spec, index) })
}

// recordMounts has each destination store a file in the mount directory of the source.
func (s *Source) recordMounts(ctx context.Context, formatName func(destinationIndex int) string) error {
	return pipeline.VisitIndexes(ctx, len(s.destinations), len(s.destinations), func(ctx context.Context, i int) error {
		if s.destinations[i].emptiness.isReportedEmpty() {
			return nil
		}
		_, err := s.destinations[i].sendCall(ctx, 0,
			&wire.DestinationRequest{Kind: &wire.DestinationRequest_RecordMount{RecordMount: formatName(i)}})
		return err
	})
}

// A checkedSource names the source in the error that ends a listing, and makes a missing or unreadable root fatal.
type checkedSource struct {
	store.Store
	location *hopcopyv1.Location
}

func (s checkedSource) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		isAtStart := keys.StartAfter == ""
		for object, err := range s.listObjects(ctx, keys) {
			if err != nil && !store.IsObjectError(err) {
				err = fmt.Errorf("%s: %w", s.location.GetUrl(), err)
				isDenied := errors.Is(err, store.ErrUnavailable) && !errors.Is(err, store.ErrOutage)
				if errors.Is(err, store.ErrNotFound) || isAtStart && isDenied {
					err = outcome.WithClass(outcome.Fatal, err)
				}
			}
			if !yield(object, err) {
				return
			}
			isAtStart = false
		}
	}
}

func (s checkedSource) listObjects(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	key := s.location.GetObjectKey()
	if key == "" {
		return s.Store.List(ctx, keys)
	}
	return func(yield func(store.Object, error) bool) {
		if keys.Contains(key) {
			yield(s.Stat(ctx, key))
		}
	}
}
