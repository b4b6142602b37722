package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	sampleInterval = 100 * time.Millisecond
	// The steady state lies between these shares of the bytes, so it omits most first-touch page faults.
	steadyStartShare, steadyEndShare = 0.2, 0.9
)

// A sample holds cumulative values. cpuTimes is keyed by role.
type sample struct {
	time          time.Time
	receivedBytes units.Bytes
	cpuTimes      map[string]time.Duration
}

// sumCPUTime includes the running children of the process, such as the gateway of a pool host.
func sumCPUTime(processID int) time.Duration {
	total := harness.ReadCPUTime(processID)
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			childID, _ := strconv.Atoi(field)
			total += harness.ReadCPUTime(childID)
		}
	}
	return total
}

func (r *copyRun) startSampling(ctx context.Context) (stop func() []sample) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []sample)
	go func() {
		var samples []sample
		for concurrent.Sleep(ctx, sampleInterval) == nil {
			if report, err := r.fetchReport(); err == nil {
				added := sample{time.Now(), units.Bytes(report.ReceivedBytes), map[string]time.Duration{}}
				for role, processID := range r.processIDs {
					added.cpuTimes[role] = sumCPUTime(processID)
				}
				samples = append(samples, added)
			}
		}
		result <- samples
	}()
	return func() []sample {
		cancel()
		return <-result
	}
}

// describeSteadyState returns "" for a copy that is too short to have one.
func describeSteadyState(samples []sample, final storeReport) string {
	samples = slices.DeleteFunc(samples, func(s sample) bool {
		share := float64(s.receivedBytes) / float64(final.PresentBytes)
		return share < steadyStartShare || share > steadyEndShare
	})
	if len(samples) < 2 {
		return ""
	}
	first, last := samples[0], samples[len(samples)-1]
	size := last.receivedBytes - first.receivedBytes
	rate := units.ComputeRate(size, last.time.Sub(first.time))
	text := fmt.Sprintf(", steady %v and %.0f objects/s, CPU-s/GB", rate,
		rate.BytesPerSecond()*float64(final.PresentObjects)/float64(final.PresentBytes))
	for _, role := range slices.Sorted(maps.Keys(first.cpuTimes)) {
		text += fmt.Sprintf(" %s %.2f", role, (last.cpuTimes[role]-first.cpuTimes[role]).Seconds()/size.Gigabytes())
	}
	return text
}
