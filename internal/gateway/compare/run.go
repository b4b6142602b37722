package compare

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The stages of a listing exchange batches. Their windows bound its memory.
const (
	batchEntryCount = 4096
	batchTextBytes  = 512 << 10
	// prefetchedBatchCount is the number of batches that a store is listed ahead of the comparison.
	prefetchedBatchCount = 8
	// maxPendingRangeCount is the number of batches that may wait for InspectObjects calls.
	maxPendingRangeCount = 48
)

// Config describes the listing of one shard of a pass.
type Config struct {
	Source store.Store
	Work   store.Metadata
	// GetAncestorStore returns a directory above Source. Its owner closes that.
	GetAncestorStore func(url string) (store.Store, error)
	// Destinations is indexed like the bits of a mask.
	Destinations []Destination
	JobID        string
	Pass         uint32
	Layout       manifest.Layout
	// HashMemory bounds the buffers of the source objects that are being hashed.
	HashMemory units.Bytes
	// WindowDivisor, if above 1, shrinks the windows of the stages, because other shards share the gateway.
	WindowDivisor int
	// HashLimit and ComparesAllCopies are as in wire.ListTask.
	HashLimit         *wire.Volume
	ComparesAllCopies bool
	// Checkpoint is the result of shard.GetStartCheckpoint, and Cursor holds the end of the shard.
	Checkpoint *wire.ListCheckpoint
	Cursor     *split.Cursor
	Attempt    shard.Attempt
	// OtherWork is as in wire.ListTask.
	OtherWork *wire.Volume
	// PreviousPasses is nil in the first pass.
	PreviousPasses *shard.PreviousPasses
	// SendersRecord, if set, is shared by the list tasks of the pass, during which the job writes no object.
	SendersRecord *history.Index
	// Emit receives the batches in order, without a task ID, after their segments are durable. It may block.
	Emit func(*wire.ListBatch) error

	// FileList and ChecksumList, if set, refer to lists in Work.
	FileList, ChecksumList *hopcopyv1.ListReference
	// RetiresReceipts is false if the listing does not show which keys the source lacks.
	RetiresReceipts bool
	// PublishLast, if set, selects the keys that are held back until all others are verified.
	PublishLast func(key string) bool
	// DeferAfter, unless it is zero, is the latest modification time of an object that is sent.
	DeferAfter time.Time
	// DeferSentinelsFrom, unless it is zero, is the earliest write time of a sentinel that is deferred.
	DeferSentinelsFrom time.Time
	// FindOrigins, if set, marks the entries whose content a destination can copy from another key.
	FindOrigins func(pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry]
	// CheckEntries, if set, may fail the listing before it writes the entries of a range. Calls are concurrent.
	CheckEntries func(context.Context, []manifest.Entry) error
	// RecordMount, if set, is called once for each mount that holds a listed key, after the inventories have started.
	RecordMount func(ctx context.Context, name string) error
	// ObserveNeeded, if set, is called in key order for each object that is sent to at least one destination.
	ObserveNeeded func(store.Object)
	// ObserveSegment, if set, is called with the entries of each stored segment before it is emitted. Calls are concurrent.
	ObserveSegment func(context.Context, []manifest.Entry) error
	// Warn, if set, receives what the user should know about the source.
	Warn func(message string)
	// IsDryRun makes the listing fail the keys that a destination could not publish.
	IsDryRun bool
	// ReadChecker, if set, makes a dry run fail the unreadable objects of Source too.
	ReadChecker store.ReadChecker
	// ArchiveInspector, PrefixProber and KeyHider are those of Source. They may be nil.
	ArchiveInspector store.ArchiveInspector
	PrefixProber     store.PrefixProber
	KeyHider         store.KeyHider
	// Restores is nil unless the listing requests restores.
	Restores *Restores
	// Salt seeds the fingerprints. Zero selects a random one.
	// A destination may answer from its previous scan with the same salt.
	Salt uint64
	// EmitSample, if set, receives a sample of a small source once that is listed, without waiting for any destination.
	EmitSample func(*wire.StoreSample)

	// matcher holds the job's globs.
	matcher   selection.Matcher
	selection *hopcopyv1.Selection
	options   decision.Options
	spec      *hopcopyv1.JobSpec
	ruleSets  []ruleSet
	// destinationMatchers is as in Rules.
	destinationMatchers []*selection.Matcher
	// Run sets the other fields. knownMounts is nil unless the source is a directory.
	// warnedTopics has a key for each call of warnOnce.
	warnedTopics *sync.Map
	hasFile      *atomic.Bool
	bucketCopies *bucketCopies
	// getSourceTable returns the receipts of a source that is a copy.
	getSourceTable func() (*receipt.Table, error)
	// skippedCount is the number of first segments that are committed already.
	skippedCount uint64
	mounts       identity.MountTable
	knownMounts  *knownMounts
}

// ApplyRules sets the lists, the rules and PublishLast from a job's selection. It requires Checkpoint.
func (c *Config) ApplyRules(rules *Rules) {
	spec, matcher := rules.spec, rules.matcher
	selected := spec.GetSelection()
	c.matcher, c.destinationMatchers = *matcher, rules.destinationMatchers
	c.selection = selected
	c.spec = spec
	c.FileList = selected.GetFileList()
	c.ChecksumList = selected.GetChecksumList()
	c.RetiresReceipts = c.FileList == nil
	// A subdirectory of the source may be another job's destination, whose marker must not precede its objects.
	c.PublishLast = func(key string) bool {
		return strings.HasSuffix(key, "/"+receipt.MarkerPath) || matcher.IsPublishedLast(key)
	}
	c.options = decision.NewOptions(selected)
	c.options.SkipsArchived = c.options.SkipsArchived || selected.RestoresArchives()
	if seconds := selected.GetMinAgeSeconds(); seconds > 0 {
		c.DeferAfter = time.Now().Add(-time.Duration(seconds * float64(time.Second)))
	}
	c.createRuleSets(rules)
}

// Run lists the shard from the checkpoint on, compares it with the destinations and writes the segments. It returns the
// checkpoint of the shard's summary, after it has emitted the batch that covers the last key.
func Run(ctx context.Context, config Config) (final *wire.ListCheckpoint, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config.Salt, config.warnedTopics = cmp.Or(config.Salt, rand.Uint64()), &sync.Map{}
	config.hasFile = &atomic.Bool{}
	config.hasFile.Store(config.Checkpoint.GetHasFile())
	config.bucketCopies = &bucketCopies{
		isRootInCopy: concurrent.CacheResult(func() (bool, error) { return config.findBucketCopyAtRoot(ctx) }),
	}
	config.getSourceTable = concurrent.CacheResult(func() (*receipt.Table, error) {
		return receipt.OpenTable(ctx, config.Source)
	})
	config.mounts = identity.ReadMountTable()
	if config.knownMounts, err = config.recordMounts(ctx); err != nil {
		return nil, err
	}
	if config.knownMounts == nil && config.options.IsConditional() && len(config.Checkpoint.GetLastKey()) == 0 {
		var lookup sync.WaitGroup
		defer lookup.Wait()
		defer cancel()
		lookup.Go(func() { _, _ = config.bucketCopies.isRootInCopy() }) // The first key waits for its result.
	}
	if err := config.checkResumedDirectories(ctx); err != nil {
		return nil, err
	}
	batches := config.reportOutsideLinks(config.applyRules(config.markIncomplete(config.selectEntries())))
	// With a checksum list, the listing may last until the source has been read.
	if config.EmitSample != nil && len(config.Checkpoint.GetLastKey()) == 0 && config.ChecksumList == nil {
		batches = config.sampleBatches(batches)
	}
	reconciler := NewReconciler(config.spec, config.Source, config.Work, config.Destinations, config.Layout,
		config.HashMemory)
	reconciler.sendersRecord = config.SendersRecord
	reconciler.options.SkipsArchived = config.options.SkipsArchived
	matched := config.refuseLinksIntoDestinations(config.matchInventories(batches))
	ranges := pipeline.Map(matched, config.scaleWindow(maxPendingRangeCount),
		func(ctx context.Context, matched *keyRange) (_ *keyRange, err error) {
			if err = config.reconcileRange(ctx, reconciler, matched); err == nil {
				err = reconciler.failOversizeObjects(ctx, matched.entries, config.selection.RestoresArchives())
			}
			if err == nil {
				err = config.omitDirectoryMarkers(ctx, reconciler, matched)
			}
			if err == nil {
				err = config.failHidingConflicts(ctx, reconciler, matched)
			}
			if err == nil && config.CheckEntries != nil {
				err = config.CheckEntries(ctx, matched.entries)
			}
			if err == nil {
				err = config.restoreEntries(ctx, matched.entries)
			}
			return matched, err
		})
	reconciled := config.dropIncomplete(config.addAbsentKeys(ranges))
	if config.IsDryRun {
		reconciled = reconciler.failRejectedKeys(reconciled, config.ReadChecker, config.scaleWindow(maxPendingRangeCount))
	}
	if config.FindOrigins != nil {
		reconciled = config.FindOrigins(reconciled)
	}
	err = config.storeSegments(ctx, func(ctx context.Context, segmenter *manifest.Segmenter) (err error) {
		if err = config.addEntries(ctx, reconciled, segmenter); err == nil {
			final, err = segmenter.FinishShard(config.Cursor.GetLastKey())
		}
		return err
	})
	if err == nil {
		config.addCounts(final, "")
	}
	return final, err
}

// MergeShards completes a listing of several shards from the results of their calls of Run, in key order.
// Its segments do not depend on the attempt, so it skips those that Checkpoint counts.
func MergeShards(ctx context.Context, config Config, finals pipeline.Stream[*wire.ListCheckpoint]) error {
	config.warnedTopics, config.hasFile = &sync.Map{}, &atomic.Bool{}
	config.skippedCount, config.Checkpoint = config.Checkpoint.GetSegmentCount(), nil
	err := config.storeSegments(ctx, func(ctx context.Context, segmenter *manifest.Segmenter) error {
		return finals(ctx, func(final *wire.ListCheckpoint) error {
			config.hasFile.CompareAndSwap(false, final.HasFile)
			selection.AddCounts(config.listCounters(), final.SelectionCounts)
			return segmenter.MergeShard(final)
		})
	})
	if err != nil {
		return err
	}
	return config.checkWholeListing(ctx)
}

func (c *Config) scaleWindow(count int) int { return max(count/max(c.WindowDivisor, 1), 2) }

// warnOnce warns of the first occurrence of each format and topic.
func (c *Config) warnOnce(topic any, format string, arguments ...any) {
	if _, isRepeated := c.warnedTopics.LoadOrStore([2]any{format, topic}, nil); !isRepeated && c.Warn != nil {
		c.Warn(fmt.Sprintf(format, arguments...))
	}
}
