//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision/pool"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	sourceRegion, relayRegion, destinationRegion = "source", "relay", "destination"
	// relayGbps is the profile's rate in the relay scenario.
	// It is more than the relay can forward on relayCoreCount cores.
	relayGbps      = 25
	relayCoreCount = 2
)

// A clusterSpec describes a coordinator and pool hosts. Each region has a link to the next one only.
type clusterSpec struct {
	regions   []string
	vmCount   int
	vmGbps    float64
	hostFlags []string
}

// copyTree times one job. If the cluster has relays, the result has only their CPU time.
func (c clusterSpec) copyTree(ctx context.Context, t *trial) (measurement, error) {
	cli, relays, err := c.startCluster(ctx, t)
	if err != nil {
		return measurement{}, err
	}
	result, err := t.timeCopy(func() ([]*exec.Cmd, error) {
		client := cli.StartCommand(ctx, "cp", sourceRegion+"="+t.source, destinationRegion+"="+t.destination,
			"--max-cost=1000", "--json")
		_, err := harness.DecodeResult[harness.Job](client.WaitForResult(), 0)
		return []*exec.Cmd{client.Cmd}, err
	})
	if err == nil && len(relays) > 0 {
		result.cpuTime = sumCPUTime(relays...)
	}
	return result, err
}

func (c clusterSpec) startCluster(ctx context.Context, t *trial) (cli harness.CLI, relays []*exec.Cmd, err error) {
	cli.Binary = t.binary
	address, err := chooseAddress()
	if err := cmp.Or(err, c.buildProfile().Save(t.directory)); err != nil {
		return cli, nil, err
	}
	profileFlag := "--profile=" + t.directory
	serverFlag := "--server=" + address.String()
	formatCredentialsFlag := func(name string) string { return "--credentials=" + t.joinPath("keys/"+name+".pem") }
	if _, err := harness.FetchDocument[any](ctx, cli, "cluster", "credentials", t.joinPath("keys"), profileFlag,
		"--region", strings.Join(c.regions, ",")); err != nil {
		return cli, nil, err
	}
	if _, err := harness.FetchDocument[any](ctx, cli, "work-store", "init", t.joinPath("work")); err != nil {
		return cli, nil, err
	}
	err = t.startListeningServer(address, t.binary, "coordinator",
		"--bootstrap", serverFlag, profileFlag, formatCredentialsFlag("authority"),
		"--state-dir", t.joinPath("state"), "--work-store", t.joinPath("work"))
	if err != nil {
		return cli, nil, err
	}
	hostRegions := slices.Repeat(c.regions, c.vmCount)
	for _, region := range hostRegions {
		arguments := append([]string{t.binary, "gateway", serverFlag, formatCredentialsFlag("join-" + region)},
			c.hostFlags...)
		if region == relayRegion {
			cores, err := selectRelayCores()
			if err != nil {
				return cli, nil, err
			}
			arguments = append([]string{"taskset", "--cpu-list", cores}, arguments...)
		}
		host, err := t.startServer(arguments...)
		if err != nil {
			return cli, nil, err
		}
		if region == relayRegion {
			relays = append(relays, host)
		}
	}
	// A coordinator that has just started launches no gateway. Like the start of the other servers, that is not timed.
	time.Sleep(pool.DiscoveryDuration)
	cli.Flags = []string{serverFlag, formatCredentialsFlag("client")}
	return cli, relays, retryUntilTimeout(func() error {
		status, err := harness.FetchDocument[harness.Status](ctx, cli, "cluster", "status")
		if err == nil && len(status.Hosts) != len(hostRegions) {
			return fmt.Errorf("%d hosts have joined, expected %d", len(status.Hosts), len(hostRegions))
		}
		return err
	})
}

// selectRelayCores lists the first relayCoreCount cores that this process may use.
func selectRelayCores() (string, error) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	var cores []string
	for core := 0; len(cores) < min(relayCoreCount, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores, ","), err
}

func (c clusterSpec) buildProfile() *profile.Profile {
	rate := units.Gbps(c.vmGbps)
	return profiletest.Mesh{
		Names:  c.regions,
		Region: profile.Region{MaxVMs: c.vmCount, VMEgress: rate, VMIngress: rate},
		Link:   profile.Link{Price: 0.1, RTT: time.Millisecond},
		EditLink: func(link *profile.Link) {
			if slices.Index(c.regions, link.Dst) == slices.Index(c.regions, link.Src)+1 {
				link.RatePerVM = rate
			}
		},
	}.BuildProfile()
}
