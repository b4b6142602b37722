//go:build linux

package faults

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// injector is one kind of fault.
type injector struct {
	// inject applies the fault and undoes whatever an operator would repair. It calls markStart unless it finds no target.
	inject func(*activeFault)
	// weight is the relative frequency in schedules.
	weight int
	// isControlFault makes the fault exclude others that stop or start coordinators or the emulator.
	isControlFault bool
	needsReplicas  bool
}

var faultInjectors = map[string]injector{
	"kill-gateway":       {inject: (*activeFault).killGateway, weight: 5},
	"kill-region":        {inject: (*activeFault).killRegion, weight: 2},
	"freeze-gateway":     {inject: (*activeFault).freezeGateway, weight: 4},
	"cut-regions":        {inject: (*activeFault).cutRegions, weight: 4},
	"cut-gateway":        {inject: (*activeFault).cutGateway, weight: 4},
	"slow-link":          {inject: (*activeFault).slowLink, weight: 2},
	"corrupt-wire":       {inject: (*activeFault).corruptWire, weight: 2},
	"corrupt-staging":    {inject: (*activeFault).corruptStaging, weight: 2},
	"lose-staging":       {inject: (*activeFault).loseStaging, weight: 1},
	"lose-receipts":      {inject: (*activeFault).loseReceipts, weight: 2},
	"lose-manifests":     {inject: (*activeFault).loseManifests, weight: 2},
	"kill-coordinator":   {inject: (*activeFault).killCoordinator, weight: 3, isControlFault: true},
	"freeze-coordinator": {inject: (*activeFault).freezeCoordinator, weight: 2, isControlFault: true},
	"cut-coordinator":    {inject: (*activeFault).cutCoordinator, weight: 2, isControlFault: true},
	"wipe-disk":          {inject: (*activeFault).wipeDisk, weight: 2, isControlFault: true},
	"roll-back-disk":     {inject: (*activeFault).rollBackDisk, weight: 2, isControlFault: true},
	"lose-quorum":        {inject: (*activeFault).loseQuorum, weight: 3, isControlFault: true, needsReplicas: true},
	"kill-emulator":      {inject: (*activeFault).killEmulator, weight: 2, isControlFault: true},
	"freeze-emulator":    {inject: (*activeFault).freezeEmulator, weight: 2, isControlFault: true},
	"restart-cluster":    {inject: (*activeFault).restartCluster, weight: 3, isControlFault: true},
	"pause-job":          {inject: (*activeFault).pauseJob, weight: 2, isControlFault: true},

	"isolate-destination": {inject: (*activeFault).isolateDestination},
}

// listFaultKinds repeats each applicable kind by its weight.
func listFaultKinds(coordinatorCount int) (kinds []string) {
	for _, kind := range slices.Sorted(maps.Keys(faultInjectors)) {
		if coordinatorCount > 1 || !faultInjectors[kind].needsReplicas {
			kinds = append(kinds, slices.Repeat([]string{kind}, faultInjectors[kind].weight)...)
		}
	}
	return kinds
}

// activeFault is one fault in progress.
type activeFault struct {
	*testbed
	fault
	random *rand.Rand
	// injection is nil until the fault has found a target.
	injection *injection
}

// injectFaults starts each fault when the job reaches its trigger, so faults overlap.
// The end of ctx drops those that have not started.
func (b *testbed) injectFaults(ctx context.Context, injectors map[string]injector) {
	var faults sync.WaitGroup
	defer faults.Wait()
	waitUntil(ctx, func() bool { return len(b.CLI.ListGatewayIDs()) > 0 })
	for _, scheduled := range b.schedule.Faults {
		waitUntil(ctx, func() bool {
			job := b.getLastReply().Job
			return job.isActive() && job.getPhase() >= scheduled.Phase &&
				job.computeDeliveredFraction() >= scheduled.DeliveredFraction
		})
		f := &activeFault{testbed: b, fault: scheduled, random: rand.New(rand.NewPCG(scheduled.Seed, 0))}
		faults.Go(func() { f.runInjector(ctx, injectors[f.Kind]) })
	}
}

func (f *activeFault) runInjector(ctx context.Context, kind injector) {
	sleepContext(ctx, f.Delay)
	if kind.isControlFault {
		f.controlMutex.Lock()
		defer f.controlMutex.Unlock()
	}
	f.faultMutex.RLock()
	defer f.faultMutex.RUnlock()
	if ctx.Err() != nil {
		return
	}
	kind.inject(f)
	if f.injection != nil {
		f.logEvent("%s ended", f.Kind)
		f.injection.End = f.getTime()
		f.updateRecord(func(r *record) { r.Faults = append(r.Faults, *f.injection) })
	}
}

func (f *activeFault) markStart(format string, arguments ...any) {
	f.injection = &injection{
		interval: interval{Start: f.getTime()}, Kind: f.Kind, Target: fmt.Sprintf(format, arguments...),
		Phase: f.getLastReply().Job.getPhase(),
	}
	f.logEvent("%s in %v: %s", f.Kind, f.injection.Phase, f.injection.Target)
}

func (f *activeFault) waitForDuration() { sleepContext(f.Ctx, f.Duration) }

// waitForTarget polls hasTarget while the job is active, and returns its last result.
func (f *activeFault) waitForTarget(hasTarget func() bool) (isFound bool) {
	waitUntil(f.Ctx, func() bool {
		isFound = hasTarget()
		return isFound || !f.getLastReply().Job.isActive()
	})
	return isFound
}
