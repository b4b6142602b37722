package render

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

// deliveryDocument holds the fields of a destination that describe what it does not get.
type deliveryDocument struct {
	Filter                 []string       `json:"filter,omitempty"`
	FilterRules            []ruleDocument `json:"filter_rules,omitempty"`
	ObjectsExisting        int64          `json:"objects_existing,omitempty"`
	ObjectsReplaced        int64          `json:"objects_replaced"`
	ObjectsNew             int64          `json:"objects_new"`
	ObjectsOmitted         int64          `json:"objects_omitted,omitempty"`
	BytesOmitted           int64          `json:"bytes_omitted,omitempty"`
	ObjectsDeferred        int64          `json:"objects_deferred,omitempty"`
	ObjectsRemovedAtSource int64          `json:"objects_removed_at_source,omitempty"`
	RemovedAtSource        []report.Key   `json:"removed_at_source,omitempty"`
	// Counts has the figures of the job's report. ObjectsRemovedAtSource is the sum of two of them.
	Counts map[report.Status]int64 `json:"counts,omitempty"`
	// HasInexactCounts means that only the job's report has the exact figures, or that mayHaveAdoptedOwnWrites holds.
	HasInexactCounts bool `json:"has_inexact_counts,omitempty"`
	// Kept counts, by reason, the copies that --delete has not deleted.
	Kept map[string]int64 `json:"kept,omitempty"`
	// KeptExcluded names the first copies that --delete-excluded cannot delete.
	KeptExcluded []keptCopyDocument `json:"kept_excluded,omitempty"`
}

type keptCopyDocument struct {
	report.Key
	Cause string `json:"cause"`
}

func buildDeliveryDocument(job *hopcopyv1.Job, destinationIndex int) deliveryDocument {
	omissions := job.GetDestinations()[destinationIndex].GetOmissions()
	document := deliveryDocument{
		ObjectsOmitted: omissions.GetObjectsOmitted(), BytesOmitted: omissions.GetBytesOmitted(),
		ObjectsDeferred: omissions.GetObjectsDeferred(), ObjectsRemovedAtSource: omissions.GetObjectsRemovedAtSource(),
	}
	if counts := job.GetDestinations()[destinationIndex].GetCounts(); counts != nil {
		document.Counts, document.Kept = report.ListStatusCounts(counts), counts.GetKept()
		for _, kept := range counts.GetKeptExcludedKeys() {
			document.KeptExcluded = append(document.KeptExcluded, keptCopyDocument{report.NewKey(string(kept.Key)), kept.Cause})
		}
		document.HasInexactCounts = job.GetDestinations()[destinationIndex].GetHasInexactCounts() ||
			mayHaveAdoptedOwnWrites(job, counts)
	}
	document.ObjectsExisting = omissions.GetObjectsExisting()
	document.ObjectsReplaced = omissions.GetObjectsToReplace()
	if document.Counts == nil && !job.GetSpec().GetSelection().GetExisting().KeepsExisting() {
		document.ObjectsReplaced = document.ObjectsExisting
	}
	document.ObjectsNew = max(0, job.GetDestinations()[destinationIndex].GetObjectsNeeded()-document.ObjectsReplaced)
	if written := job.GetDestinations()[destinationIndex].GetWritten(); written != nil {
		document.ObjectsReplaced, document.ObjectsNew = written.GetObjectsReplaced(), written.GetObjectsNew()
	}
	matchCounts := getFilterMatchCounts(job, destinationIndex)
	for index, rule := range job.GetSpec().GetDestinations()[destinationIndex].GetRules() {
		sign := "+ "
		if rule.GetExclude() {
			sign = "- "
		}
		document.Filter = append(document.Filter, sign+rule.GetGlob())
		if index < len(matchCounts) {
			document.FilterRules = append(document.FilterRules, ruleDocument{sign + rule.GetGlob(), matchCounts[index]})
		}
	}
	for _, key := range omissions.GetRemovedKeys() {
		document.RemovedAtSource = append(document.RemovedAtSource, report.NewKey(string(key)))
	}
	return document
}

// mayHaveAdoptedOwnWrites reports whether a repeated listing may have found writes of the job that had no receipt yet.
// Nothing records whether those were new or replaced an object, so they count as adopted.
func mayHaveAdoptedOwnWrites(job *hopcopyv1.Job, counts *hopcopyv1.ObjectCounts) bool {
	return job.GetPass() > 1 && counts.GetAdopted() > 0
}

// getFilterMatchCounts returns the rule match counts from the first rule of a destination on.
func getFilterMatchCounts(job *hopcopyv1.Job, destinationIndex int) []int64 {
	offset := len(job.GetSpec().GetSelection().GetRules())
	for _, destination := range job.GetSpec().GetDestinations()[:destinationIndex] {
		offset += len(destination.GetRules())
	}
	counts := job.GetSelectionReport().GetRuleMatchCounts()
	return counts[min(offset, len(counts)):]
}

func printDeliveryDetails(output io.Writer, job *hopcopyv1.Job, destinationIndex int) {
	document := buildDeliveryDocument(job, destinationIndex)
	for _, rule := range document.FilterRules {
		fmt.Fprintf(output, "  Filter\t%s matched %s\n", report.EscapeText(rule.Rule), FormatObjectCount(rule.ObjectsMatched))
	}
	if len(document.Filter) > len(document.FilterRules) {
		fmt.Fprintf(output, "  Filter\t%s\n", report.EscapeText(strings.Join(document.Filter, ", ")))
	}
	if document.ObjectsOmitted > 0 {
		fmt.Fprintf(output, "  Omitted\t%s (%v) that only other destinations get\n",
			FormatObjectCount(document.ObjectsOmitted), units.Bytes(document.BytesOmitted))
	}
	if document.ObjectsExisting > 0 {
		fmt.Fprintf(output, "  Existing\t%d objects have other content; %d replaced, %d new\n",
			document.ObjectsExisting, document.ObjectsReplaced, document.ObjectsNew)
	}
	if document.ObjectsDeferred > 0 {
		fmt.Fprintf(output,
			"  Deferred\t%d objects wait for --min-age or their directory, or are skipped as existing or archived\n",
			document.ObjectsDeferred)
	}
	if failedCount := document.Counts[report.StatusFailed]; failedCount > 0 {
		fmt.Fprintf(output, "  Failed\t%s\n", FormatObjectCount(failedCount))
	}
	counts := job.GetDestinations()[destinationIndex].GetCounts()
	if document.ObjectsRemovedAtSource > 0 {
		printRemovedObjects(output, job, &document, counts.GetDeleted()-counts.GetDeletedExcluded())
	}
	if job.GetSpec().GetSelection().GetDeleteExcluded() {
		printExcludedObjects(output, job, counts)
	}
	if mayHaveAdoptedOwnWrites(job, counts) {
		fmt.Fprintf(output, "  Adopted\t%s, which may include the job's own writes from before it listed again\n",
			FormatObjectCount(counts.GetAdopted()))
	}
	if job.GetDestinations()[destinationIndex].GetHasInexactCounts() {
		fmt.Fprintf(output, "  Counts	may omit interrupted work; 'hopcopy job report %s' lists each key\n", job.GetId())
	}
}

func printExcludedObjects(output io.Writer, job *hopcopyv1.Job, counts *hopcopyv1.ObjectCounts) {
	fmt.Fprintf(output, "  Excluded\t%d copies deleted", counts.GetDeletedExcluded())
	if pendingCount := counts.GetExcluded() - counts.GetKeptExcluded(); pendingCount > 0 {
		fmt.Fprintf(output, ", %d to delete unless they are modified", pendingCount)
	}
	fmt.Fprintf(output, ", %d kept\n", counts.GetKeptExcluded())
	for _, kept := range counts.GetKeptExcludedKeys() {
		fmt.Fprintf(output, "\t%q: %s\n", kept.GetKey(), report.EscapeText(kept.GetCause()))
	}
	if otherCount := counts.GetKeptExcluded() - int64(len(counts.GetKeptExcludedKeys())); otherCount > 0 {
		fmt.Fprintf(output, "\t%d more; 'hopcopy job report %s' lists all\n", otherCount, job.GetId())
	}
}

func printRemovedObjects(output io.Writer, job *hopcopyv1.Job, document *deliveryDocument, deletedCount int64) {
	deletesRemoved := job.GetSpec().GetSelection().GetDeleteRemoved()
	var treatment string
	if !deletesRemoved {
		treatment = "; they stay unless a job has --delete"
	}
	fmt.Fprintf(output, "  Removed\tthe source no longer has %d delivered objects%s\n",
		document.ObjectsRemovedAtSource, treatment)
	for _, key := range document.RemovedAtSource {
		fmt.Fprintf(output, "\t%q\n", key.Text)
	}
	if otherCount := document.ObjectsRemovedAtSource - int64(len(document.RemovedAtSource)); otherCount > 0 {
		fmt.Fprintf(output, "\t%d more; 'hopcopy job report %s' lists all\n", otherCount, job.GetId())
	}
	if !deletesRemoved || document.Counts == nil {
		return
	}
	fmt.Fprintf(output, "  Deleted\t%d of them\n", deletedCount)
	pendingCount := document.Counts[report.StatusRemovedAtSource]
	for _, reason := range slices.Sorted(maps.Keys(document.Kept)) {
		fmt.Fprintf(output, "  Kept\t%d of them: %s\n", document.Kept[reason], report.EscapeText(reason))
		pendingCount -= document.Kept[reason]
	}
	if pendingCount > 0 && (job.GetState() != hopcopyv1.JobState_JOB_STATE_DONE || job.GetSpec().GetDryRun()) {
		fmt.Fprintf(output, "  To delete\t%d of them, unless they are modified\n", pendingCount)
	}
}
