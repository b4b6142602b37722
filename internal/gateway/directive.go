package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/probe"
	"github.com/hopcopy/hopcopy/internal/gateway/source"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// idlePollInterval is how often a draining gateway checks whether it has become idle.
const idlePollInterval = 20 * time.Millisecond

// applyDirective ignores a grant or topology that is older than the current one,
// which a deposed leader may send.
func (g *gateway) applyDirective(directive *wire.Directive) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return
	}
	g.applyGrant(directive.GetGrant())
	g.tasks.applyDirective(directive)
	g.applyMode(directive.GetMode())
	if g.ctx.Err() != nil {
		return
	}
	if err := g.applyAssignment(directive.GetAssignment(), directive.GetTopology()); err != nil {
		g.stop(fmt.Errorf("invalid assignment: %w", err))
		return
	}
	if g.roles != nil && g.roles.source != nil {
		g.roles.source.SetAutonomy(directive.GetAutonomy())
	}
	for _, task := range directive.GetTasks() {
		if g.tasks.claimID(task.GetId()) {
			g.startTask(task)
		}
	}
}

func (g *gateway) applyGrant(grant *wire.Grant) {
	if grant == nil {
		return
	}
	previous := g.meter.Snapshot().Grant
	limit := units.Money(grant.GetLimit())
	g.meter.ApplyGrant(grant.GetSequence(), limit)
	if grant.GetSequence() > previous.Sequence && limit < previous.Limit {
		g.session.RequestReport() // A recall frees money only when it is confirmed.
	}
}

func (g *gateway) applyMode(mode wire.GatewayMode) {
	isDraining := g.dispatchCtx.Err() != nil
	switch {
	case mode == wire.GatewayMode_GATEWAY_MODE_STOP:
		g.stop(nil)
	case mode == wire.GatewayMode_GATEWAY_MODE_DRAIN && !isDraining:
		g.startDrain()
		drainedCtx := g.dispatchCtx
		g.workers.Go(func() { g.reportWhenDrained(drainedCtx) })
	case mode == wire.GatewayMode_GATEWAY_MODE_RUN && isDraining:
		g.dispatchCtx, g.startDrain = context.WithCancel(g.ctx)
	}
}

// reportWhenDrained requests a report as soon as the gateway is idle, unless it resumes or stops first.
func (g *gateway) reportWhenDrained(drainedCtx context.Context) {
	for isPending := true; isPending; {
		if concurrent.Sleep(g.ctx, idlePollInterval) != nil {
			return
		}
		g.mutex.Lock()
		isPending = g.dispatchCtx == drainedCtx
		g.mutex.Unlock()
		if isPending && g.buildState().GetIdle() {
			g.session.RequestReport()
			return
		}
	}
}

// applyAssignment applies an assignment and a topology, either of which may be nil or arrive first.
func (g *gateway) applyAssignment(assignment *wire.Assignment, topology *wire.Topology) (err error) {
	isChanged := topology != nil && topology.GetEpoch() >= g.topology.GetEpoch()
	if isChanged {
		g.topology = topology
	}
	if assignment != nil && g.roles == nil {
		if g.roles, err = g.startRoles(assignment); err != nil {
			return err
		}
		isChanged = true
	}
	if isChanged && g.roles != nil && g.topology != nil {
		g.applyTopology()
	}
	return nil
}

func (g *gateway) applyTopology() {
	g.identities.setPinned(g.topology.GetStoreIdentities())
	for _, target := range g.roles.destinations {
		target.UpdateTopology(g.topology)
		g.workers.Go(func() {
			if err := target.FenceLostGateways(g.ctx); err != nil && g.ctx.Err() == nil {
				g.config.Logger.Warn("fencing failed; it is repeated before the next write", "error", err)
			}
		})
	}
	if g.roles.source != nil {
		g.roles.source.UpdateTopology(g.topology)
	}
	for _, link := range g.topology.GetLinks() {
		g.meter.SetPrice(link.GetRegion(), units.USDPerGB(link.GetUsdPerGb()))
	}
	g.roles.node.Update(g.topology)
	g.sampleDestinations()
}

func (g *gateway) startTask(task *wire.Task) {
	execute, transfer := g.prepareTask(task)
	g.tasks.addTask(task.GetId(), transfer)
	start := time.Now()
	g.workers.Go(func() {
		result, err := execute()
		if err != nil && g.ctx.Err() != nil {
			err = outcome.WithClass(outcome.Interrupted, err) // Stopping causes errors of any class.
		}
		if err != nil {
			counts := result.GetCounts()
			result = outcome.BuildResult(err)
			result.Counts = counts
			g.config.Logger.Info("task not finished", "task", task.GetId(), "outcome", result.GetOutcome(), "error", err)
		} else if result.GetOutcome() == wire.TaskOutcome_TASK_OUTCOME_RETURNED {
			g.config.Logger.Info("unstarted segment returned", "task", task.GetId())
		}
		g.traceTask(task, start)
		g.tasks.recordResult(task.GetId(), result)
	})
}

// prepareTask returns the function that executes task, and its transfer if it is a segment task.
func (g *gateway) prepareTask(task *wire.Task) (func() (*wire.TaskResult, error), *source.Transfer) {
	assigned := g.roles
	dispatchCtx := g.dispatchCtx
	if assigned == nil {
		assigned = &roles{}
	}
	finisher := assigned.destinations[int(task.GetFinish().GetDestinationIndex())]
	switch {
	case task.GetProbe() != nil && assigned.node != nil:
		return func() (*wire.TaskResult, error) {
			measurement, err := probe.MeasureLink(dispatchCtx, assigned.node, task.GetProbe().GetLimits(),
				units.Bytes(assigned.assignment.GetChunkBytes()))
			return &wire.TaskResult{Measurement: measurement}, err
		}, nil
	case task.GetStoreProbe() != nil && assigned.stores != nil:
		return func() (*wire.TaskResult, error) {
			return &wire.TaskResult{}, assigned.stores.probeStore(dispatchCtx, int(task.GetStoreProbe().GetLocationIndex()))
		}, nil
	case task.GetVerify() != nil && assigned.getVerifier != nil:
		return func() (*wire.TaskResult, error) { return assigned.runVerifyTask(g.ctx, task) }, nil
	case task.GetSegment() != nil && assigned.source != nil:
		transfer := assigned.source.AcceptSegment(task.GetPass(), task.GetSegment())
		return func() (*wire.TaskResult, error) {
			ctx, stop := assigned.source.WatchRevocation(g.ctx, task)
			defer stop()
			dispatchCtx, stopDispatch := assigned.source.WatchRevocation(dispatchCtx, task)
			defer stopDispatch()
			return transfer.Run(ctx, dispatchCtx)
		}, transfer
	case task.GetList() != nil && assigned.source != nil:
		owner := source.ListingOwner{
			EmitBatch:  func(batch *wire.ListBatch) error { return g.tasks.addBatch(dispatchCtx, task.GetId(), batch) },
			EmitSample: g.reportSample, Warn: g.warnings.addWarning,
			GetSplitLimit: func() int { return g.tasks.getSplitLimit(task.GetId()) },
		}
		return func() (*wire.TaskResult, error) {
			dispatchCtx, stop := assigned.source.WatchRevocation(dispatchCtx, task)
			defer stop()
			result, err := assigned.source.RunListing(dispatchCtx, task.GetPass(), task.GetList(), owner)
			if err != nil {
				if explained := assigned.source.ExplainListingFailure(dispatchCtx, task.GetList(), err); explained != nil {
					return explained, nil
				}
			}
			return result, cmp.Or(g.checker.checkSeparation(assigned.assignment, assigned.assignment.GetSpec().GetSource()), err)
		}, nil
	case task.GetDeleteRestoredCopies() != nil && assigned.source != nil:
		return func() (*wire.TaskResult, error) {
			return &wire.TaskResult{}, assigned.source.DeleteRestoredCopies(dispatchCtx)
		}, nil
	case task.GetFinish() != nil && finisher != nil:
		return func() (*wire.TaskResult, error) {
			spec := assigned.assignment.GetSpec()
			location := spec.GetDestinations()[task.GetFinish().GetDestinationIndex()]
			if !task.GetFinish().GetComplete() && g.checker.wasNeverOpened(assigned.assignment, location) {
				return &wire.TaskResult{}, nil
			}
			progress, err := finisher.RunFinishTask(g.ctx, task.GetPass(), task.GetFinish())
			if progress != nil || err != nil {
				return &wire.TaskResult{Scan: progress}, err
			}
			result := &wire.TaskResult{Counts: finisher.CountInterruptedSegments(g.ctx, task.GetPass(), task.GetFinish())}
			if task.GetFinish().GetHasFailures() && spec.GetSelection().GetDeleteRemoved() {
				result.HasFreedName, err = finisher.HasFreedName(g.ctx, task.GetPass())
			} else if task.GetFinish().GetComplete() && !task.GetFinish().GetCheckOnly() {
				result.IsMarkerWithheld, err = finisher.IsMarkerWithheld(g.ctx)
			}
			return result, err
		}, nil
	default:
		err := fmt.Errorf("gateway %s in %s has no role for task {%v}",
			g.config.Launch.GetGatewayId(), g.config.Launch.GetRegion(), task)
		return func() (*wire.TaskResult, error) { return nil, outcome.WithClass(outcome.Fatal, err) }, nil
	}
}
