package cli

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	statusPollInterval   = 250 * time.Millisecond
	progressLineInterval = 5 * time.Second
	rateWindow           = 5 * time.Second
)

// followJob shows the job's progress on stderr until it is no longer listing or running.
func followJob(command *cobra.Command, jobs *client.Client, job *hopcopyv1.Job) (*hopcopyv1.Job, error) {
	var display progressDisplay = &lineDisplay{output: command.ErrOrStderr()}
	if file, ok := command.ErrOrStderr().(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		display = &barDisplay{container: mpb.New(mpb.WithOutput(file), mpb.WithWidth(24))}
	}
	defer display.close()
	// recentJobs holds the statuses of the last rateWindow, oldest first.
	var recentJobs []*hopcopyv1.Job
	for job.GetState().IsActive() {
		request := connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.GetId(), WaitSeconds: statusPollInterval.Seconds()})
		response, err := jobs.GetJob(command.Context(), request)
		if command.Context().Err() != nil {
			return nil, fmt.Errorf("interrupted; job %s keeps its progress, and the same command continues it", job.GetId())
		}
		if err != nil {
			return nil, err
		}
		job = response.Msg
		recentJobs = append(recentJobs[max(0, len(recentJobs)-int(rateWindow/statusPollInterval)):], job)
		display.update(progressSample{earlier: recentJobs[0], job: job})
	}
	return job, nil
}

// progressSample is a job's status, with an earlier one from which to compute rates.
type progressSample struct {
	earlier, job *hopcopyv1.Job
}

func (s progressSample) describeDestination(index int) string {
	total := units.Bytes(s.job.GetBytesTotal())
	if s.job.GetState() == hopcopyv1.JobState_JOB_STATE_LISTING {
		return fmt.Sprintf("listing: %d objects, %v, spent %s", s.job.GetObjectsTotal(), total, formatSpend(s.job))
	}
	delivered := units.Bytes(s.job.GetDestinations()[index].GetBytesDelivered())
	rate := max(0, units.ComputeRate(delivered-units.Bytes(s.earlier.GetDestinations()[index].GetBytesDelivered()),
		units.ConvertSeconds(s.job.GetElapsedSeconds()-s.earlier.GetElapsedSeconds())))
	remaining := "unknown"
	if rate > 0 {
		remaining = units.ConvertSeconds(float64(total-delivered) / rate.BytesPerSecond()).Round(time.Second).String()
	}
	return fmt.Sprintf("%v of %v, %v, ETA %s, spent %s", delivered, total, rate, remaining, formatSpend(s.job))
}

type progressDisplay interface {
	update(progressSample)
	close()
}

// lineDisplay prints plain lines, for logs.
type lineDisplay struct {
	output        io.Writer
	lastJob       *hopcopyv1.Job
	lastPrintTime time.Time
}

func (d *lineDisplay) update(sample progressSample) {
	job := sample.job
	if job.GetState().IsActive() && job.GetReason() != "" && job.GetReason() != d.lastJob.GetReason() {
		fmt.Fprintf(d.output, "%s: %s\n", job.GetId(), escapeText(job.GetReason()))
	}
	if job.GetState().IsActive() && (job.GetState() != d.lastJob.GetState() || time.Since(d.lastPrintTime) >= progressLineInterval) {
		d.lastPrintTime = time.Now()
		for index, destination := range job.GetDestinations() {
			fmt.Fprintf(d.output, "%s %s: %s\n", job.GetId(), destination.GetRegion(), sample.describeDestination(index))
		}
	}
	d.lastJob = job
}

func (d *lineDisplay) close() {}

// barDisplay draws one bar per destination, for terminals.
type barDisplay struct {
	container *mpb.Progress
	bars      []*mpb.Bar
	sample    atomic.Pointer[progressSample]
}

func (d *barDisplay) update(sample progressSample) {
	d.sample.Store(&sample)
	for index, destination := range sample.job.GetDestinations() {
		if index == len(d.bars) {
			describe := func(decor.Statistics) string { return d.sample.Load().describeDestination(index) }
			d.bars = append(d.bars, d.container.AddBar(0,
				mpb.PrependDecorators(decor.Name(destination.GetRegion(), decor.WCSyncWidthR)),
				mpb.AppendDecorators(decor.Any(describe))))
		}
		d.bars[index].SetTotal(sample.job.GetBytesTotal(), false)
		d.bars[index].SetCurrent(destination.GetBytesDelivered())
	}
}

func (d *barDisplay) close() {
	for _, bar := range d.bars {
		bar.Abort(false)
	}
	d.container.Wait()
}
