package manifest

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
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
	replacingCount                                            int64
	hasReceipts, hasRetirements, hasDeletions, hasWithdrawals bool
	// readsLocks means that the demand includes the read of the segment's file of refused sentinels.
	readsLocks bool
}

// demandSet holds one demand per mask, in order of first use.
type demandSet []*maskDemand

// Summarize returns the coordinator's description of the segment, without its digest.
func (o Output) Summarize(layout Layout, destinationCount int) *wire.Segment {
	summary := &wire.Segment{
		Index:           o.Index,
		DependencyCount: o.DependencyCount,
		SubtreeStart:    o.SubtreeStart,
		// A range publishes nothing, so it is never held back.
		PublishLast:        o.PublishLast && !o.IsWithdrawal && !o.hasRole(RoleRange),
		WithdrawsSentinels: o.IsWithdrawal,
		SentinelDepth:      uint32(o.Depth),
		Listed:             &wire.Volume{},
		Failed:             &wire.Volume{},
		OriginIndexes:      o.OriginIndexes,
	}
	for destinationIndex := range destinationCount {
		summary.Unchanged = append(summary.Unchanged, &wire.Volume{})
		if !o.PublishLast && len(o.Entries) > 0 {
			summary.SampleKeys = append(summary.SampleKeys, []byte(o.selectSampleKey(destinationIndex)))
		}
	}
	layout.StagesWholeObjects = layout.StagesWholeObjects || o.PublishLast
	var demands demandSet
	for i := range o.Entries {
		entry := &o.Entries[i]
		if entry.Role != RoleRange {
			countListed(summary, entry)
			countOmissions(summary, entry)
		}
		if entry.RetireMask != 0 {
			demands.getDemand(entry.RetireMask).addRetirement(layout, entry, o.IsWithdrawal)
		}
		summary.DeletesObjects = summary.DeletesObjects || entry.DeletesCopies && !o.IsWithdrawal
		if mask := entry.GetSendMask(); mask != 0 {
			demands.getDemand(mask).addTransfer(layout, entry)
		}
		for index := range bitmask.IterateIndexes(entry.ReuseMask) { // Each destination gets its own call.
			demands.getDemand(1<<index).addReuse(layout, entry, entry.Origins[index])
		}
		if mask := entry.GetUncountedConflictMask(); mask != 0 {
			demands.getDemand(mask).WriteRequests++ // The task stores the failure.
		}
		if entry.VerifiedMask != 0 {
			demands.getDemand(entry.VerifiedMask).addReceipt(entry)
		}
		if entry.GetHashMask() != 0 {
			demands.addHashing(entry)
		}
		if entry.ModeTimeMask != 0 {
			demands.getDemand(entry.ModeTimeMask).addModeTimeUpdate(entry)
		}
	}
	for _, indexes := range o.GroupSiblings() {
		for _, index := range indexes {
			demands.getDemand(o.Entries[index].NeedMask).addSiblingCheck(&o.Entries[index])
		}
	}
	for _, demand := range demands {
		demand.addFraming(layout)
		summary.Demands = append(summary.Demands, demand.Demand)
	}
	summary.HasWork = len(demands) > 0
	if summary.HasWork {
		demands[0].ReadRequests++ // The segment file itself.
	}
	return summary
}

// selectSampleKey prefers an unchanged object. It returns no directory, which may outlast the removal of all files.
func (o Output) selectSampleKey(destinationIndex int) (key string) {
	for i := len(o.Entries) - 1; i >= 0; i-- {
		switch entry := &o.Entries[i]; {
		case entry.Kind == store.KindDirectory:
		case entry.isUnchanged(destinationIndex):
			return entry.Key
		case key == "" && (entry.NeedMask|entry.VerifiedMask|entry.GetHashMask())&(1<<destinationIndex) != 0:
			key = entry.Key
		}
	}
	return key
}

// isUnchanged is false for a range, which has no OmitMask.
func (e *Entry) isUnchanged(destinationIndex int) bool {
	return e.ReliesOnReceipt(destinationIndex) && e.CheckMask&(1<<destinationIndex) == 0
}

// IsListed reports whether the entry counts in the totals of a job with destinationCount destinations.
func (e *Entry) IsListed(destinationCount int) bool {
	return e.Role != RoleAbsent && (e.OmitMask == 0 || e.OmitMask != 1<<destinationCount-1)
}

// computeFailedMask returns the destinations at which the listing has failed the entry.
func (e *Entry) computeFailedMask(destinationCount int) uint32 {
	switch {
	case e.Failure != "":
		return (1<<destinationCount - 1) &^ e.OmitMask
	case e.ConflictCause != "":
		return e.ConflictMask
	}
	return 0
}

func countOmissions(summary *wire.Segment, entry *Entry) {
	var failedMask uint32
	if entry.IsListed(len(summary.Unchanged)) {
		failedMask = entry.computeFailedMask(len(summary.Unchanged)) &^ (entry.NeedMask | entry.VerifiedMask)
	}
	countedMask := entry.OmitMask | entry.ExistingMask | failedMask
	if entry.Role == RoleAbsent {
		countedMask = entry.RemovedMask | entry.KeptMask
	}
	for index := range bitmask.IterateIndexes(countedMask) {
		for len(summary.Omissions) < len(summary.Unchanged) {
			summary.Omissions = append(summary.Omissions, &hopcopyv1.Omissions{})
		}
		omissions := summary.Omissions[index]
		omissions.BytesFailed += int64(failedMask>>index&1) * int64(entry.Size)
		omissions.ObjectsExisting += int64(entry.ExistingMask >> index & 1)
		omissions.ObjectsDeferred += int64(entry.DeferMask >> index & 1)
		if entry.Role == RoleAbsent {
			omissions.AddRemovedKey(entry.Key)
		} else if entry.OmitMask&(1<<index) != 0 && entry.IsListed(len(summary.Unchanged)) {
			omissions.ObjectsOmitted++
			omissions.BytesOmitted += int64(entry.Size)
		}
	}
}

func countListed(summary *wire.Segment, entry *Entry) {
	if !entry.IsListed(len(summary.Unchanged)) {
		return
	}
	addObject(summary.Listed, entry.Size)
	if entry.GetCause() != "" {
		addObject(summary.Failed, entry.Size)
		summary.FailedMask |= entry.computeFailedMask(len(summary.Unchanged))
	}
	for destinationIndex, unchanged := range summary.Unchanged {
		if entry.isUnchanged(destinationIndex) {
			addObject(unchanged, entry.Size)
		}
	}
}

func addObject(volume *wire.Volume, size units.Bytes) {
	volume.Objects++
	volume.Bytes += int64(size)
}

func (s *demandSet) getDemand(mask uint32) *maskDemand {
	for _, demand := range *s {
		if demand.DestinationMask == mask {
			return demand
		}
	}
	demand := &maskDemand{Demand: &wire.Demand{DestinationMask: mask, Payload: &wire.Volume{}}}
	*s = append(*s, demand)
	return demand
}

func (d *maskDemand) addTransfer(layout Layout, entry *Entry) {
	headerBytes := int64(len(entry.Key) + len(entry.Version) + len(entry.ParentModes) + ObjectHeaderBytes)
	isMultipart := layout.IsMultipart(entry.Size)
	requestCount := int64(1)
	if isMultipart {
		requestCount = int64(divideRoundingUp(entry.Length, layout.PartSize(entry.Size)))
		d.OverheadBytes += requestCount * (headerBytes + ChunkFramingBytes)
	} else {
		d.packedBytes += entry.Size + units.Bytes(headerBytes)
		d.packedCount++
	}
	d.Payload.Bytes += int64(entry.Length)
	if isMultipart && layout.HasSourceCRCs {
		d.addCRCRequests(entry)
	}
	d.ReadRequests += requestCount
	d.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(requestCount, entry.Length))
	if isMultipart {
		d.addUploadRequests(layout, entry, requestCount)
	}
	if entry.Role == RoleRange {
		return
	}
	if isMultipart {
		d.OverheadBytes += CallFramingBytes
	}
	if entry.MayReplace && isMultipart {
		d.WriteRequests++ // The intent file.
	} else if entry.MayReplace {
		d.replacingCount++
	}
	d.Payload.Objects++
	d.OverheadBytes += headerBytes + AcknowledgementBytes
	d.addReceipt(entry)
}

// addCRCRequests adds the read of the provider's CRC. A range also writes a record that is read once, and a completion
// lists these. A demand has no writes at the source, so that write counts as one at the destinations.
func (d *maskDemand) addCRCRequests(entry *Entry) {
	d.ReadRequests++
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
	d.ReadRequests++
	d.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(1, 1))
	partCount := int64(divideRoundingUp(entry.Size, layout.PartSize(entry.Size)))
	d.DestinationReadRequests += partCount + 2 // The stats of both keys.
	if entry.MayReplace {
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
	d.OverheadBytes += int64(len(entry.Key)+len(entry.Version)+len(entry.ParentModes)+len(origin.Key)) +
		2*ObjectHeaderBytes + AcknowledgementBytes + CallFramingBytes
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
		completion = bucketusage.EstimateUploadUsage(int64(divideRoundingUp(entry.Size, layout.PartSize(entry.Size))))
	}
	d.addDestinationUsage(parts)
	if entry.Role != RoleRange {
		d.addDestinationUsage(completion)
	}
}

func (d *maskDemand) addDestinationUsage(usage store.Usage) {
	d.WriteRequests += usage.Writes
	d.DestinationReadRequests += usage.Reads
}

// addSiblingCheck adds the read of a sentinel, and the call that checks its name, which precede the first write.
func (d *maskDemand) addSiblingCheck(entry *Entry) {
	readCount := int64(max(divideRoundingUp(entry.Size, HashRangeBytes), 1))
	d.ReadRequests += readCount
	d.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(readCount, entry.Size))
	d.OverheadBytes += int64(len(entry.Key)+len(entry.Version)+len(entry.ParentModes)) +
		ObjectHeaderBytes + CallFramingBytes
}

func (d *maskDemand) addReceipt(entry *Entry) {
	d.OverheadBytes += int64(len(entry.Key) + len(entry.Version) + ReceiptBytes)
	d.hasReceipts = true
}

func (d *maskDemand) addModeTimeUpdate(entry *Entry) {
	d.OverheadBytes += int64(
		len(entry.Key) + len(entry.Version) + len(entry.ParentModes) + ObjectHeaderBytes + 2*AcknowledgementBytes,
	)
	d.ReadRequests++
	d.WriteRequests++
}

func (d *maskDemand) addRetirement(layout Layout, entry *Entry, isWithdrawal bool) {
	d.OverheadBytes += int64(len(entry.Key) + ObjectHeaderBytes)
	if isWithdrawal || entry.DeletesCopies || entry.MissingMask|entry.RefusedMask != 0 {
		d.DestinationReadRequests += deletionReadCount
	}
	if layout.HasBucket && (isWithdrawal || entry.DeletesCopies) {
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: 1}) // The replacement record and its deletion.
	}
	if layout.HasPartRecords && isWithdrawal {
		d.WriteRequests += 2 // S3 needs a record of the deletion, and a listing of those before the next publication.
	} else if layout.HasPartRecords && entry.DeletesCopies {
		d.WriteRequests++
	}
	if entry.DeletesCopies {
		d.ReadRequests++ // The lookup in a source bucket.
	}
	if entry.DeletesCopies && layout.HasSourceCRCs {
		d.WriteRequests++ // The listing that resolves that lookup under a grant for a prefix.
	}
	d.hasRetirements = true
	if entry.IncompleteMask != 0 && !d.readsLocks {
		d.readsLocks = true
		d.addDestinationUsage(store.Usage{Reads: 1})
	}
	d.hasWithdrawals = isWithdrawal
	d.hasDeletions = d.hasDeletions || isWithdrawal || entry.DeletesCopies
}

// addFraming adds the costs that entries share: packed chunks, their intent files and the receipt file.
func (d *maskDemand) addFraming(layout Layout) {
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
	if d.hasRetirements {
		d.OverheadBytes += CallFramingBytes
		d.addDestinationUsage(retirementUsage)
	}
	if d.hasWithdrawals {
		d.addDestinationUsage(withdrawalUsage)
	}
	if d.hasDeletions {
		d.addDestinationUsage(deletionFenceUsage)
	}
	if d.hasReceipts {
		d.OverheadBytes += CallFramingBytes
		d.addDestinationUsage(store.Usage{Writes: 1, Reads: deletionCheckCount})
		if layout.HasBucket {
			d.DestinationReadRequests++ // The fence check.
		}
	}
}
