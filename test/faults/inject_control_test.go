//go:build linux

package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	// launchTimeout is how long after its commit a launch may still produce a process.
	launchTimeout = 3 * time.Second
	// maxLeaseDuration is the longest lease that a coordinator grants.
	maxLeaseDuration = 30 * time.Second
)

// orderCoordinators returns the coordinators with the leader, if there is one, first.
func (f *activeFault) orderCoordinators() []string {
	ids := slices.Clone(f.coordinatorIDs)
	for _, node := range f.listNodes() {
		if index := slices.Index(ids, node.ID); node.Leader {
			ids[0], ids[index] = ids[index], ids[0]
		}
	}
	return ids
}

// chooseCoordinator prefers the leader.
func (f *activeFault) chooseCoordinator() string {
	ids := f.orderCoordinators()
	return chooseElement(f.random, ids[0], chooseElement(f.random, ids...))
}

func (f *activeFault) restartNode(id string) {
	f.markStart("%s for %v", id, f.Duration)
	f.killNodes(id)
	f.waitForDuration()
	f.startNodes()
}

func (f *activeFault) killCoordinator() { f.restartNode(f.chooseCoordinator()) }

func (f *activeFault) killEmulator() { f.restartNode(emulatorID) }

func (f *activeFault) freezeCoordinator() { f.freezeNodes(f.chooseCoordinator()) }

// freezeEmulator may also freeze the other nodes.
// A gateway can then wake after its lease, because no provider has ended it.
func (f *activeFault) freezeEmulator() {
	gatewayIDs := f.CLI.ListGatewayIDs()
	f.freezeNodes(append(chooseElement(f.random, nil, gatewayIDs, slices.Concat(gatewayIDs, f.coordinatorIDs)),
		emulatorID)...)
}

func (f *activeFault) cutCoordinator() {
	f.cutBetween(f.chooseCoordinator(), chooseElement(f.random, "*", "*", "control", sourceRegion))
}

func (f *activeFault) restartCluster() {
	if f.random.IntN(4) == 0 {
		f.markStart("cluster down")
		f.runCommand("cluster", "down")
	} else {
		f.markStart("SIGKILL")
		f.killAllNodes()
	}
	f.waitForDuration()
	f.startNodes()
}

// chooseDisks returns one coordinator, or sometimes all.
func (f *activeFault) chooseDisks() []string {
	if f.random.IntN(4) == 0 {
		return f.coordinatorIDs
	}
	return []string{f.chooseCoordinator()}
}

// replaceDisks kills the coordinators, and restarts them with the directories that restore creates.
func (f *activeFault) replaceDisks(ids []string, restore func(path string) error) {
	f.markStart("%v", ids)
	// A replicated group keeps every commit if only one disk has regressed.
	f.diskFaultCount += len(ids)
	if f.diskFaultCount > len(f.coordinatorIDs)/2 {
		f.injection.Damage = damageJobRecords
	}
	f.killNodes(ids...)
	for _, id := range ids {
		path := filepath.Join(f.CLI.StateDirectory, id)
		assert.NoError(f.T, os.RemoveAll(path))
		assert.NoError(f.T, restore(path))
	}
	f.startNodes()
}

func (f *activeFault) wipeDisk() { f.replaceDisks(f.chooseDisks(), func(string) error { return nil }) }

// rollBackDisk takes a snapshot of frozen coordinators, lets them continue, and then restores the snapshot.
func (f *activeFault) rollBackDisk() {
	const suffix = ".snapshot"
	ids := f.chooseDisks()
	f.signalNodes(syscall.SIGSTOP, ids...)
	for _, id := range ids {
		path := filepath.Join(f.CLI.StateDirectory, id)
		output, err := exec.Command("cp", "-a", "--sparse=always", path, path+suffix).CombinedOutput()
		assert.NoError(f.T, err, string(output))
	}
	f.signalNodes(syscall.SIGCONT, ids...)
	sleepContext(f.Ctx, f.Duration/4)
	f.replaceDisks(ids, func(path string) error { return os.Rename(path+suffix, path) })
}

// loseQuorum leaves the leader connected to the gateways and the provider, but not to its followers.
func (f *activeFault) loseQuorum() {
	followerIDs := f.orderCoordinators()[1:]
	switch f.random.IntN(3) {
	case 0:
		f.markStart("SIGKILL %v", followerIDs)
		f.killNodes(followerIDs...)
		f.observeMinority()
		f.startNodes()
	case 1:
		f.markStart("SIGSTOP %v", followerIDs)
		f.suspendNodes(followerIDs...)
		f.observeMinority()
		f.signalNodes(syscall.SIGCONT, followerIDs...)
	default:
		f.markStart("cut between all coordinators")
		f.changeLinks([][2]string{{"control", "control"}}, f.observeMinority, "--cut")
	}
}

// observeMinority waits for the fault's duration.
// If that exceeds launchTimeout, it waits until all leases have expired.
func (f *activeFault) observeMinority() {
	period := minorityPeriod{interval: interval{Start: f.getTime()}}
	sleepContext(f.Ctx, min(f.Duration, launchTimeout))
	if f.Duration > launchTimeout {
		sleepContext(f.Ctx, f.schedule.MaxBootTime) // A VM that the last leader started has no process until it boots.
		ctx, cancel := context.WithTimeout(f.Ctx, maxLeaseDuration+exitTimeout)
		defer cancel()
		knownIDs := f.CLI.ListGatewayIDs()
		waitUntil(ctx, func() bool {
			period.SurvivingGateways = f.CLI.ListGatewayIDs()
			for _, id := range period.SurvivingGateways {
				if !slices.Contains(knownIDs, id) {
					knownIDs = append(knownIDs, id)
					period.StartedGateways = append(period.StartedGateways, id)
				}
			}
			return len(period.SurvivingGateways) == 0
		})
	}
	period.End = f.getTime()
	f.updateRecord(func(r *record) { r.MinorityPeriods = append(r.MinorityPeriods, period) })
}

// pauseJob resumes under the same cap. The pause command fails if the job has just ended.
func (f *activeFault) pauseJob() {
	jobID := f.getLastReply().Job.ID
	f.markStart("%s", jobID)
	result := f.RunCommand("job", "pause", jobID)
	job := f.waitForReply().Job
	assert.False(f.T, job.isActive(), "the job is %s after the pause command returned %+v", job.State, result)
	if job.State == statePaused {
		f.observePause(job)
		f.resumeUnderSameCap(jobID)
	}
}

// resumeUnderSameCap accepts an immediate pause only if the job then requires more than its cap.
func (f *activeFault) resumeUnderSameCap(jobID string) {
	if result := f.RunCommand("job", "resume", jobID, "--detach"); result.ExitCode != 0 {
		job := f.waitForReply().Job
		assert.True(f.T, result.ExitCode == harness.ExitPaused && job.State == statePaused && job.Required > job.Cap,
			"the job is %+v after the resume command returned %+v", job, result)
	}
}
