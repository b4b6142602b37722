package pacing

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// Loss is congestion if it exceeds the background plus negligibleLoss, by more than chance.
	negligibleLoss = 0.001
	lightLoss      = 0.02
	// maxQueueDelay is the delay above the background that is congestion. A shaper shows it before it drops a packet.
	maxQueueDelay = 20 * time.Millisecond
	// These are the weights of the earlier samples in the background, and in the recent signals.
	backgroundDecay = 0.98
	recentDecay     = 0.85
)

// A Sample describes the traffic of one interval.
type Sample struct {
	Duration time.Duration
	// SentBytes counts first transmissions.
	SentBytes units.Bytes
	// IsBacklogged is true if the sender had data to send throughout.
	IsBacklogged bool
	// IsBlocked is true if that data also waited for TCP, and not only for the pacer or a processor.
	IsBlocked bool
	Signals
}

// Signals is what TCP observed of the path. The zero value means no sign of congestion.
type Signals struct {
	SegmentCount, RetransmissionCount float64
	// QueueDelay is the excess of the round-trip time over its minimum that most peers have.
	QueueDelay time.Duration
}

// ComputeLoss returns the share of the segments that were retransmissions.
func (s Signals) ComputeLoss() float64 { return s.RetransmissionCount / max(s.SegmentCount, 1) }

func (s *Signals) addCounts(other Signals, decay float64) {
	s.SegmentCount = decay*s.SegmentCount + other.SegmentCount
	s.RetransmissionCount = decay*s.RetransmissionCount + other.RetransmissionCount
}

// A congestionDetector compares signals with the background: the loss and delay that a lower rate does not remove.
type congestionDetector struct {
	backgroundLoss  float64
	backgroundDelay time.Duration
	// These hold sums with exponential decay. unanswered starts again whenever it has shown congestion.
	recent, longTerm, unanswered Signals
}

// detectCongestion records signals. If isTolerant is set, it ignores delay, and light loss becomes the background.
func (d *congestionDetector) detectCongestion(signals Signals, isTolerant bool) bool {
	d.recent.addCounts(signals, recentDecay)
	d.longTerm.addCounts(signals, backgroundDecay)
	d.unanswered.addCounts(signals, recentDecay)
	// The background only falls here. Otherwise a little congestion would become normal, and then a little more.
	d.backgroundLoss = min(d.backgroundLoss,
		computeMaxCount(d.longTerm.RetransmissionCount)/max(d.longTerm.SegmentCount, 1))
	d.backgroundDelay -= time.Duration((1 - backgroundDecay) * float64(max(d.backgroundDelay-signals.QueueDelay, 0)))

	toleratedLoss := d.backgroundLoss + negligibleLoss
	if isTolerant {
		if loss := d.longTerm.ComputeLoss(); loss <= lightLoss {
			d.backgroundLoss = max(d.backgroundLoss, loss)
		}
		toleratedLoss = max(toleratedLoss, lightLoss)
		signals.QueueDelay = 0
	}
	expectedCount := d.unanswered.SegmentCount * toleratedLoss
	if d.unanswered.RetransmissionCount <= computeMaxCount(expectedCount) &&
		d.computeExcessDelay(signals) <= maxQueueDelay {
		return false
	}
	d.unanswered = Signals{}
	return true
}

// computeMaxCount returns a bound that a Poisson variable with the given mean rarely exceeds.
func computeMaxCount(mean float64) float64 { return mean + 2*math.Sqrt(mean) + 1 }

func (d *congestionDetector) computeExcessLoss(signals Signals) float64 {
	return max(signals.ComputeLoss()-d.backgroundLoss, 0)
}

// computeHeavyLoss returns the part of the excess loss that neither chance nor a probe explains.
func (d *congestionDetector) computeHeavyLoss(signals Signals) float64 {
	const maxProbeLoss = 0.01
	signals.RetransmissionCount -= 2 * math.Sqrt(signals.RetransmissionCount)
	return max(d.computeExcessLoss(signals)-maxProbeLoss, 0)
}

func (d *congestionDetector) computeExcessDelay(signals Signals) time.Duration {
	return max(signals.QueueDelay-d.backgroundDelay, 0)
}

// computeConclusiveReduction returns the share of the rate whose removal would end the recent signals, if this sender
// and others like it caused them.
func (d *congestionDetector) computeConclusiveReduction(signals Signals) float64 {
	const minReduction, delayReduction, maxReduction, lossFactor = 0.04, 0.2, 0.5, 8
	if d.computeExcessDelay(signals) > maxQueueDelay {
		return min(delayReduction+lossFactor*d.recent.ComputeLoss(), maxReduction)
	}
	return min(minReduction+lossFactor*d.recent.ComputeLoss(), maxReduction)
}

func (d *congestionDetector) acceptAsBackground(signals Signals) {
	d.backgroundLoss = d.longTerm.ComputeLoss()
	d.backgroundDelay = signals.QueueDelay
}

// startExperiment discards the counts of a rate that the experiment does not test.
func (d *congestionDetector) startExperiment() { d.longTerm = Signals{} }

// CombineSamples returns the sample of a VM from those of its links. A VM's own limit affects every link, so the
// result has the least loss and delay among the links with a substantial share, and none if there is only one.
func CombineSamples(links []Sample) (combined Sample) {
	const minShare = 0.1
	for _, link := range links {
		combined.Duration = link.Duration
		combined.IsBlocked = combined.IsBlocked || link.IsBlocked
		combined.SentBytes += link.SentBytes
		combined.SegmentCount += link.SegmentCount
	}
	var substantialCount int
	minLoss := math.Inf(1)
	minDelay := time.Duration(math.MaxInt64)
	for _, link := range links {
		if float64(link.SentBytes) > minShare*float64(combined.SentBytes) {
			substantialCount++
			minLoss = min(minLoss, link.ComputeLoss())
			minDelay = min(minDelay, link.QueueDelay)
		}
	}
	if substantialCount > 1 {
		combined.RetransmissionCount = minLoss * combined.SegmentCount
		combined.QueueDelay = minDelay
	}
	return combined
}
