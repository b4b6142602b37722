package dispatch

import "time"

const (
	// A listing of fewer than minMeasuredKeyCount keys shows the latency of a store, and not its rate.
	minMeasuredKeyCount = 10_000
	// The wait for a batch counts up to maxBatchInterval. A longer one is an outage.
	maxBatchInterval = 30 * time.Second
)

// A listingMeter measures the rate of one gateway of a listing. That includes the time to each shard's first batch,
// which the final check needs too.
type listingMeter struct {
	// gatewayCount gateways have held list tasks since countTime, which is zero before the first count.
	gatewayCount int
	countTime    time.Time
	// idleSeconds is the time since the last batch, and pendingSeconds the gateway time within it.
	idleSeconds, pendingSeconds float64
	keyCount                    int64
	gatewaySeconds              float64
}

func (m *listingMeter) countGateways(gatewayCount int, now time.Time) {
	if m.gatewayCount > 0 {
		seconds := min(now.Sub(m.countTime).Seconds(), maxBatchInterval.Seconds()-m.idleSeconds)
		m.idleSeconds += seconds
		m.pendingSeconds += seconds * float64(m.gatewayCount)
	}
	m.gatewayCount, m.countTime = gatewayCount, now
}

func (m *listingMeter) recordKeys(keyCount int64, now time.Time) {
	if m.countTime.IsZero() {
		return // An earlier leader has assigned the task.
	}
	m.countGateways(m.gatewayCount, now)
	m.keyCount += keyCount
	m.gatewaySeconds += m.pendingSeconds
	m.idleSeconds, m.pendingSeconds = 0, 0
}

func (m *listingMeter) computeRate() (keysPerSecond float64, isKnown bool) {
	if m.keyCount < minMeasuredKeyCount || m.gatewaySeconds <= 0 {
		return 0, false
	}
	return float64(m.keyCount) / m.gatewaySeconds, true
}
