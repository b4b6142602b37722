package manifest

import (
	"cmp"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Upper bounds on the bytes that accompany payload on one link. They exclude overhead that is proportional to the
// stream (TLS records and packet headers), and a bucket object's attributes, which a listing does not reveal.
const (
	// ObjectHeaderBytes covers an object's checksum, size, kind, mode, time and field tags in a chunk or call.
	// Its key, source version and parent modes are counted at their real lengths.
	ObjectHeaderBytes = 72
	// AcknowledgementBytes covers one destination version and its field tags in an acknowledgement.
	AcknowledgementBytes = 48
	// ReceiptBytes covers a receipt's checksum, size, kind, destination version and field lengths.
	ReceiptBytes = 96
	// ChunkFramingBytes covers a chunk's route header, seal, frames, credits and acknowledgement envelope.
	ChunkFramingBytes = 512
	// CallFramingBytes covers the envelopes of a call and its reply.
	CallFramingBytes = 512
	// conditionFramingBytes covers the field tags of one version that a publication may replace.
	conditionFramingBytes = 8
)

const (
	// MaxExactDemandCount is the number of masks that eight destinations can have.
	MaxExactDemandCount = 255
	// largeDemandCount demands of a segment with more masks stay exact.
	largeDemandCount = 8
)

// uploadRequestCount is the number of requests that create an upload, list its parts and complete it.
const uploadRequestCount = 3

// deletionCheckCount is the number of objects that a destination stats for a receipt file: two after it writes the
// file, and one at the end of the pass.
const deletionCheckCount = 3

// deletionReadCount covers the version check, the fence check and the request that delete an object.
const deletionReadCount = 3

// retirementUsage is a destination's requests to look up the receipts of one segment, and to write their new states.
var retirementUsage = store.Usage{Writes: 2, Reads: 16}

// withdrawalUsage is a destination's requests to write the receipts of a segment of withdrawals before its deletions,
// and to list the locked directories before these and before the deletions of the other segments.
var withdrawalUsage = store.Usage{Writes: 3, Reads: 3}

// deletionFenceUsage is a destination's requests to record, open and fence the writer of a segment that deletes.
var deletionFenceUsage = store.Usage{Writes: 7, Reads: 6}

// maskDemand accumulates the demand of one set of destinations.
type maskDemand struct {
	*wire.Demand
	// packedBytes counts the content and headers of objects that share chunks.
	packedBytes units.Bytes
	packedCount int64
	// replacingCount is the number of packed objects that need an intent.
	replacingCount                                                         int64
	hasReceipts, hasRetirements, hasDeletions, hasWithdrawals, hasSiblings bool
	// readsLocks means that the demand includes the read of the segment's file of refused sentinels.
	readsLocks bool
}

// demandSet holds one demand per mask.
type demandSet struct {
	// ordered is in order of first use.
	ordered []*maskDemand
	byMask  map[uint32]*maskDemand
}

// Summarize returns the coordinator's description of the segment, without its digest.
func (o Output) Summarize(layout Layout) *wire.Segment {
	summary := &wire.Segment{
		Index:           o.Index,
		DependencyCount: o.DependencyCount,
		SubtreeStart:    o.SubtreeStart,
		// A range publishes nothing, so it is never held back.
		PublishLast:        o.PublishLast && !o.IsWithdrawal && !o.hasRole(RoleRange),
		WithdrawsSentinels: o.IsWithdrawal,
		SentinelDepth:      uint32(o.Depth),
		OriginIndexes:      o.OriginIndexes,
	}
	o.countEntries(summary)
	layout.StagesWholeObjects = layout.StagesWholeObjects || o.PublishLast
	demands := demandSet{byMask: map[uint32]*maskDemand{}}
	for i := range o.Entries {
		demands.addEntry(layout, &o.Entries[i], o.IsWithdrawal)
		if entry := &o.Entries[i]; entry.HasSiblings && entry.GetNeedMask() != 0 {
			demands.getDemand(entry.GetNeedMask()).addSiblingCheck(entry)
		}
		summary.DeletesObjects = summary.DeletesObjects || o.Entries[i].GetMask(decision.Delete) != 0 && !o.IsWithdrawal
	}
	summary.Demands = demands.listDemands(layout)
	summary.HasWork = len(summary.Demands) > 0
	if summary.HasWork {
		history := o.estimateHistoryUsage()
		summary.Demands[0].WriteRequests += history.Writes   // As in addUpload.
		summary.Demands[0].ReadRequests += history.Reads + 1 // And the segment file itself.
	}
	return summary
}

// estimateHistoryUsage returns the requests for the sender's record: a file of outcomes, and before any change an intent,
// which is deleted again.
func (o Output) estimateHistoryUsage() (usage store.Usage) {
	for i := range o.Entries {
		switch entry := &o.Entries[i]; {
		case entry.Role == RoleRange:
		case entry.SelectMask(decision.Publishing|1<<decision.Delete) != 0:
			return store.Usage{Writes: 2, Reads: 2}
		case entry.SelectMask(decision.Recording|decision.Hashing) != 0 || entry.HasReason(decision.WithdrawnCopy):
			usage.Writes = 1
		}
	}
	return usage
}

// listDemands adds the framing. Of more than MaxExactDemandCount demands, it merges all but the largest few.
func (s *demandSet) listDemands(layout Layout) (demands []*wire.Demand) {
	exactCount := len(s.ordered)
	if exactCount > MaxExactDemandCount {
		exactCount = largeDemandCount
		slices.SortStableFunc(s.ordered, func(a, b *maskDemand) int { return cmp.Compare(b.Payload.Bytes, a.Payload.Bytes) })
	}
	for _, demand := range s.ordered[:exactCount] {
		demand.addChunkFraming(layout)
		demand.addCallFraming(layout)
		demands = append(demands, demand.Demand)
	}
	if exactCount == len(s.ordered) {
		return demands
	}
	merged := wire.NewDemand(0)
	calls := &maskDemand{Demand: wire.NewDemand(0)}
	for _, demand := range s.ordered[exactCount:] {
		demand.addChunkFraming(layout)
		demand.OverheadBytes = max(demand.OverheadBytes, 1) // Merge drops a part without any.
		merged.Merge(demand.Demand, 1)
		calls.DestinationMask |= demand.DestinationMask
		calls.hasReceipts = calls.hasReceipts || demand.hasReceipts
		calls.hasRetirements = calls.hasRetirements || demand.hasRetirements
		calls.hasDeletions = calls.hasDeletions || demand.hasDeletions
		calls.hasWithdrawals = calls.hasWithdrawals || demand.hasWithdrawals
	}
	calls.addCallFraming(layout)
	merged.Merge(calls.Demand, 1)
	return append(demands, merged)
}

func (s *demandSet) addEntry(layout Layout, entry *Entry, isWithdrawal bool) {
	if entry.SelectMask(decision.Working) == 0 {
		return
	}
	if mask := entry.SelectMask(decision.Retiring); mask != 0 {
		s.getDemand(mask).addRetirement(layout, entry, isWithdrawal)
	}
	if mask := entry.GetMask(decision.Send); mask != 0 {
		s.getDemand(mask).addTransfer(layout, entry)
	}
	for index := range bitmask.IterateIndexes(entry.GetMask(decision.Reuse)) { // Each destination gets its own call.
		s.getDemand(1<<index).addReuse(layout, entry, entry.Origins[index])
	}
	if mask := entry.SelectMask(decision.Recording); mask != 0 {
		s.getDemand(mask).addReceipt(entry)
	}
	if entry.SelectMask(decision.Hashing) != 0 {
		s.addHashing(entry)
	}
	if mask := entry.GetMask(decision.SetMode); mask != 0 {
		s.getDemand(mask).addModeTimeUpdate(entry)
	}
}

func (s *demandSet) getDemand(mask uint32) *maskDemand {
	demand := s.byMask[mask]
	if demand == nil {
		demand = &maskDemand{Demand: wire.NewDemand(mask)}
		s.byMask[mask] = demand
		s.ordered = append(s.ordered, demand)
	}
	return demand
}

func (e *Entry) countHeaderBytes() int64 {
	return int64(len(e.Key) + len(e.Version) + len(e.ParentModes) + ObjectHeaderBytes)
}

func (d *maskDemand) addTransfer(layout Layout, entry *Entry) {
	headerBytes := entry.countHeaderBytes()
	d.Payload.Bytes += int64(entry.Length)
	if layout.IsMultipart(entry.Size) {
		d.addUpload(layout, entry)
	} else {
		d.packedBytes += entry.Size + units.Bytes(headerBytes)
		d.packedCount++
		d.addSourceReads(entry, 1, entry.Length)
		if entry.MayReplace() {
			d.replacingCount++
		}
	}
	if entry.Role == RoleRange {
		return
	}
	d.Payload.Objects++
	d.OverheadBytes += headerBytes + AcknowledgementBytes
	for index := range entry.Decisions {
		if version := entry.Decisions[index].Version; version != "" {
			d.OverheadBytes += int64(len(version) + conditionFramingBytes)
		}
	}
	d.addReceipt(entry)
}

func (d *maskDemand) addSourceReads(entry *Entry, readCount int64, size units.Bytes) {
	d.ReadRequests += readCount
	d.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(readCount, size))
}

// addUpload adds the parts of entry, and the read of the provider's CRC. A range also writes a record that is read once, and
// a completion lists these. A demand has no writes at the source, so that write counts as one at the destinations.
func (d *maskDemand) addUpload(layout Layout, entry *Entry) {
	chunkCount := countParts(entry.Length, layout.RangeSize(entry.Size))
	d.OverheadBytes += chunkCount * (entry.countHeaderBytes() + ChunkFramingBytes)
	d.addSourceReads(entry, chunkCount, entry.Length)
	d.addUploadRequests(layout, entry, countParts(entry.Length, layout.PartSize(entry.Size)))
	if entry.Role != RoleRange {
		d.OverheadBytes += CallFramingBytes
		if entry.MayReplace() {
			d.WriteRequests++ // The intent file.
		}
	}
	if layout.HasSourceCRCs {
		d.ReadRequests++
	}
	if entry.Role != RoleWhole {
		d.ReadRequests++
		d.WriteRequests++
	}
}

// addReuse adds a destination's copy of origin, and the source's read of the entry's attributes.
func (d *maskDemand) addReuse(layout Layout, entry *Entry, origin Origin) {
	if d.Reused == nil {
		d.Reused = &wire.Volume{}
	}
	addObject(d.Reused, entry.Size)
	d.addSourceReads(entry, 1, 1)
	partCount := countParts(entry.Size, layout.PartSize(entry.Size))
	d.DestinationReadRequests += partCount + 2 // The stats of both keys.
	if entry.MayReplace() {
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: partCount + 2}) // The intent and a hash of the old object.
	}
	switch {
	case partCount > 1:
		d.addUploadRequests(layout, entry, partCount)
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: 1}) // The listing of staged parts.
	case layout.HasBucket:
		d.addPutRequests(layout, 1, 1)
	default:
		d.WriteRequests++
	}
	d.OverheadBytes += entry.countHeaderBytes() + int64(len(origin.Key)) +
		ObjectHeaderBytes + AcknowledgementBytes + CallFramingBytes
	d.addReceipt(entry)
}

// addPutRequests adds a bucket's requests for objectCount whole objects in batchCount calls.
func (d *maskDemand) addPutRequests(layout Layout, objectCount, batchCount int64) {
	d.addDestinationUsage(bucketusage.EstimatePutUsage(objectCount, batchCount))
	if layout.StagesWholeObjects {
		d.addDestinationUsage(bucketusage.EstimateStagingUsage(objectCount, batchCount, layout.HasPartRecords))
	}
}

// addUploadRequests adds a destination's requests for partCount parts of entry, and for its completion if it has one.
func (d *maskDemand) addUploadRequests(layout Layout, entry *Entry, partCount int64) {
	parts := store.Usage{Writes: partCount}
	completion := store.Usage{Writes: uploadRequestCount}
	if layout.HasBucket {
		parts = bucketusage.EstimatePartUsage(partCount, layout.HasPartRecords)
		completion = bucketusage.EstimateUploadUsage(countParts(entry.Size, layout.PartSize(entry.Size)))
	}
	d.addDestinationUsage(parts)
	if entry.Role != RoleRange {
		d.addDestinationUsage(completion)
		if layout.HasBucket && layout.StagesWholeObjects {
			d.addDestinationUsage(bucketusage.EstimateStagingUsage(1, 1, false)) // The completion is claimed too.
		}
	}
}

func (d *maskDemand) addDestinationUsage(usage store.Usage) {
	d.WriteRequests += usage.Writes
	d.DestinationReadRequests += usage.Reads
}

// addSiblingCheck adds the read of a sentinel, the call that checks its name, and the calls that list the failures of
// its directory before and after the writes.
func (d *maskDemand) addSiblingCheck(entry *Entry) {
	if entry.Role == RoleWhole {
		d.addSourceReads(entry, countHashReads(entry), entry.Size)
	}
	d.OverheadBytes += entry.countHeaderBytes() + int64(len(entry.Key))
	if !d.hasSiblings {
		d.hasSiblings = true
		d.WriteRequests += 2
		d.OverheadBytes += 3 * CallFramingBytes
	}
}

func (d *maskDemand) addReceipt(entry *Entry) {
	d.OverheadBytes += int64(len(entry.Key) + len(entry.Version) + ReceiptBytes)
	d.hasReceipts = true
}

func (d *maskDemand) addModeTimeUpdate(entry *Entry) {
	d.OverheadBytes += entry.countHeaderBytes() + 2*AcknowledgementBytes
	d.ReadRequests++
	d.WriteRequests++
}

func (d *maskDemand) addRetirement(layout Layout, entry *Entry, isWithdrawal bool) {
	d.OverheadBytes += int64(len(entry.Key) + ObjectHeaderBytes)
	isDeletion := entry.GetMask(decision.Delete) != 0
	if isWithdrawal || isDeletion || entry.HasReason(decision.MissingCopy) {
		d.DestinationReadRequests += deletionReadCount
	}
	if layout.HasBucket && (isWithdrawal || isDeletion) {
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: 1}) // The replacement record and its deletion.
	}
	if layout.HasPartRecords && isWithdrawal {
		d.WriteRequests += 2 // S3 needs a record of the deletion, and a listing of those before the next publication.
	} else if layout.HasPartRecords && isDeletion {
		d.WriteRequests++
	}
	if isDeletion {
		d.ReadRequests++ // The lookup in a source bucket.
	}
	if isDeletion && layout.HasSourceCRCs {
		d.WriteRequests++ // The listing that resolves that lookup under a grant for a prefix.
	}
	d.hasRetirements = true
	if entry.HasReason(decision.DeferredDirectory) && !d.readsLocks {
		d.readsLocks = true
		d.addDestinationUsage(store.Usage{Reads: 1})
	}
	d.hasWithdrawals = isWithdrawal
	d.hasDeletions = d.hasDeletions || isWithdrawal || isDeletion
}

// addChunkFraming adds the costs of packed chunks and their intent files.
func (d *maskDemand) addChunkFraming(layout Layout) {
	// Objects are packed in order, so any two consecutive chunks together exceed the chunk size.
	chunkCount := min(d.packedCount, int64(2*d.packedBytes/layout.ChunkBytes)+1)
	d.OverheadBytes += chunkCount * ChunkFramingBytes
	d.WriteRequests += min(chunkCount, d.replacingCount)
	if layout.HasBucket {
		d.addPutRequests(layout, d.packedCount, chunkCount)
		d.DestinationReadRequests += min(chunkCount, d.replacingCount) // The fence checks of the intent files.
	} else {
		d.WriteRequests += d.packedCount
	}
}

// addCallFraming adds the costs that a destination has once per segment, such as the receipt file.
func (d *maskDemand) addCallFraming(layout Layout) {
	if d.hasRetirements {
		d.OverheadBytes += CallFramingBytes
		d.addDestinationUsage(retirementUsage)
	}
	if d.hasWithdrawals {
		d.addDestinationUsage(withdrawalUsage)
	}
	if d.hasDeletions {
		d.addDestinationUsage(deletionFenceUsage)
		d.addDestinationUsage(store.Usage{Reads: 1}) // The receipts, whose outcomes the task reports.
	}
	if d.hasReceipts {
		d.OverheadBytes += CallFramingBytes
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: deletionCheckCount})
		if layout.HasBucket {
			d.DestinationReadRequests++ // The fence check.
		}
	}
}
