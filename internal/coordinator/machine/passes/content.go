package passes

import (
	"cmp"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/sizing"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

// unrecordedSegmentCount bounds the segments that can be assigned under one limit record.
const unrecordedSegmentCount = 1024

// DescribeContent returns what the listing and the sent chunks show about compression and transcoding.
func (p *Pass) DescribeContent() replan.Content {
	compression := replan.Compression{
		Bound:            1,
		NeededBytes:      units.Bytes(p.progress.Pass.GetCheckpoint().GetNeededBytes()),
		SentPayloadBytes: units.Bytes(p.progress.PayloadBytes),
		SentWireBytes:    units.Bytes(p.progress.WireBytes),
	}
	if p.getSpec().DisableCompression {
		return replan.Content{Compression: compression}
	}
	compression.Bound = cmp.Or(p.record.CompressionRatioBound, 1)
	sample := p.record.Job.ContentSample
	return replan.Content{
		Compression: compression,
		Transcoding: quote.Transcoding{
			Share:  p.record.Job.Plan.GetTranscodedShare(),
			Saving: sample.GetSavingBound(), CPUSecondsPerGB: sample.GetCpuSecondsPerGb(),
		},
		SentTranscodedBytes: units.Bytes(p.progress.TranscodedBytes),
	}
}

// ComputeMinDominantBytes returns the size from which an object is sent before all others.
func (p *Pass) ComputeMinDominantBytes() (size units.Bytes) {
	if !sizing.HasBucketDestination(p.getSpec()) {
		return math.MaxInt64
	}
	for _, totals := range p.progress.Pass.Destinations {
		size = max(size, units.Bytes(totals.Needed.Bytes)/segments.MaxDominantCount)
	}
	return size
}

// InspectUnrecordedSegments makes gateways inspect the destinations for each segment that lost commits may have
// assigned, and that the sender's record shows to be started.
func (p *Pass) InspectUnrecordedSegments(network *profile.Profile, now time.Time) {
	if p.record.InspectFromIndex == math.MaxUint64 || p.record.LostCommitsUnixNanos != 0 {
		p.record.LostCommitsUnixNanos = now.UnixNano()
	}
	index, isFound := p.dispatcher.Queue.Ready.FindLowestNextIndex(unrecordedSegmentCount, p.ComputeMinDominantBytes())
	if isFound {
		p.record.InspectFromIndex = min(p.record.InspectFromIndex, index)
	}
	if p.record.IsListingSealed &&
		(dispatch.SpreadsSegments(p.getSpec()) || dispatch.FindRangeLimit(network, p.getSpec(), p.progress.Pass) > 0) {
		p.record.InspectFromIndex = 0 // The tasks are spread over all indexes.
	}
	p.markChanged()
}
