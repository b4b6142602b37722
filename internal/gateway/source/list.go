package source

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// With minListTaskCount tasks, one uses the cores while another starts or ends.
	minListTaskCount, maxListTaskCount = 2, 32
	// The stages of one task keep coresPerListTask cores busy, unless it waits for the pages of a bucket. A bucket gives
	// a task few pages at once, because each guess at a further key range may waste a request.
	coresPerListTask       = 4
	bucketListTasksPerCore = 8
	// listTaskMemory is the part of Config.MemoryLimit for which a gateway runs one task. That limit is a quarter of
	// the gateway's buffer, and a task on a bucket has up to 90 MiB of live heap. All tasks must fit in the buffer with
	// room for garbage, or the collector runs continuously. See journal/sharded-listing.md.
	listTaskMemory = 32 * units.MiB
	// listTaskMemoryPerRule is added for a task's match counters and their copy in a checkpoint.
	listTaskMemoryPerRule = 32
)

// computeListTaskLimit returns wire.Report.list_task_limit.
func (s *Source) computeListTaskLimit() int {
	count := runtime.GOMAXPROCS(0) / coresPerListTask
	if slices.ContainsFunc(s.config.Assignment.GetSpec().ListLocations(), func(location *hopcopyv1.Location) bool {
		return storeurl.GetFeatures(location.GetUrl()).MaxPartCount > 0
	}) {
		count = runtime.GOMAXPROCS(0) * bucketListTasksPerCore
	}
	ruleCount := len(s.config.Assignment.GetSpec().GetSelection().GetRules())
	for _, destination := range s.config.Assignment.GetSpec().GetDestinations() {
		ruleCount += len(destination.GetRules())
	}
	taskMemory := listTaskMemory + units.Bytes(ruleCount*listTaskMemoryPerRule)
	return max(min(count, int(s.config.MemoryLimit/taskMemory), maxListTaskCount), minListTaskCount)
}

// A ListingOwner connects a list task to the leader.
type ListingOwner struct {
	// EmitBatch may block, and may be called concurrently.
	EmitBatch func(*wire.ListBatch) error
	// EmitSample receives any sample of the source.
	EmitSample    func(*wire.StoreSample)
	Warn          func(message string)
	GetSplitLimit func() int
}

// A listing is one run of a list task.
type listing struct {
	*Source
	stores  *stores
	task    *wire.ListTask
	config  compare.Config
	sampler *byteSampler
}

// RunListing runs a ListTask. Only the result of a task that completes the listing describes the source.
func (s *Source) RunListing(ctx context.Context, pass *wire.Pass, task *wire.ListTask, owner ListingOwner,
) (*wire.TaskResult, error) {
	stores, err := s.getStores()
	if err != nil {
		return nil, err
	}
	// With fixed seeds, a job of one shard reads the same samples as its dry run.
	var seed uint64
	if task.GetMergesShards() {
		seed = 1
	}
	sampler := &byteSampler{drawUniform: rand.New(rand.NewPCG(task.GetFirstIndex(), seed)).Float64}
	l := &listing{Source: s, stores: stores, task: task, sampler: sampler}
	if l.config, err = s.buildListingConfig(stores, pass, task, owner); err != nil {
		return nil, err
	}
	ctx = attachToken(context.WithValue(ctx, listTaskKey{}, task), s.issueToken(pass))
	if task.GetMergesShards() {
		return l.mergeShards(ctx)
	}
	if err := l.config.DeferLaterSentinels(ctx, time.Unix(0, pass.GetStartUnixNanos())); err != nil {
		return nil, err
	}
	return l.listShard(ctx)
}

// listShard stores the shard's summary, or completes the listing if it has no other shard.
func (l *listing) listShard(ctx context.Context) (*wire.TaskResult, error) {
	config := &l.config
	if l.compressor != nil {
		l.sampler.addObject(store.Object{Size: units.Bytes(config.Checkpoint.GetNeededBytes())})
		config.ObserveNeeded = l.sampler.addObject
	}
	if overlaps := l.newOverlapChecker(config); overlaps != nil {
		if err := overlaps.createIdentities(ctx); err != nil {
			return nil, err
		}
		config.CheckEntries = overlaps.checkEntries
	}
	final, err := compare.Run(ctx, *config)
	if config.Cursor.Close(); err != nil {
		return nil, err
	}
	order, hasOrder := l.stores.source.(store.OrderReporter)
	if hasOrder && order.IsUnordered() && (len(config.Checkpoint.GetLastKey()) > 0 || !config.Cursor.HasAllKeys()) {
		return nil, fmt.Errorf("%w, so a listing of a key range may lack keys", store.ErrUnordered)
	}
	if config.Cursor.HasAllKeys() {
		return l.completeListing(ctx)
	}
	l.raiseRunStart(final)
	keys := &wire.KeyRange{StartAfter: l.task.GetKeys().GetStartAfter(), LastKey: []byte(config.Cursor.GetLastKey())}
	return &wire.TaskResult{}, shard.WriteSummary(ctx, l.stores.work, config.JobID, config.Pass, l.task.GetFirstIndex(),
		config.Attempt, &wire.ShardSummary{Keys: keys, Checkpoint: final, ContentSamples: l.sampler.encodeSamples()})
}

func (l *listing) mergeShards(ctx context.Context) (*wire.TaskResult, error) {
	var newestRunStart atomic.Int64
	config := l.config
	config.Emit = func(batch *wire.ListBatch) error {
		batch.Checkpoint.NewestRunStart = newestRunStart.Load()
		return l.config.Emit(batch)
	}
	err := compare.MergeShards(ctx, config, func(ctx context.Context, emit func(*wire.ListCheckpoint) error) error {
		return shard.StreamSummaries(config.Work, config.JobID, config.Pass)(ctx, func(summary *wire.ShardSummary) error {
			newestRunStart.Store(max(newestRunStart.Load(), summary.Checkpoint.GetNewestRunStart()))
			if err := l.sampler.mergeSamples(summary.ContentSamples); err != nil {
				return err
			}
			return emit(summary.Checkpoint)
		})
	})
	if err != nil {
		return nil, err
	}
	return l.completeListing(ctx)
}

// completeListing makes the checks and the measurements that need all keys.
func (l *listing) completeListing(ctx context.Context) (_ *wire.TaskResult, err error) {
	source, work := l.stores.source, l.stores.work
	if err := shard.RecordListingEnd(ctx, work, l.config.JobID, l.config.Pass); err != nil {
		return nil, err
	}
	if err := l.checkSourceAliases(ctx, source); err != nil {
		return nil, err
	}
	if err := l.checkEnclosingJobs(ctx, work); err != nil {
		return nil, err
	}
	if err := l.confirmMounts(ctx); err != nil {
		return nil, err
	}
	result := &wire.TaskResult{}
	if result.SelectionReport, err = l.config.BuildSelectionReport(); err != nil {
		return nil, outcome.WithClass(outcome.Fatal, err)
	}
	result.CompressionRatioBound = l.sampler.computeRatioBound(ctx, source)
	result.ContentSample = l.sampler.inspectContent(ctx, source, l.layout, l.config.IsDryRun)
	return result, nil
}

func (s *Source) raiseRunStart(checkpoint *wire.ListCheckpoint) {
	for _, destination := range s.destinations {
		checkpoint.NewestRunStart = max(checkpoint.NewestRunStart, destination.newestRunStart.Load())
	}
}

// suggestPieces asks the first destination that has receipts. It ignores an error, which its inventory reports.
func (s *Source) suggestPieces(ctx context.Context, keys store.KeyRange, count int) (pieces []split.Piece) {
	index := slices.IndexFunc(s.destinations, func(c *destinationClient) bool { return c.newestRunStart.Load() != 0 })
	if index < 0 {
		return nil
	}
	request := &wire.SplitKeysRequest{Keys: shard.EncodeRange(keys), MaxPieceCount: uint32(count)}
	reply, err := s.destinations[index].sendCall(ctx, getShardAffinity(ctx),
		&wire.DestinationRequest{Kind: &wire.DestinationRequest_SplitKeys{SplitKeys: request}})
	for i := 0; i < len(reply.GetKeyPieces()) && err == nil; i++ {
		piece := reply.GetKeyPieces()[i]
		pieces = append(pieces, split.Piece{LastKey: string(piece.GetLastKey()), KeyCount: piece.GetEstimatedKeyCount()})
	}
	return pieces
}

// getPreviousPasses lists the files of the passes before pass only once for all of its shards.
func (s *Source) getPreviousPasses(work store.Metadata, pass uint32) *shard.PreviousPasses {
	passes := s.previousPasses.Load()
	if !passes.IsBefore(pass) {
		passes = shard.NewPreviousPasses(migration.OpenManifest(work, s.config.JobID, len(s.destinations)), pass)
		s.previousPasses.Store(passes)
	}
	return passes
}

func (s *Source) buildListingConfig(stores *stores, pass *wire.Pass, task *wire.ListTask, owner ListingOwner,
) (compare.Config, error) {
	source := stores.source
	var cursor *split.Cursor
	var reportedKeyCount atomic.Int64
	emit := func(batch *wire.ListBatch) error {
		keyCount := cursor.CountKeys()
		batch.KeyCount = keyCount - reportedKeyCount.Swap(keyCount)
		return owner.EmitBatch(batch)
	}
	cursor = split.NewCursor(split.Config{
		Source: source, Task: task, GetSplitLimit: owner.GetSplitLimit, SuggestPieces: s.suggestPieces,
		Emit: func(split *wire.ShardSplit) error { return emit(&wire.ListBatch{Split: split}) },
	})
	config := compare.Config{
		Source:       checkedSource{source, s.config.Assignment.GetSpec().GetSource()},
		Work:         stores.work,
		Destinations: s.getListingDestinations(),
		JobID:        s.config.JobID,
		Pass:         pass.GetNumber(),
		Layout:       s.layout,
		HashMemory:   s.config.MemoryLimit,
		Checkpoint:   shard.GetStartCheckpoint(task),
		Cursor:       cursor,
		Attempt: shard.Attempt{
			Number:       task.GetAttempt(),
			IndexLimit:   task.GetIndexLimit(),
			MergesShards: task.GetMergesShards(),
		},
		OtherWork:         task.GetOtherWork(),
		PreviousPasses:    s.getPreviousPasses(stores.work, pass.GetNumber()),
		IsDryRun:          s.config.Assignment.GetSpec().GetDryRun(),
		HashLimit:         task.GetHashLimit(),
		ComparesAllCopies: task.GetComparesAllCopies(),
		Salt:              task.GetSampleSalt(),
		Warn:              owner.Warn,
		Emit: func(batch *wire.ListBatch) error {
			s.raiseRunStart(batch.Checkpoint)
			return emit(batch)
		},
	}
	if config.Salt != 0 {
		config.EmitSample = owner.EmitSample
	}
	if !cursor.HasAllKeys() {
		config.HashMemory /= units.Bytes(s.computeListTaskLimit())
		config.WindowDivisor = s.computeListTaskLimit() / minListTaskCount
	}
	if !config.IsDryRun {
		config.ObserveSegment = func(ctx context.Context, entries []manifest.Entry) error {
			return recordEarlierDeletions(ctx, stores.work, s.historyJob, entries)
		}
		config.RecordMount = func(ctx context.Context, name string) error {
			return s.recordMounts(ctx, func(int) string { return name })
		}
	}
	config.GetAncestorStore = s.config.GetAncestorStore
	config.ReadChecker, _ = source.(store.ReadChecker)
	config.ArchiveInspector, _ = source.(store.ArchiveInspector)
	config.Restores = compare.NewRestores(source, s.config.Assignment.GetSpec().GetSelection().GetRestoreTier(),
		task.GetRestorePlan(), task.GetUnlistedMask())
	config.PrefixProber, _ = source.(store.PrefixProber)
	config.KeyHider, _ = source.(store.KeyHider)
	config.SendersRecord = s.getRecordIndex(&s.listingRecord, stores, int64(pass.GetNumber()))
	rules, err := s.getRules()
	if err != nil {
		return config, outcome.WithClass(outcome.Fatal, err)
	}
	config.ApplyRules(rules)
	config.FindOrigins = s.buildOriginStage(stores, task.GetReuseTerms(), &config)
	return config, nil
}

// DeleteRestoredCopies runs a DeleteRestoredCopiesTask.
func (s *Source) DeleteRestoredCopies(ctx context.Context) error {
	stores, err := s.getStores()
	if err != nil {
		return err
	}
	if restorer, canRestore := stores.source.(store.Restorer); canRestore {
		return restorer.DeleteRestoredCopies(ctx)
	}
	return nil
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

// VisitChildren implements store.DirectoryLister.
func (s checkedSource) VisitChildren(ctx context.Context, directory string, visit func(key string)) error {
	return store.VisitChildren(ctx, s.Store, directory, visit)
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
