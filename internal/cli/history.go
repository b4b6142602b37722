package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store"
)

var historyFormats = []string{"text", "jsonl", "csv"}

func newHistoryCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "history GLOB",
		Short: "Print who received which keys, and when, from the sender's own record",
		Long: "Print each delivery and deletion of the keys that GLOB matches, in key order and then in time order.\n" +
			"GLOB is as in 'cp --include'. One that starts with '/' and a directory is fastest.\n" +
			"The command reads only the work stores. It needs no destination, and starts no VM.",
		Example: "  hopcopy history /run42/S17/\n" +
			"  hopcopy history '*.bam' --partner ghent --since 2027-01-01 --format csv > ghent.csv",
		Args: requireArguments(1, 1),
	}
	flags := command.Flags()
	partner := flags.String("partner", "", "only the destination with this partner `name`, region or location")
	since := flags.String("since", "", "only changes from this `date` (YYYY-MM-DD, in UTC) or RFC 3339 time on")
	jobID := flags.String("job", "", "only the changes of the job with this `ID`")
	format := flags.String("format", "text", strings.Join(historyFormats, ", "))
	workStoreURLs := flags.StringArray("work-store", nil,
		"read this work store or exported history (a path or `URL`; repeatable) instead of the cluster's")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !slices.Contains(historyFormats, *format) || options.json && *format != "text" {
			return wrapExitCode(exitUsage, fmt.Errorf("--format is %q, expected --json or one of %s",
				*format, strings.Join(historyFormats, ", ")))
		}
		query := history.Query{Glob: arguments[0], JobID: *jobID}
		var selector *partnerSelector
		if *partner != "" {
			selector = options.newPartnerSelector(command.Context(), *partner)
			query.IsReported = selector.matchDestination
		}
		search, err := compileHistorySearch(query, *since)
		if err != nil {
			return wrapExitCode(exitUsage, err)
		}
		if len(*workStoreURLs) == 0 {
			if *workStoreURLs, err = options.listWorkStoreURLs(command); err != nil {
				return err
			}
		}
		var workStores []store.Metadata
		for _, url := range *workStoreURLs {
			work, err := options.openRecordStore(command.Context(), url)
			if err != nil {
				return err
			}
			defer work.Close()
			workStores = append(workStores, work)
		}
		return options.printHistory(command, *format, func(ctx context.Context, emit func([]history.Row) error) error {
			if err := search.StreamRows(workStores...)(ctx, emit); err != nil || selector == nil {
				return err
			}
			return selector.requireMatch(ctx, workStores)
		})
	}
	return command
}

func compileHistorySearch(query history.Query, since string) (_ *history.Search, err error) {
	if since != "" {
		if query.Since, err = parseSince(since); err != nil {
			return nil, err
		}
	}
	return query.Compile()
}

func parseSince(text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, fmt.Errorf("--since is %q, expected YYYY-MM-DD or an RFC 3339 time", text)
}

// listWorkStoreURLs starts no coordinator.
func (o *globalOptions) listWorkStoreURLs(command *cobra.Command) ([]string, error) {
	if o.rented != nil {
		return o.rented.ListHistoryURLs(command.Context())
	}
	if o.isRemote() {
		remote, err := o.fetchRemoteCluster(command)
		if err == nil && remote.GetWorkStoreUrl() == "" {
			err = errors.New("the cluster does not name its work store; upgrade it, or use --work-store")
		}
		return []string{remote.GetWorkStoreUrl()}, err
	}
	local, _, err := o.locateCluster(command)
	if err != nil {
		return nil, err
	}
	url, err := local.LocateWorkStore()
	return []string{url}, err
}

// openRecordStore fails for a location that is neither a work store nor an export. An unmounted one would otherwise
// show that nobody has received anything.
func (o *globalOptions) openRecordStore(ctx context.Context, url string) (store.Store, error) {
	location, work, err := o.openLocation(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open the work store %q: %w", url, err)
	}
	identity, err := workstore.ReadIdentity(ctx, work, url)
	if err == nil {
		return workstore.Pin(ctx, work, location.GetUrl(), identity, func(error) {})
	} else if errors.Is(err, workstore.ErrNoIdentity) {
		var isExport bool
		if isExport, err = history.HasFiles(ctx, work); err == nil && !isExport {
			err = fmt.Errorf("%q is neither a work store nor an exported history; check --state-dir, --work-store and its mount",
				url)
		}
	}
	if err != nil {
		return nil, errors.Join(err, work.Close())
	}
	return work, nil
}

func (o *globalOptions) printHistory(command *cobra.Command, format string, keys pipeline.Stream[[]history.Row],
) (err error) {
	ctx, output := command.Context(), bufio.NewWriter(command.OutOrStdout())
	var keyCount int64
	// The rows before an error are printed too, so the error ends the stream only after the formatters have drained.
	var searchErr error
	var counted pipeline.Stream[[]history.Row] = func(ctx context.Context, emit func([]history.Row) error) error {
		searchErr = keys(ctx, func(rows []history.Row) error {
			keyCount++
			return emit(rows)
		})
		return nil
	}
	switch {
	case o.json:
		err = render.StreamDocument(output, "deliveries", func(emit func(any) error) (any, error) {
			err := report.FormatHistoryJSON(counted)(ctx, func(lines []byte) error { return emit(render.JSONLines(lines)) })
			return map[string]int64{"key_count": keyCount}, cmp.Or(err, searchErr)
		})
	case format == "jsonl":
		err = report.WriteAll(ctx, output, report.FormatHistoryJSON(counted))
	case format == "csv":
		_, _ = io.WriteString(output, report.HistoryCSVHeader) // Flush reports the error.
		err = report.WriteAll(ctx, output, report.FormatHistoryCSV(counted))
	default:
		err = report.WriteAll(ctx, output, report.FormatHistoryText(counted))
	}
	if err = cmp.Or(err, searchErr, output.Flush()); err == nil && keyCount == 0 {
		fmt.Fprintln(command.ErrOrStderr(), "The record has no match. Check the glob, which matches whole keys: "+
			"'S17/' selects what is below any directory S17, and 'S17' only files of that name.")
	}
	return err
}
