package topology

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	// minInFlightChunks is the least number of chunks that a source gateway may have in flight.
	minInFlightChunks = 4
	// A paced link sends to all of its peers at once, so each needs a chunk on every hop and one being committed.
	// They may take sessionJobShare of the remaining bytes.
	inFlightChunksPerPeer = 4
	sessionJobShare       = 0.005
	// A chunk spends these durations in a bucket with a latency of 200 ms, plus its transfer at bucketRequestRate.
	// The commit of a part is four requests, and a wait for the parts that share its record.
	bucketReadDuration              = 200 * time.Millisecond
	bucketCommitDuration            = 1200 * time.Millisecond
	bucketRequestRate    units.Gbps = 0.7
)

// computeInFlightLimit returns the bound on one source gateway's unacknowledged bytes. See journal/buckets-in-flight.md.
func computeInFlightLimit(in *Input) units.Bytes {
	size := computeNetworkBytes(in) + computeBucketBytes(in)
	minSize := minInFlightChunks * in.MaxChunkBytes
	if in.MaxChunkBytes > in.computePieceBytes() {
		// A part counts in full from its read on, although the network has only the pieces that were sent.
		return size + minSize
	}
	return max(size, minSize)
}

// computeNetworkBytes returns what one source gateway may have on its routes.
func computeNetworkBytes(in *Input) units.Bytes {
	vms := in.Plan.Message.GetVms()
	var peerCount int32
	var rate units.Gbps
	for _, key := range in.Plan.ListLinks() {
		if key.Src == in.SourceRegion {
			peerCount += countNeighbors(vms, key.Src, key.Dst)
			rate += in.Plan.LinkRates[key] / units.Gbps(max(vms[key.Src], 1))
		}
	}
	affordableBytes := rate.BytesIn(units.ConvertSeconds(sessionJobShare * in.Plan.Message.GetDurationSeconds()))
	sessionBytes := min(units.Bytes(inFlightChunksPerPeer*peerCount)*in.MaxChunkBytes, affordableBytes)
	return max(in.Plan.MaxInFlightBytes, sessionBytes)
}

// computeBucketBytes returns the chunks of one source gateway that buckets are reading or committing at the planned
// rate. The loss of that gateway wastes no egress of either kind.
func computeBucketBytes(in *Input) units.Bytes {
	transferDuration := units.ConvertSeconds(float64(in.MaxChunkBytes) / bucketRequestRate.BytesPerSecond())
	var duration time.Duration
	if isBucket(in.Spec.GetSource()) {
		duration += bucketReadDuration + transferDuration
	}
	if slices.ContainsFunc(in.Spec.GetDestinations(), isBucket) {
		duration += bucketCommitDuration + transferDuration
	}
	computeRate := func(plan *hopcopyv1.Plan) units.Gbps {
		return units.Gbps(plan.GetThroughputGbps() / float64(max(plan.GetVms()[in.SourceRegion], 1)))
	}
	// A plan follows the measured rate, which a lower limit would lower again.
	return max(computeRate(in.Plan.Message), computeRate(in.AdmittedPlan)).BytesIn(duration)
}

func isBucket(location *hopcopyv1.Location) bool {
	return storeurl.GetFeatures(location.GetUrl()).MaxPartCount > 0
}
