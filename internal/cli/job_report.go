package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/client"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/localcloud"
	"github.com/hopcopy/hopcopy/internal/store"
)

var reportFormats = []string{"text", "bill", "jsonl", "csv", "b3sum"}

// reportDocument holds the fields of a report other than its objects.
type reportDocument struct {
	render.JobDocument
	Bill render.BillDocument `json:"bill"`
}

// jobReport prints the report of one job.
type jobReport struct {
	*globalOptions
	command               *cobra.Command
	job                   *hopcopyv1.Job
	objects               pipeline.Stream[[]report.Result]
	addsProviderChecksums bool
}

func newJobReportCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "report ID",
		Short: "Print a job's result for every object, and its itemized bill",
		Long: "Print a job's result for every object, from its manifest and both sides' records, and its bill.\n" +
			"If no cluster knows the job, --destination PATH reports from that destination's delivery record alone.\n\n" +
			"Formats:\n" +
			"  text   every failure, the number of objects by status, and the bill; with --json, every object and the bill\n" +
			"  bill   only the bill, by link, VM, request and retry\n" +
			"  jsonl  one JSON object for each object and destination\n" +
			"  csv    one row for each object and destination\n" +
			"  b3sum  a list for 'b3sum -c' in a destination directory",
		Example: "  hopcopy job report job-4f2a\n" +
			"  hopcopy job report job-4f2a --format csv --destination ghent > delivery.csv\n" +
			"  hopcopy job report job-4f2a --format b3sum | (cd /mnt/a && b3sum -c --quiet)",
		Args: requireArguments(1, 1),
	}
	format := command.Flags().String("format", "text", strings.Join(reportFormats, ", "))
	addsProviderChecksums := command.Flags().Bool("provider-checksums", false,
		"add the CRC that each destination bucket has of a copy, at one request per object")
	destination := command.Flags().
		String("destination", "", "report only the partner with this `name`, the destinations in this region, or the one at this path or URL")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !slices.Contains(reportFormats, *format) {
			return wrapExitCode(exitUsage,
				fmt.Errorf("--format is %q, expected one of %s", *format, strings.Join(reportFormats, ", ")))
		}
		if options.json && *format != "text" && *format != "bill" {
			return wrapExitCode(exitUsage,
				fmt.Errorf("--json prints one JSON document, and cannot be combined with --format %s", *format))
		}
		printer := jobReport{globalOptions: options, command: command, addsProviderChecksums: *addsProviderChecksums}
		return printer.printReport(arguments[0], *destination, *format)
	}
	return command
}

func (r *jobReport) printReport(jobID, destination, format string) error {
	err := r.fetchJob(jobID)
	if err != nil && destination != "" {
		return r.printDelivery(jobID, destination, format, err)
	} else if err != nil {
		return err
	}
	if r.job.GetSpec().GetVerification() != nil {
		if r.job.GetIsArchived() && format != "bill" {
			return fmt.Errorf("the findings of job %s have expired; use --format bill", jobID)
		}
		return r.printVerificationReport(destination, format)
	}
	indexes, err := r.selectDestinations(destination)
	if err != nil {
		return wrapExitCode(exitUsage, err)
	}
	switch {
	case format == "bill":
	case r.job.GetIsArchived():
		work, err := report.OpenWorkStore(r.command.Context(), r.job, r.getRemotes())
		if err == nil {
			defer work.Close()
			r.objects, err = report.OpenJobRecord(r.command.Context(), work, r.job, indexes)
		}
		if r.objects == nil {
			return r.printDelivery(jobID, destination, format, errors.Join(err, fmt.Errorf(
				"the manifest of job %s has expired; use --format bill or --destination LOCATION", jobID)))
		}
		fmt.Fprintln(r.command.ErrOrStderr(), "The job's manifest has expired, so the report has only what it changed.")
	default:
		if r.isRemote() {
			if err := checkReportDirectories(r.job, indexes); err != nil {
				return err
			}
		}
		r.objects = report.StreamResults(r.job, indexes, r.getRemotes())
	}
	if r.addsProviderChecksums {
		var stores []store.Store
		for _, index := range indexes {
			location := r.job.GetSpec().GetDestinations()[index]
			target, err := r.getRemotes().OpenStore(r.command.Context(), location, "")
			if err != nil {
				return err
			}
			defer target.Close()
			stores = append(stores, target)
		}
		r.objects = report.AddProviderChecksums(r.objects, stores)
	}
	if destination != "" {
		r.objects = report.HideOtherCauses(r.objects, r.job, indexes)
		r.job = report.HideOtherDestinations(r.job, indexes)
	}
	return r.printFormat(format)
}

func (r *jobReport) printVerificationReport(destination, format string) error {
	switch {
	case destination != "" || r.addsProviderChecksums || format != "text" && format != "bill":
		return wrapExitCode(exitUsage,
			fmt.Errorf("job %s is a verification, whose report takes only --json and --format bill", r.job.GetId()))
	case format == "bill":
		return r.printFormat(format)
	}
	return r.printFindings(r.command, r.job)
}

// fetchJob ends its session before any output, so a temporary cluster stops even if the reader closes the pipe.
func (r *jobReport) fetchJob(id string) error {
	return r.runWithClient(r.command, localcloud.PurposeInspect, func(jobs *client.Client) error {
		response, err := jobs.GetJob(r.command.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: id}))
		if err == nil {
			r.job = response.Msg
		}
		return err
	})
}

// selectDestinations returns the indexes of the destinations that selector names, or of all if it is empty.
func (r *jobReport) selectDestinations(selector string) (indexes []int, err error) {
	destinations := r.job.GetSpec().GetDestinations()
	if index := slices.IndexFunc(destinations,
		func(location *hopcopyv1.Location) bool { return selector != "" && selector == location.GetPartner() }); index >= 0 {
		return []int{index}, nil
	}
	var names []string
	for index, location := range destinations {
		if selector == "" || selector == location.GetRegion() {
			indexes = append(indexes, index)
		}
		names = append(names, render.FormatLocation(location))
	}
	if len(indexes) > 0 {
		return indexes, nil
	}
	if indexes = r.matchLocation(selector); len(indexes) != 1 {
		return nil, fmt.Errorf(
			"--destination is %q and matches %d destinations, expected a partner, a region, or exactly one of %s",
			selector,
			len(indexes),
			strings.Join(names, ", "),
		)
	}
	return indexes, nil
}

// matchLocation returns the indexes of the destinations that selector may name. Several servers may have one URL.
func (r *jobReport) matchLocation(selector string) (indexes []int) {
	selected, err := jobspec.ParseStoreLocation(selector)
	if err != nil {
		return nil
	}
	region := selected.GetRegion()
	// Without its service, a location still matches by its URL.
	_ = jobspec.BindLocation(r.command.Context(), selected, r.getRemotes(), false)
	var serviceIndexes []int
	for index, location := range r.job.GetSpec().GetDestinations() {
		if location.GetUrl() != selected.GetUrl() || region != "" && region != location.GetRegion() {
			continue
		}
		indexes = append(indexes, index)
		if location.GetEndpoint() == selected.GetEndpoint() && location.GetAccount() == selected.GetAccount() ||
			selected.GetRemote() != "" && location.GetRemote() == selected.GetRemote() {
			serviceIndexes = append(serviceIndexes, index)
		}
	}
	if selected.GetRemote() != "" || len(serviceIndexes) > 0 {
		return serviceIndexes
	}
	return indexes
}

func (r *jobReport) printFormat(format string) error {
	document := reportDocument{render.BuildJobDocument(r.job), render.BuildBillDocument(r.job)}
	state := r.job.GetState()
	switch {
	case format == "bill":
		return r.printResult(r.command, document, func(output io.Writer) { render.PrintBill(output, r.job) })
	case state == hopcopyv1.JobState_JOB_STATE_LISTING:
		return fmt.Errorf("job %s is still listing its source; only --format bill is available", r.job.GetId())
	}
	err := r.printObjects(format, document, r.printSummary)
	if err == nil && format == "b3sum" && state != hopcopyv1.JobState_JOB_STATE_DONE {
		return fmt.Errorf("%w: job %s is %s", report.ErrUnverified, r.job.GetId(), state.Name())
	}
	return err
}

func (r *jobReport) printObjects(format string, document any, printText func(*bufio.Writer) error) (err error) {
	ctx := r.command.Context()
	output := bufio.NewWriter(r.command.OutOrStdout())
	switch {
	case r.json:
		err = render.StreamDocument(output, "objects", func(emit func(any) error) (any, error) {
			return document, report.StreamJSONLines(
				r.objects,
			)(
				ctx,
				func(lines []byte) error { return emit(render.JSONLines(lines)) },
			)
		})
	case format == "jsonl":
		err = report.WriteJSONLines(ctx, output, r.objects)
	case format == "csv":
		err = report.WriteCSV(ctx, output, r.objects)
	case format == "b3sum":
		err = r.printChecksumList(output)
	default:
		err = printText(output)
	}
	return cmp.Or(err, output.Flush())
}

// escapingWriter applies report.EscapeText to each write.
type escapingWriter struct{ output io.Writer }

func (w escapingWriter) Write(content []byte) (int, error) {
	_, err := io.WriteString(w.output, report.EscapeText(string(content)))
	return len(content), err
}

func (r *jobReport) printChecksumList(output io.Writer) error {
	// The format has no escapes for most control characters.
	if isTerminal(r.command.OutOrStdout()) {
		output = escapingWriter{output}
	}
	omittedCount, err := report.WriteChecksumList(r.command.Context(), output, r.objects)
	if omittedCount > 0 {
		fmt.Fprintf(
			r.command.ErrOrStderr(),
			"Warning: omitted %d files whose names b3sum cannot check because they are not valid UTF-8 or contain "+
				"U+FFFD; 'hopcopy verify' checks them.\n",
			omittedCount,
		)
	}
	return err
}

func (r *jobReport) printSummary(output *bufio.Writer) error {
	// counts is keyed by ReportedIndex.
	counts := map[int]map[report.Status]int64{}
	err := report.VisitResults(r.command.Context(), r.objects, func(result report.Result) (err error) {
		if counts[result.ReportedIndex] == nil {
			counts[result.ReportedIndex] = map[report.Status]int64{}
		}
		counts[result.ReportedIndex][result.Status]++
		if result.Cause != "" {
			_, err = fmt.Fprintf(output, "%s at %s: %q: %s\n",
				result.Status, cmp.Or(result.Partner, result.Region), result.Text, report.EscapeText(result.Cause))
		} else if result.Status.IsRemoval() {
			_, err = fmt.Fprintf(output, "%s at %s: %q\n", result.Status, cmp.Or(result.Partner, result.Region), result.Text)
		}
		return err
	})
	if err := cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	return r.printResult(r.command, nil, func(output io.Writer) {
		render.PrintJobSummary(output, r.job)
		fmt.Fprint(output, "\nOBJECTS")
		for _, status := range report.Statuses {
			fmt.Fprint(output, "\t", strings.ToUpper(string(status)))
		}
		for index, location := range r.job.GetSpec().GetDestinations() {
			if byStatus := counts[index]; byStatus != nil {
				fmt.Fprint(output, "\n", cmp.Or(location.GetPartner(), location.GetRegion()))
				for _, status := range report.Statuses {
					fmt.Fprint(output, "\t", byStatus[status])
				}
			}
		}
		fmt.Fprint(output, "\n\n")
		render.PrintBill(output, r.job)
	})
}
