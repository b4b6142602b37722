package report

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// hiddenCause replaces the cause of a failure that names an unreported destination.
const hiddenCause = "the recorded cause concerns another destination"

// HideOtherDestinations returns job as if it had only the destinations at reportedIndexes, and had cost their shares.
// It copies only the fields that say nothing of the others.
func HideOtherDestinations(job *hopcopyv1.Job, reportedIndexes []int) *hopcopyv1.Job {
	job = proto.CloneOf(job)
	spec := job.GetSpec()
	shown := &hopcopyv1.Job{
		Id: job.GetId(), State: job.GetState(), SubmitTime: job.GetSubmitTime(), ElapsedSeconds: job.GetElapsedSeconds(),
		IsArchived: job.GetIsArchived(), Pass: job.GetPass(),
		Spec: &hopcopyv1.JobSpec{
			Source: redactLocation(
				spec.GetSource(),
			),
			DryRun:    spec.GetDryRun(),
			Selection: redactSelection(spec, reportedIndexes),
		},
	}
	shares := job.DivideCost(job.GetSpentNanodollars())
	for _, index := range reportedIndexes {
		shown.Spec.Destinations = append(shown.Spec.Destinations, redactLocation(spec.Destinations[index]))
		shown.SpentNanodollars += shares[index]
		if index < len(job.DirectUsdPerGb) {
			shown.DirectUsdPerGb = append(shown.DirectUsdPerGb, job.DirectUsdPerGb[index])
		}
		if index >= len(job.Destinations) {
			continue
		}
		progress := job.Destinations[index]
		progress.Separation = ""
		// Of several destinations, the largest figure is a lower bound on that of their union.
		omissions := progress.GetOmissions()
		shown.ObjectsTotal = max(shown.ObjectsTotal, job.GetObjectsTotal()-omissions.GetObjectsOmitted())
		shown.BytesTotal = max(shown.BytesTotal, job.GetBytesTotal()-omissions.GetBytesOmitted())
		shown.ObjectsFailed = max(shown.ObjectsFailed, progress.GetCounts().GetFailed())
		if omissions != nil {
			omissions.ObjectsOmitted, omissions.BytesOmitted = 0, 0
		}
		shown.Destinations = append(shown.Destinations, progress)
	}
	isUnfinished := func(progress *hopcopyv1.DestinationProgress) bool { return !isDestinationDone(job, progress) }
	if len(shown.Destinations) == len(reportedIndexes) && !slices.ContainsFunc(shown.Destinations, isUnfinished) {
		shown.State = hopcopyv1.JobState_JOB_STATE_DONE
	} else if shown.State == hopcopyv1.JobState_JOB_STATE_FAILED && shown.ObjectsFailed == 0 {
		shown.Reason = "no object failed at this destination; the job's full report has the cause"
	}
	return shown
}

func redactLocation(location *hopcopyv1.Location) *hopcopyv1.Location {
	return &hopcopyv1.Location{
		Region:    location.GetRegion(),
		Url:       location.GetUrl(),
		ObjectKey: location.GetObjectKey(),
		Partner:   location.GetPartner(),
	}
}

// redactSelection keeps the options that explain the counts, and the directories that a reported destination may get.
func redactSelection(spec *hopcopyv1.JobSpec, reportedIndexes []int) *hopcopyv1.Selection {
	selected := spec.GetSelection()
	var directories []string
	for _, index := range reportedIndexes {
		directories = append(directories, selection.FindIncludedDirectories(spec, index)...)
	}
	slices.Sort(directories)
	return &hopcopyv1.Selection{
		Directories: slices.Compact(directories), Existing: selected.GetExisting(), RestoreTier: selected.GetRestoreTier(),
		DeleteRemoved: selected.GetDeleteRemoved(), DeleteExcluded: selected.GetDeleteExcluded(),
	}
}

// failedObjectsPattern matches the reason of a job that has processed its whole listing, has passed the final check
// of every destination, and failed only by its keys.
var failedObjectsPattern = regexp.MustCompile(`^\d+ of \d+ objects failed(;|$)`)

// isDestinationDone reports whether job would be done if it had only the destination with progress.
func isDestinationDone(job *hopcopyv1.Job, progress *hopcopyv1.DestinationProgress) bool {
	counts, spec := progress.GetCounts(), job.GetSpec()
	mayLackSentinels := counts.GetDeferred() > 0 && len(spec.GetSelection().GetPublishLast()) > 0
	switch {
	case counts == nil || counts.GetFailed() > 0 || counts.GetPending() > 0 && !spec.GetDryRun():
		return false
	case progress.IsCompletedByJob():
		return !job.GetState().IsActive() // A running job may check the destination again.
	}
	return job.GetState() == hopcopyv1.JobState_JOB_STATE_FAILED && failedObjectsPattern.MatchString(job.GetReason()) &&
		!mayLackSentinels
}

// partnerListPattern matches the result of JobSpec.FormatDestinations.
var partnerListPattern = regexp.MustCompile(`\bpartners? ((?:[^ ,]+, )*[^ ,:]+)`)

// HideOtherCauses removes each cause with the URL or the partner of a destination of job outside reportedIndexes.
func HideOtherCauses(
	objects pipeline.Stream[[]Result], job *hopcopyv1.Job, reportedIndexes []int,
) pipeline.Stream[[]Result] {
	var reportedURLs, otherURLs, otherPartners []string
	for index, location := range job.GetSpec().GetDestinations() {
		if slices.Contains(reportedIndexes, index) {
			reportedURLs = append(reportedURLs, location.GetUrl())
		} else {
			otherURLs, otherPartners = append(otherURLs, location.GetUrl()), append(otherPartners, location.GetPartner())
		}
	}
	isHidden := func(cause string) bool {
		return containsOtherURL(cause, reportedURLs, otherURLs) || containsPartner(cause, otherPartners)
	}
	return func(ctx context.Context, emit func([]Result) error) error {
		return objects(ctx, func(results []Result) error {
			for index := range results {
				if cause := results[index].Cause; cause != "" && isHidden(cause) {
					kept := slices.DeleteFunc(strings.Split(cause, manifest.CauseSeparator), isHidden)
					results[index].Cause = strings.Join(kept, manifest.CauseSeparator)
					if len(kept) == 0 || isHidden(results[index].Cause) { // A URL may contain the separator.
						results[index].Cause = hiddenCause
					}
				}
			}
			return emit(results)
		})
	}
}

func containsPartner(text string, partners []string) bool {
	for _, match := range partnerListPattern.FindAllStringSubmatch(text, -1) {
		for name := range strings.SplitSeq(match[1], ", ") {
			if slices.Contains(partners, name) {
				return true
			}
		}
	}
	return false
}

// containsOtherURL ignores an occurrence of one of otherURLs within one of reportedURLs.
func containsOtherURL(text string, reportedURLs, otherURLs []string) bool {
	return slices.ContainsFunc(otherURLs, func(otherURL string) bool {
		remainder := text
		for _, reportedURL := range reportedURLs {
			if len(reportedURL) > len(otherURL) {
				remainder = strings.ReplaceAll(remainder, reportedURL, "")
			}
		}
		return strings.Contains(remainder, otherURL)
	})
}
