package dispatch

import (
	"math/bits"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// CountDeliveredBytes returns the payload of this pass that is durable at the destination with the given totals.
func (d *Dispatcher) CountDeliveredBytes(index int, totals *wire.DestinationTotals) int64 {
	return max(d.sumKnownBytes(index, totals, nil, nil), totals.MinDeliveredBytes)
}

// sumKnownBytes returns what a destination has from finished, interrupted and open tasks.
// report replaces the counters of g, which may be nil. Only gateways that hold tasks count: a stopping gateway still
// reports the bytes of its abandoned tasks, which are already retained.
func (d *Dispatcher) sumKnownBytes(
	index int, totals *wire.DestinationTotals, g *fleet.Gateway, report *wire.Report,
) int64 {
	size := totals.DeliveredBytes + d.Queue.SumRetainedBytes(index)
	for sender := range d.sentBytes {
		counters := sender.Record.Counters
		if sender == g {
			counters = report
		}
		size += GetElement(counters.GetOpenDeliveredBytes(), index)
	}
	return size
}

// estimateSubsetDeliveries divides what the open tasks of g have delivered to the destinations of servedMask by their
// mean number of destinations. hasSubsets is false if every task serves all of servedMask.
func estimateSubsetDeliveries(g *fleet.Gateway, servedMask uint32) (size units.Bytes, hasSubsets bool) {
	var payloadBytes, neededBytes, deliveredBytes int64
	for _, task := range g.Record.Tasks {
		segmentTask := task.GetSegment()
		if mask := segmentTask.GetDemandMask() & servedMask; mask != 0 {
			hasSubsets = hasSubsets || mask != servedMask
			payloadBytes += segmentTask.PayloadBytes
			neededBytes += segmentTask.PayloadBytes * int64(bits.OnesCount32(mask))
		}
	}
	for index := range bitmask.IterateIndexes(servedMask) {
		deliveredBytes += GetElement(g.Record.Counters.OpenDeliveredBytes, index)
	}
	return units.Bytes(float64(deliveredBytes) * float64(payloadBytes) / float64(max(neededBytes, 1))), hasSubsets
}

// sumListedBytes returns, by demand, what the tasks that their gateways list have delivered.
func (d *Dispatcher) sumListedBytes() map[uint32]units.Bytes {
	bytesByMask := map[uint32]units.Bytes{}
	for g := range d.sentBytes {
		for _, task := range g.Record.Tasks {
			if size := g.Record.Counters.FindOpenTaskBytes(task.Id); size > 0 {
				bytesByMask[task.GetSegment().GetDemandMask()] += units.Bytes(size)
			}
		}
	}
	return bytesByMask
}

// keepDeliveredBytes keeps CountDeliveredBytes from falling below its value at report, when tasks of g end.
func (d *Dispatcher) keepDeliveredBytes(g *fleet.Gateway, report *wire.Report) {
	for index, totals := range d.progress.Pass.Destinations {
		size := d.sumKnownBytes(index, totals, g, report)
		totals.MinDeliveredBytes = min(max(totals.MinDeliveredBytes, size), totals.Needed.Bytes)
	}
}

// ApplyResults settles the tasks of a report. previous is the report of g before it.
func (d *Dispatcher) ApplyResults(g *fleet.Gateway, results []*wire.TaskResult, previous *wire.Report) {
	isRequeued := func(result *wire.TaskResult) bool {
		return result.Outcome != wire.TaskOutcome_TASK_OUTCOME_DONE &&
			result.Outcome != wire.TaskOutcome_TASK_OUTCOME_RETURNED
	}
	if len(results) == 0 || !slices.ContainsFunc(results, isRequeued) && !d.Queue.HasRetainedBytes() {
		for _, result := range results {
			d.applyResult(g, result, previous)
		}
		return
	}
	// A failed task may have to send its bytes again, so only an interrupted one retains them.
	interrupted := listInterruptedTasks(g, results)
	destinations := d.progress.Pass.Destinations
	interruptedBytes := make([]int64, len(destinations))
	for index, totals := range destinations {
		interruptedBytes[index] = d.sumKnownBytes(index, totals, g, previous)
	}
	d.keepDeliveredBytes(g, previous)
	for _, result := range results {
		d.applyResult(g, result, previous)
	}
	for index, totals := range destinations {
		interruptedBytes[index] -= d.sumKnownBytes(index, totals, g, g.Record.Counters)
	}
	d.retainBytes(interrupted, interruptedBytes)
}

// listInterruptedTasks returns the tasks of g, in dispatch order, that results report as interrupted.
func listInterruptedTasks(g *fleet.Gateway, results []*wire.TaskResult) []*wire.Task {
	return slices.DeleteFunc(slices.Clone(g.Record.Tasks), func(task *wire.Task) bool {
		return !slices.ContainsFunc(results, func(result *wire.TaskResult) bool {
			return result.TaskId == task.Id && result.Outcome == wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED
		})
	})
}

// retainBytes divides what the requeued tasks of one gateway have delivered to each destination among their segments,
// on the estimate that it sends them in order.
func (d *Dispatcher) retainBytes(tasks []*wire.Task, deliveredBytes []int64) {
	for index := range d.progress.Pass.Destinations {
		size := GetElement(deliveredBytes, index)
		for _, task := range tasks {
			if segmentTask := task.GetSegment(); segmentTask != nil && getTaskMask(segmentTask)&(1<<index) != 0 {
				size -= d.Queue.RetainBytes(segmentTask.Index, index, size)
			}
		}
	}
}
