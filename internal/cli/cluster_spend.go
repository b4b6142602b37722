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
	// Shares divides the same total by month and destination.
	Shares []*shareRow `json:"destinations"`
	total  units.Money
}

// A shareRow is the spend for one partner, or for one location without a partner's name.
type shareRow struct {
	Month   string  `json:"month"`
	Partner string  `json:"partner,omitempty"`
	Region  string  `json:"region,omitempty"`
	URL     string  `json:"url,omitempty"`
	CostUSD float64 `json:"cost_usd"`
	cost    units.Money
}

// A shareTable sums shares by the other fields of their rows.
type shareTable map[shareRow]units.Money

// addSpend attributes a verification to the copy that it has checked.
func (t shareTable) addSpend(job *hopcopyv1.Job, month string, spent int64) {
	locations, shares := job.GetSpec().GetDestinations(), job.DivideCost(spent)
	if len(locations) == 0 {
		locations, shares = []*hopcopyv1.Location{job.GetSpec().GetSource()}, []int64{spent}
	}
	for index, location := range locations {
		row := shareRow{Month: month, Partner: location.GetPartner()}
		if row.Partner == "" {
			row.Region, row.URL = location.GetRegion(), location.GetUrl()
		}
		t[row] += units.Money(shares[index])
	}
}

func (t shareTable) listRows() []*shareRow {
	rows := []*shareRow{}
	for row, cost := range t {
		row.cost, row.CostUSD = cost, cost.USD()
		rows = append(rows, &row)
	}
	slices.SortFunc(rows, func(a, b *shareRow) int {
		return slices.Compare([]string{a.Month, a.Partner, a.Region, a.URL}, []string{b.Month, b.Partner, b.Region, b.URL})
	})
	return rows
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
		Short:   "Sum the spend of the last 13 months by UTC month, label and partner",
		Example: "  hopcopy cluster spend\n  hopcopy cluster spend --month 2027-01 --by project --json",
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
			fmt.Fprintln(output, "\nMONTH\tSHARE\tDESTINATION")
			for _, row := range document.Shares {
				name := cmp.Or(row.Partner, render.FormatLocation(&hopcopyv1.Location{Region: row.Region, Url: row.URL}))
				fmt.Fprintf(output, "%s\t%v\t%s\n", row.Month, row.cost, name)
			}
		})
	}
	return command
}

// sumSpend covers all months if selectedMonth is empty, and groups by all labels if groupNames is.
func sumSpend(jobs []*hopcopyv1.Job, selectedMonth string, groupNames []string) spendDocument {
	document := spendDocument{Rows: []*spendRow{}}
	rowsByKey, shares := map[string]*spendRow{}, shareTable{}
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
			shares.addSpend(job, month, spent)
			row.JobCount++
			row.spent += units.Money(spent)
			row.SpentUSD = row.spent.USD()
			document.total += units.Money(spent)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(rowsByKey)) {
		document.Rows = append(document.Rows, rowsByKey[key])
	}
	document.Shares, document.TotalUSD = shares.listRows(), document.total.USD()
	return document
}
