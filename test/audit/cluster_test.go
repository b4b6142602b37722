//go:build linux

package audit

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	scenarioTimeout = 5 * time.Minute
	// maxBootCount is the number of consecutive VM boots that extend scenarioTimeout.
	maxBootCount = 8

	sourceRegion = "aws:source"
	relayRegion  = "aws:relay"
	spareRegion  = "aws:spare"
	// offshoreRegion has the cheapest and fastest links, so that a plan uses it unless it is excluded.
	offshoreRegion = "aws:offshore"
	westRegion     = "gcp:west"
	eastRegion     = "azure:east"
)

var destinationRegions = []string{westRegion, eastRegion}

// cluster is the local cluster of one scenario.
type cluster struct {
	harness.Fixture
	random *rand.Rand
	// profileFlags select the scenario's profile in a command that plans or starts the cluster.
	profileFlags []string
	// startFlags are further flags of cluster up.
	startFlags []string
	// bucketServers holds the server of each region whose store is a bucket.
	bucketServers map[string]*bucketserver.Server
}

// newCluster prepares a stopped cluster with maxVMs per region. It skips the test without -seed.
func newCluster(t *testing.T, maxVMs int) *cluster { return newClusterWithBootTime(t, maxVMs, 0) }

func newClusterWithBootTime(t *testing.T, maxVMs int, bootTime time.Duration) *cluster {
	if *seed == 0 {
		t.Skip("the audit needs -seed")
	}
	t.Parallel()
	c := &cluster{
		Fixture: harness.NewFixture(t, *binaryPath, scenarioTimeout+maxBootCount*bootTime),
		random:  newRandom(t.Name()), bucketServers: map[string]*bucketserver.Server{},
	}
	c.PollInterval = pollInterval
	c.writeProfile(maxVMs, bootTime)
	t.Cleanup(func() {
		assert.Empty(t, c.CLI.KillProcesses(), "nodes that run after cluster down")
		if t.Failed() && *recordDirectory != "" {
			assert.NoError(t, os.CopyFS(c.getRecordPath("logs"), os.DirFS(filepath.Join(c.CLI.StateDirectory, "logs"))))
		}
	})
	c.UseLocalCluster() // Its cleanup runs first.
	return c
}

func (c *cluster) getRecordPath(name string) string {
	return filepath.Join(cmp.Or(*recordDirectory, c.Root), fmt.Sprint(c.T.Name(), "-", *seed), name)
}

// writeProfile writes a cloud in which the source's direct links are slow and expensive.
func (c *cluster) writeProfile(maxVMs int, bootTime time.Duration) {
	regions := []string{sourceRegion, relayRegion, spareRegion, offshoreRegion, westRegion, eastRegion}
	internetPrices := []units.USDPerGB{0.25, 0.06, 0.15, 0.03, 0.2, 0.2}
	mesh := profiletest.Mesh{
		Names: regions,
		Region: profile.Region{
			MaxVMs: maxVMs, VMEgress: 10, VMIngress: 16, VMPrice: 2, VMBootTime: bootTime,
			StoreRead:  profile.StoreAccess{USDPerThousandRequests: 0.00001},
			StoreWrite: profile.StoreAccess{USDPerThousandRequests: 0.0001},
		},
	}
	mesh.EditLink = func(link *profile.Link) {
		provider, _, _ := strings.Cut(link.Src, ":")
		link.RatePerVM = units.Gbps(6 + 3*c.random.Float64())
		link.Price = internetPrices[slices.Index(regions, link.Src)]
		switch {
		case link.Src == link.Dst:
			return
		case strings.HasPrefix(link.Dst, provider):
			link.Price = 0.02
		case link.Src == sourceRegion:
			link.RatePerVM /= 2
		case link.Src == offshoreRegion:
			link.RatePerVM = 10
		}
		link.RTT = time.Duration(5+c.random.IntN(100)) * time.Millisecond
	}
	directory := c.T.TempDir()
	require.NoError(c.T, mesh.BuildProfile().Save(directory))
	c.profileFlags = []string{"--profile", directory, "--scale", "0.0015"}
}

// startNodes starts the cluster, or restarts its exited processes.
func (c *cluster) startNodes(coordinatorCount int) {
	flags := slices.Concat([]string{"--coordinators", strconv.Itoa(coordinatorCount)}, c.profileFlags, c.startFlags)
	c.StartCluster(flags...)
}

func (c *cluster) setLink(src, dst string, flags ...string) {
	c.logFault("link %s %s %s", src, dst, flags)
	require.NoError(c.T, c.CLI.ChangeLink(c.Ctx, src, dst, flags...))
}

// signalNode sends signal to a random matching node. It returns the node's PID, or 0 if none matches.
func (c *cluster) signalNode(signal syscall.Signal, isMatch func(harness.Node) bool) int {
	nodes := slices.DeleteFunc(c.GetStatus().Nodes, func(node harness.Node) bool { return !isMatch(node) })
	if len(nodes) == 0 {
		return 0
	}
	node := nodes[c.random.IntN(len(nodes))]
	if c.CLI.SignalProcess(node.PID, signal) {
		c.logFault("%s in %s: %v", node.ID, node.Region, signal)
	}
	return node.PID
}

// freezeNode stops a random matching node for 4 to 8 s, around the timeout of failure detection, and returns at once.
func (c *cluster) freezeNode(isMatch func(harness.Node) bool) {
	pid := c.signalNode(syscall.SIGSTOP, isMatch)
	time.AfterFunc(time.Duration(4000+c.random.IntN(4000))*time.Millisecond, func() {
		c.CLI.SignalProcess(pid, syscall.SIGCONT)
	})
}

func (c *cluster) killAllNodes() {
	c.logFault("every node: killed")
	c.CLI.KillProcesses()
}

// listNodeFaults returns functions that each inject one fault into a cluster of three coordinators.
func (c *cluster) listNodeFaults() []func() {
	return []func(){
		func() { c.signalNode(syscall.SIGKILL, matchRegions(sourceRegion)) },
		func() { c.signalNode(syscall.SIGKILL, matchRegions(destinationRegions...)) },
		func() { c.freezeNode(matchRegions(sourceRegion)) },
		func() { c.freezeNode(matchRegions(destinationRegions...)) },
		func() { c.signalNode(syscall.SIGKILL, isLeader); c.startNodes(3) },
		func() { c.killAllNodes(); c.startNodes(3) },
	}
}

func (c *cluster) logFault(format string, arguments ...any) {
	c.T.Log("fault at", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func isLeader(node harness.Node) bool { return node.Leader }

func matchRegions(regions ...string) func(harness.Node) bool {
	return func(node harness.Node) bool { return slices.Contains(regions, node.Region) }
}

// waitForJobProgress waits until a destination has the given fraction of the bytes that it lacked, or the job has
// stopped.
func (c *cluster) waitForJobProgress(jobID string, fraction float64) {
	harness.WaitUntil(c.Ctx, c.T, scanInterval, "the job progresses", func() bool {
		job := c.GetJob(jobID)
		return hasProgressed(&job, fraction)
	})
}

// listFailedKeys returns the keys that the job's report names as failed in region.
func (c *cluster) listFailedKeys(jobID, region string) (keys []string) {
	report := harness.RequireDocument[struct{ Objects []reportRow }](c, 0, "job", "report", jobID)
	for _, row := range report.Objects {
		if row.Region == region && row.Status == "failed" {
			keys = append(keys, row.Key)
		}
	}
	return keys
}
