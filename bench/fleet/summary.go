package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const rateIntervalSeconds = 5

func summarizeRun(output io.Writer, archivePaths []string) error {
	r := &run{buckets: map[string]bucketReport{}, requestCounts: map[string]map[int]int{}}
	for _, archivePath := range archivePaths {
		if err := r.readArchive(archivePath); err != nil {
			return fmt.Errorf("%s: %w", archivePath, err)
		}
	}
	machinesByRole := map[string][]*machine{}
	for _, m := range r.machines {
		machinesByRole[m.role] = append(machinesByRole[m.role], m)
	}
	r.printResult(output)
	r.printPhases(output, machinesByRole)
	r.printUsage(output, machinesByRole)
	r.printRequests(output)
	return nil
}

func getQuantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)-1)+0.5)]
}

func (r *run) convertToElapsed(instant time.Time) float64 { return instant.Sub(r.start).Seconds() }

func (r *run) printResult(output io.Writer) {
	duration := r.convertToElapsed(r.end)
	fmt.Fprintf(output, "%v after %.1f s; spent $%v; resent %v bytes\n",
		r.job["state"], duration, r.job["spent_usd"], r.job["bytes_resent"])
	for _, m := range r.machines {
		for _, seconds := range m.killTimes {
			fmt.Fprintf(output, "killed at %.0f s: %s, %s\n", seconds-float64(r.start.UnixMilli())/1e3, m.role, m.archivePath)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.buckets)) {
		report := r.buckets[name]
		if report.WriteRequests > 0 && report.ReceivedBytes == 0 {
			fmt.Fprintf(output, "%s: %d write requests; %d bytes remain\n", name, report.WriteRequests, report.OtherBytes)
			continue
		}
		bitRates := r.computeRates(report.BytesByUnixSecond, 8e-9)
		objectRates := r.computeRates(report.ObjectsByUnixSecond, 1e-3)
		report.BytesByUnixSecond, report.ObjectsByUnixSecond = nil, nil
		fmt.Fprintf(output, "%s: %.2f Gbps from submit to done, %.2f steady; %+v\n", name,
			float64(report.PresentBytes)*8e-9/duration, computeSteadyRate(r.buckets[name]), report)
		fmt.Fprintf(output, "  Gbps per %d s: %.1f\n  Thousand objects a second: %.0f\n",
			rateIntervalSeconds, bitRates, objectRates)
	}
}

// computeRates returns factor times the count per second, for each rateIntervalSeconds of the job.
func (r *run) computeRates(countsByUnixSecond map[int64]int64, factor float64) []float64 {
	rates := make([]float64, int(r.convertToElapsed(r.end))/rateIntervalSeconds+1)
	for second, count := range countsByUnixSecond {
		index := min(max(int(second-r.start.Unix()), 0)/rateIntervalSeconds, len(rates)-1)
		rates[index] += float64(count) * factor / rateIntervalSeconds
	}
	return rates
}

// computeSteadyRate returns the Gbps between 20% and 90% of a bucket's bytes.
func computeSteadyRate(report bucketReport) float64 {
	var total, steadyBytes, firstSecond, lastSecond int64
	for _, second := range slices.Sorted(maps.Keys(report.BytesByUnixSecond)) {
		if total < report.ReceivedBytes/5 {
			firstSecond = second
		} else if total < report.ReceivedBytes/10*9 {
			steadyBytes += report.BytesByUnixSecond[second]
			lastSecond = second
		}
		total += report.BytesByUnixSecond[second]
	}
	return float64(steadyBytes) * 8e-9 / float64(lastSecond-firstSecond)
}

// findPhaseEnds returns when m finished its last task of each kind, and when it first and last moved chunks.
func (r *run) findPhaseEnds(m *machine) map[string]float64 {
	ends := map[string]float64{}
	for _, trace := range m.traces {
		var previousBytes int64
		for _, line := range trace {
			elapsed := r.convertToElapsed(line.Time)
			if line.Counters == nil {
				ends[line.Kind+" tasks"] = max(ends[line.Kind+" tasks"], elapsed)
			} else if movedBytes := countMovedBytes(line.Counters); movedBytes > previousBytes {
				if ends["first chunk"] == 0 || elapsed < ends["first chunk"] {
					ends["first chunk"] = elapsed
				}
				ends["last chunk"], previousBytes = max(ends["last chunk"], elapsed), movedBytes
			}
		}
	}
	return ends
}

// countMovedBytes returns the chunk bytes that a gateway has received or, at the source, sent.
func countMovedBytes(c *counters) (byteCount int64) {
	for _, link := range c.GetLinks() {
		byteCount += link.GetDeliveredBytes()
	}
	if c.GetReceivedBytes() > 0 {
		return c.GetReceivedBytes()
	}
	return byteCount
}

func (r *run) printPhases(output io.Writer, machinesByRole map[string][]*machine) {
	fmt.Fprint(output, "\n| Region | Phase | Machines | Half, s | 90%, s | Last, s | The last one |\n",
		"|---|---|---|---|---|---|---|\n")
	for _, role := range slices.Sorted(maps.Keys(machinesByRole)) {
		ends, lastMachines := map[string][]float64{}, map[string]*machine{}
		for _, m := range machinesByRole[role] {
			for phase, end := range r.findPhaseEnds(m) {
				if ends[phase] = append(ends[phase], end); end == slices.Max(ends[phase]) {
					lastMachines[phase] = m
				}
			}
		}
		for _, phase := range slices.Sorted(maps.Keys(ends)) {
			last := r.measureUsage(lastMachines[phase], r.end)
			fmt.Fprintf(output, "| %s | %s | %d | %.1f | %.1f | %.1f | %s: %.1f GB, %.1f CPU-s/GB, %.0f%% stolen |\n",
				role, phase, len(ends[phase]), getQuantile(ends[phase], 0.5), getQuantile(ends[phase], 0.9),
				getQuantile(ends[phase], 1), lastMachines[phase].archivePath, last["GB"], last["CPU-s/GB"], last["stolen %"])
		}
	}
}

func (r *run) printRequests(output io.Writer) {
	fmt.Fprint(output, "\n| Store request | Count | Median, ms | p99, ms |\n|---|---|---|---|\n")
	for _, kind := range slices.Sorted(maps.Keys(r.requestCounts)) {
		histogram, total := r.requestCounts[kind], 0
		for _, count := range histogram {
			total += count
		}
		var median, p99, fasterCount int
		for _, milliseconds := range slices.Sorted(maps.Keys(histogram)) {
			if fasterCount <= total/2 {
				median = milliseconds
			}
			if fasterCount <= total*99/100 {
				p99 = milliseconds
			}
			fasterCount += histogram[milliseconds]
		}
		fmt.Fprintf(output, "| %s | %d | %d | %d |\n", kind, total, median, p99)
	}
}
