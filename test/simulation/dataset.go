package simulation

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Object is one large object, or all small objects of a segment, and what the destinations hold of it.
type Object struct {
	Size, KeyCount int64
	// UnchangedKeyCount further keys of no size are in the object's segment, and at all destinations.
	UnchangedKeyCount int64
	// DeliveredBytes is indexed by range, then by destination.
	DeliveredBytes [][]int64
	// VerifiedMask holds the destinations that have a receipt.
	VerifiedMask uint32
	IsUnreadable bool
	// Placement must be Absent for an object of several ranges.
	Placement Placement
	// IsSentinel makes the object wait for all others.
	IsSentinel bool
	// IsWithdrawal makes all other objects wait for this one, like the removal of an earlier job's sentinel.
	IsWithdrawal bool
	// IsSegmentLost makes the object's next task find its segment file missing.
	IsSegmentLost bool
	// PartLossCount is the number of further completions that find all staged parts lost.
	PartLossCount int
	// Archive is nil unless the object, which must have one range, needs a restore.
	Archive *Archive

	// changeCount rises when the simulator changes DeliveredBytes.
	changeCount uint32
	// lostRangePass is the last pass in which a range ended without reading the source.
	lostRangePass uint32
	// neededMask holds the destinations that lacked the object when it was last listed.
	neededMask uint32
	// copiedMask holds the destinations at which the job copyingJobID has copied the object.
	copiedMask   uint32
	copyingJobID string
}

// segment is one range of an object, its completion (rangeIndex -1), or the whole of a one-range object.
type segment struct {
	object     *Object
	rangeIndex int
}

// Dataset is a job's source and the true state of its destinations.
type Dataset struct {
	Objects []*Object
	// SegmentsPerStep is the listing rate.
	SegmentsPerStep float64
	// ListedKeysPerSecond, if positive, replaces it by the rate of one gateway, and lets the listing split into shards.
	// MaxListedKeysPerSecond is that of the store, or zero. ListedKeyCount includes the keys that were listed again.
	ListedKeysPerSecond, MaxListedKeysPerSecond float64
	ListedKeyCount                              int64
	// HasFixedStoreRates keeps the key ranges of the stores from splitting. It must precede SetStoreLimits.
	HasFixedStoreRates bool
	// CheckedKeysPerSecond is the rate at which one gateway checks a destination, and MaxCheckedKeysPerSecond the rate of
	// all. Zero is unlimited. CheckedKeyCount includes the keys that were checked again.
	MaxCheckedKeysPerSecond, CheckedKeyCount float64
	CheckedKeysPerSecond                     float64
	// CompressionBound is what the listing estimates, and CompressionRatio what the chunks achieve.
	CompressionBound, CompressionRatio float64
	Transcoding                        Transcoding
	MaxChunkBytes                      int64
	// SegmentOutcome, unless it is DONE, is the outcome of every segment task.
	SegmentOutcome wire.TaskOutcome
	// FailingOutcome ends the segment tasks that serve the destination of FailingMask.
	FailingMask    uint32
	FailingOutcome wire.TaskOutcome
	// OutageMask holds the stores that fail every request. Bit 0 is the source, and bit i+1 destination i.
	OutageMask uint64
	// FinishOutageMask holds the destinations whose finish tasks end in a store outage.
	FinishOutageMask uint32
	// FinishHungUntil delays the finish tasks that compare no objects.
	FinishHungUntil time.Time
	// ListingStepCost is the price of the store requests of one step of a listing, and FinishCost of a finish task.
	ListingStepCost, FinishCost units.Money
	// AreRestoredCopiesDeleted is set by a DeleteRestoredCopiesTask.
	AreRestoredCopiesDeleted bool
	// ReportsSamples makes the listing report a StoreSample of each store.
	ReportsSamples bool
	// IsStalled blocks all reads of the source.
	IsStalled bool

	// SentBytes is the payload of all chunks, each counted once for all of its destinations and without resends.
	SentBytes            int64
	ReturnedSegmentCount int
	// FinishedMask holds the destinations without staged data, and CompletedMask those with a completion marker.
	FinishedMask, CompletedMask uint32
	// CleanedMask holds the destinations to which a cleanup has written fences, which creates a missing root.
	CleanedMask uint32

	segments    []segment
	listingLoad listingLoad
	sliceCounts sliceCounts
	// keyCount caches countKeys for the checks that start at keyCountTime.
	keyCount     int64
	keyCountTime time.Time
	// stores is empty, or holds the source and then each destination.
	stores   []*store
	fullMask uint32
	// completionPass is the start of the pass that wrote the first completion marker.
	completionPass int64
}

// AddDataset returns an empty dataset, and the spec of a job without constraints that copies it.
func (s *Simulator) AddDataset(sourceRegion string, destinationRegions ...string) (*Dataset, *hopcopyv1.JobSpec) {
	data := &Dataset{
		SegmentsPerStep: maxUncommittedSegmentCount, CompressionBound: 1, CompressionRatio: 1,
		fullMask: 1<<len(destinationRegions) - 1,
	}
	url := fmt.Sprintf("/data/%d", len(s.Datasets))
	s.Datasets[url] = data
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Region: sourceRegion, Url: url}}
	for _, region := range destinationRegions {
		spec.Destinations = append(spec.Destinations, &hopcopyv1.Location{Region: region, Url: "/" + region + url})
	}
	return data, spec
}

// AddObject appends keyCount keys of about size in all. More than one range adds a completion segment.
func (d *Dataset) AddObject(size units.Bytes, keyCount int64, rangeCount int) *Object {
	object := &Object{Size: int64(size) / int64(rangeCount) * int64(rangeCount), KeyCount: keyCount}
	d.Objects = append(d.Objects, object)
	object.DeliveredBytes = slices.AppendSeq(make([][]int64, 0, rangeCount),
		slices.Chunk(make([]int64, rangeCount*d.countDestinations()), d.countDestinations()))
	for rangeIndex := range rangeCount {
		d.segments = append(d.segments, segment{object, rangeIndex})
	}
	if rangeCount > 1 {
		d.segments = append(d.segments, segment{object, -1})
	}
	return object
}

// CountSegments returns the length of a listing.
func (d *Dataset) CountSegments() int { return len(d.segments) }

func (d *Dataset) countDestinations() int { return bits.Len32(d.fullMask) }

func (d *Dataset) countKeys() (count int64) {
	for _, object := range d.Objects {
		count += object.KeyCount + object.UnchangedKeyCount
	}
	return count
}

// IsVerified reports whether every destination has a receipt for every object.
func (d *Dataset) IsVerified() bool {
	return !slices.ContainsFunc(d.Objects, func(object *Object) bool { return object.VerifiedMask != d.fullMask })
}

// HasDeliveredBytes reports whether any destination holds a part of the object.
func (o *Object) HasDeliveredBytes() bool {
	return slices.ContainsFunc(o.DeliveredBytes, func(sizes []int64) bool { return slices.Max(sizes) > 0 })
}

// isFinal reports whether the segment publishes its object.
func (s segment) isFinal() bool { return s.rangeIndex < 0 || len(s.object.DeliveredBytes) == 1 }

func (s segment) getSize() int64 { return s.object.Size / int64(len(s.object.DeliveredBytes)) }

// findMissingBytes returns those destinations of mask that lack the most, and what only they lack.
func (s segment) findMissingBytes(mask uint32) (neededMask uint32, size int64) {
	if s.rangeIndex < 0 || s.object.Placement != Absent {
		return 0, 0
	}
	lowest := s.getSize()
	next := lowest
	sizes := s.object.DeliveredBytes[s.rangeIndex]
	for index := range bitmask.IterateIndexes(mask) {
		switch delivered := sizes[index]; {
		case delivered < lowest:
			next = lowest
			lowest = delivered
			neededMask = 1 << index
		case delivered == lowest:
			neededMask |= 1 << index
		default:
			next = min(next, delivered)
		}
	}
	return neededMask, next - lowest
}

func (d *Dataset) listVolumes(object *Object, mask uint32) []*wire.Volume {
	volumes := make([]*wire.Volume, d.countDestinations())
	for index := range volumes {
		volumes[index] = &wire.Volume{}
		if mask&(1<<index) != 0 {
			volumes[index] = &wire.Volume{Objects: object.KeyCount, Bytes: object.Size}
		}
	}
	return volumes
}

// countOutcomes returns the present outcome of object at each destination of mask.
func (d *Dataset) countOutcomes(object *Object, mask uint32) []*hopcopyv1.ObjectCounts {
	counts := make([]*hopcopyv1.ObjectCounts, d.countDestinations())
	for index := range counts {
		switch bit := uint32(1) << index; {
		case mask&bit == 0:
			counts[index] = &hopcopyv1.ObjectCounts{}
		case object.VerifiedMask&bit == 0:
			counts[index] = &hopcopyv1.ObjectCounts{Pending: object.KeyCount}
		case object.copiedMask&bit != 0:
			counts[index] = &hopcopyv1.ObjectCounts{Copied: object.KeyCount, BytesCopied: object.Size}
		default:
			counts[index] = &hopcopyv1.ObjectCounts{Unchanged: object.KeyCount, BytesInPlace: object.Size}
		}
	}
	return counts
}

// countRequests returns the reads at the source, which equal the writes at each destination.
func (s segment) countRequests() int64 {
	return max(s.object.KeyCount, int64(math.Ceil(float64(s.getSize())/float64(scenario.PartSize))))
}

func (d *Dataset) listSegment(jobID string, index uint64) *wire.Segment {
	s := d.getSegment(index)
	object := s.object
	object.neededMask = d.fullMask &^ object.VerifiedMask
	listed := &wire.Segment{
		Index: index, Digest: make([]byte, 32), HasWork: object.neededMask != 0, PublishLast: object.IsSentinel,
		WithdrawsSentinels: object.IsWithdrawal,
	}
	if object.copyingJobID != jobID {
		object.copyingJobID, object.copiedMask = jobID, 0
	}
	if s.isFinal() {
		listed.Counts = d.countOutcomes(object, d.fullMask)
		listed.Listed = &wire.Volume{Objects: object.KeyCount, Bytes: object.Size}
		listed.Unchanged = d.listVolumes(object, object.VerifiedMask)
		listed.Listed.Objects += object.UnchangedKeyCount
		for index, counts := range listed.Counts {
			counts.Unchanged += object.UnchangedKeyCount
			listed.Unchanged[index].Objects += object.UnchangedKeyCount
		}
	}
	if s.rangeIndex < 0 {
		listed.DependencyCount = uint32(len(object.DeliveredBytes))
	}
	switch {
	case !listed.HasWork:
	case s.rangeIndex < 0:
		listed.Demands = []*wire.Demand{{DestinationMask: object.neededMask, Payload: &wire.Volume{}}}
	case object.Placement != Absent:
		listed.Demands = []*wire.Demand{s.buildHashingDemand()}
	default:
		listed.Demands = []*wire.Demand{{
			DestinationMask: object.neededMask,
			Payload:         &wire.Volume{Objects: min(listed.Listed.GetObjects(), object.KeyCount), Bytes: s.getSize()},
			ReadRequests:    s.countRequests(),
			WriteRequests:   s.countRequests(),
		}}
	}
	return listed
}

// listSamples returns what the gateways of all stores would report.
func (d *Dataset) listSamples(salt uint64) []*wire.StoreSample {
	source := &wire.StoreSample{Salt: salt,
		SourceDemand: &wire.Demand{DestinationMask: d.fullMask, Payload: &wire.Volume{}}}
	samples := []*wire.StoreSample{source}
	for index := range d.countDestinations() {
		samples = append(samples, &wire.StoreSample{Salt: salt, DestinationIndex: uint32(index)})
	}
	for identity, object := range d.Objects {
		source.SourceDemand.Payload.Bytes += object.Size
		sampled := &wire.SampledObject{Identity: uint32(identity), Provenance: 1, Size: object.Size}
		for _, sample := range samples {
			if sample == source || object.VerifiedMask&(1<<sample.DestinationIndex) != 0 {
				sample.Objects = append(sample.Objects, sampled)
			}
		}
	}
	return samples
}

// completeSegment returns the result of a task whose bytes have all been acknowledged.
func (d *Dataset) completeSegment(s *Simulator, task *Task) *wire.TaskResult {
	const cause = "permission denied"
	segmentTask := task.GetSegment()
	object := task.segment.object
	switch {
	case object.IsSegmentLost:
		object.IsSegmentLost = false
		return &wire.TaskResult{Outcome: outcomeStateLost, Cause: "the segment file is missing"}
	case object.IsUnreadable && !task.segment.isFinal():
		return &wire.TaskResult{RangeFailure: cause}
	case object.IsUnreadable:
		isKnown := segmentTask.DependencyFailure != "" || object.lostRangePass == task.Pass.GetNumber()
		s.Check(task.segment.rangeIndex == 0 || isKnown, "segment %d lacks the failure of its ranges", segmentTask.Index)
		failure := &hopcopyv1.ObjectFailure{Key: []byte("bad\xff"), Cause: cause}
		return &wire.TaskResult{
			FailedObjects: object.KeyCount, Failures: []*hopcopyv1.ObjectFailure{failure},
			Counts: slices.Repeat([]*hopcopyv1.ObjectCounts{{Failed: object.KeyCount}}, d.countDestinations()),
		}
	case !task.segment.isFinal():
		return &wire.TaskResult{}
	}
	if object.PartLossCount > 0 && task.segment.rangeIndex < 0 {
		object.PartLossCount--
		object.changeCount++
		for _, sizes := range object.DeliveredBytes {
			clear(sizes)
		}
	}
	var lostRanges []*wire.Segment
	for index := segmentTask.Index - uint64(segmentTask.DependencyCount); index < segmentTask.Index; index++ {
		if _, size := d.getSegment(index).findMissingBytes(task.mask); size > 0 {
			lostRanges = append(lostRanges, &wire.Segment{
				Index: index, LostRange: &wire.LostRange{CompletionIndex: segmentTask.Index, DestinationMask: task.mask},
				Demands: []*wire.Demand{{DestinationMask: task.mask, Payload: &wire.Volume{Bytes: size}}},
			})
		}
	}
	if len(lostRanges) > 0 {
		return &wire.TaskResult{Outcome: outcomeStateLost, Cause: "parts are missing", LostRanges: lostRanges}
	}
	s.Check(task.mask&d.CompletedMask == 0 || d.completionPass != task.Pass.GetStartUnixNanos(),
		"segment %d is published after a completion marker of its pass", segmentTask.Index)
	object.VerifiedMask |= task.mask
	if object.Placement == Absent {
		object.copiedMask |= task.mask
	}
	if object.IsSentinel {
		s.Check(d.hasReceipts(task.mask, true), "the sentinel is published before another object")
	}
	return &wire.TaskResult{Verified: d.listVolumes(object, task.mask), Counts: d.countOutcomes(object, task.mask)}
}

func (d *Dataset) hasReceipts(mask uint32, includesSentinels bool) bool {
	return !slices.ContainsFunc(d.Objects, func(object *Object) bool {
		return object.VerifiedMask&mask != mask && (includesSentinels || !object.IsSentinel)
	})
}

func (d *Dataset) finishDestination(task *wire.FinishTask) *wire.TaskResult {
	mask := uint32(1) << task.DestinationIndex
	if mask&d.FinishOutageMask != 0 {
		return &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE, Cause: "injected store outage"}
	}
	isLost := func(object *Object) bool {
		return object.VerifiedMask&mask == 0 && !object.IsUnreadable && !object.IsSentinel
	}
	if task.HasFailures && slices.ContainsFunc(d.Objects, isLost) ||
		task.Complete && !task.HasFailures && !d.hasReceipts(mask, !task.CheckOnly) {
		return &wire.TaskResult{Outcome: outcomeStateLost, Cause: "a receipt file is missing"}
	}
	if !task.CheckOnly {
		d.FinishedMask |= mask
		if !task.Complete && !task.ReleaseOnly {
			d.CleanedMask |= mask
		}
		if task.Complete {
			d.CompletedMask |= mask
		}
	}
	return &wire.TaskResult{}
}
