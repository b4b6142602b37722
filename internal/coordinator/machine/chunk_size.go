package machine

import (
	"math/bits"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/chunk"
	"github.com/hopcopy/hopcopy/internal/manifest"
	"github.com/hopcopy/hopcopy/internal/units"
)

// MinChunkBytes is the smallest chunk size of a job.
const MinChunkBytes = 64 * units.KiB

const (
	maxChunkBytes = 4 * units.MiB
	chunkDuration = 20 * time.Millisecond
	// minChunksPerCap keeps the loss of a few chunks small against the cap.
	minChunksPerCap = 1024
	// Larger bucket parts need fewer requests, but each request holds its memory for longer. Parts therefore grow, up to
	// maxMinPartBytes, only while every endpoint's buffer holds partsPerBuffer of them, and the source's fastest link
	// sends one in chunkDuration. See journal/bucket-stores.md.
	maxMinPartBytes = 32 * units.MiB
	partsPerBuffer  = 256
	// Small parts share the framing and the acknowledgement of a chunk of up to maxGroupBytes, if a buffer holds groupsPerBuffer
	// such chunks. Each extra part needs a further margin from the start and from the end of the job, and in the in-flight limit:
	// groupMarginDuration at the planned rate, and at least groupMarginChunks. See journal/billed-overhead.md.
	maxGroupBytes       = 512 * units.KiB
	groupsPerBuffer     = 128
	groupMarginDuration = 2 * time.Second
	groupMarginChunks   = 32
)

func (j *job) chooseChunkBytes() units.Bytes {
	return j.fitChunkBytes(j.m.getRegion(j.getSourceRegion()).VMEgress.BytesIn(chunkDuration), MinChunkBytes, maxChunkBytes)
}

func (j *job) chooseMinPartBytes() units.Bytes {
	if !j.hasBucketDestination() {
		return 0
	}
	var linkRate units.Gbps
	for _, region := range j.m.config.Profile.Regions {
		link, _ := j.m.config.Profile.LookupLink(j.getSourceRegion(), region.Name)
		linkRate = max(linkRate, link.RatePerVM)
	}
	size := min(linkRate, j.m.getRegion(j.getSourceRegion()).VMEgress).BytesIn(chunkDuration)
	for _, region := range j.listEndpointRegions() {
		size = min(size, j.computePreferredBufferBytes(region)/partsPerBuffer)
	}
	return j.fitChunkBytes(size, manifest.MinBucketPartSize, maxMinPartBytes)
}

// chooseExtraPartCount returns SegmentTask.extra_part_count for segment s, which is being leased to g.
func (j *job) chooseExtraPartCount(s *segment, g *gateway) uint32 {
	chunkBytes, plan, order := units.Bytes(j.getMaxChunkBytes()), j.record.Job.Plan, j.segments.getReadySet(s)
	for _, route := range plan.GetRoutes() {
		// A gateway stores a whole chunk before it forwards it, so larger chunks would lengthen the job.
		if slices.ContainsFunc(route.Links, func(link *hopcopyv1.Link) bool { return link.Src != g.region }) {
			return 0
		}
	}
	sourceCount := max(plan.GetVms()[g.region], 1)
	rate := computeWireRate(plan) / units.Gbps(sourceCount)
	marginBytes := min(
		units.Bytes(g.record.LeasedSegmentBytes),
		units.Bytes(order.denseBytes+order.sparseBytes)/units.Bytes(sourceCount),
		units.Bytes(j.record.PlanBasis.GetMaxInFlightBytes())-rate.BytesIn(minInFlightDuration),
	)
	marginCount := marginBytes / max(rate.BytesIn(groupMarginDuration), groupMarginChunks*chunkBytes)
	groupBytes := j.fitChunkBytes(j.computePreferredBufferBytes(g.region)/groupsPerBuffer, MinChunkBytes, maxGroupBytes)
	return uint32(max(min(marginCount, groupBytes/chunkBytes-1, chunk.MaxExtraPartCount), 0))
}

// fitChunkBytes limits preferred by the cap, and rounds it down to a power of two within the bounds.
func (j *job) fitChunkBytes(preferred, lowerBound, upperBound units.Bytes) units.Bytes {
	size := float64(preferred)
	if price := j.m.config.Profile.HighestPrice(j.getSourceRegion()); price > 0 {
		size = min(size, float64(j.getCap())/float64(price)/minChunksPerCap)
	}
	return 1 << (bits.Len64(uint64(clamp(size, float64(lowerBound), float64(upperBound)))) - 1)
}
