package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/render"
)

type spendDocument struct {
	TotalUSD float64     `json:"total_usd"`
	Rows     []*spendRow `json:"rows"`
	total    units.Money
}

type spendRow struct {
	Month    string            `json:"month"`
	Labels   map[string]string `json:"labels"`
	JobCount int               `json:"job_count"`
	SpentUSD float64           `json:"spent_usd"`
	spent    units.Money
}

func newClusterSpendCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "spend",
		Short:   "Sum the spend of the last 13 months by UTC month and label",
		Example: "  hopcopy cluster spend\n  hopcopy cluster spend --month 2027-01 --by partner --json",
		Args:    cobra.NoArgs,
	}
	labels := addLabelFlag(command, labelFilterUsage)
	groupNames := command.Flags().StringSlice("by", nil, "group by only these label `names` (default: all labels)")
	month := command.Flags().String("month", "", "report only the month `YYYY-MM`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := time.Parse(hopcopyv1.MonthLayout, *month); *month != "" && err != nil {
			return wrapExitCode(exitUsage, fmt.Errorf("--month is %q, expected YYYY-MM", *month))
		}
		jobs, probes, err := options.fetchJobs(command, labels)
		if err != nil {
			return err
		}
		document := sumSpend(append(jobs, probes...), *month, *groupNames)
		return options.printResult(command, document, func(output io.Writer) {
			fmt.Fprintln(output, "MONTH\tJOBS\tSPENT\tLABELS")
			for _, row := range document.Rows {
				fmt.Fprintf(output, "%s\t%d\t%v\t%s\n", row.Month, row.JobCount, row.spent, render.FormatLabels(row.Labels))
			}
			fmt.Fprintf(output, "Total\t\t%v\n", document.total)
		})
	}
	return command
}

// sumSpend covers all months if selectedMonth is empty, and groups by all labels if groupNames is.
func sumSpend(jobs []*hopcopyv1.Job, selectedMonth string, groupNames []string) spendDocument {
	document := spendDocument{Rows: []*spendRow{}}
	rowsByKey := map[string]*spendRow{}
	for _, job := range jobs {
		labels := maps.Collect(maps.All(job.GetSpec().GetLabels()))
		maps.DeleteFunc(labels, func(name, _ string) bool {
			return len(groupNames) > 0 && !slices.Contains(groupNames, name)
		})
		for month, spent := range job.GetMonthlySpentNanodollars() {
			if selectedMonth != "" && month != selectedMonth {
				continue
			}
			key := fmt.Sprintf("%s %q", month, labels)
			row := cmp.Or(rowsByKey[key], &spendRow{Month: month, Labels: labels})
			rowsByKey[key] = row
			row.JobCount++
			row.spent += units.Money(spent)
			row.SpentUSD = row.spent.USD()
			document.total += units.Money(spent)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(rowsByKey)) {
		document.Rows = append(document.Rows, rowsByKey[key])
	}
	document.TotalUSD = document.total.USD()
	return document
}
