package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// The first five shares are of a machine's cores. The waits are shares of the time for which its gateways ran.
var usageColumns = []string{
	"hopcopy %", "bucket server %", "kernel and other %", "disk %", "stolen %",
	"waits for link %", "credit %", "store %", "CPU %", "money %", "in-flight limit %",
	"GB", "CPU-s/GB", "peak MB", "descriptors",
}

// measureUsage returns the values of usageColumns for m, from the job's start until end.
func (r *run) measureUsage(m *machine, end time.Time) map[string]float64 {
	samples := slices.DeleteFunc(slices.Clone(m.samples), func(s sample) bool {
		return s.Time.Before(r.start) || s.Time.After(end)
	})
	usage := map[string]float64{}
	if len(samples) < 2 {
		return usage
	}
	first, last := samples[0], samples[len(samples)-1]
	percentPerSecond := 100 / last.Time.Sub(first.Time).Seconds() / float64(last.CoreCount)
	otherPercent := 100 - (last.Idle-first.Idle)*percentPerSecond
	for column, seconds := range map[string]float64{
		"hopcopy %": last.Hopcopy - first.Hopcopy, "bucket server %": last.Bucket - first.Bucket,
		"disk %": last.DiskWait - first.DiskWait, "stolen %": last.Stolen - first.Stolen,
	} {
		usage[column] = seconds * percentPerSecond
		otherPercent -= usage[column]
	}
	usage["kernel and other %"] = otherPercent
	for _, s := range samples {
		usage["peak MB"] = max(usage["peak MB"], float64(s.ResidentBytes)/1e6)
		usage["descriptors"] = max(usage["descriptors"], float64(s.DescriptorCount))
	}
	addGatewayUsage(usage, m.traces, end)
	if usage["GB"] > 0 {
		usage["CPU-s/GB"] = (last.Hopcopy - first.Hopcopy) / usage["GB"]
	}
	return usage
}

func addGatewayUsage(usage map[string]float64, traces [][]traceLine, end time.Time) {
	var uptimeNanos int64
	waitNanos := map[string]int64{}
	for _, trace := range traces {
		latest := &counters{}
		for _, line := range trace {
			if line.Counters != nil && !line.Time.After(end) {
				latest = line.Counters
			}
		}
		times := latest.GetWaitTimes()
		waitNanos["waits for link %"] += times.GetLinkNanos()
		waitNanos["credit %"] += times.GetCreditNanos()
		waitNanos["store %"] += times.GetStoreNanos()
		waitNanos["CPU %"] += times.GetCpuNanos()
		waitNanos["money %"] += times.GetMoneyNanos()
		waitNanos["in-flight limit %"] += times.GetInFlightNanos()
		uptimeNanos += latest.GetUptimeNanos()
		usage["GB"] += float64(countMovedBytes(latest)) / 1e9
	}
	for column, nanos := range waitNanos {
		usage[column] = 100 * float64(nanos) / float64(max(uptimeNanos, 1))
	}
}

// printUsage covers the time until 90% of the gateways had moved their last chunk.
func (r *run) printUsage(output io.Writer, machinesByRole map[string][]*machine) {
	var ends []float64
	for _, m := range r.machines {
		if end, hasMoved := r.findPhaseEnds(m)["last chunk"]; hasMoved {
			ends = append(ends, end)
		}
	}
	end := r.end
	if len(ends) > 0 {
		end = r.start.Add(units.ConvertSeconds(getQuantile(ends, 0.9)))
	}
	fmt.Fprintf(output, "\nUntil %.0f s, as median (least-most) of the machines:\n\n| Role | %s |\n%s|\n",
		r.convertToElapsed(end), strings.Join(usageColumns, " | "), strings.Repeat("|---", len(usageColumns)+1))
	for _, role := range slices.Sorted(maps.Keys(machinesByRole)) {
		values := map[string][]float64{}
		for _, m := range machinesByRole[role] {
			usage := r.measureUsage(m, end)
			for _, column := range usageColumns {
				values[column] = append(values[column], usage[column])
			}
		}
		fmt.Fprintf(output, "| %s |", role)
		for _, column := range usageColumns {
			all, precision := values[column], 0
			if strings.Contains(column, "GB") {
				precision = 1
			}
			fmt.Fprintf(output, " %.*f (%.*f-%.*f) |",
				precision, getQuantile(all, 0.5), precision, slices.Min(all), precision, slices.Max(all))
		}
		fmt.Fprintln(output)
	}
}
