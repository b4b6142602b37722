// Package report derives a job's per-object results from its manifest, the sender's record and the destinations'
// receipts, in bounded memory.
package report

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxLookupCount bounds the pairs of a segment and a destination whose results are in memory. Each lookup waits for a few
// reads in turn, so there are several for each core.
const (
	maxLookupCount = 64
	lookupsPerCore = 4
)

// Status is the result of one object at one destination.
type Status = decision.Status

// The statuses that follow from a job's decisions and receipts.
const (
	StatusCopied          = decision.StatusCopied
	StatusReused          = decision.StatusReused
	StatusAdopted         = decision.StatusAdopted
	StatusUnchanged       = decision.StatusUnchanged
	StatusFailed          = decision.StatusFailed
	StatusPending         = decision.StatusPending
	StatusDeferred        = decision.StatusDeferred
	StatusRemovedAtSource = decision.StatusRemovedAtSource
	StatusDeleted         = decision.StatusDeleted
	StatusExcluded        = decision.StatusExcluded
)

// StatusUnproven means that neither side has a record of the object, or that verify found the copy altered.
const StatusUnproven Status = "unproven"

// Statuses lists every Status.
var Statuses = []Status{
	StatusCopied, StatusAdopted, StatusUnchanged, StatusFailed, StatusPending, StatusUnproven,
	StatusDeferred, StatusRemovedAtSource, StatusDeleted, StatusReused, StatusExcluded,
}

// Result describes one object at one destination.
type Result struct {
	Key
	Kind        string      `json:"kind"`
	Size        units.Bytes `json:"size"`
	Region      string      `json:"region"`
	Destination string      `json:"destination"`
	Partner     string      `json:"partner,omitempty"`
	Status      Status      `json:"status"`
	// Checksum is hexadecimal, and set only if a receipt proves the delivery.
	Checksum string `json:"blake3,omitempty"`
	Cause    string `json:"cause,omitempty"`
	// Time is when the object was verified or deleted. Receipts of release c4617ce have none.
	Time string `json:"time,omitempty"`
	// ProviderChecksum is set by AddProviderChecksums, for the copy's version.
	ProviderChecksum string `json:"provider_checksum,omitempty"`
	// ReportedIndex is the index of the destination among the reported ones.
	ReportedIndex int `json:"-"`
	version       store.Version
	// isDeliveredByJob tells the job's own deliveries from the other results with StatusRemovedAtSource.
	isDeliveredByJob bool
}

var kindNames = [...]string{store.KindFile: "file", store.KindSymlink: "symlink", store.KindDirectory: "directory"}

// destination is one reported destination of job.
type destination struct {
	job                  *hopcopyv1.Job
	index, reportedIndex int
	// own holds the receipts that the job wrote, and current the newest ones.
	own, current *receipt.Table
	// getHistory returns those of all jobs. Only a superseded receipt needs their names.
	getHistory func() (*receipt.Table, error)
	// returnedKeys holds the keys that the job has deleted, and that its last listing has again.
	returnedKeys *sync.Map
	metadata     store.Metadata
	// laterJobs caches the results of isLaterJob, by job ID.
	laterJobs *sync.Map
}

// OpenWorkStore opens the work store of job on this machine.
func OpenWorkStore(ctx context.Context, job *hopcopyv1.Job, remotes remote.File) (store.Store, error) {
	location := &hopcopyv1.Location{Url: job.GetWorkStoreUrl()}
	if err := remotes.ResolveLocation(ctx, location); err != nil {
		return nil, err
	}
	work, err := remotes.OpenStore(ctx, location, "")
	if err != nil {
		return nil, err
	}
	return workstore.PinCurrent(ctx, work, location.GetUrl())
}

// StreamResults streams, for each object of job, its results at the destinations with the given indexes.
// Keys ascend, except for those that are reused, published last or deleted.
// It opens the work store and those destinations.
func StreamResults(job *hopcopyv1.Job, destinationIndexes []int, remotes remote.File) pipeline.Stream[[]Result] {
	return func(ctx context.Context, emit func([]Result) error) error {
		work, err := OpenWorkStore(ctx, job, remotes)
		if err != nil {
			return err
		}
		defer work.Close()
		var destinations []destination
		for reportedIndex, index := range destinationIndexes {
			location := job.GetSpec().GetDestinations()[index]
			url := location.GetUrl()
			target, err := remotes.OpenStore(ctx, location, "")
			if err != nil {
				return fmt.Errorf("%w%s", err, describeHistoryCommand(job))
			}
			defer target.Close()
			own, ownErr := receipt.OpenJobReceipts(ctx, target, job.GetId())
			getHistory := sync.OnceValues(func() (*receipt.Table, error) { return receipt.OpenHistory(ctx, target) })
			current, currentErr := receipt.OpenTable(ctx, target)
			if err := cmp.Or(ownErr, currentErr); err != nil {
				return fmt.Errorf("destination %s: %w%s", url, err, describeHistoryCommand(job))
			}
			destinations = append(destinations, destination{
				job, index, reportedIndex, own, current, getHistory, &sync.Map{}, target, &sync.Map{},
			})
		}
		err = joinReceipts(ctx, job, work, destinations, emit)
		for _, target := range destinations {
			if err == nil && target.reportsDeletionsLast() {
				err = target.emitDeletions(ctx, emit)
			}
		}
		return err
	}
}

func joinReceipts(
	ctx context.Context, job *hopcopyv1.Job, work store.Metadata, destinations []destination, emit func([]Result) error,
) error {
	passes := migration.OpenManifest(work, job.GetId(), len(job.GetSpec().GetDestinations()))
	passes.Uncounted, passes.Destinations, passes.Spec = job.GetUncountedSegments(), job.GetDestinations(), job.GetSpec()
	segments := passes.StreamPass(job.GetPass())
	if job.GetState() != hopcopyv1.JobState_JOB_STATE_DONE {
		segments = omitUncounted(job, passes.StreamUntilGap(job.GetPass()))
	}
	record := history.NewIndex(work, receipt.ComputeSourceID(job.GetSpec().GetSource()))
	var objectCount atomic.Int64
	err := pipeline.Map(
		segments,
		max(min(maxLookupCount, lookupsPerCore*system.CountCores())/max(len(destinations), 1), 2),
		func(ctx context.Context, segment manifest.Segment) ([][]Result, error) {
			if len(segment.Entries) == 1 && segment.Entries[0].Role == manifest.RoleRange {
				return nil, nil
			}
			for i := range segment.Entries {
				if segment.Entries[i].IsListed() {
					objectCount.Add(1)
				}
			}
			objects := make([][]Result, len(segment.Entries))
			results := make([]Result, len(objects)*len(destinations))
			for i := range objects {
				objects[i] = results[i*len(destinations):][:0:len(destinations)]
			}
			proofs, err := lookupProofs(ctx, record, destinations, segment.Entries)
			if err != nil {
				return nil, err
			}
			for index, target := range destinations {
				if err := target.appendResults(ctx, segment, proofs[index], objects); err != nil {
					return nil, err
				}
			}
			return slices.DeleteFunc(objects, func(results []Result) bool { return len(results) == 0 }), nil
		},
	)(
		ctx,
		func(objects [][]Result) error {
			return pipeline.StreamSlice(objects)(ctx, emit)
		},
	)
	if err == nil && objectCount.Load() < job.GetObjectsTotal() {
		return fmt.Errorf("%w: work store %q lists %d objects of job %s, expected %d",
			manifest.ErrSegmentLost, job.GetWorkStoreUrl(), objectCount.Load(), job.GetId(), job.GetObjectsTotal())
	}
	return err
}

// appendResults appends the result of segment.Entries[i], if it concerns this destination, to objects[i].
func (d destination) appendResults(
	ctx context.Context, segment manifest.Segment, proofs []proof, objects [][]Result,
) error {
	entries := segment.Entries
	receipts, err := d.lookupOwnReceipts(ctx, entries)
	if err != nil {
		return err
	}
	err = cmp.Or(d.applyInvalidations(ctx, receipts), d.addEarlierReceipts(ctx, entries, receipts))
	hasFinalRecord := d.hasWrittenAllReceipts() || d.hasLostReceipts()
	for i := range receipts {
		d.applyProof(&entries[i], &proofs[i], &receipts[i], hasFinalRecord)
		isReportedLast := receipts[i].State == receipt.StateDeleted && d.reportsDeletionsLast()
		if d.getPlannedStatus(&entries[i]) != "" && !isReportedLast {
			result := d.buildResult(&entries[i], &receipts[i])
			if segment.PublishLast && result.Status == StatusPending && d.hasWithheldRemainder() {
				result.Status = StatusDeferred
			}
			if result.ReportedIndex = d.reportedIndex; result.Status != "" {
				objects[i] = append(objects[i], result)
			}
		}
	}
	return err
}

// hasWithheldRemainder reports whether the job has failed after all of its work, apart from the withheld sentinels.
func (d destination) hasWithheldRemainder() bool {
	progress := d.job.GetDestinations()
	return d.job.GetState() == hopcopyv1.JobState_JOB_STATE_FAILED && d.index < len(progress) &&
		progress[d.index].GetCounts() != nil && progress[d.index].GetCounts().GetPending() == 0
}

// lookupOwnReceipts returns, for each of entries, the job's receipt that proves its outcome, or a zero one.
func (d destination) lookupOwnReceipts(ctx context.Context, entries []manifest.Entry) ([]receipt.Receipt, error) {
	keys := make([]string, len(entries))
	for i := range entries {
		keys[i] = entries[i].Key
	}
	receipts, err := d.own.LookupKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	var repeatedIndexes []int
	var repeated []receipt.Receipt
	for i, stored := range receipts {
		planned := &entries[i].Decisions[d.index]
		if planned.Reason == decision.MissingCopy && !hasCounts(d.job) {
			planned.Delivery = stored.GetDelivery(d.job.GetId())
		}
		if entries[i].Role == manifest.RoleAbsent {
			continue
		}
		if stored.State == receipt.StateDeleted && planned.GetStatus() != "" {
			d.returnedKeys.Store(strings.Clone(stored.Key), true)
		}
		switch {
		case stored.SourceVersion != entries[i].Version, stored.State != receipt.StateDelivered,
			stored.IsBeingWithdrawn(), stored.JobID != d.job.GetId():
			receipts[i] = receipt.Receipt{}
		case d.job.GetPass() > 1 && !d.hasWrittenAllReceipts() && !planned.IsNew && awaitsReceipt(*planned):
			repeatedIndexes, repeated = append(repeatedIndexes, i), append(repeated, stored)
		}
	}
	// The listing has found that the receipt of an earlier pass no longer suffices for these keys.
	isOutdated, err := d.current.FindEarlierPasses(ctx, d.job.GetId(), d.job.GetPass(), repeated)
	for i, entryIndex := range repeatedIndexes {
		if isOutdated[i] {
			receipts[entryIndex] = receipt.Receipt{}
		}
	}
	return receipts, err
}

// awaitsReceipt reports whether a receipt replaces planned. It also overrides the failure of an earlier task.
func awaitsReceipt(planned decision.Decision) bool {
	return planned.GetStatus() == StatusPending || planned.Reason == decision.TransferFailure
}

// applyInvalidations clears the version of each of the job's receipts whose copy verify has since found altered.
// The delivery record still has that version.
func (d destination) applyInvalidations(ctx context.Context, receipts []receipt.Receipt) error {
	var delivered []*receipt.Receipt
	var keys []string
	for i := range receipts {
		if stored := &receipts[i]; stored.Key != "" && stored.State == receipt.StateDelivered {
			delivered = append(delivered, stored)
			keys = append(keys, stored.Key)
		}
	}
	newest, err := d.current.LookupKeys(ctx, keys)
	for i := range newest {
		if newest[i].JobID == delivered[i].JobID && newest[i].DestinationVersion == "" && !newest[i].State.IsTombstone() {
			delivered[i].DestinationVersion = ""
		}
	}
	return err
}

// reportsDeletionsLast reports whether the manifest may lack the keys that earlier passes have deleted, as those of
// release b480bf6a do.
func (d destination) reportsDeletionsLast() bool {
	selected := d.job.GetSpec().GetSelection()
	return d.job.GetPass() > 1 && !hasCounts(d.job) && (selected.GetDeleteRemoved() || len(selected.GetPublishLast()) > 0)
}

func (d destination) emitDeletions(ctx context.Context, emit func([]Result) error) error {
	location := d.job.GetSpec().GetDestinations()[d.index]
	for stored, err := range d.own.Iterate(ctx, "", "") {
		if err == nil && stored.State == receipt.StateDeleted && !d.hasReturned(stored.Key) {
			result := describeReceipt(d.job.GetId(), location, &stored, StatusDeleted)
			result.ReportedIndex = d.reportedIndex
			err = emit([]Result{result})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d destination) hasReturned(key string) bool {
	_, hasReturned := d.returnedKeys.Load(key)
	return hasReturned
}

// addEarlierReceipts fills the empty receipts of the objects that earlier jobs delivered. A receipt whose time
// follows the job's submission is used only if there is no other, as after a compaction or with a skewed clock.
func (d destination) addEarlierReceipts(
	ctx context.Context, entries []manifest.Entry, receipts []receipt.Receipt,
) error {
	if err := d.addReceiptsUntil(ctx, entries, receipts, d.job.GetStartTime().GetSeconds()); err != nil {
		return err
	}
	return d.addReceiptsUntil(ctx, entries, receipts, math.MaxInt64)
}

func (d destination) addReceiptsUntil(
	ctx context.Context, entries []manifest.Entry, receipts []receipt.Receipt, maxUnixSeconds int64,
) error {
	var indexes []int
	var keys []string
	for i := range entries {
		status := d.getPlannedStatus(&entries[i])
		if receipts[i].Key == "" &&
			(status == StatusUnchanged || status == StatusRemovedAtSource || status == StatusExcluded) {
			indexes = append(indexes, i)
			keys = append(keys, entries[i].Key)
		}
	}
	earlier, err := d.findNewestMatches(ctx, keys, func(i int, stored *receipt.Receipt) bool {
		entry := &entries[indexes[i]]
		if entry.Decisions[d.index].IsExcluded {
			return !stored.State.IsTombstone() && stored.UnixSeconds <= d.job.GetSubmitTime().GetSeconds()
		} else if entry.Role == manifest.RoleAbsent {
			return d.isRemovedCopy(stored)
		}
		return !stored.State.IsTombstone() && stored.SourceVersion == entry.Version &&
			(stored.UnixSeconds < maxUnixSeconds || stored.UnixSeconds == maxUnixSeconds && !d.isLaterJob(ctx, stored.JobID))
	})
	for i := range earlier {
		receipts[indexes[i]] = earlier[i]
	}
	return err
}

// isRemovedCopy reports whether stored may describe a copy that the job found removed, and not a later job's delivery.
func (d destination) isRemovedCopy(stored *receipt.Receipt) bool {
	return !stored.State.IsTombstone() && stored.UnixSeconds <= d.job.GetStartTime().GetSeconds() &&
		(stored.State == receipt.StateRemovedAtSource || !d.hasWrittenAllReceipts())
}

func (d destination) hasWrittenAllReceipts() bool {
	return d.job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE && !d.job.GetSpec().GetDryRun()
}

// getPlannedStatus returns "" if the entry does not concern this destination.
func (d destination) getPlannedStatus(entry *manifest.Entry) Status {
	return entry.Decisions[d.index].GetStatus()
}

// buildResult gives entry the decision that stored proves, unless stored is zero.
func (d destination) buildResult(entry *manifest.Entry, stored *receipt.Receipt) Result {
	location := d.job.GetSpec().GetDestinations()[d.index]
	decided := entry.Decisions[d.index]
	isProved := stored.Key != ""
	switch {
	case !isProved:
	case decided.IsExcluded && decided.Reason == decision.NotWritten:
		isProved = false // The object need not be the one that a record describes.
	case entry.Role == manifest.RoleAbsent:
		decided, isProved = stored.ApplyRetirement(decided), stored.Flags&receipt.FlagRewritten == 0
	case awaitsReceipt(decided) || decided.Action == decision.Keep || decided.Action == decision.Check:
		delivery := stored.GetDelivery(d.job.GetId())
		// A receipt without a source ID has no flags, so only the manifest tells an adoption from a copy.
		if stored.SourceID == "" && (decision.Recording.Contains(decided.Action) || decided.Action == decision.Inspect) {
			delivery = decision.DeliveredInPlace
		}
		decided = decision.Decision{Action: decision.Keep, Delivery: delivery}
	default:
		isProved = false
	}
	result := Result{
		Key: NewKey(entry.Key), Kind: kindNames[entry.Kind], Size: entry.Size,
		Region: location.GetRegion(), Destination: location.GetUrl(), Partner: location.GetPartner(),
		Status: decided.GetStatus(),
	}
	if isProved {
		result = describeReceipt(d.job.GetId(), location, stored, result.Status)
	}
	switch {
	case decided.Action == decision.Delete && stored.HasUnconfirmedDeletion():
		result.Cause = "its deletion has begun, and may have taken effect"
	case entry.Role == manifest.RoleAbsent:
		result.Cause = decided.DescribeKeptCopy()
	case result.Status == StatusFailed:
		result.Cause = decided.DescribeFailure(d.job.GetSpec(), d.index)
	case isProved, result.Status == StatusDeferred, result.Status == StatusPending && !d.hasWrittenAllReceipts():
	default:
		result.Status = StatusUnproven
		result.Cause = "the destination no longer has the receipt"
	}
	return result
}
