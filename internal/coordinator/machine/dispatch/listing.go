package dispatch

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/restore"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// A gateway lists minShardKeyCount keys in about the time that it takes to start a shard.
	minShardKeyCount = 1 << 16
	// A smaller listing takes a few seconds on one gateway, which then also finds all duplicates among its objects.
	minSplitListingKeyCount = 1 << 20
)

// ListingTerms says how a job lists its source.
type ListingTerms struct {
	Network *profile.Profile
	// SampleSalt is as in wire.ListTask, and TinyShardKeyCount as in machine.Config.
	SampleSalt        uint64
	TinyShardKeyCount int64
}

// buildSplitTerms returns nil for a dry run to a directory, which adds up the space that each key needs there.
func (t ListingTerms) buildSplitTerms(spec *hopcopyv1.JobSpec) *wire.SplitTerms {
	isDirectory := func(location *hopcopyv1.Location) bool {
		_, isDirectory := storeurl.GetDirectory(location.Url)
		return isDirectory
	}
	switch {
	case spec.DryRun && slices.ContainsFunc(spec.Destinations, isDirectory) || spec.Source.ObjectKey != "":
		return nil
	case t.TinyShardKeyCount > 0:
		return &wire.SplitTerms{MinKeyCount: t.TinyShardKeyCount, AwaitsSearch: true}
	}
	return &wire.SplitTerms{MinKeyCount: minShardKeyCount, MinListingKeyCount: minSplitListingKeyCount}
}

// assignListTasks assigns the waiting shards, and asks the running ones for as many as the gateways then lack.
func assignListTasks(d *Dispatcher, terms ListingTerms) {
	pass, region := d.progress.Pass, d.record.Job.Spec.Source.Region
	if pass.ListingShards == nil {
		if d.HasTasks() { // Those of an earlier pass end first.
			return
		}
		pass.ListingShards = shards.NewSet()
		if pass.Checkpoint.SegmentCount > 0 { // An earlier release began the listing.
			pass.ListingShards.Shards[0].Checkpoint = proto.CloneOf(pass.Checkpoint)
		}
	}
	d.listing.countGateways(d.CountListingGateways(), d.clock.Now())
	taskLimit := max(int(d.fleet.FindActive(region).Record.Counters.GetListTaskLimit()), 1)
	idleCount := shards.Assign(pass.ListingShards, d.fleet, region, taskLimit,
		func(g *fleet.Gateway, s *wire.Shard) (taskID uint64) {
			if !mayAssign(d) {
				return 0
			}
			task := &wire.Task{Kind: &wire.Task_List{List: buildListTask(d, s, terms)}}
			addTask(d, g, task)
			s.SplitCount, s.SplitLimit = 0, 0
			return task.Id
		})
	d.listing.countGateways(d.CountListingGateways(), d.clock.Now())
	idleCount += taskLimit * d.fleet.CountByRegion((*fleet.Gateway).IsBooting)[region]
	// Twice as many let the first gateway that finishes its shard continue at once.
	pointCount := 2 * max(idleCount-shards.CountWaiting(pass.ListingShards, d.fleet), 0)
	if terms.TinyShardKeyCount > 0 {
		pointCount = 2 * len(pass.ListingShards.Shards)
	}
	requestSplits(d, pointCount)
}

func buildListTask(d *Dispatcher, s *wire.Shard, terms ListingTerms) *wire.ListTask {
	pass, spec := d.progress.Pass, d.record.Job.Spec
	pass.LastAttempt = max(pass.LastAttempt+1, uint64(d.clock.Now().UnixNano()))
	task := &wire.ListTask{
		Checkpoint: s.Checkpoint, Keys: s.Keys, FirstIndex: s.FirstIndex, IndexLimit: s.IndexLimit,
		Attempt: pass.LastAttempt, MergesShards: s.MergesShards, UnlistedMask: d.record.Separation.GetUnlistedMask(),
	}
	task.RestorePlan = d.record.Job.RestorePlan
	if s.MergesShards {
		return task
	}
	if s.FirstIndex == 0 {
		task.SampleSalt = terms.SampleSalt
	} else {
		totals, own := pass.Checkpoint, s.Checkpoint
		task.OtherWork = &wire.Volume{
			Objects: totals.NeededObjects + totals.Hashed.GetObjects() - own.GetNeededObjects() - own.GetHashed().GetObjects(),
			Bytes:   totals.NeededBytes + totals.Hashed.GetBytes() - own.GetNeededBytes() - own.GetHashed().GetBytes(),
		}
	}
	if !hasManyRestoreRequests(d) {
		task.SplitTerms = terms.buildSplitTerms(spec)
	}
	task.HashLimit = computeListingHashLimit(terms.Network, spec.Source.Region)
	task.ComparesAllCopies = d.record.HasDifferingCopies
	task.ReuseTerms = buildReuseTerms(terms.Network, spec)
	return task
}

// hasManyRestoreRequests reports whether the listing must be one task, which keeps to the provider's request rate.
// The last pass shows how many objects may lack a restore.
func hasManyRestoreRequests(d *Dispatcher) bool {
	previous := d.progress.PreviousPass
	return d.record.Job.RestorePlan != nil &&
		(previous == nil || restore.Needs{Volumes: previous.Archives}.CountUnrequested() > store.MaxRestoreRate)
}

// CountListingGateways returns the number of gateways that hold a list task.
func (d *Dispatcher) CountListingGateways() (count int) {
	for _, g := range d.fleet.Gateways() {
		if slices.ContainsFunc(g.Record.Tasks, func(task *wire.Task) bool { return task.GetList() != nil }) {
			count++
		}
	}
	return count
}

// requestSplits lets the running shards report pointCount further split points in all.
func requestSplits(d *Dispatcher, pointCount int) {
	var running []*wire.Shard
	holders := map[*wire.Shard]*fleet.Gateway{}
	for _, g := range d.fleet.Gateways() {
		for _, task := range g.Record.Tasks {
			if s := shards.Find(d.progress.Pass.ListingShards, task.Id); s != nil && task.GetList().GetSplitTerms() != nil {
				running, holders[s] = append(running, s), g
			}
		}
	}
	if len(running) == 0 {
		return
	}
	allowances := shards.DivideSplits(running, pointCount)
	for _, s := range running {
		hadAllowance := s.SplitLimit > s.SplitCount
		if s.SplitLimit = s.SplitCount + allowances[s]; allowances[s] > 0 && !hadAllowance {
			markTasksChanged(holders[s]) // Any other change waits for the next directive.
		}
	}
}

// ListSplitLimits returns Directive.split_limits for g.
func (d *Dispatcher) ListSplitLimits(g *fleet.Gateway) (limits map[uint64]uint32) {
	for _, task := range g.Record.Tasks {
		if task.GetList() == nil {
			continue
		}
		if limit := shards.Find(d.progress.Pass.ListingShards, task.Id).GetSplitLimit(); limit > 0 {
			if limits == nil {
				limits = map[uint64]uint32{}
			}
			limits[task.Id] = limit
		}
	}
	return limits
}

// EstimateListingTime returns how long one gateway would need for the rest of the listing. It is zero for a listing
// that has one shard, or whose rate is not known.
func (d *Dispatcher) EstimateListingTime() time.Duration {
	unfinished := d.progress.Pass.GetListingShards().GetShards()
	keysPerSecond, isKnown := d.listing.computeRate()
	if len(unfinished) < 2 || !isKnown {
		return 0
	}
	var keyCount int64
	for _, s := range unfinished {
		keyCount += shards.CountRemainingKeys(s)
	}
	return units.ConvertSeconds(float64(keyCount) / keysPerSecond)
}

// ApplyListBatch applies batch unless it is a repeat, or its task has ended. It fails if an earlier batch is missing.
func (d *Dispatcher) ApplyListBatch(g *fleet.Gateway, batch *wire.ListBatch) error {
	pass := d.progress.Pass
	if batch.Sequence <= g.Record.BatchSequence {
		return nil
	} else if batch.Sequence > g.Record.BatchSequence+1 {
		return fmt.Errorf(
			"a listing batch has sequence %d, but only %d are committed",
			batch.Sequence,
			g.Record.BatchSequence,
		)
	}
	g.Record.BatchSequence = batch.Sequence
	markTasksChanged(g)
	s := shards.Find(pass.ListingShards, batch.TaskId)
	if s == nil || findTask(g, batch.TaskId) < 0 {
		return nil
	}
	s.EstimatedKeyCount -= batch.KeyCount
	d.listing.recordKeys(batch.KeyCount, d.clock.Now())
	// A listing with differing copies waits for the hashing of all of them.
	if rate, isKnown := d.listing.computeRate(); isKnown && !d.record.HasDifferingCopies {
		d.record.ListedKeysPerSecond = rate // The end of the listing stores it.
	}
	if batch.Split != nil {
		return shards.ApplySplit(pass.ListingShards, batch.TaskId, batch.Split)
	}
	if err := shards.ApplyCheckpoint(s, batch.Checkpoint, pass.Checkpoint); err != nil {
		return err
	}
	for _, listed := range batch.Segments {
		countListedSegment(pass, listed)
		if listed.HasWork {
			d.Queue.AddSegment(listed)
		}
	}
	d.owner.AddFailures(batch.Failures)
	d.RecordProgress()
	return nil
}

func (d *Dispatcher) completeShard(task *wire.Task, result *wire.TaskResult) {
	d.RecordProgress()
	if isComplete := shards.FinishListed(d.progress.Pass.ListingShards, task.Id); isComplete {
		d.listing = listingMeter{}
		d.owner.CompleteTask(task, result)
	}
}
