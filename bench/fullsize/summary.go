package main

import (
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
)

// maxFloorCostRatio is the invoice, over the ideal's least cap, up to which a floor counts as met cheaply.
const maxFloorCostRatio = 1.005

// summary describes several runs.
type summary struct {
	MedianEfficiency          float64 `json:"median_efficiency"`
	FifthPercentileEfficiency float64 `json:"fifth_percentile_efficiency"`
	WorstEfficiency           float64 `json:"worst_efficiency"`
	PauseCount                int     `json:"pause_count"`
	UnfinishedCount           int     `json:"unfinished_count"`
	// Forfeits and invoices are fractions of the cap.
	MedianForfeit float64 `json:"median_forfeit"`
	MaxForfeit    float64 `json:"max_forfeit"`
	MedianInvoice float64 `json:"median_invoice"`
	MaxInvoice    float64 `json:"max_invoice"`
	// MetCheaplyCount is the part of MetFloorCount within maxFloorCostRatio.
	MetFloorCount    int       `json:"met_floor_count"`
	MetCheaplyCount  int       `json:"met_cheaply_count"`
	MedianRunSeconds float64   `json:"median_run_seconds"`
	Runs             []*report `json:"runs"`
}

// computeQuantile interpolates linearly between the sorted values.
func computeQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	position := fraction * float64(len(values)-1)
	index := int(position)
	return values[index] + (position-float64(index))*(values[min(index+1, len(values)-1)]-values[index])
}

func summarizeReports(reports []*report) summary {
	s := summary{Runs: reports}
	var efficiencies, forfeits, invoices, runTimes []float64
	for _, r := range reports {
		capUSD := max(r.CapUSD, 1e-9) // A run that could not start has no cap.
		efficiencies = append(efficiencies, r.Efficiency)
		forfeits = append(forfeits, r.ForfeitUSD/capUSD)
		invoices = append(invoices, r.InvoiceUSD/capUSD)
		runTimes = append(runTimes, r.RunSeconds)
		switch {
		case r.State == "paused":
			s.PauseCount++
		case r.Efficiency == 0:
			s.UnfinishedCount++
		case *capKind == floorOnly && r.Efficiency >= 1:
			s.MetFloorCount++
			if r.InvoiceUSD <= maxFloorCostRatio*capUSD {
				s.MetCheaplyCount++
			}
		}
	}
	s.MedianEfficiency = computeQuantile(efficiencies, 0.5)
	s.FifthPercentileEfficiency = computeQuantile(efficiencies, 0.05)
	s.WorstEfficiency = slices.Min(efficiencies)
	s.MedianForfeit = computeQuantile(forfeits, 0.5)
	s.MaxForfeit = slices.Max(forfeits)
	s.MedianInvoice = computeQuantile(invoices, 0.5)
	s.MaxInvoice = slices.Max(invoices)
	s.MedianRunSeconds = computeQuantile(runTimes, 0.5)
	return s
}

func printTable(s summary) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table,
		"seed\tstate\tefficiency\t| ideal s\tquoted\telapsed\ttransfer\tboot\tlisting\tstalls\tfaults\ttail\tcheck\t"+
			"| cap $\tegress\tVMs\tidle\tresends\tcontrol\tforfeits\tunspent\t| VMs\tdeaths\tplans\twrites/s\trun s\t")
	for _, r := range s.Runs {
		fmt.Fprintf(table, "%d\t%s\t%.1f%%\t", r.Seed, r.State, 100*r.Efficiency)
		for _, value := range []float64{
			r.IdealSeconds, r.QuotedSeconds, r.ElapsedSeconds,
			r.Transfer, r.Boot, r.Listing, r.Stalls, r.Faults, r.Tail, r.Check,
			r.CapUSD, r.EgressUSD, r.VMUSD,
		} {
			fmt.Fprintf(table, "%.0f\t", value)
		}
		for _, value := range []float64{r.IdleVMUSD, r.ResendUSD, r.ControlUSD, r.ForfeitUSD, r.UnspentUSD} {
			fmt.Fprintf(table, "%.2f\t", value)
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%.0f\t%.1f\t\n", r.VMCount, r.DeathCount, r.PlanCount, r.WritesPerSecond,
			r.RunSeconds)
	}
	for _, r := range s.Runs {
		if r.State != "done" || r.Reason != "" {
			fmt.Fprintf(table, "seed %d is %s after %.0f s and %.0f GB: %s\n", r.Seed, r.State, r.ElapsedSeconds,
				r.SentGB, r.Reason)
		}
	}
	fmt.Fprintf(table, "Efficiency: median %.1f%%, 5th percentile %.1f%%, worst %.1f%%\n",
		100*s.MedianEfficiency, 100*s.FifthPercentileEfficiency, 100*s.WorstEfficiency)
	fmt.Fprintf(table, "Runs: %d, of which %d paused and %d otherwise unfinished; median run time %.1f s\n",
		len(s.Runs), s.PauseCount, s.UnfinishedCount, s.MedianRunSeconds)
	fmt.Fprintf(table, "Of the cap: forfeits median %.3f%%, highest %.3f%%; invoice median %.3f%%, highest %.3f%%\n",
		100*s.MedianForfeit, 100*s.MaxForfeit, 100*s.MedianInvoice, 100*s.MaxInvoice)
	if *capKind == floorOnly {
		fmt.Fprintf(table, "Floor: met in %d, and in %d for at most %v times the ideal's least cap\n",
			s.MetFloorCount, s.MetCheaplyCount, maxFloorCostRatio)
	}
	return table.Flush()
}
