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
	// Below maxSmallObjectBytes, CPU time is stated per object.
	maxSmallObjectBytes = 100_000
)

// A sample holds cumulative values. The maps are keyed by role.
type sample struct {
	time          time.Time
	receivedBytes units.Bytes
	cpuTimes      map[string]time.Duration
	peakRSS       map[string]int64
}

// listProcessTree returns processID and its running children, such as the gateway of a pool host.
func listProcessTree(processID int) []int {
	processIDs := []int{processID}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			childID, _ := strconv.Atoi(field)
			processIDs = append(processIDs, childID)
		}
	}
	return processIDs
}

func (r *copyRun) startSampling(ctx context.Context) (stop func() []sample) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan []sample)
	go func() {
		var samples []sample
		for concurrent.Sleep(ctx, sampleInterval) == nil {
			if report, err := r.fetchReport(); err == nil {
				added := sample{
					time.Now(), units.Bytes(report.ReceivedBytes), map[string]time.Duration{}, map[string]int64{},
				}
				for role, parentID := range r.processIDs {
					for _, processID := range listProcessTree(parentID) {
						added.cpuTimes[role] += harness.ReadCPUTime(processID)
						added.peakRSS[role] = max(added.peakRSS[role], harness.ReadPeakRSS(processID))
					}
				}
				if len(samples) > 0 {
					for role, previous := range samples[len(samples)-1].cpuTimes {
						added.cpuTimes[role] = max(added.cpuTimes[role], previous) // A gateway may have exited.
					}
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
	allSamples := samples
	samples = slices.DeleteFunc(slices.Clone(samples), func(s sample) bool {
		share := float64(s.receivedBytes) / float64(final.PresentBytes)
		return share < steadyStartShare || share > steadyEndShare
	})
	if len(samples) < 2 {
		return ""
	}
	first, last := samples[0], samples[len(samples)-1]
	size := last.receivedBytes - first.receivedBytes
	rate := units.ComputeRate(size, last.time.Sub(first.time))
	objectsPerByte := float64(final.PresentObjects) / float64(final.PresentBytes)
	text := fmt.Sprintf(", steady %v and %.0f objects/s", rate, rate.BytesPerSecond()*objectsPerByte)
	unit, unitsPerSecond := "CPU-s/GB", 1/size.Gigabytes()
	if objectsPerByte > 1.0/maxSmallObjectBytes {
		unit, unitsPerSecond = "CPU-µs/object", 1e6/(float64(size)*objectsPerByte)
	}
	text += "; " + unit + " when steady, for the whole job, and peak MiB:"
	// The source runs ahead of the destination, so the steady state of a short job omits a part of its work.
	steadyShare, finalTimes := float64(size)/float64(final.PresentBytes), allSamples[len(allSamples)-1].cpuTimes
	for _, role := range slices.Sorted(maps.Keys(first.cpuTimes)) {
		text += fmt.Sprintf(" %s %.3g %.3g %d", role,
			(last.cpuTimes[role]-first.cpuTimes[role]).Seconds()*unitsPerSecond,
			(finalTimes[role]-allSamples[0].cpuTimes[role]).Seconds()*unitsPerSecond*steadyShare, last.peakRSS[role]>>20)
	}
	return text
}

func printHistory(job harness.Job, samples []sample) {
	for _, event := range job.Events {
		fmt.Printf("%s %s: %s\n", event.Time, event.Kind, event.Message)
	}
	var megabytes []float64
	var previous units.Bytes
	for second := range slices.Chunk(samples, int(time.Second/sampleInterval)) {
		total := second[len(second)-1].receivedBytes
		megabytes, previous = append(megabytes, 1000*(total-previous).Gigabytes()), total
	}
	fmt.Printf("MB received in each second: %.1f\n", megabytes)
}
