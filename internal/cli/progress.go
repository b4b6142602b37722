package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/render"
	"github.com/hopcopy/hopcopy/internal/cli/report"
)

const (
	statusPollInterval   = 250 * time.Millisecond
	progressLineInterval = 5 * time.Second
)

// followJob waits until the job is no longer listing or running. In a temporary cluster, a signal pauses the job.
func (c clusterConnection) followJob(command *cobra.Command, job *hopcopyv1.Job) (last *hopcopyv1.Job, err error) {
	ctx := command.Context()
	stderr := command.ErrOrStderr()
	if c.session == nil {
		return c.showProgress(ctx, stderr, job)
	}
	follow := func() { last, err = c.showProgress(ctx, stderr, job) }
	isPausing, lockErr := c.session.RunAsFollower(ctx, job.GetId(), follow)
	if lockErr != nil {
		return nil, lockErr
	}
	if isPausing {
		fmt.Fprintf(stderr, "%s: interrupted; pausing. The same command or 'job resume' continues it.\n", job.GetId())
		return c.showProgress(context.WithoutCancel(ctx), stderr, job)
	}
	return last, err
}

// printExhaustedResources warns of each limit of this machine that a local cluster has reached.
func (c clusterConnection) printExhaustedResources(output io.Writer) (hasWarned bool) {
	if c.session == nil {
		return false
	}
	causes := c.session.ListExhaustedResources()
	for _, cause := range causes {
		fmt.Fprintln(output, "Warning:", cause)
	}
	return len(causes) > 0
}

func newInterruptedError(job *hopcopyv1.Job) error {
	return fmt.Errorf("interrupted; job %s keeps its progress, and the same command continues it", job.GetId())
}

// showProgress shows the job's progress on stderr until it is no longer listing or running.
func (c clusterConnection) showProgress(ctx context.Context, stderr io.Writer, job *hopcopyv1.Job,
) (*hopcopyv1.Job, error) {
	var display progressDisplay = &lineDisplay{Writer: stderr}
	if isTerminal(stderr) {
		display = &barDisplay{Progress: mpb.New(mpb.WithOutput(stderr), mpb.WithWidth(24))}
	}
	defer display.close()
	var printedReason string
	var hasWarned bool
	lastResourceCheck := time.Now()
	for job.GetState().IsActive() {
		request := connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.GetId(), WaitSeconds: statusPollInterval.Seconds()})
		response, err := c.GetJob(ctx, request)
		if ctx.Err() != nil {
			return nil, newInterruptedError(job)
		}
		if err != nil {
			return nil, err
		}
		job = response.Msg
		if reason := job.GetReason(); job.GetState().IsActive() && reason != "" && reason != printedReason {
			fmt.Fprintf(display, "%s: %s\n", job.GetId(), report.EscapeText(reason))
		}
		printedReason = job.GetReason()
		display.showJob(job)
		// A job that lacks descriptors can keep running for a long time, so the warning does not wait for its end.
		isCheckDue := !job.GetState().IsActive() || job.GetIsStopOverdue() ||
			time.Since(lastResourceCheck) >= progressLineInterval
		if isCheckDue && !hasWarned && job.GetState() != hopcopyv1.JobState_JOB_STATE_DONE {
			lastResourceCheck = time.Now()
			hasWarned = c.printExhaustedResources(display)
		}
		if job.GetIsStopOverdue() {
			return nil, fmt.Errorf("job %s: %s; repair the work store, then run 'hopcopy job status %[1]s'",
				job.GetId(), job.GetReason())
		}
	}
	return job, nil
}

// describeTotals fits on an 80-column line.
func describeTotals(job *hopcopyv1.Job) string {
	if progress := job.GetVerification(); progress != nil && job.GetState() == hopcopyv1.JobState_JOB_STATE_RUNNING {
		return fmt.Sprintf("verifying: %v of %v, spent %s",
			units.Bytes(progress.GetBytesChecked()), units.Bytes(job.GetBytesTotal()), render.FormatSpend(job))
	}
	return fmt.Sprintf(
		"%s: %s, %v, spent %s",
		job.GetState().
			Name(),
		render.FormatObjectCount(job.GetObjectsTotal()),
		units.Bytes(job.GetBytesTotal()),
		render.FormatSpend(job),
	)
}

func getDisplayName(destination *hopcopyv1.DestinationProgress) string {
	return cmp.Or(destination.GetPartner(), destination.GetRegion())
}

type progressDisplay interface {
	// Write prints lines without disturbing the progress display.
	io.Writer
	showJob(*hopcopyv1.Job)
	close()
}

// lineDisplay prints plain lines, for logs.
type lineDisplay struct {
	io.Writer
	lastJob       *hopcopyv1.Job
	lastPrintTime time.Time
}

func (d *lineDisplay) showJob(job *hopcopyv1.Job) {
	if job.GetState().IsActive() &&
		(job.GetState() != d.lastJob.GetState() || time.Since(d.lastPrintTime) >= progressLineInterval) {
		d.lastPrintTime = time.Now()
		fmt.Fprintln(d, job.GetId(), describeTotals(job))
		d.showDestinations(job)
	}
	d.lastJob = job
}

// showDestinations prints each destination, or of many only those that lack the most bytes.
func (d *lineDisplay) showDestinations(job *hopcopyv1.Job) {
	const maxDestinationCount, laggingCount = 8, 3
	shown := job.GetDestinations()
	if len(shown) > maxDestinationCount {
		shown = slices.SortedStableFunc(slices.Values(shown), func(a, b *hopcopyv1.DestinationProgress) int {
			return cmp.Compare(b.GetBytesNeeded()-b.GetBytesDelivered(), a.GetBytesNeeded()-a.GetBytesDelivered())
		})[:laggingCount]
	}
	for _, destination := range shown {
		fmt.Fprintf(d, "%s %s: %s\n", job.GetId(), getDisplayName(destination), render.DescribeProgress(destination))
	}
	if omittedCount := len(job.GetDestinations()) - len(shown); omittedCount > 0 {
		fmt.Fprintf(d, "%s: the other %d destinations lack no more than these\n", job.GetId(), omittedCount)
	}
}

func (d *lineDisplay) close() {}

// barDisplay draws one bar per destination below a line of job totals, for terminals.
type barDisplay struct {
	*mpb.Progress
	totalsLine *mpb.Bar
	bars       []*mpb.Bar
	job        atomic.Pointer[hopcopyv1.Job]
}

func (d *barDisplay) showJob(job *hopcopyv1.Job) {
	d.job.Store(job)
	if d.totalsLine == nil {
		describeJob := func(decor.Statistics) string { return describeTotals(d.job.Load()) }
		d.totalsLine = d.New(0, mpb.NopStyle(), mpb.PrependDecorators(decor.Any(describeJob)))
	}
	for index, destination := range job.GetDestinations() {
		if index == len(d.bars) {
			d.addDestinationBar(index, getDisplayName(destination))
		}
		d.bars[index].SetTotal(job.GetBytesTotal(), false)
		d.bars[index].SetCurrent(destination.GetBytesDelivered())
	}
}

func (d *barDisplay) addDestinationBar(index int, name string) {
	describeDestination := func(decor.Statistics) string {
		return render.DescribeProgress(d.job.Load().Destinations[index])
	}
	d.bars = append(d.bars, d.AddBar(0,
		mpb.PrependDecorators(decor.Name(name, decor.WCSyncWidthR)),
		mpb.AppendDecorators(decor.Any(describeDestination, decor.WCSyncWidthR))))
}

func (d *barDisplay) close() {
	if d.totalsLine != nil {
		d.totalsLine.Abort(false)
	}
	for _, bar := range d.bars {
		bar.Abort(false)
	}
	d.Wait()
}
