package manifest

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// HashRangeBytes is the size of the reads with which a job hashes an object in place.
const HashRangeBytes = 8 * units.MiB

func countHashReads(entry *Entry) int64 { return max(countParts(entry.Size, HashRangeBytes), 1) }

// addHashing adds the demands of an entry with a decision.Hashing action. The source object is read once for all destinations.
func (s *demandSet) addHashing(entry *Entry) {
	var demand *maskDemand
	if mask := entry.GetMask(decision.Check); mask != 0 {
		demand = s.getDemand(mask)
		demand.DestinationReadRequests++ // Each destination looks up its copy, and replies with its receipt's checksum.
		demand.OverheadBytes += entry.countHeaderBytes() + ObjectHeaderBytes + AcknowledgementBytes
	}
	if mask := entry.GetMask(decision.Inspect); mask != 0 {
		demand = s.getDemand(mask)
		demand.addComparison(entry)
	}
	if demand.Hashed == nil {
		demand.Hashed = &wire.Volume{}
		demand.OverheadBytes += CallFramingBytes
		demand.WriteRequests++ // The listing of the intents.
	}
	addObject(demand.Hashed, entry.Size)
	demand.addSourceReads(entry, countHashReads(entry), entry.Size)
}

// addComparison adds a destination's stat and hash of its copy, the reply with the checksum, and the receipt.
func (d *maskDemand) addComparison(entry *Entry) {
	d.ComparedBytes += int64(entry.Size)
	d.DestinationReadRequests += 1 + countHashReads(entry)
	d.OverheadBytes += entry.countHeaderBytes() + AcknowledgementBytes
	d.addReceipt(entry)
	if entry.Mode != 0 {
		d.addModeTimeUpdate(entry)
	} else { // Both sides read their attributes, which takes two requests for a copy in Cloud Storage.
		d.addSourceReads(entry, 1, 1)
		d.DestinationReadRequests += 2
	}
}
