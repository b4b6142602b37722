package machine

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// countUnfoundStagedBytes returns the parts that earlier passes staged and that no task of this pass has found yet.
// The listing counts them as missing. A task that finds them delivers more than it sends.
func countUnfoundStagedBytes(j *job) units.Bytes {
	stagedBytes := units.Bytes(j.progress.EarlierStagedBytes)
	if stagedBytes == 0 || !j.record.IsListingSealed {
		return stagedBytes
	}
	content := j.pass.DescribeContent()
	unsentBytes := sumPayloadBytes(j.dispatcher.ListUnsentDemands())
	foundBytes := max(content.NeededBytes-unsentBytes-content.SentPayloadBytes, 0)
	return min(max(stagedBytes-foundBytes, 0), unsentBytes)
}

// countStagedBytes bounds the parts that another listing would count as missing: finished ranges, and what unfinished
// segments have sent.
func countStagedBytes(j *job) units.Bytes {
	backlog := &j.dispatcher.Queue.Backlog
	sentBytes := sumPayloadBytes(backlog.ListMaxDemands(0)) - sumPayloadBytes(j.dispatcher.ListUnsentDemands())
	return backlog.StagedBytes() + max(sentBytes, 0) + countUnfoundStagedBytes(j)
}

// boundRecordedStagedBytes adds to countStagedBytes what the job can send before it needs a limit record above amount.
func boundRecordedStagedBytes(j *job, amount units.Money) units.Bytes {
	size := countStagedBytes(j)
	if price := j.controller.planner.Prices().Cheapest; price > 0 {
		unspent := max(amount-j.ledger.Settled(), 0)
		size += units.Bytes(min(float64(unspent)/float64(price), float64(j.pass.DescribeContent().NeededBytes)))
	}
	return size
}

func sumPayloadBytes(demands []*wire.Demand) units.Bytes {
	return replan.Work{Demands: demands}.SumPayloadBytes()
}

// listLeastDemands returns a lower bound on what remains to be sent.
func listLeastDemands(j *job) []*wire.Demand {
	demands := j.dispatcher.ListUnsentDemands()
	stagedBytes := countUnfoundStagedBytes(j)
	if stagedBytes == 0 {
		return demands
	}
	backlog := &j.dispatcher.Queue.Backlog
	sentBytes := sumPayloadBytes(backlog.ListDemands(0)) - sumPayloadBytes(demands)
	return backlog.ListDemands(sentBytes + stagedBytes)
}

// listOptimisticDemands is listLeastDemands without the requests that the open tasks of an admitted job may have paid
// for. It decides about a pause.
func listOptimisticDemands(j *job) []*wire.Demand {
	if !j.record.IsAdmitted {
		return listLeastDemands(j)
	}
	return j.dispatcher.ListUnpaidDemands(countUnfoundStagedBytes(j))
}
