package render

import (
	"cmp"
	"fmt"
	"io"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

// JobDocument is the JSON form of a job.
type JobDocument struct {
	ID               string                `json:"id"`
	State            string                `json:"state"`
	Reason           string                `json:"reason"`
	DryRun           bool                  `json:"dry_run,omitempty"`
	NextStep         string                `json:"next_step,omitempty"`
	Wait             *waitDocument         `json:"waiting,omitempty"`
	SubmitTime       time.Time             `json:"submit_time"`
	Source           string                `json:"source"`
	Labels           map[string]string     `json:"labels,omitempty"`
	IsArchived       bool                  `json:"archived,omitempty"`
	MaxCostUSD       float64               `json:"max_cost_usd"`
	SpentUSD         float64               `json:"spent_usd"`
	CommittedUSD     float64               `json:"committed_usd"`
	RequiredCostUSD  float64               `json:"required_cost_usd"`
	IsCostPartial    bool                  `json:"required_cost_is_partial,omitempty"`
	HasUncompared    bool                  `json:"has_uncompared_copies,omitempty"`
	ElapsedSeconds   float64               `json:"elapsed_seconds"`
	ObjectsTotal     int64                 `json:"objects_total"`
	ObjectsFailed    int64                 `json:"objects_failed"`
	ObjectsUnchecked int64                 `json:"objects_without_provider_checksum"`
	BytesTotal       int64                 `json:"bytes_total"`
	BytesResent      int64                 `json:"bytes_resent"`
	Plan             *planDocument         `json:"plan"`
	AdmittedPlan     *planDocument         `json:"admitted_plan"`
	Destinations     []destinationDocument `json:"destinations"`
	Failures         []failureDocument     `json:"failures,omitempty"`
	Warnings         []string              `json:"warnings,omitempty"`
	Events           []eventDocument       `json:"events,omitempty"`
	Archives         *archivesDocument     `json:"archives,omitempty"`
	Content          *contentDocument      `json:"content_sample,omitempty"`
	Verification     *verificationDocument `json:"verification,omitempty"`
	*selectionDocument
	*diagnosisDocument
	// A refused job also has the fields of a refusal.
	*RefusalDocument
}

type destinationDocument struct {
	Partner          string   `json:"partner,omitempty"`
	Region           string   `json:"region"`
	ObjectsVerified  int64    `json:"objects_verified"`
	BytesVerified    int64    `json:"bytes_verified"`
	BytesDelivered   int64    `json:"bytes_delivered"`
	ObjectsNeeded    int64    `json:"objects_needed"`
	BytesNeeded      int64    `json:"bytes_needed"`
	ObjectsReused    int64    `json:"objects_reused"`
	BytesReused      int64    `json:"bytes_reused"`
	URL              string   `json:"url"`
	ThroughputGbps   float64  `json:"throughput_gbps"`
	RemainingSeconds *float64 `json:"remaining_seconds,omitempty"`
	IsComplete       bool     `json:"is_complete"`
	IsMarkerWithheld bool     `json:"is_marker_withheld,omitempty"`
	Separation       string   `json:"separation,omitempty"`
	CostUSD          float64  `json:"cost_usd"`
	deliveryDocument
}

type verificationDocument struct {
	ObjectsChecked int64 `json:"objects_checked"`
	BytesChecked   int64 `json:"bytes_checked"`
}

type failureDocument struct {
	report.Key
	Cause string `json:"cause"`
}

type eventDocument struct {
	Time    time.Time `json:"time"`
	Kind    string    `json:"kind"`
	Message string    `json:"message"`
	Client  string    `json:"client,omitempty"`
}

// BuildJobDocument converts job.
func BuildJobDocument(job *hopcopyv1.Job) JobDocument {
	document := JobDocument{
		ID:              job.GetId(),
		State:           job.GetState().Name(),
		Reason:          job.GetReason(),
		DryRun:          job.GetSpec().GetDryRun(),
		NextStep:        job.GetNextStep(),
		Wait:            buildWaitDocument(job.GetWait()),
		SubmitTime:      job.GetSubmitTime().AsTime(),
		Source:          job.GetSpec().GetSource().GetUrl(),
		Labels:          job.GetSpec().GetLabels(),
		IsArchived:      job.GetIsArchived(),
		MaxCostUSD:      units.Money(job.GetMaxCostNanodollars()).USD(),
		SpentUSD:        units.Money(job.GetSpentNanodollars()).USD(),
		CommittedUSD:    units.Money(job.GetCommittedNanodollars()).USD(),
		RequiredCostUSD: units.Money(job.GetRequiredCostNanodollars()).USD(),
		IsCostPartial: job.GetIsRequiredCostPartial() ||
			job.GetHasUncomparedCopies() && job.GetRequiredCostNanodollars() > 0,
		HasUncompared:    job.GetHasUncomparedCopies(),
		ElapsedSeconds:   job.GetElapsedSeconds(),
		ObjectsTotal:     job.GetObjectsTotal(),
		ObjectsFailed:    job.GetObjectsFailed(),
		ObjectsUnchecked: job.GetObjectsWithoutProviderChecksum(),
		BytesTotal:       job.GetBytesTotal(),
		BytesResent:      job.GetBytesResent(),
		Warnings:         job.GetWarnings(),
		Plan:             buildPlanDocument(job.GetPlan()),
		AdmittedPlan:     buildPlanDocument(job.GetAdmittedPlan()),
	}
	if progress := job.GetVerification(); progress != nil {
		document.Verification = &verificationDocument{progress.GetObjectsChecked(), progress.GetBytesChecked()}
	}
	document.Archives = buildArchivesDocument(job)
	document.Content = buildContentDocument(job.GetContentSample())
	document.diagnosisDocument = buildDiagnosisDocument(job.GetDiagnosis())
	document.selectionDocument = buildSelectionDocument(job)
	if job.GetState() == hopcopyv1.JobState_JOB_STATE_REFUSED {
		document.RefusalDocument = &RefusalDocument{
			MinCostUSD: document.RequiredCostUSD, MaxThroughputGbps: job.GetMaxThroughputGbps(),
		}
	}
	shares := job.DivideCost(job.GetSpentNanodollars())
	for index := range job.GetDestinations() {
		document.Destinations = append(document.Destinations, buildDestinationDocument(job, index))
		document.Destinations[index].CostUSD = units.Money(shares[index]).USD()
	}
	for _, failure := range job.GetFailures() {
		document.Failures = append(document.Failures,
			failureDocument{Key: report.NewKey(string(failure.GetKey())), Cause: failure.GetCause()})
	}
	for _, event := range job.GetEvents() {
		document.Events = append(document.Events,
			eventDocument{event.GetTime().AsTime(), event.GetKind(), event.GetMessage(), event.GetClient()})
	}
	return document
}

func buildDestinationDocument(job *hopcopyv1.Job, index int) destinationDocument {
	progress := job.GetDestinations()[index]
	return destinationDocument{
		Partner:          progress.GetPartner(),
		Region:           progress.GetRegion(),
		ObjectsVerified:  progress.GetObjectsVerified(),
		BytesVerified:    progress.GetBytesVerified(),
		BytesDelivered:   progress.GetBytesDelivered(),
		ObjectsNeeded:    progress.GetObjectsNeeded(),
		BytesNeeded:      progress.GetBytesNeeded(),
		ObjectsReused:    progress.GetObjectsReused(),
		BytesReused:      progress.GetBytesReused(),
		URL:              job.GetSpec().GetDestinations()[index].GetUrl(),
		ThroughputGbps:   progress.GetThroughputGbps(),
		RemainingSeconds: progress.RemainingSeconds,
		IsComplete:       progress.GetIsComplete(),
		IsMarkerWithheld: progress.GetIsMarkerWithheld(),
		Separation:       progress.GetSeparation(),

		deliveryDocument: buildDeliveryDocument(job, index),
	}
}

// PrintJobSummary prints a job's state, progress and spend.
func PrintJobSummary(output io.Writer, job *hopcopyv1.Job) {
	fmt.Fprintf(output, "Job\t%s\nState\t%s\n", job.GetId(), job.GetState().Name())
	if job.GetReason() != "" {
		fmt.Fprintf(output, "Reason\t%s\n", report.EscapeText(job.GetReason()))
	}
	fmt.Fprintf(output, "Source\t%s: %s, %v\n",
		FormatLocation(job.GetSpec().GetSource()), FormatObjectCount(job.GetObjectsTotal()), units.Bytes(job.GetBytesTotal()))
	if labels := job.GetSpec().GetLabels(); len(labels) > 0 {
		fmt.Fprintf(output, "Labels\t%s\n", FormatLabels(labels))
	}
	if progress := job.GetVerification(); progress != nil {
		fmt.Fprintf(output, "Checked\t%s, %v\n",
			FormatObjectCount(progress.GetObjectsChecked()), units.Bytes(progress.GetBytesChecked()))
	}
	printSelectionReport(output, job)
	printArchives(output, job)
	shares := job.DivideCost(job.GetSpentNanodollars())
	for index, progress := range job.GetDestinations() {
		fmt.Fprintf(output, "Destination\t%s: lacked %s (%v); %d verified (%v)\n",
			FormatLocation(job.GetSpec().GetDestinations()[index]),
			FormatObjectCount(progress.GetObjectsNeeded()), units.Bytes(progress.GetBytesNeeded()),
			progress.GetObjectsVerified(), units.Bytes(progress.GetBytesVerified()))
		if job.GetState().IsActive() {
			fmt.Fprintf(output, "  delivered\t%s\n", DescribeProgress(progress))
		}
		if reused := progress.GetBytesReused(); reused > 0 {
			fmt.Fprintf(
				output,
				"  reused\t%s (%v, %.1f%% of what it lacked) from other keys or a supplier, without sending them\n",
				FormatObjectCount(progress.GetObjectsReused()),
				units.Bytes(reused),
				100*float64(reused)/float64(progress.GetBytesNeeded()),
			)
		}
		printDeliveryDetails(output, job, index)
		if len(shares) > 1 {
			fmt.Fprintf(output, "  Share\t%v of the spend\n", units.Money(shares[index]))
		}
	}
	if job.GetHasUncomparedCopies() {
		fmt.Fprintln(output, "In place\tsome copies are not compared yet, and count as equal; any that differ cost more")
	}
	if plan := job.GetAdmittedPlan(); plan != nil && !job.GetSpec().GetDryRun() {
		fmt.Fprintf(output, "Quote\t%v at %v for %v\n", FormatSeconds(plan.GetDurationSeconds()),
			units.Gbps(plan.GetThroughputGbps()), sumPlanCost(plan))
	}
	fmt.Fprintf(output, "Elapsed\t%v\n", FormatSeconds(job.GetElapsedSeconds()))
	fmt.Fprintf(output, "Spent\t%s\n", FormatSpend(job))
	printDiagnosis(output, job)
	printWait(output, job.GetWait())
	if job.GetBytesResent() > 0 {
		fmt.Fprintf(output, "Resent\t%v\n", units.Bytes(job.GetBytesResent()))
	}
}

// PrintJobText prints the summary, warnings, failures and next step of a job.
func PrintJobText(output io.Writer, job *hopcopyv1.Job) {
	PrintJobSummary(output, job)
	if count := job.GetObjectsWithoutProviderChecksum(); count > 0 {
		fmt.Fprintf(output, "Source check\t%d sent objects had no checksum from their provider\n", count)
	}
	for _, warning := range job.GetWarnings() {
		fmt.Fprintf(output, "Warning\t%s\n", report.EscapeText(warning))
	}
	for _, failure := range job.GetFailures() {
		fmt.Fprintf(output, "Failed\t%q: %s\n", failure.GetKey(), report.EscapeText(failure.GetCause()))
	}
	if omittedCount := job.GetObjectsFailed() - int64(len(job.GetFailures())); omittedCount > 0 {
		fmt.Fprintf(output, "Failed\t%d more; 'hopcopy job report %s' lists all\n", omittedCount, job.GetId())
	}
	if job.GetNextStep() != "" {
		fmt.Fprintf(output, "Next\t%s\n", report.EscapeText(job.GetNextStep()))
	}
	if job.GetSpec().GetDryRun() {
		printContentSample(output, job)
	}
	if job.GetSpec().GetDryRun() && job.GetAdmittedPlan() != nil {
		printDryRunQuote(output, job)
	}
}

func printDryRunQuote(output io.Writer, job *hopcopyv1.Job) {
	plan := job.GetAdmittedPlan()
	fmt.Fprintln(output)
	PrintRoutes(output, plan)
	fmt.Fprintf(output, "\nThroughput\t%v\nTime\t%s\n",
		units.Gbps(plan.GetThroughputGbps()), FormatSeconds(plan.GetDurationSeconds()))
	listingCost := units.Money(job.GetSpentNanodollars())
	if job.GetHasUncomparedCopies() {
		listingCost = max(listingCost, units.Money(plan.GetPriorCostNanodollars())) // It includes a second listing.
	}
	fmt.Fprintf(output, "Cost\t%v, plus about %v to list and compare again\n",
		units.Money(plan.GetCostNanodollars()), listingCost)
	fmt.Fprintf(output, "Bottleneck\t%s\n\n'hopcopy job report %s --format csv' lists the objects to send as pending.\n",
		plan.GetBottleneck(), job.GetId())
	printSentences(output, plan.GetNotes())
}

// PrintJobTable prints one row for each job.
func PrintJobTable(output io.Writer, jobs []*hopcopyv1.Job) {
	fmt.Fprintln(output, "ID\tSTATE\tSIZE\tSPENT\tCAP\tSOURCE\tDESTINATIONS\tSUBMITTED\tLABELS")
	for _, job := range jobs {
		spec := job.GetSpec()
		state := job.GetState().Name()
		if spec.GetDryRun() {
			state += " (dry run)"
		} else if spec.GetVerification() != nil {
			state += " (verify)"
		}
		var destinations []string
		for _, destination := range spec.GetDestinations() {
			destinations = append(destinations, cmp.Or(destination.GetPartner(), FormatLocation(destination)))
		}
		fmt.Fprintf(output, "%s\t%s\t%v\t%v\t%v\t%s\t%s\t%s\t%s\n", job.GetId(), state, units.Bytes(job.GetBytesTotal()),
			units.Money(job.GetSpentNanodollars()), units.Money(job.GetMaxCostNanodollars()),
			FormatLocation(spec.GetSource()), abbreviateList(destinations, " "),
			formatLocalTime(job.GetSubmitTime().AsTime()), FormatLabels(spec.GetLabels()))
	}
}
