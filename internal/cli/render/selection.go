package render

import (
	"fmt"
	"io"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

type selectionDocument struct {
	Directories    []string       `json:"directories,omitempty"`
	Rules          []ruleDocument `json:"rules,omitempty"`
	ObjectsChecked int64          `json:"objects_checked,omitempty"`
}

type ruleDocument struct {
	Rule           string `json:"rule"`
	ObjectsMatched int64  `json:"objects_matched"`
}

func buildSelectionDocument(job *hopcopyv1.Job) *selectionDocument {
	selected := job.GetSpec().GetSelection()
	counts := job.GetSelectionReport()
	document := &selectionDocument{Directories: selected.GetDirectories(), ObjectsChecked: counts.GetObjectsChecked()}
	addRule := func(flag string, matchCounts []int64, index int) {
		if index < len(matchCounts) {
			document.Rules = append(document.Rules, ruleDocument{flag, matchCounts[index]})
		}
	}
	for index, rule := range selected.GetRules() {
		addRule(selection.FormatRule(rule), counts.GetRuleMatchCounts(), index)
	}
	for index, glob := range selected.GetPublishLast() {
		addRule(selection.FormatPublishLast(glob), counts.GetPublishLastMatchCounts(), index)
	}
	return document
}

func printSelectionReport(output io.Writer, job *hopcopyv1.Job) {
	document := buildSelectionDocument(job)
	const maxShownCount = 3
	if directories := document.Directories; len(directories) > maxShownCount {
		fmt.Fprintf(output, "Directories\t%s and %d more\n",
			report.EscapeText(strings.Join(directories[:maxShownCount], ", ")), len(directories)-maxShownCount)
	} else if len(directories) > 0 {
		fmt.Fprintf(output, "Directories\t%s\n", report.EscapeText(strings.Join(directories, ", ")))
	}
	for _, rule := range document.Rules {
		fmt.Fprintf(output, "Rule\t%s matched %s\n", report.EscapeText(rule.Rule), FormatObjectCount(rule.ObjectsMatched))
	}
	if document.ObjectsChecked > 0 {
		fmt.Fprintf(output, "Checksums\t%d of %d objects checked against the list\n",
			document.ObjectsChecked, job.GetObjectsTotal())
	}
}
