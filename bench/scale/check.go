//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	gatewayCoreCount = flag.Int("gateway-cores", 1, "for list, check and verify: the cores of each gateway")
	roundCount       = flag.Int("rounds", 3, "for list, check and verify: the runs with each number of VMs")
	killedRole       = flag.String("kill", "", "for check: kill a gateway or the coordinator 2 s into each final check")
)

// compareOnCopy copies a dataset, and then calls compareVMCounts.
func (b *benchmark) compareOnCopy(name string, measure func(jobSpec) (time.Duration, error)) error {
	spec, err := b.buildSyntheticSpec(getDefaultGroup(), formatDefaultParameters())
	if err == nil {
		_, err = b.runJob(spec, "done")
	}
	if err != nil {
		return err
	}
	cores, err := b.reserveCores()
	if err == nil {
		err = b.compareVMCounts(name, cores, func() (time.Duration, error) { return measure(spec) })
	}
	if err != nil {
		return err
	}
	return reportArrivals(spec)
}

// compareVMCounts calls measure alternately with one VM and with -vms in each region. The gateways run on cores.
func (b *benchmark) compareVMCounts(name string, cores []int, measure func() (time.Duration, error)) error {
	counts := []int{1, *vmCount}
	seconds := map[int][]float64{}
	for run := range 2 * *roundCount {
		*vmCount = counts[run%2]
		if err := errors.Join(b.cli.StopCluster(), b.startCluster(getDefaultGroup())); err != nil {
			return err
		}
		ctx, stopPinning := context.WithCancel(b.ctx)
		go b.pinGateways(ctx, cores)
		duration, err := measure()
		stopPinning()
		if err != nil {
			return err
		}
		seconds[*vmCount] = append(seconds[*vmCount], duration.Seconds())
		fmt.Printf("%s on %d gateways: %.1f s\n", name, *vmCount, duration.Seconds())
	}
	for _, count := range counts {
		fmt.Printf("%s on %d gateways: %s\n", name, count, testbed.SummarizeSeconds(seconds[count]))
	}
	return nil
}

// runCheck times the finish of an unchanged rerun.
func runCheck(b *benchmark) error {
	isFinishing := func(job harness.Job) bool { return strings.HasPrefix(job.Bottleneck, "checking receipts") }
	return b.compareOnCopy("final check", func(spec jobSpec) (time.Duration, error) {
		job, err := b.startJob(spec, isFinishing)
		startTime := time.Now()
		if err == nil && *killedRole != "" {
			time.Sleep(2 * time.Second)
			err = b.killNode(*killedRole)
		}
		if err == nil {
			job, _, err = b.finishJob(job.ID, "done")
		}
		if err == nil && len(job.FindEvents("relisting")) > 0 {
			err = fmt.Errorf("job %s has listed again", job.ID)
		}
		return time.Since(startTime), err
	})
}

// killNode kills the last node of role, which the local cluster then replaces.
func (b *benchmark) killNode(role string) error {
	nodes, err := b.cli.FindNodes(b.ctx, func(node harness.Node) bool { return node.Role == role && node.PID != 0 })
	if len(nodes) == 0 {
		return errors.Join(err, fmt.Errorf("the cluster has no %s", role))
	}
	return testbed.KillNodes(nodes[len(nodes)-1])
}

// runVerify times a verification job from its submit to its findings.
func runVerify(b *benchmark) error {
	return b.compareOnCopy("verify", func(spec jobSpec) (time.Duration, error) {
		startTime := time.Now()
		document, err := harness.FetchDocument[struct {
			ObjectsVerified int64 `json:"objects_verified"`
		}](b.ctx, b.cli, "verify", spec.group.formatRegion("west")+"="+spec.destinations[0], "--max-cost", "1000")
		if err == nil && document.ObjectsVerified != spec.objectCount {
			err = fmt.Errorf("%d objects are verified, expected %d", document.ObjectsVerified, spec.objectCount)
		}
		return time.Since(startTime), err
	})
}

// runReport times the reports of a first copy and of its unchanged rerun.
func runReport(b *benchmark) error {
	spec, err := b.buildSyntheticSpec(getDefaultGroup(), formatDefaultParameters())
	for run := 0; run < 2 && err == nil; run++ {
		var job harness.Job
		job, err = b.runJob(spec, "done")
		for _, format := range []string{"text", "csv", "jsonl", "b3sum"} {
			if err == nil {
				err = b.timeReport(job, format)
			}
		}
	}
	return err
}

func (b *benchmark) timeReport(job harness.Job, format string) error {
	startTime := time.Now()
	command := b.cli.BuildCommand(b.ctx, "job", "report", job.ID, "--format", format)
	command.Stdout = io.Discard
	if err := command.Run(); err != nil {
		return fmt.Errorf("job report --format %s: %w", format, err)
	}
	usage := command.ProcessState.SysUsage().(*syscall.Rusage)
	fmt.Printf("job report --format %s: %.1f s, %.1f CPU-s, %d MiB RSS\n", format, time.Since(startTime).Seconds(),
		(command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), usage.Maxrss>>10)
	return nil
}
