package manifest

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// HashRangeBytes is the size of the reads with which a job hashes an object in place.
const HashRangeBytes = 8 * units.MiB

// addHashing adds the demands of an entry with a decision.Hashing action. The source object is read once for all destinations.
func (s *demandSet) addHashing(entry *Entry) {
	var demand *maskDemand
	if mask := entry.GetMask(decision.Check); mask != 0 {
		demand = s.getDemand(mask)
		demand.DestinationReadRequests++ // Each destination looks up its copy, and replies with its receipt's checksum.
		demand.OverheadBytes += entry.countHeaderBytes() + ObjectHeaderBytes + AcknowledgementBytes
	}
	readCount := int64(max(divideRoundingUp(entry.Size, HashRangeBytes), 1))
	if mask := entry.GetMask(decision.Inspect); mask != 0 {
		demand = s.getDemand(mask)
		demand.addComparison(entry, readCount)
	}
	if demand.Hashed == nil {
		demand.Hashed = &wire.Volume{}
		demand.OverheadBytes += CallFramingBytes
		demand.WriteRequests++ // The listing of the intents.
	}
	addObject(demand.Hashed, entry.Size)
	demand.ReadRequests += readCount
	demand.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(readCount, entry.Size))
}

// addComparison adds a destination's stat and hash of its copy, the reply with the checksum, and the receipt.
func (d *maskDemand) addComparison(entry *Entry, readCount int64) {
	d.ComparedBytes += int64(entry.Size)
	d.DestinationReadRequests += 1 + readCount
	d.OverheadBytes += entry.countHeaderBytes() + AcknowledgementBytes
	d.addReceipt(entry)
	if entry.Mode != 0 {
		d.addModeTimeUpdate(entry)
	} else { // Both sides read their attributes, which takes two requests for a copy in Cloud Storage.
		d.ReadRequests++
		d.RetrievalFee += int64(entry.Class.ComputeRetrievalFee(1, 1))
		d.DestinationReadRequests += 2
	}
}
