package pacing

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const testCapacity units.Gbps = 0.28

// A testPath is a fluid model of a bottleneck with a backlogged sender, whose TCP sends at most a quarter too much.
type testPath struct {
	pacer        Pacer
	capacity     units.Gbps
	queueLimit   time.Duration
	randomLoss   float64
	segmentBytes float64

	random      *rand.Rand
	now         time.Time
	queuedBytes float64
}

func (p *testPath) simulateSample() (deliveredBytes, lostBytes float64) {
	const step, writeBytes = 2 * time.Millisecond, 8 * units.KiB
	stepBytes := float64(p.capacity.BytesIn(step))
	var writtenBytes, windowBytes float64
	for range SampleInterval / step {
		p.now = p.now.Add(step)
		for windowBytes = min(windowBytes, 0) + 1.25*stepBytes; windowBytes > 0 && p.pacer.ComputeDelay(p.now) == 0; {
			p.pacer.RecordWrite(writeBytes, p.now)
			windowBytes -= float64(writeBytes)
			writtenBytes += float64(writeBytes)
			p.queuedBytes += float64(writeBytes)
		}
		p.queuedBytes = max(p.queuedBytes-stepBytes, 0)
		overflowBytes := max(p.queuedBytes-float64(p.capacity.BytesIn(p.queueLimit)), 0)
		p.queuedBytes -= overflowBytes
		lostBytes += overflowBytes
	}
	for range int(writtenBytes / p.segmentBytes) {
		if p.random.Float64() < p.randomLoss {
			lostBytes += p.segmentBytes
		}
	}
	p.pacer.ApplySample(Sample{SampleInterval, units.Bytes(writtenBytes - lostBytes), true, true, Signals{
		SegmentCount:        writtenBytes / p.segmentBytes,
		RetransmissionCount: math.Round(lostBytes / p.segmentBytes),
		QueueDelay:          units.ConvertSeconds(p.queuedBytes / p.capacity.BytesPerSecond()),
	}}, p.now)
	return writtenBytes - lostBytes, lostBytes
}

// simulateDuration returns the share of the capacity that was delivered, and the share of the bytes that was lost.
func (p *testPath) simulateDuration(duration time.Duration) (utilization, loss float64) {
	var totalDelivered, totalLost float64
	for range duration / SampleInterval {
		deliveredBytes, lostBytes := p.simulateSample()
		totalDelivered += deliveredBytes
		totalLost += lostBytes
	}
	return totalDelivered / float64(p.capacity.BytesIn(duration)), totalLost / (totalDelivered + totalLost)
}

func newTestPath(queueLimit time.Duration, segmentBytes, randomLoss, profileFactor float64) *testPath {
	p := &testPath{
		capacity: testCapacity, queueLimit: queueLimit, randomLoss: randomLoss, segmentBytes: segmentBytes,
		random: rand.New(rand.NewPCG(1, 2)), now: time.Unix(0, 0),
	}
	p.pacer.SuggestCapacity(testCapacity * units.Gbps(profileFactor))
	return p
}

func TestPacerFillsALinkWithLittleLossOfItsOwn(t *testing.T) {
	for name, queueLimit := range map[string]time.Duration{
		"policer": 5 * time.Millisecond, "shaper": 50 * time.Millisecond,
	} {
		for _, segmentBytes := range []float64{1448, 60000} {
			for _, randomLoss := range []float64{0, 0.005} {
				for _, profileFactor := range []float64{0.5, 1, 2} {
					t.Run(
						fmt.Sprint(name, "/segment=", segmentBytes, "/loss=", randomLoss, "/profile=", profileFactor),
						func(t *testing.T) {
							p := newTestPath(queueLimit, segmentBytes, randomLoss, profileFactor)
							p.simulateDuration(time.Minute)
							utilization, loss := p.simulateDuration(4 * time.Minute)
							t.Logf("utilization %.3f, own loss %.4f", utilization, loss-randomLoss)
							require.Greater(t, utilization, 0.96)
							require.Less(t, loss, randomLoss+0.005)
						},
					)
				}
			}
		}
	}
}

func TestPacerRecoversFromASlowdownWithinTenSeconds(t *testing.T) {
	for _, factor := range []units.Gbps{0.001, 0.1, 0.5} {
		p := newTestPath(50*time.Millisecond, 1448, 0, 1)
		p.simulateDuration(time.Minute)
		p.capacity = factor * testCapacity
		p.simulateDuration(2 * time.Minute)
		p.capacity = testCapacity
		p.simulateDuration(10 * time.Second)
		utilization, _ := p.simulateDuration(2 * time.Second)
		require.Greater(t, utilization, 0.9, factor)
		p.simulateDuration(20 * time.Second)
		_, loss := p.simulateDuration(time.Minute)
		require.Less(t, loss, 0.002, factor)
	}
}

func TestOneCongestedLinkSaysNothingAboutItsVM(t *testing.T) {
	congested := Sample{SentBytes: units.MB, Signals: Signals{1000, 100, time.Second}}
	require.Zero(t, CombineSamples([]Sample{congested}).RetransmissionCount)
	require.Zero(t, CombineSamples([]Sample{congested, {SentBytes: units.MB}}).RetransmissionCount)
	require.Equal(t, Signals{2000, 200, time.Second}, CombineSamples([]Sample{congested, congested, {}}).Signals)
}

func TestPacerKeepsItsEstimateOnABusyHost(t *testing.T) {
	var pacer Pacer
	pacer.SuggestCapacity(testCapacity)
	for index := range 200 {
		signals := Signals{SegmentCount: 200, QueueDelay: time.Duration(index%7) * 10 * time.Millisecond}
		if index%4 == 0 {
			signals.RetransmissionCount = 8
		}
		pacer.RecordBusyHost(time.Unix(int64(index), 0))
		sentBytes := units.Bytes(0.9 * pacer.GetBytesPerSecond() * SampleInterval.Seconds())
		pacer.ApplySample(Sample{SampleInterval, sentBytes, true, false, signals}, time.Unix(int64(index), 0))
		require.GreaterOrEqual(t, pacer.GetBytesPerSecond(), capacityShare*testCapacity.BytesPerSecond(), index)
	}
}

func TestBusyHostBoundsItsLossUnderASlightlyHighEstimate(t *testing.T) {
	for _, profileFactor := range []float64{1.05, 1.2, 1.4} {
		p := newTestPath(50*time.Millisecond, 1448, 0, profileFactor)
		p.pacer.RecordBusyHost(p.now.Add(time.Hour))
		p.simulateDuration(10 * time.Second)
		utilization, loss := p.simulateDuration(2 * time.Minute)
		t.Logf("estimate %.2f: utilization %.3f, loss %.4f", profileFactor, utilization, loss)
		require.Greater(t, utilization, 0.96)
		require.Less(t, loss, lightLoss)
	}
}

func TestOverflowAtHalfOfTheRateHalvesItAtOnce(t *testing.T) {
	for _, isBacklogged := range []bool{false, true} {
		var pacer Pacer
		pacer.SuggestCapacity(2 * testCapacity)
		pacer.ApplySample(Sample{
			Duration:     SampleInterval,
			SentBytes:    testCapacity.BytesIn(SampleInterval),
			IsBacklogged: isBacklogged,
			IsBlocked:    true,
			Signals:      Signals{SegmentCount: 1000, RetransmissionCount: 150, QueueDelay: 50 * time.Millisecond},
		}, time.Unix(0, 0))
		require.InEpsilon(t, testCapacity.BytesPerSecond(), pacer.GetBytesPerSecond(), 0.02)
	}
}

func TestDelayOfABusyHostBecomesTheBackground(t *testing.T) {
	var pacer Pacer
	pacer.SuggestCapacity(testCapacity)
	for range 20 {
		// Late timers keep the sender below any rate.
		size := units.Bytes(0.85 * pacer.GetBytesPerSecond() * SampleInterval.Seconds())
		pacer.ApplySample(Sample{
			Duration: SampleInterval, SentBytes: size, IsBacklogged: true,
			Signals: Signals{SegmentCount: 1000, QueueDelay: 50 * time.Millisecond},
		}, time.Unix(0, 0))
		require.Greater(t, pacer.GetBytesPerSecond(), testCapacity.BytesPerSecond()/2)
	}
}

func TestJitterIsIgnoredOnlyWhileNoPacketIsLost(t *testing.T) {
	const delay = 50 * time.Millisecond
	var filter JitterFilter
	for range time.Minute / SampleInterval {
		filter.ApplyCounts(Signals{SegmentCount: 1000})
	}
	require.Zero(t, filter.FilterDelay(delay))
	filter.ApplyCounts(Signals{SegmentCount: 1000, RetransmissionCount: 30})
	require.Equal(t, delay, filter.FilterDelay(delay))
}

func TestOnlyASenderThatWaitsForTCPIsLimitedByItsConnections(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		var pacer Pacer
		pacer.SuggestCapacity(testCapacity)
		sample := Sample{SampleInterval, testCapacity.BytesIn(SampleInterval / 2), true, isBlocked, Signals{}}
		require.Equal(t, isBlocked, pacer.ApplySample(sample, time.Unix(0, 0)))
	}
}

func TestPacerReturnsToItsEstimateAlthoughItsSourcesLeaveGaps(t *testing.T) {
	p := newTestPath(50*time.Millisecond, 1448, 0, 1)
	p.capacity = testCapacity / 5
	p.simulateDuration(time.Minute)
	for range 30 * time.Second / SampleInterval {
		sentBytes := units.Bytes(0.8 * p.pacer.GetBytesPerSecond() * SampleInterval.Seconds())
		p.pacer.ApplySample(Sample{SampleInterval, sentBytes, true, false, Signals{SegmentCount: 1000}}, p.now)
	}
	require.Greater(t, p.pacer.GetBytesPerSecond(), 0.95*testCapacity.BytesPerSecond())
}
