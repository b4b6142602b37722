package simulation

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A checkSlice is a finish task's part of the final check, which is a scan of one step. A key is its ordinal from 1.
type checkSlice struct {
	// The slice has compared the keys in (startAfter, position], and ends at limit. Its shard ends at lastKey.
	startAfter, limit, lastKey int64
	position                   float64
	duration                   time.Duration
}

func encodeOrdinal(ordinal int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(ordinal)) }

func decodeOrdinal(key []byte) int64 {
	if len(key) == 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(key))
}

func splitOrdinals(startAfter, lastKey, count int64) (shards []*wire.Shard) {
	for count = min(max(count, 1), lastKey-startAfter); count > 0; count-- {
		end := startAfter + (lastKey-startAfter)/count
		keys := &wire.KeyRange{StartAfter: encodeOrdinal(startAfter), LastKey: encodeOrdinal(end)}
		shards = append(shards, &wire.Shard{Keys: keys, EstimatedKeyCount: end - startAfter})
		startAfter = end
	}
	return shards
}

// startCheck returns nil unless finish compares objects.
func (g *Gateway) startCheck(finish *wire.FinishTask) *checkSlice {
	task := finish.GetScan()
	if !finish.GetHasFailures() && (!finish.GetComplete() || finish.GetCheckOnly()) ||
		g.data.CheckedKeysPerSecond == 0 || g.Assignment.Spec.GetSelection().GetDeliverOnce() {
		return nil
	}
	if !g.data.keyCountTime.Equal(g.s.Now) {
		g.data.keyCountTime, g.data.keyCount = g.s.Now, g.data.countKeys()
	}
	keyCount := g.data.keyCount
	if task.GetStep() > 0 {
		count := task.GetState().GetFinish().GetComparedReceiptCount()
		g.s.Check(count == keyCount, "the final check has counted %d keys, expected %d", count, keyCount)
		return nil
	}
	keys := task.GetShard().GetKeys()
	c := &checkSlice{
		startAfter: decodeOrdinal(keys.GetStartAfter()),
		lastKey:    cmp.Or(decodeOrdinal(keys.GetLastKey()), keyCount),
	}
	c.position, c.limit = float64(c.startAfter), min(c.startAfter+task.GetSliceKeyCount(), c.lastKey)
	if task.GetShard() == nil && c.limit < c.lastKey ||
		task.GetShard() != nil && task.GetSplitCount() > 1 && c.lastKey > c.startAfter+1 {
		c.limit = c.startAfter // The task only splits its keys.
	}
	return c
}

// sliceCounts holds the slices that were running when the step at time first advanced one. A slice that ends during
// the step must not raise the rate of those that are advanced after it.
type sliceCounts struct {
	time time.Time
	// Both are indexed by destination.
	total     []float64
	byGateway map[*Gateway][]float64
}

func (g *Gateway) countSlices() *sliceCounts {
	counts := &g.data.sliceCounts
	if counts.time.Equal(g.s.Now) {
		return counts
	}
	*counts = sliceCounts{g.s.Now, make([]float64, g.data.countDestinations()), map[*Gateway][]float64{}}
	for _, holder := range g.s.Provider.Running {
		counts.byGateway[holder] = make([]float64, len(counts.total))
		for _, task := range holder.Tasks {
			if holder.data == g.data && task.check != nil {
				counts.total[task.GetFinish().DestinationIndex]++
				counts.byGateway[holder][task.GetFinish().DestinationIndex]++
			}
		}
	}
	return counts
}

// computeCheckRate returns the keys per second of each of the gateway's slices for a destination.
func (g *Gateway) computeCheckRate(destinationIndex uint32) float64 {
	counts := g.countSlices()
	rate := g.data.CheckedKeysPerSecond / max(counts.byGateway[g][destinationIndex], 1)
	if limit := g.data.MaxCheckedKeysPerSecond; limit > 0 {
		rate = min(rate, limit/max(counts.total[destinationIndex], 1))
	}
	return rate
}

// advanceCheck returns nil while the slice runs, and also if it has ended the check. It then clears task.check.
func (g *Gateway) advanceCheck(task *Task) *wire.TaskResult {
	c, finish := task.check, task.GetFinish()
	if g.data.IsStalled {
		return nil
	}
	step := g.s.Conditions.Step
	rate := g.computeCheckRate(finish.DestinationIndex)
	addedCount := min(rate*step.Seconds(), float64(c.limit)-c.position)
	c.position += addedCount
	c.duration += time.Duration(addedCount / rate * float64(time.Second))
	g.data.CheckedKeyCount += addedCount
	position := int64(c.position)
	if position < c.limit && (c.duration < scan.MaxSliceDuration || position == c.startAfter) {
		return nil
	}
	hasShard := finish.Scan.GetShard() != nil
	if !hasShard && position == c.lastKey {
		task.check = nil
		return nil
	}
	splitCount := int64(finish.Scan.GetSplitCount())
	if hasShard && position > c.startAfter {
		splitCount = 1
	}
	return &wire.TaskResult{Scan: &wire.ScanProgress{
		NextStep: 1, Remaining: splitOrdinals(position, c.lastKey, splitCount),
		State:           &wire.ScanState{Finish: &wire.FinishState{ComparedReceiptCount: position - c.startAfter}},
		ScannedKeyCount: position - c.startAfter, ScanNanos: int64(c.duration),
	}}
}
