// Package render formats jobs, plans and bills as text and as JSON documents.
package render

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

// FormatObjectCount returns text such as "1 object" or "2 objects".
func FormatObjectCount(count int64) string {
	return fmt.Sprint(count, " ", english.PluralWord(int(count), "object", ""))
}

// FormatSpend returns text such as "$1.00 of $2.00".
func FormatSpend(job *hopcopyv1.Job) string {
	if job.GetMaxCostNanodollars() == 0 && job.GetBill() == nil { // The view of one partner has neither.
		return units.Money(job.GetSpentNanodollars()).String()
	}
	return fmt.Sprintf("%v of %v", units.Money(job.GetSpentNanodollars()), units.Money(job.GetMaxCostNanodollars()))
}

// FormatLocation returns REGION=URL, escaped for a terminal.
func FormatLocation(location *hopcopyv1.Location) string {
	text := location.GetRegion() + "=" + location.GetUrl()
	if location.GetPartner() != "" {
		text = location.GetPartner() + " (" + text + ")"
	}
	return report.EscapeText(text)
}

// FormatLabels returns NAME=VALUE pairs in name order.
func FormatLabels(labels map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, name+"="+labels[name])
	}
	return report.EscapeText(strings.Join(pairs, ","))
}

// FormatSeconds rounds to 10 ms below a minute, and otherwise to a second.
func FormatSeconds(seconds float64) string {
	duration := units.ConvertSeconds(seconds)
	if duration < time.Minute {
		return duration.Round(10 * time.Millisecond).String()
	}
	return duration.Round(time.Second).String()
}

func formatRemainingTime(seconds *float64) string {
	if seconds == nil {
		return "unknown"
	}
	return units.ConvertSeconds(*seconds).Round(time.Second).String()
}

func formatLocalTime(instant time.Time) string { return instant.Local().Format("2006-01-02 15:04 MST") }
