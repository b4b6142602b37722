package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

// verifyDocument holds the fields of a verification other than its problems.
type verifyDocument struct {
	// Complete also covers Nested, which the counts of Summary do not.
	Complete bool `json:"complete"`
	receipt.Summary
	Nested []nestedDocument `json:"nested_deliveries,omitempty"`
	// Notices holds the first maxNoticeCount results that are neither problems nor plainly verified.
	Notices []problemDocument `json:"notices,omitempty"`
	// Job is set if gateways have run the verification.
	Job *render.JobDocument `json:"job,omitempty"`
}

// nestedDocument describes a subdirectory that was the destination of other jobs.
type nestedDocument struct {
	report.Key
	Complete bool `json:"complete"`
	receipt.NestedSummary
}

const maxNoticeCount = 10_000

// verifyFunc verifies a copy, and passes each problem and notice to emit.
type verifyFunc func(emit func(problemDocument) error) (verifyDocument, error)

type problemDocument struct {
	report.Key
	Status receipt.Status `json:"status"`
	Cause  string         `json:"cause,omitempty"`
}

func newVerifyCommand(options *globalOptions) *cobra.Command {
	var scope receipt.Scope
	var maxCost moneyFlag
	var detach bool
	command := &cobra.Command{
		Use:   "verify DESTINATION",
		Short: "Read a copy again and check it against its receipts",
		Long: "Read every object of a copy and check it against the receipts in the copy's .hopcopy directory.\n" +
			"Subdirectories that were the destinations of other jobs are checked against their own receipts.\n" +
			"DESTINATION is REGION=PATH, REGION=URL, a path, a URL or REMOTE:BUCKET/PREFIX.\n" +
			"The source is not needed. With --max-cost, a job reads the copy on VMs in its region, and the same command\n" +
			"resumes that job. Otherwise this machine reads it, and needs no cluster.\n" +
			"The exit code is 1 if an object is missing, altered or unreadable, if metadata is corrupt,\n" +
			"or if the last job has not completed.\n" +
			"The next cp sends a missing or corrupt object again. It keeps one that was edited, unless it has\n" +
			"--existing replace.",
		Example: "  hopcopy verify /mnt/a\n  hopcopy verify gcp:europe-west1=gs://partner/run42 --sample 1% --json\n" +
			"  hopcopy verify gcp:europe-west1=gs://partner/run42 --max-cost 50",
		Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if maxCost.nanodollars != nil {
				return options.runVerificationJob(command, arguments[0], scope, maxCost, detach)
			}
			if detach {
				return wrapExitCode(exitUsage, errors.New("--detach needs --max-cost"))
			}
			location, target, err := options.openLocation(command.Context(), arguments[0])
			if err != nil {
				return wrapExitCode(exitUsage, err)
			}
			defer target.Close()
			backend.ProbeListingOrder(command.Context(), target, location.GetUrl(), location.GetEndpoint())
			tree, err := options.prepareVerification(command, location, target)
			if err != nil {
				return fmt.Errorf("%s: %w", location.GetUrl(), err)
			}
			tree.Ancestors = options.listAncestors(location)
			return options.printVerification(command, location, nil,
				func(report func(receipt.Result) error) (receipt.Summary, []receipt.NestedSummary, error) {
					return tree.Verify(command.Context(), scope, backend.CountReaders(location.GetUrl()), report)
				})
		},
	}
	addScopeFlags(command, &scope)
	command.Flags().
		Var(&maxCost, "max-cost", "verify as a job, on VMs in the copy's region, for at most this many US dollars")
	command.Flags().BoolVar(&detach, "detach", false, "with --max-cost, submit the job to a running cluster and return")
	command.Flags().BoolP("yes", "y", false, "rent VMs without asking first")
	return command
}

// printVerification prints the results of readResults, and fails unless the copy is complete. job may be nil.
func (o *globalOptions) printVerification(command *cobra.Command, location *hopcopyv1.Location, job *hopcopyv1.Job,
	readResults func(report func(receipt.Result) error) (receipt.Summary, []receipt.NestedSummary, error),
) error {
	printDocument := printVerificationText
	if o.json {
		printDocument = printVerificationJSON
	}
	document, err := printDocument(command.OutOrStdout(), func(emit func(problemDocument) error) (verifyDocument, error) {
		root, nested, err := readResults(func(result receipt.Result) error {
			if result.Status.IsRoutine() {
				return nil
			}
			return emit(problemDocument{report.NewKey(result.Key), result.Status, result.Cause})
		})
		return buildVerifyDocument(job, root, nested), err
	})
	if err == nil {
		err = document.convertToError()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", location.GetUrl(), err)
	}
	return nil
}

func buildVerifyDocument(job *hopcopyv1.Job, root receipt.Summary, nested []receipt.NestedSummary) verifyDocument {
	document := verifyDocument{Complete: root.IsComplete(), Summary: root}
	if job != nil {
		document.Job = new(render.BuildJobDocument(job))
	}
	for _, summary := range nested {
		document.Complete = document.Complete && summary.IsComplete()
		document.Nested = append(
			document.Nested,
			nestedDocument{report.NewKey(summary.Prefix), summary.IsComplete(), summary},
		)
	}
	return document
}

func printVerificationJSON(output io.Writer, verify verifyFunc) (document verifyDocument, err error) {
	err = render.StreamDocument(output, "problems", func(emit func(any) error) (_ any, err error) {
		var notices []problemDocument
		document, err = verify(func(problem problemDocument) error {
			if problem.Status.IsProblem() {
				return emit(problem)
			}
			if len(notices) < maxNoticeCount {
				notices = append(notices, problem)
			}
			return nil
		})
		document.Notices = notices
		return document, err
	})
	return document, err
}

func printVerificationText(output io.Writer, verify verifyFunc) (verifyDocument, error) {
	document, err := verify(func(problem problemDocument) error {
		line := fmt.Sprintf("%s: %q", problem.Status, problem.Text)
		if problem.Cause != "" {
			line += ": " + report.EscapeText(problem.Cause)
		}
		_, err := fmt.Fprintln(output, line)
		return err
	})
	if err != nil {
		return document, err
	}
	err = printSummary(output, document.Summary)
	for _, nested := range document.Nested {
		fmt.Fprintf(output, "\nNested delivery %q:\n", nested.Prefix)
		err = cmp.Or(err, printSummary(output, nested.Summary))
	}
	return document, err
}

func printSummary(output io.Writer, summary receipt.Summary) error {
	if marker := summary.Marker; marker != nil {
		scope := "the whole source"
		if marker.IsPartial {
			scope = "a selection from the source"
		}
		if marker.Source != "" {
			scope += " " + report.EscapeText(marker.Source)
		}
		fmt.Fprintf(
			output,
			"Job %s completed %s at %s: %s, %v.\n",
			report.EscapeText(marker.JobID),
			scope,
			marker.CompletionTime.Format(time.RFC3339),
			render.FormatObjectCount(marker.Objects),
			marker.Bytes,
		)
	}
	for _, delivery := range summary.Unfinished {
		fmt.Fprintln(output, describeDelivery(&delivery))
	}
	printCount := func(count int64, description string) {
		if count > 0 {
			fmt.Fprintf(output, "%d objects %s.\n", count, description)
		}
	}
	printCount(summary.ObjectsRemovedAtSource,
		"are no longer in their source; cp --delete removes those that a job is known to have written")
	printCount(summary.ObjectsConsumed, "were delivered once, and have been consumed")
	printCount(summary.ObjectsExcluded, "were excluded and removed")
	printCount(summary.ObjectsNotSampled, "are outside the sample, and were not checked")
	action := "Verified"
	if summary.SkipsContent {
		action = "Checked only the sizes and versions of"
	}
	_, err := fmt.Fprintf(output, "%s %s, %v.\n",
		action, render.FormatObjectCount(summary.ObjectsVerified), summary.BytesVerified)
	return err
}

// convertToError returns nil if all deliveries are complete, and otherwise says what to do.
func (d *verifyDocument) convertToError() error {
	errs := []error{convertSummaryToError(d.Summary)}
	for _, nested := range d.Nested {
		if !nested.Complete {
			errs = append(errs, fmt.Errorf("nested delivery %q: %w", nested.Prefix, convertSummaryToError(nested.Summary)))
		}
	}
	return errors.Join(errs...)
}

func convertSummaryToError(summary receipt.Summary) error {
	var errs []error
	if summary.Marker == nil {
		errs = append(errs, errors.New(
			"no completion marker: the last job has not completed, a job wrote meanwhile, or this is not the root of a copy",
		))
	}
	alteredCount := summary.ObjectsAltered - summary.ObjectsAlteredWithoutSource
	if summary.ObjectsMissing+alteredCount+summary.ObjectsUnreadable > 0 {
		errs = append(errs, fmt.Errorf(
			"%d objects are missing, %d altered and %d unreadable; the next cp sends those that the source still has, "+
				"but needs --existing replace for any that was edited",
			summary.ObjectsMissing,
			alteredCount,
			summary.ObjectsUnreadable,
		))
	}
	if summary.ObjectsAlteredWithoutSource > 0 {
		errs = append(errs, fmt.Errorf(
			"%d objects are altered, and no cp sends them again; follow the advice for each, or move them out of the "+
				"destination and run cp, which then forgets them",
			summary.ObjectsAlteredWithoutSource,
		))
	}
	if summary.ReceiptsMissing+summary.CorruptMetadataFiles > 0 {
		errs = append(
			errs,
			fmt.Errorf("%d objects have no receipt and %d metadata files are corrupt; the next cp without --directory "+
				"or --watch rebuilds them",
				summary.ReceiptsMissing, summary.CorruptMetadataFiles),
		)
	}
	if summary.InvalidationFailure != "" {
		errs = append(errs, fmt.Errorf(
			"delete the altered objects before the next cp, because their receipts could not be invalidated: %s",
			summary.InvalidationFailure,
		))
	}
	return errors.Join(errs...)
}
