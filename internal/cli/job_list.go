package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/localcloud"
)

// maxJobPageSize bounds the size of one reply.
const maxJobPageSize = 2000

type jobListDocument struct {
	Jobs          []render.JobDocument `json:"jobs"`
	NextPageToken string               `json:"next_page_token,omitempty"`
}

func newJobListCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the jobs of the last 13 months",
		Example: "  hopcopy job list --label partner=acme --json\n" +
			"  hopcopy job list --state failed,paused --since 2027-01-01 --limit 20",
		Args: cobra.NoArgs,
	}
	request := &hopcopyv1.ListJobsRequest{Labels: addLabelFlag(command, labelFilterUsage)}
	flags := command.Flags()
	flags.Func("state", "select the jobs in one of these comma-separated `states`", func(text string) error {
		states, err := parseJobStates(text)
		request.States = append(request.States, states...)
		return err
	})
	since := flags.String(
		"since",
		"",
		"select the jobs submitted from this `date` (YYYY-MM-DD, in UTC) or RFC 3339 time on",
	)
	flags.StringVar(&request.Search, "search", "", "select the jobs whose ID, locations or partners contain `text`")
	flags.StringVar(
		&request.PageToken,
		"page-token",
		"",
		"continue with the older jobs, from the `token` that --limit printed",
	)
	limit := 0
	flags.Func("limit", "list only the newest `N` of the selected jobs", func(text string) (err error) {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 {
			return errors.New("expected a positive integer")
		}
		return nil
	})
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("since") {
			start, err := parseSince(*since)
			if err != nil {
				return wrapExitCode(exitUsage, err)
			}
			request.Since = timestamppb.New(start)
		}
		if _, err := hopcopyv1.NewJobPage(request); err != nil {
			return wrapExitCode(exitUsage, err)
		}
		response, err := options.fetchJobPages(command, request, cmp.Or(limit, math.MaxInt))
		if err != nil {
			return err
		}
		document := jobListDocument{Jobs: []render.JobDocument{}, NextPageToken: response.NextPageToken}
		for _, job := range response.Jobs {
			document.Jobs = append(document.Jobs, render.BuildJobDocument(job))
		}
		return options.printResult(command, document, func(output io.Writer) {
			render.PrintJobTable(output, response.Jobs)
			if response.NextPageToken != "" {
				fmt.Fprintf(output, "For older jobs, add --page-token %s\n", response.NextPageToken)
			}
		})
	}
	return command
}

func parseJobStates(text string) (states []hopcopyv1.JobState, err error) {
	var names []string
	for number := 1; number < len(hopcopyv1.JobState_name); number++ {
		names = append(names, hopcopyv1.JobState(number).Name())
	}
	for name := range strings.SplitSeq(text, ",") {
		index := slices.Index(names, name)
		if index < 0 {
			return nil, fmt.Errorf("expected one of %s", strings.Join(names, ", "))
		}
		states = append(states, hopcopyv1.JobState(index+1))
	}
	return states, nil
}

// fetchJobPages returns the newest limit jobs that match request, as one page. It modifies request.
func (o *globalOptions) fetchJobPages(
	command *cobra.Command, request *hopcopyv1.ListJobsRequest, limit int,
) (*hopcopyv1.ListJobsResponse, error) {
	merged := &hopcopyv1.ListJobsResponse{}
	err := o.runWithClient(command, localcloud.PurposeInspect, func(cluster *client.Client) error {
		for {
			request.PageSize = int32(min(limit-len(merged.Jobs), maxJobPageSize))
			response, err := cluster.ListJobs(command.Context(), connect.NewRequest(request))
			if err != nil {
				return err
			}
			merged.Jobs = append(response.Msg.Jobs, merged.Jobs...)
			merged.Probes = append(merged.Probes, response.Msg.Probes...)
			merged.NextPageToken, request.PageToken = response.Msg.NextPageToken, response.Msg.NextPageToken
			if request.PageToken == "" || len(merged.Jobs) >= limit {
				return nil
			}
		}
	})
	return merged, err
}
