package dispatch

import "time"

const (
	// A listing of fewer than minMeasuredKeyCount keys shows the latency of a store, and not its rate.
	minMeasuredKeyCount = 10_000
	// The wait for a batch counts up to maxBatchInterval. A longer one is an outage.
	maxBatchInterval = 30 * time.Second
)

// A listingMeter measures the rate of one list task, with the time to its first batch, which the final check needs too.
type listingMeter struct {
	taskID        uint64
	lastBatchTime time.Time
	keyCount      int64
	duration      time.Duration
}

func (m *listingMeter) startTask(taskID uint64, now time.Time) {
	*m = listingMeter{taskID: taskID, lastBatchTime: now}
}

// recordBatch returns the keys per second so far, and false if they are not known yet.
func (m *listingMeter) recordBatch(taskID uint64, keyCount int64, now time.Time) (keysPerSecond float64, isKnown bool) {
	if taskID != m.taskID {
		m.startTask(taskID, now) // An earlier leader has assigned it.
		return 0, false
	}
	m.keyCount += keyCount
	m.duration += min(now.Sub(m.lastBatchTime), maxBatchInterval)
	m.lastBatchTime = now
	if m.keyCount < minMeasuredKeyCount || m.duration <= 0 {
		return 0, false
	}
	return float64(m.keyCount) / m.duration.Seconds(), true
}
