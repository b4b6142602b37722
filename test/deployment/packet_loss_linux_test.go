package deployment

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

var packetLossMegabytes = flag.Int("packet-loss-megabytes", 20, "size of the dataset that is copied under packet loss")

// A namespace is the PID of a process that keeps a network namespace alive.
type namespace int

func (n namespace) buildWrapper() []string {
	return []string{"nsenter", "--net", "--target", fmt.Sprint(n)}
}

func (n namespace) runScript(t *testing.T, script string) string {
	output, err := exec.Command("nsenter", append(n.buildWrapper()[1:], "sh", "-ec", script)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func (f *fixture) createNamespace() namespace {
	created := namespace(f.startMachine("unshare",
		"--net", "sleep", fmt.Sprint(harness.TestTimeout.Seconds())).Process.Pid)
	f.WaitUntil("the namespace exists", func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", created))
		return string(name) == "sleep\n"
	})
	return created
}

// lossyNetwork connects machines through a router that drops packets at random.
type lossyNetwork struct {
	*fixture
	router   namespace
	machines []namespace
}

func newLossyNetwork(f *fixture, lossPercent int) *lossyNetwork {
	network := &lossyNetwork{fixture: f, router: f.createNamespace()}
	network.router.runScript(f.T, fmt.Sprintf(`
		echo 1 >/proc/sys/net/ipv4/ip_forward
		nft add table ip loss
		nft add chain ip loss forwarded '{ type filter hook forward priority 0; }'
		nft add rule ip loss forwarded numgen random mod 100 '<' %d counter drop`, lossPercent))
	return network
}

// addMachine returns a namespace at 10.0.INDEX.2. Without segmentation offload, its interface counts every header.
func (n *lossyNetwork) addMachine() (added namespace, address string) {
	added = n.createNamespace()
	index := len(n.machines)
	n.router.runScript(n.T, fmt.Sprintf(`
		ip link add port%[1]d mtu 1500 type veth peer name uplink mtu 1500 netns %[2]d
		ip address add 10.0.%[1]d.1/24 dev port%[1]d
		ip link set port%[1]d up`, index, added))
	added.runScript(n.T, fmt.Sprintf(`
		ip link set lo up
		ip address add 10.0.%[1]d.2/24 dev uplink
		ip link set uplink gso_max_segs 1 up
		ip route add default via 10.0.%[1]d.1`, index))
	n.machines = append(n.machines, added)
	return added, fmt.Sprintf("10.0.%d.2", index)
}

// readSentBytes sums the Ethernet frames that all machines have sent, the pool's heartbeats included.
func (n *lossyNetwork) readSentBytes() (total float64) {
	const sentBytesColumn = 8
	for _, machine := range n.machines {
		table, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", machine))
		require.NoError(n.T, err)
		_, row, _ := strings.Cut(string(table), "uplink:")
		count, err := strconv.ParseFloat(strings.Fields(row)[sentBytesColumn], 64)
		require.NoError(n.T, err)
		total += count
	}
	return total
}

// VMs and requests are free in the fixture's profile, so the ledger holds nothing but bytes.
func convertToBytes(usd float64) float64 { return usd / usdPerGB * 1e9 }

func TestKernelCountersStayBelowLedgerUnderPacketLoss(t *testing.T) {
	t.Parallel()
	skipUnlessUnshareSucceeds(t, "--net", "sh", "-c", "nft add table ip probe && ip link add type veth")
	// The cap is a multiple of the smallest one that is accepted. The default reserve covers packet
	// headers alone, and an operator's reserve of 12% also covers 1% loss.
	// Without that reserve, a cap of the same amount must suffice.
	const reserveFlag, reserveRatio = "--packet-overhead=0.12", 1.12 / 1.046
	for _, test := range []struct {
		lossPercent int
		capFactor   float64
		flags       []string
	}{
		{0, 1.05, nil}, {1, 1.05, []string{reserveFlag}}, {1, 1.05 * reserveRatio, nil}, {5, 1.5 * reserveRatio, nil},
	} {
		lossPercent := test.lossPercent
		t.Run(fmt.Sprint("loss=", lossPercent, test.flags), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0.05, "10.0.0.2:7400")
			setMTU := func(region *profile.Region) { region.MTU = 1500 }
			require.NoError(t, buildProfile(0.05).EditRegions(setMTU).Save(f.JoinPath("profile")))
			f.generateSource(units.Bytes(*packetLossMegabytes) * units.MB)
			network := newLossyNetwork(f, lossPercent)
			control, _ := network.addMachine()
			f.CLI.Wrapper = control.buildWrapper()
			f.startCoordinator(0, append(test.flags, "--bootstrap")...)
			for _, region := range []string{"source", "source", "relay", "west", "west", "east"} {
				host, address := network.addMachine()
				f.startMachine(slices.Concat(host.buildWrapper(), f.buildHostArguments(region),
					[]string{"--listen", address + ":7401"})...)
			}
			f.waitForIdleHosts(len(network.machines) - 1)
			minCost := harness.RequireDocument[harness.Plan](f, 3, "plan", "--from=source", "--to=west", "--to=east",
				"--max-cost=0",
				fmt.Sprint("--size=", *packetLossMegabytes, "MB")).MinCostUSD

			baseline := network.readSentBytes()
			job := f.runCopy(0, "--detach", "--max-cost", harness.FormatNumber(test.capFactor*minCost))
			// Until the ledger pays for a gateway, none may run. The pool's heartbeats meanwhile count in all later samples.
			f.WaitUntil("the ledger pays for a gateway", func() bool {
				hosts := f.GetStatus().Hosts
				isPaid := f.GetJob(job.ID).CommittedUSD > 0
				require.True(t, isPaid || areIdle(hosts))
				return isPaid
			})
			sampleCount := 0
			highestRatio := 0.0
			f.WaitUntil("the job ends", func() bool {
				sentBytes := network.readSentBytes() - baseline
				job = f.GetJob(job.ID)
				require.LessOrEqual(t, sentBytes, convertToBytes(job.CommittedUSD))
				require.LessOrEqual(t, job.CommittedUSD, job.MaxCostUSD)
				sampleCount++
				highestRatio = max(highestRatio, sentBytes/convertToBytes(job.CommittedUSD))
				return job.HasStopped()
			})
			f.waitForIdleHosts(len(network.machines) - 1)
			sentBytes := network.readSentBytes() - baseline
			job = f.requireDone(job)
			t.Logf("kernel/ledger: %.4f at the end, at most %.4f in %d samples; %.0f bytes sent in %.1f s; spend is %.3f x "+
				"the smallest cap",
				sentBytes/convertToBytes(job.SpentUSD), highestRatio, sampleCount, sentBytes, job.ElapsedSeconds,
				job.SpentUSD/minCost)
			require.LessOrEqual(t, sentBytes, convertToBytes(job.SpentUSD))
			require.Greater(t, sentBytes, 2*float64(job.BytesTotal)*(1.045+float64(lossPercent)/100))
			require.Equal(t, lossPercent == 0, strings.Contains(network.router.runScript(t, "nft list ruleset"), "packets 0 "))
		})
	}
}
