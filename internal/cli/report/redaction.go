package report

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// hiddenCause replaces the cause of a failure that names an unreported destination.
const hiddenCause = "the recorded cause concerns another destination"

// HideOtherDestinations returns a copy of job with only the destinations at reportedIndexes, and without the fields
// that may name another destination or a key that only another one gets.
func HideOtherDestinations(job *hopcopyv1.Job, reportedIndexes []int) *hopcopyv1.Job {
	job = proto.CloneOf(job)
	job.Reason = ""
	job.NextStep = ""
	job.Failures = nil
	job.Events = nil
	job.Warnings = nil
	job.SelectionReport = nil
	job.Diagnosis = nil
	// The routes of a plan refer to destinations by their index.
	job.Plan = nil
	job.AdmittedPlan = nil
	var locations []*hopcopyv1.Location
	var destinations []*hopcopyv1.DestinationProgress
	for _, index := range reportedIndexes {
		job.Spec.Destinations[index].Rules = nil
		locations = append(locations, job.Spec.Destinations[index])
		if index < len(job.Destinations) {
			job.Destinations[index].Separation = ""
			destinations = append(destinations, job.Destinations[index])
		}
	}
	job.Spec.Destinations = locations
	job.Destinations = destinations
	return job
}

// HideOtherCauses removes each cause that contains the URL of a destination of job outside reportedIndexes.
func HideOtherCauses(
	objects pipeline.Stream[[]Result], job *hopcopyv1.Job, reportedIndexes []int,
) pipeline.Stream[[]Result] {
	var reportedURLs, otherURLs []string
	for index, location := range job.GetSpec().GetDestinations() {
		if slices.Contains(reportedIndexes, index) {
			reportedURLs = append(reportedURLs, location.GetUrl())
		} else {
			otherURLs = append(otherURLs, location.GetUrl())
		}
	}
	isHidden := func(cause string) bool { return containsOtherURL(cause, reportedURLs, otherURLs) }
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
