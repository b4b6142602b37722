package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/emulator"
	"github.com/hopcopy/hopcopy/test/harness"
)

const statusPollInterval = 500 * time.Millisecond

// A Run is one job on its own cluster.
type Run struct {
	Job Job
	CLI harness.CLI
	// Status is the job's last known status.
	Status     harness.Job
	SubmitTime time.Time
	// Timeline and Invoice are set when the job is done.
	Timeline Timeline
	Invoice  emulator.Invoice

	directory string
}

// RunJob runs job until it is done, and checks every byte of each copy and that invoice <= ledger <= cap.
// If injectFaults is not nil, it is called once the job has a plan.
func (b *Testbed) RunJob(ctx context.Context, job Job, injectFaults func(*Run) error) (_ *Run, err error) {
	r := &Run{Job: job}
	if r.directory, err = os.MkdirTemp(b.Directory, "run-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(r.directory)
	r.CLI = b.NewCLI(job, r.directory)
	defer func() { err = errors.Join(err, r.CLI.StopCluster()) }()
	if err := r.submitJob(ctx); err != nil {
		return nil, err
	}
	stopRecording := recordTimeline(r.CLI.StateDirectory)
	err = r.waitUntilDone(ctx, injectFaults)
	r.Timeline = stopRecording()
	if b.IsVerbose || err != nil {
		r.printHistory()
	}
	if err != nil {
		return nil, err
	}
	return r, r.checkOutcome(ctx)
}

// StartCluster starts the processes of the cluster that are not running.
func (r *Run) StartCluster(ctx context.Context) error {
	return r.CLI.StartCluster(ctx, r.Job.ClusterFlags...)
}

// ListCopyDirectories returns the directory of each destination.
func (r *Run) ListCopyDirectories() (directories []string) {
	for index := range r.Job.Regions[1:] {
		directories = append(directories, filepath.Join(r.directory, fmt.Sprint("copy-", index)))
	}
	return directories
}

func (r *Run) buildCopyArguments() []string {
	source := r.Job.Source
	arguments := []string{"cp", r.Job.Regions[0] + "=" + source.formatURL(source.directory)}
	for index, directory := range r.ListCopyDirectories() {
		arguments = append(arguments, r.Job.Regions[index+1]+"="+source.formatURL(directory))
	}
	return append(arguments, r.Job.CopyFlags...)
}

// FindMinCap returns the cap in USD that a dry run of job, which has no constraint, states for its cheapest plan.
func (b *Testbed) FindMinCap(ctx context.Context, job Job) (float64, error) {
	r := &Run{Job: job.WithCopyFlags("--dry-run", "--min-gbps=1e-6"), directory: filepath.Join(b.Directory, "dry-run")}
	defer os.RemoveAll(r.directory)
	status, err := harness.FetchDocument[harness.Job](ctx, b.NewCLI(job, r.directory), r.buildCopyArguments()...)
	return status.MaxCostUSD, err
}

func (r *Run) submitJob(ctx context.Context) (err error) {
	if err := r.StartCluster(ctx); err != nil {
		return err
	}
	for index, directory := range r.ListCopyDirectories() {
		if r.Job.PrepareCopy != nil {
			if err := r.Job.PrepareCopy(index, directory); err != nil {
				return err
			}
		}
	}
	arguments := r.buildCopyArguments()
	if r.Job.EarlierCopyGlob != "" {
		if _, err := harness.FetchDocument[harness.Job](ctx, r.CLI,
			append(arguments, "--include="+r.Job.EarlierCopyGlob)...); err != nil {
			return err
		}
	}
	if r.Status, err = harness.FetchDocument[harness.Job](ctx, r.CLI, append(arguments, "--detach")...); err != nil {
		return err
	}
	r.SubmitTime, err = time.Parse(time.RFC3339Nano, r.Status.Events[0].Time)
	return err
}

// RefreshStatus updates r.Status.
func (r *Run) RefreshStatus(ctx context.Context) (err error) {
	r.Status, err = harness.FetchDocument[harness.Job](ctx, r.CLI, "job", "status", r.Status.ID)
	return err
}

func (r *Run) waitUntilDone(ctx context.Context, injectFaults func(*Run) error) (err error) {
	if injectFaults != nil {
		for r.Status.State == "listing" {
			if err := errors.Join(concurrent.Sleep(ctx, statusPollInterval), r.RefreshStatus(ctx)); err != nil {
				return err
			}
		}
		if err := injectFaults(r); err != nil {
			return err
		}
	}
	if r.Job.Timeout > 0 {
		return r.waitUntilTimeout(ctx)
	}
	r.Status, err = harness.FetchDocument[harness.Job](ctx, r.CLI, "job", "wait", r.Status.ID)
	return err
}

// waitUntilTimeout returns early if the job ends or pauses.
func (r *Run) waitUntilTimeout(ctx context.Context) (err error) {
	for err == nil && !r.Status.HasStopped() && time.Since(r.SubmitTime) < r.Job.Timeout {
		err = errors.Join(concurrent.Sleep(ctx, statusPollInterval), r.RefreshStatus(ctx))
	}
	return err
}

func (r *Run) checkOutcome(ctx context.Context) (err error) {
	// The binary reads its own billing records, whose format differs between versions.
	r.Invoice, err = harness.FetchDocument[emulator.Invoice](ctx, r.CLI, "cluster", "invoice", "--job", r.Status.ID)
	if r.Status.State != "done" {
		return errors.Join(err, r.checkUnfinishedOutcome())
	}
	for index, directory := range r.ListCopyDirectories() {
		if r.Job.CheckCopy != nil {
			err = errors.Join(err, r.Job.CheckCopy(index, directory))
		} else {
			err = errors.Join(err, r.Job.Source.CheckCopy(directory))
		}
	}
	return errors.Join(err, r.Status.CheckBill(r.Invoice.TotalUSD))
}

// checkUnfinishedOutcome compares the invoice with the cap alone, because the ledger has not settled the running VMs.
func (r *Run) checkUnfinishedOutcome() (err error) {
	if r.Invoice.TotalUSD > r.Status.MaxCostUSD {
		err = fmt.Errorf("the invoice of $%v exceeds the cap of $%v", r.Invoice.TotalUSD, r.Status.MaxCostUSD)
	}
	for _, directory := range r.ListCopyDirectories() {
		err = errors.Join(err, r.Job.Source.checkPartialCopy(directory))
	}
	return err
}

// GetPlannedTime returns the time at which fraction of the admitted plan's duration has passed since submit.
func (r *Run) GetPlannedTime(fraction float64) time.Time {
	return r.SubmitTime.Add(units.ConvertSeconds(fraction * r.Status.AdmittedPlan.DurationSeconds))
}

// ComputeThroughput returns the rate, from submit to done, of the source bytes that the first destination lacked.
func (r *Run) ComputeThroughput() units.Gbps {
	return units.ComputeRate(units.Bytes(r.Status.Destinations[0].BytesNeeded),
		units.ConvertSeconds(r.Status.ElapsedSeconds))
}

func (r *Run) String() string {
	plan := r.Status.AdmittedPlan
	text := fmt.Sprintf("%.2f s, %.1f%% of the plan's rate (%.2f s); %d VMs, invoice $%.5f, ledger $%.5f, cap "+
		"$%.5f, resent %v",
		r.Status.ElapsedSeconds, 100*float64(r.ComputeThroughput())/plan.ThroughputGbps, plan.DurationSeconds,
		r.Invoice.VMCount, r.Invoice.TotalUSD, r.Status.SpentUSD, r.Status.MaxCostUSD, units.Bytes(r.Status.BytesResent))
	if !r.Invoice.TimingValid {
		text += fmt.Sprintf(" (invalid timing: the emulator lagged %.1f s)", r.Invoice.LagSeconds)
	}
	return text
}

func (r *Run) printHistory() {
	for _, event := range r.Status.Events {
		eventTime, _ := time.Parse(time.RFC3339Nano, event.Time)
		fmt.Printf("%7.2f s %s: %s\n", eventTime.Sub(r.SubmitTime).Seconds(), event.Kind, event.Message)
	}
	const maxIntervalCount = 100
	duration := units.ConvertSeconds(r.Status.ElapsedSeconds)
	interval := max(duration/maxIntervalCount, 2*sampleInterval).Round(sampleInterval)
	var sent, arrived []float64
	for start := r.SubmitTime; start.Sub(r.SubmitTime) < duration; start = start.Add(interval) {
		rates := r.Timeline.ComputeLinkRates(start, start.Add(interval))
		sent = append(sent, 100*float64(rates.SumOutgoing(r.Job.Regions[0]))/r.Status.AdmittedPlan.ThroughputGbps)
		arrived = append(arrived, 100*r.ComputePlanFraction(start, start.Add(interval)))
	}
	fmt.Printf("percent of the plan's rate in each %v\nsent    %3.0f\narrived %3.0f\n", interval, sent, arrived)
}

// SleepUntil waits until deadline, or returns the error of ctx.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	return concurrent.Sleep(ctx, time.Until(deadline))
}
