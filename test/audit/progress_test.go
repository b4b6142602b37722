//go:build linux

package audit

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// submitUnderLowestCap submits a job that is refused after its listing, and then one with the cap that it states.
func (x *transfer) submitUnderLowestCap(refusedCapUSD float64) {
	x.maxCostUSD = refusedCapUSD
	x.submitJob()
	refused := x.waitForJob()
	require.Equal(x.t, "refused", refused.State, refused.Reason)
	require.False(x.t, refused.IsCostPartial, refused.Reason)
	x.maxCostUSD = refused.RequiredCostUSD
	x.submitJob()
}

// completeWithoutPause is completeJob for a job that has no cause to pause or to be refused.
func (x *transfer) completeWithoutPause() {
	job := x.waitForJob()
	assert.Equal(x.t, "done", job.State, "%s; events: %+v", job.Reason, job.Events)
	x.completeJob()
}

func TestStatedCapsSufficeWithSlowBoots(t *testing.T) {
	runUnderStatedCaps(newClusterWithBootTime(t, 2, *slowBootTime))
}

func TestStatedCapsSufficeForBuckets(t *testing.T) { runUnderStatedCaps(newBucketCluster(t)) }

// runUnderStatedCaps injects no fault. One job has the cap of a refusal, and one has that of a pause.
func runUnderStatedCaps(c *cluster) {
	c.startNodes(1)
	refused := c.newTransfer("refused", 40e6, "--compress", "off")
	refused.submitUnderLowestCap(0.003)
	refused.completeWithoutPause()

	paused := c.newTransfer("paused", 40e6, "--compress", "off")
	paused.submitUnderLowestCap(0.003)
	paused.waitForProgress(0.1 + 0.5*c.random.Float64())
	job := paused.runJobCommand("job", "pause", paused.latestJob.Load().ID)
	require.Equal(c.T, "paused", job.State)
	paused.maxCostUSD = job.RequiredCostUSD
	paused.submitJob()
	paused.completeWithoutPause()
}

func TestBindingCapHoldsWhileReplacementsBoot(t *testing.T) {
	c := newClusterWithBootTime(t, 2, *slowBootTime)
	c.startNodes(3)
	x := c.newTransfer("binding", 60e6, "--compress", "off")
	x.submitUnderLowestCap(0.004)
	c.killNodesDuring(x)
	job := x.completeJob()
	assert.Greater(t, job.SpentUSD, 0.8*job.MaxCostUSD, "the cap is too high to be tested")
}

func TestLooseCapNeverPausesWhileReplacementsBoot(t *testing.T) {
	c := newClusterWithBootTime(t, 1, *slowBootTime)
	c.startNodes(3)
	x := c.newTransfer("loose", 60e6, "--compress", "off")
	x.submitJob()
	c.killNodesDuring(x)
	x.completeWithoutPause()
}

// killNodesDuring kills one node of each role in random order, while the latest job of x progresses.
func (c *cluster) killNodesDuring(x *transfer) {
	roles := []func(harness.Node) bool{
		matchRegions(sourceRegion), matchRegions(relayRegion, offshoreRegion), matchRegions(destinationRegions...),
		isLeader,
	}
	for step, roleIndex := range c.random.Perm(len(roles)) {
		x.waitForProgress(0.24 * (float64(step) + c.random.Float64()))
		c.signalNode(syscall.SIGKILL, roles[roleIndex])
	}
}
