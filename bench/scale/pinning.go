//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/test/harness"
)

// reserveCores returns the cores of -vms gateways. It moves this process, and so the cluster that it starts, to the others.
func (b *benchmark) reserveCores() ([]int, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	reservedCount := *vmCount * *gatewayCoreCount
	if len(cores) <= reservedCount {
		return nil, fmt.Errorf("the process has %d cores, expected more than the gateways' %d", len(cores), reservedCount)
	}
	pinThreads(os.Getpid(), cores[reservedCount:])
	b.cli.Environment = append(b.cli.Environment, fmt.Sprint("GOMAXPROCS=", max(*gatewayCoreCount, 2)))
	return cores[:reservedCount], nil
}

// pinGateways gives each gateway -gateway-cores of cores that no other gateway of its region has, until ctx ends.
func (b *benchmark) pinGateways(ctx context.Context, cores []int) {
	// slotsByRegion holds the gateway that has each group of cores, or "".
	slotsByRegion := map[string][]string{}
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		nodes, err := b.cli.FindNodes(ctx, func(node harness.Node) bool { return node.Role == "gateway" && node.PID != 0 })
		if err != nil {
			continue
		}
		isGone := func(id string) bool {
			return !slices.ContainsFunc(nodes, func(node harness.Node) bool { return node.ID == id })
		}
		for _, node := range nodes {
			if slotsByRegion[node.Region] == nil {
				slotsByRegion[node.Region] = make([]string, len(cores) / *gatewayCoreCount)
			}
			slots := slotsByRegion[node.Region]
			slot := slices.Index(slots, node.ID)
			if slot < 0 {
				slot = slices.IndexFunc(slots, isGone)
			}
			if slot >= 0 {
				slots[slot] = node.ID
				if strings.HasSuffix(node.Region, "source") { // One gateway in each region then share no core.
					slot = len(slots) - 1 - slot
				}
				pinThreads(node.PID, cores[slot**gatewayCoreCount:][:*gatewayCoreCount])
			}
		}
	}
}

// pinThreads ignores a process or a thread that has ended.
func pinThreads(pid int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetaffinity(threadID, &set)
		}
	}
}
