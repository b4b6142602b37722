package reuse

import (
	"context"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	recordLookupConcurrency = 8
	// A supplied object takes these requests beyond a sent one. The writes are those that fence one write to a bucket.
	extraReadCount, extraBucketWriteCount = 6, 2
)

// A SupplyFinder lets destinations copy from a supplier in their region what they would get from the source.
// A supplier provides only bytes: the key and the attributes are the source's, and the checksum is from the sender's
// record. See journal/suppliers.md.
type SupplyFinder struct {
	Assignment *wire.Assignment
	Terms      *wire.ReuseTerms
	Record     *history.Index
	// IsSentinel is as in Config.
	IsSentinel func(key string) bool
}

// FindOrigins streams the entries of batches in order, with the suppliers that it has found as their Origins.
func (f *SupplyFinder) FindOrigins(batches pipeline.Stream[[]manifest.Entry]) pipeline.Stream[[]manifest.Entry] {
	if !slices.ContainsFunc(f.Assignment.GetSpec().GetDestinations(), (*hopcopyv1.Location).GetSupplies) {
		return batches
	}
	return pipeline.Map(batches, recordLookupConcurrency, f.assignSuppliers)
}

func (f *SupplyFinder) assignSuppliers(ctx context.Context, entries []manifest.Entry) ([]manifest.Entry, error) {
	lookup := history.Lookup{IsSelected: func(string, time.Time) bool { return true }}
	var candidates []*manifest.Entry
	for i := range entries {
		entry := &entries[i]
		for index := range bitmask.IterateIndexes(entry.GetMask(decision.Send)) {
			if f.findSupplier(entry, index) != 0 {
				lookup.Keys, candidates = append(lookup.Keys, entry.Key), append(candidates, entry)
				break
			}
		}
	}
	lookup.Visit = func(keyIndex int, match history.Match) bool {
		entry := candidates[keyIndex]
		if match.Version != entry.Version || match.Size != entry.Size || match.Checksum == (checksum.Digest{}) {
			return false
		}
		if entry.Checksum != (checksum.Digest{}) && entry.Checksum != match.Checksum {
			return true
		}
		entry.Checksum, entry.HasReceiptChecksum = match.Checksum, false
		for index := range bitmask.IterateIndexes(entry.GetMask(decision.Send)) {
			if number := f.findSupplier(entry, index); number != 0 {
				entry.Reuse(index, manifest.Origin{SupplierNumber: number})
			}
		}
		return true
	}
	return entries, f.Record.RunLookup(ctx, lookup)
}

// findSupplier returns the manifest.Origin.SupplierNumber for a destination that needs entry, or zero.
func (f *SupplyFinder) findSupplier(entry *manifest.Entry, destinationIndex int) int {
	spec := f.Assignment.GetSpec()
	for index, decided := range entry.Decisions {
		hasCopy := decided.Action == decision.Keep && !decided.IsRemovedCopy() && decided.Reason != decision.DeletedCopy
		if hasCopy && spec.CanSupply(index, destinationIndex) && entry.Kind == store.KindFile &&
			f.isCheaper(entry.Size, destinationIndex) && !f.IsSentinel(entry.Key) {
			return index + 1
		}
	}
	return 0
}

// isCheaper applies the request prices of the source's region.
func (f *SupplyFinder) isCheaper(size units.Bytes, destinationIndex int) bool {
	extraCost := extraReadCount * f.Assignment.GetReadRequestPrice()
	if storeurl.GetFeatures(f.Assignment.GetSpec().GetDestinations()[destinationIndex].GetUrl()).BillsRequests {
		extraCost += extraBucketWriteCount * f.Assignment.GetWriteRequestPrice()
	}
	savings := f.Terms.GetSavingUsdPerGb()
	return destinationIndex < len(savings) &&
		units.USDPerGB(savings[destinationIndex]).ComputeCost(size) > units.Money(extraCost)
}
