package replan

import (
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// computeReplacementCap returns the cap that a first admission needs if every copy that the listing has left
// uncompared differs, or zero if there is none.
func computeReplacementCap(r *Request) units.Money {
	request := r.buildQuoteRequest(r.estimates.FaultFree)
	if request.IsAdmitted || !slices.ContainsFunc(request.Demands, isUncompared) {
		return 0
	}
	request.CompressionRatio = 1 // The sample covers only objects that are sent.
	request.Transcoding = quote.Transcoding{}
	request.Demands = nil
	for _, demand := range r.job.Expected.Demands {
		request.Demands = append(request.Demands, demand.Transform(replaceUncompared))
	}
	cheapest, err := quote.ComputeCheapest(request)
	if err != nil {
		return units.MaxMoney
	}
	return cheapest.RequiredCost
}

func isUncompared(demand *wire.Demand) bool { return demand.ComparedBytes > 0 }

// replaceUncompared returns demand with the transfer of all that it compares.
func replaceUncompared(demand *wire.Demand) *wire.Demand {
	replaced := demand.Scale(1)
	if isUncompared(demand) {
		objectCount := demand.Hashed.GetObjects()
		requestCount := objectCount + demand.ComparedBytes/int64(manifest.MinBucketPartSize)
		replaced.Payload.Add(&wire.Volume{Objects: objectCount, Bytes: demand.ComparedBytes})
		replaced.ReadRequests += requestCount
		replaced.WriteRequests += requestCount
		replaced.OverheadBytes *= 2
	}
	return replaced
}
