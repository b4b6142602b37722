package manifest

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A segment's work is 1/growthDivisor of the work listed before it, within bounds. See journal/segment-size.md.
const (
	growthDivisor     = 128
	minSegmentChunks  = 8
	maxSegmentBytes   = 4 * units.GiB
	minSegmentObjects = 256
	// A segment also holds at least one object per chunkBytesPerObject of the chunk size, which grows with the
	// gateways' rate. This spreads the syncs of its file and its receipts over up to 1,024 objects.
	chunkBytesPerObject = 4 * units.KiB
	// minReusedSegmentBytes does not depend on the chunk size, because reused objects cross no link.
	minReusedSegmentBytes = 256 * units.MiB
	// maxRangeCount bounds the range segments between two checkpoints, which the coordinator commits in one transaction.
	maxRangeCount = 4096
	// maxDemandDivisor bounds the factor by which many different demands increase the number of segments.
	maxDemandDivisor = 8
	// maxStagedSegmentCount bounds the open segments of sentinels, of which each split one starts another.
	maxStagedSegmentCount = 256
)

// Output is a finished segment.
type Output struct {
	Segment
	Index uint64
	// DependencyCount is the number of range segments that precede a completion segment.
	DependencyCount uint32
	// SubtreeStart is as in wire.Segment.
	SubtreeStart *uint64
	// OriginIndexes is as in wire.Segment.
	OriginIndexes []uint64
	// Checkpoint is set if the listing can resume after this segment.
	Checkpoint *wire.ListCheckpoint
	// SentinelFiles must pass WriteSentinelFiles before Checkpoint is committed.
	SentinelFiles [][]byte
	// isUnrelatedToReuse means that no entry has an origin or is large enough to be one.
	isUnrelatedToReuse bool
}

// openSegment is a segment that still accepts entries.
type openSegment struct {
	Output
	neededObjects int64
	neededBytes   units.Bytes
	textBytes     int
	// hasLargeEntry means that an entry has at least MinReusedSize bytes.
	hasLargeEntry bool
	// demandLoad sums the size of each sent entry as a fraction of its demand's target.
	demandLoad float64
}

// Segmenter groups compared entries into segments. It is not safe for concurrent use.
type Segmenter struct {
	// AllocateEntries returns an empty slice with at least the given capacity. A caller may replace it to reuse the
	// entries of finished segments.
	AllocateEntries func(capacity int) []Entry
	// OtherWork is as in wire.ListTask.
	OtherWork *wire.Volume
	// Options must be set before the first sentinel.
	Options decision.Options

	layout Layout
	emit   func(Output) error

	regular openSegment
	reused  openSegment
	origins originLocator
	freed   freedNames
	// reusedBytes makes the segments of reused entries grow.
	reusedBytes units.Bytes
	// staged holds the open segments of sentinels and of their withdrawals.
	staged []*openSegment
	failed FailedPrefixes

	// subtrees has one element for each directory from the root to the parent of the last key.
	subtrees []subtree
	// inheritedCount and closed are as in wire.ListCheckpoint.
	inheritedCount int
	closed         []*wire.OpenDirectory
	// savedClosed describes the sentinels of the first elements of closed that are in the work store.
	savedClosed []sentinelChain
	// minSplitBytes is a size up to which no sentinel has its own segments.
	minSplitBytes units.Bytes
	// retiredKey is the last released sentinel with RoleAbsent. It needs no withdrawal at the destinations of retiredMask.
	retiredKey  string
	retiredMask uint32

	// endsWithAbsence means that the last entry has RoleAbsent, so the next one may have the same key.
	endsWithAbsence bool
	// lacksCheckpoint describes the last emitted segment. The coordinator learns of a segment only with a checkpoint.
	lacksCheckpoint bool

	lastKey string
	// totals holds the counts of the next checkpoint.
	totals *wire.ListCheckpoint
}

// NewSegmenter returns a segmenter that passes each finished segment to emit, which takes ownership of the entries.
func NewSegmenter(layout Layout, emit func(Output) error) *Segmenter {
	s := &Segmenter{layout: layout, emit: emit, origins: originLocator{}, freed: freedNames{}}
	s.totals = &wire.ListCheckpoint{
		SegmentVersion: uint32(segmentFormat.Version), MaxChunkBytes: int64(layout.ChunkBytes),
		DemandBytes: map[uint32]int64{}, Hashed: &wire.Volume{}, PrivateMasks: &wire.PrivateMasks{},
	}
	s.AllocateEntries = func(capacity int) []Entry { return make([]Entry, 0, capacity) }
	s.minSplitBytes = s.computeSegmentBytes(0)
	return s
}

// RestoreCheckpoint makes a new segmenter continue from checkpoint, which is nil or the result of ReadOpenSentinels.
func (s *Segmenter) RestoreCheckpoint(checkpoint *wire.ListCheckpoint) error {
	if checkpoint.GetSegmentCount() > 0 && checkpoint.GetSegmentVersion() != s.totals.SegmentVersion {
		return fmt.Errorf("%w: another release began the listing", ErrSegmentLost)
	}
	proto.Merge(s.totals, checkpoint)
	s.totals.OpenDirectories, s.totals.ClosedDirectories, s.totals.OpenSentinels = nil, nil, nil
	s.totals.FailedPrefixes, s.totals.SelectionCounts = nil, nil
	s.lastKey, s.failed = string(checkpoint.GetLastKey()), slices.Clone(checkpoint.GetFailedPrefixes())
	return s.restoreDirectories(checkpoint)
}

// AddEntry adds the next key in order. The segmenter sets Offset and Length, and the Role of an object that it splits.
// An entry with RoleAbsent may precede the object of the same key. No checkpoint separates the two, because a listing
// resumes after the checkpoint's key.
func (s *Segmenter) AddEntry(entry Entry, isSentinel bool) error {
	// No job could publish a missing sentinel again, so its copy is not withdrawn.
	isSentinel = isSentinel && !entry.IsMissing &&
		(entry.Role != RoleAbsent || entry.GetMask(decision.Delete)|entry.GetMask(decision.Withdraw) != 0)
	isResumable := entry.Key != s.lastKey
	// A segment without a checkpoint needs a successor, which a sentinel that no destination selects does not start.
	mayEndSegment := isResumable || !isSentinel
	if mayEndSegment && s.endsWithAbsence && s.hasFullSegment() {
		if err := s.emitOpenSegments(isResumable); err != nil {
			return err
		}
	}
	s.endsWithAbsence = entry.Role == RoleAbsent
	if err := s.leaveDirectories(CountSharedDirectories(s.lastKey, entry.Key) + 1); err != nil {
		return err
	}
	isSplit := !isSentinel && s.spansSegments(&entry)
	isHashedAlone := entry.SelectMask(decision.Hashing) != 0 && entry.Size > s.computeTargetBytes()
	if mayEndSegment && (isSplit || isHashedAlone || entry.Origins != nil && !s.reused.acceptsReuse(&entry)) {
		if err := s.emitOpenSegments(isResumable); err != nil {
			return err
		}
	}
	s.lastKey = max(s.lastKey, entry.Key)
	s.addPrivateMasks(&entry)
	s.failed.AddEntry(&entry)
	s.enterDirectories(entry.Key, s.totals.NextIndex)
	if !isSentinel {
		s.subtrees[len(s.subtrees)-1].addEntry(&entry)
	}
	switch {
	case isSplit:
		return s.emitSegments([]Output{{Segment: Segment{Entries: []Entry{buildCompletion(entry)}}}}, true)
	case isSentinel:
		s.addSentinel(entry)
	case entry.Origins != nil:
		s.reused.IsReuse = true
		s.reusedBytes += entry.Size
		s.appendEntry(&s.reused, &entry)
	default:
		s.appendEntry(&s.regular, &entry)
	}
	if s.endsWithAbsence {
		return nil
	}
	return s.emitFullSegments()
}

func (s *Segmenter) emitFullSegments() error {
	if !s.hasFullSegment() {
		return nil
	}
	return s.emitOpenSegments(true)
}

func (s *Segmenter) hasFullSegment() bool {
	return s.isFull(&s.regular) || s.isFull(&s.reused) || len(s.staged) >= maxStagedSegmentCount ||
		slices.ContainsFunc(s.staged, s.isFull)
}

func (s *Segmenter) spansSegments(entry *Entry) bool {
	return entry.GetMask(decision.Send) != 0 && entry.Size > s.computeDemandTargetBytes(entry) &&
		s.layout.IsMultipart(entry.Size)
}

func buildCompletion(entry Entry) Entry {
	entry.Role = RoleCompletion
	entry.Offset = 0
	entry.Length = 0
	return entry
}

func (s Segment) hasRole(role Role) bool { return len(s.Entries) == 1 && s.Entries[0].Role == role }

// addStagedEntry extends only the last segment of a stage, so that the stage's keys ascend.
// firstSegment is nil unless a sentinel can precede other segments.
func (s *Segmenter) addStagedEntry(entry Entry, stage Stage, firstSegment *uint64) {
	var last *openSegment
	for _, open := range s.staged {
		if open.Stage == stage {
			last = open
		}
	}
	isSplit := s.spansSegments(&entry)
	if last == nil || isSplit || last.hasRole(RoleCompletion) {
		last = &openSegment{Output: Output{Segment: Segment{Stage: stage}, SubtreeStart: firstSegment}}
		s.staged = append(s.staged, last)
	}
	if isSplit {
		last.Entries = []Entry{buildCompletion(entry)}
	} else {
		s.appendEntry(last, &entry)
	}
}

func (s *Segmenter) appendEntry(open *openSegment, entry *Entry) {
	if entry.Role == RoleWhole {
		entry.Length = entry.Size
	}
	open.Entries = append(open.Entries, *entry)
	open.textBytes += entry.CountTextBytes()
	open.hasLargeEntry = open.hasLargeEntry || entry.Size >= MinReusedSize
	s.countObject(entry)
	if entry.SelectMask(decision.Publishing|decision.Hashing) != 0 {
		open.neededObjects++
		open.neededBytes += entry.Size
	}
	if entry.GetMask(decision.Send) != 0 {
		open.demandLoad += float64(entry.Size) / float64(s.computeDemandTargetBytes(entry))
		s.countSentBytes(entry, entry.Size)
	}
}

func (s *Segmenter) addPrivateMasks(entry *Entry) {
	deniedBits := entry.ComputeDeniedBits()
	if deniedBits&store.GroupBits != 0 {
		s.totals.PrivateMasks.Group |= entry.SelectMask(^decision.Omitting)
	}
	if deniedBits&store.OtherBits != 0 {
		s.totals.PrivateMasks.Other |= entry.SelectMask(^decision.Omitting)
	}
}

func (s *Segmenter) countSentBytes(entry *Entry, size units.Bytes) {
	s.totals.NeededBytes += int64(size)
	mask := entry.GetMask(decision.Send)
	if _, exists := s.totals.DemandBytes[mask]; exists || len(s.totals.DemandBytes) < MaxExactDemandCount {
		s.totals.DemandBytes[mask] += int64(size) // Any further mask counts as a small demand.
	}
}

func (s *Segmenter) isFull(open *openSegment) bool {
	if len(open.Entries) == 0 {
		return false
	}
	maxEntryCount := recordfile.MaxRecords
	if open.PublishLast {
		maxEntryCount -= 2 * maxOpenSentinelCount // The next key may release that many before the next check.
	}
	targetObjects := max(minSegmentObjects, int64(s.layout.ChunkBytes/chunkBytesPerObject),
		(s.totals.NeededObjects+s.totals.Hashed.Objects+s.OtherWork.GetObjects())/growthDivisor)
	targetBytes := s.computeTargetBytes()
	if open.IsReuse {
		targetBytes = max(targetBytes, minReusedSegmentBytes, min(s.reusedBytes/growthDivisor, maxSegmentBytes))
	}
	return len(open.Entries) >= maxEntryCount || open.textBytes >= recordfile.TargetTextBytes ||
		open.neededBytes >= targetBytes || open.neededObjects >= targetObjects ||
		len(s.totals.DemandBytes) > 1 && open.demandLoad >= 1 || open.PublishLast && open.hasRole(RoleCompletion)
}

// Flush ends the listing, and emits the remaining segments.
func (s *Segmenter) Flush() error { return s.flushDirectories(0) }

func (s *Segmenter) flushDirectories(keptCount int) error {
	if err := s.emitFullSegments(); err != nil {
		return err
	}
	if err := s.leaveDirectories(keptCount); err != nil {
		return err
	}
	if err := s.emitOpenSegments(true); err != nil || !s.lacksCheckpoint {
		return err
	}
	return fmt.Errorf("the listing ends at %q without a checkpoint, so its last segments would not be copied", s.lastKey)
}

// emitOpenSegments emits a sentinel after all that is below its directory.
func (s *Segmenter) emitOpenSegments(isResumable bool) error {
	var outputs []Output
	if entryCount := len(s.regular.Entries); entryCount > 0 {
		s.regular.isUnrelatedToReuse = !s.regular.hasLargeEntry
		outputs = append(outputs, s.regular.Output)
		s.regular = openSegment{}
		s.regular.Entries = s.AllocateEntries(min(entryCount+entryCount/8, recordfile.MaxRecords))
	}
	if len(s.reused.Entries) > 0 {
		outputs = append(outputs, s.reused.Output)
		s.reused = openSegment{}
	}
	slices.SortStableFunc(s.staged, func(a, b *openSegment) int { return b.Depth - a.Depth })
	for _, open := range s.staged {
		outputs = append(outputs, open.Output)
	}
	s.staged = nil
	return s.emitSegments(outputs, isResumable)
}

// emitSegments emits the ranges of each completion segment before it. With isResumable, the last segment has a
// checkpoint.
func (s *Segmenter) emitSegments(outputs []Output, isResumable bool) (err error) {
	completionCount := 0
	for _, output := range outputs {
		if output.hasRole(RoleCompletion) {
			completionCount++
		}
	}
	for index, output := range outputs {
		if output.hasRole(RoleCompletion) {
			if output.DependencyCount, err = s.emitRanges(output.Segment, maxRangeCount/completionCount); err != nil {
				return err
			}
		}
		if err := s.emitSegment(output, isResumable && index == len(outputs)-1); err != nil {
			return err
		}
	}
	s.freed.dropPassed(s.lastKey)
	return nil
}

func (s *Segmenter) computeTargetBytes() units.Bytes {
	return s.computeSegmentBytes(units.Bytes(s.totals.NeededBytes + s.totals.Hashed.Bytes))
}

// computeDemandTargetBytes returns the target for the entry's send mask. Demands are sent at the same time, each on its
// own routes, so each must end with small segments.
func (s *Segmenter) computeDemandTargetBytes(entry *Entry) units.Bytes {
	if len(s.totals.DemandBytes) < 2 {
		return s.computeTargetBytes()
	}
	demandBytes := s.totals.DemandBytes[entry.GetMask(decision.Send)]
	return s.computeSegmentBytes(units.Bytes(max(demandBytes, s.totals.NeededBytes/maxDemandDivisor)))
}

// computeSegmentBytes returns the size of a segment that follows workBytes.
func (s *Segmenter) computeSegmentBytes(workBytes units.Bytes) units.Bytes {
	minBytes := minSegmentChunks * s.layout.ChunkBytes * max(s.layout.MinPartBytes/MinBucketPartSize, 1)
	return min(max((workBytes+units.Bytes(s.OtherWork.GetBytes()))/growthDivisor, minBytes), maxSegmentBytes)
}

func (s *Segmenter) countObject(entry *Entry) {
	if entry.SelectMask(decision.Hashing) != 0 {
		addObject(s.totals.Hashed, entry.Size)
	}
	if entry.GetNeedMask() != 0 {
		s.totals.NeededObjects++
		s.totals.MaxChunkBytes = max(s.totals.MaxChunkBytes, int64(s.layout.ComputeHeldBytes(entry.Size)))
	}
}

// emitRanges emits at most maxCount range segments for the object of completion, in the same stage.
func (s *Segmenter) emitRanges(completion Segment, maxCount int) (rangeCount uint32, _ error) {
	entry := completion.Entries[0]
	partSize := s.layout.PartSize(entry.Size)
	for offset := units.Bytes(0); offset < entry.Size; rangeCount++ {
		target := max(s.computeDemandTargetBytes(&entry), divideRoundingUp(entry.Size, units.Bytes(maxCount)))
		length := min(divideRoundingUp(target, partSize)*partSize, entry.Size-offset)
		segment := Segment{Stage: completion.Stage, Entries: []Entry{entry.BuildRange(offset, length, entry.GetNeedMask())}}
		if err := s.emitSegment(Output{Segment: segment}, false); err != nil {
			return 0, err
		}
		offset += length
		s.countSentBytes(&entry, length)
	}
	s.countObject(&entry)
	return rangeCount, nil
}

func (s *Segmenter) emitSegment(output Output, isResumable bool) error {
	output.Index = s.totals.NextIndex
	s.totals.NextIndex++
	s.totals.SegmentCount++
	if !output.isUnrelatedToReuse {
		s.origins.addSegment(&output)
	}
	s.freed.addSegment(&output)
	if s.lacksCheckpoint = !isResumable; isResumable {
		output.Checkpoint = proto.CloneOf(s.totals)
		output.Checkpoint.LastKey = []byte(s.lastKey)
		s.saveDirectories(&output)
		output.Checkpoint.FailedPrefixes = slices.Clone(s.failed)
	}
	return s.emit(output)
}
