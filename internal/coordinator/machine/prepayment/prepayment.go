// Package prepayment prices the bucket requests of a job's client and of the leader. See journal/bucket-stores.md.
package prepayment

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// The prepaid requests that write one spend limit record, confirm the work store's owner and delete older limit
// records.
const (
	LimitRecordWriteCount = 2
	LimitRecordReadCount  = 5
)

const (
	// collectionRequestCount covers the stats, and the listings, of the four directories of an expired job.
	collectionRequestCount = 4
	// filesPerListRequest allows for the overlap of key ranges.
	filesPerListRequest = 500
)

// priceRequests returns zero for a directory, for which no provider bills these requests.
func priceRequests(url string, region profile.Region, readCount, writeCount int64) funding.RequestCharge {
	if !storeurl.GetFeatures(url).BillsRequests {
		return funding.RequestCharge{}
	}
	return funding.RequestCharge{
		RequestCount: readCount + writeCount, Cost: region.ComputeStoreCost(readCount, writeCount, 0),
	}
}

// Pricer prices the requests that no gateway meters.
type Pricer struct {
	Pricing      *funding.RentalPricing
	WorkStoreURL string
}

func (p Pricer) priceWorkStoreRequests(spec *hopcopyv1.JobSpec, readCount, writeCount int64) funding.RequestCharge {
	return priceRequests(p.WorkStoreURL, p.Pricing.GetRegion(spec.Source.Region), readCount, writeCount)
}

// PriceLimitRecord covers one spend limit record.
func (p Pricer) PriceLimitRecord(spec *hopcopyv1.JobSpec) funding.RequestCharge {
	return p.priceWorkStoreRequests(spec, LimitRecordReadCount, LimitRecordWriteCount)
}

// PriceSubmission covers the client's access checks and list uploads, and the deletion of the job's directories.
func (p Pricer) PriceSubmission(spec *hopcopyv1.JobSpec) (total funding.RequestCharge) {
	for _, location := range spec.ListLocations() {
		usage := bucketusage.SubmitUsage
		total.Add(priceRequests(location.Url, p.Pricing.GetRegion(location.Region), usage.Reads, usage.Writes))
		fees := location.GetFees()
		total.Cost += units.Money(usage.Reads*fees.GetReadNanodollars() +
			usage.Writes*(fees.GetWriteNanodollars()+fees.GetKeyNanodollars()))
	}
	pieceCount := int64(spec.Selection.GetFileList().GetPieceCount()) +
		int64(spec.Selection.GetChecksumList().GetPieceCount())
	total.Add(p.priceWorkStoreRequests(spec, collectionRequestCount, collectionRequestCount+pieceCount))
	total.Add(p.PriceCollection(spec, 0, pieceCount))
	return total
}

// PriceCollection covers listing and deleting addedCount further work files when the job expires.
func (p Pricer) PriceCollection(spec *hopcopyv1.JobSpec, previousCount, addedCount int64) funding.RequestCharge {
	listCount := (previousCount%filesPerListRequest + addedCount) / filesPerListRequest
	return p.priceWorkStoreRequests(spec, addedCount, listCount)
}
