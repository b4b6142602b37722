// Command planner measures the quality and the solve time of the route planner.
package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "planner", Short: "Benchmark the route planner", SilenceUsage: true}
	root.AddCommand(newCasesCommand(), newRandomCommand(), newModelsCommand(), newTiersCommand(), newWeeklyCommand(),
		newPartnersCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// getQuantile returns the given quantile of values, which must not be empty.
func getQuantile(values []float64, quantile float64) float64 {
	return slices.Sorted(slices.Values(values))[min(len(values)-1, int(quantile*float64(len(values))))]
}

func formatDistribution(values []float64, factor float64, unit string) string {
	if len(values) == 0 {
		return "no values"
	}
	return fmt.Sprintf("median %.4g%s, p99 %.4g%s, max %.4g%s",
		factor*getQuantile(values, 0.5), unit, factor*getQuantile(values, 0.99), unit, factor*getQuantile(values, 1), unit)
}
