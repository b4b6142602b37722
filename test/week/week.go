package week

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	observationInterval = 25 * time.Millisecond
	// abandonedRunCount runs never finish.
	abandonedRunCount = 2
)

// Workload describes the runs of a week.
type Workload struct {
	RunCount    int
	MeanRunSize units.Bytes
	// Duration is the time within which the runs finish.
	Duration time.Duration
	// KillCount kills are spread over Duration. They take the watch, a gateway and the coordinator in turn.
	KillCount int
}

// An Arrival is the delivery of one run to all partners.
type Arrival struct {
	Run  string
	Size units.Bytes
	// Latency is the time from its sentinel at the source to the last partner's.
	Latency time.Duration
	// SubmitDelay and PlanDelay end at those events of Job, and start like Latency.
	SubmitDelay, PlanDelay time.Duration
	// Bound is one poll, two boots and 1.2 times the transfer time of the run at the rate of its first quote.
	Bound time.Duration
	// Job is the first that was admitted with the run.
	Job harness.Job
}

// Report describes a week after which each partner had exactly its share.
type Report struct {
	Arrivals []Arrival
	Jobs     []harness.Job
	Invoice  harness.Invoice
	// MinBillingUSD is the minimum billing of the invoice's VMs.
	MinBillingUSD float64
	// CoordinatorUSD is what the fake cloud has billed for rented coordinators, besides Invoice.
	CoordinatorUSD float64
	// KillCounts is by role.
	KillCounts map[string]int
}

// RunWeek fails if a partner ever has a part of an unfinished run, or in the end anything else than its share.
func (s *Site) RunWeek(ctx context.Context, workload Workload) (report Report, _ error) {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	sizes := drawSizes(random, workload.RunCount, workload.MeanRunSize)
	finishOffsets := make([]time.Duration, workload.RunCount)
	for index := range finishOffsets {
		finishOffsets[index] = time.Duration(random.Int64N(int64(workload.Duration)))
	}
	slices.Sort(finishOffsets)
	var runs []*run
	for index, size := range append(sizes, slices.Repeat([]units.Bytes{units.KB}, abandonedRunCount)...) {
		r, err := s.writeRun(random, fmt.Sprintf("%04x_run%03d", random.IntN(1<<16), index), size)
		if err != nil {
			return report, err
		}
		runs = append(runs, r)
	}
	s.startWatch(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	report.KillCounts = map[string]int{}
	faultsDone := make(chan struct{})
	go func() {
		defer close(faultsDone)
		if err := s.killProcesses(ctx, workload, report.KillCounts); err != nil {
			cancel(err)
		}
	}()
	if err := s.finishAndObserve(ctx, runs, finishOffsets); err != nil {
		cancel(err)
	}
	<-faultsDone
	if err := cmp.Or(context.Cause(ctx), s.collectJobs(ctx, &report)); err != nil {
		return report, err
	}
	for index := range s.PartnerCount {
		if err := s.checkShare(index, runs); err != nil {
			return report, err
		}
		_, location, _ := strings.Cut(s.formatLocation(index), "=")
		if _, err := harness.FetchDocument[struct{}](ctx, s.cli, "verify", location); err != nil {
			return report, fmt.Errorf("verify %s: %w", formatName(index), err)
		}
	}
	for _, r := range runs[:workload.RunCount] {
		report.Arrivals = append(report.Arrivals, s.describeArrival(r, report.Jobs))
	}
	return report, nil
}

// finishAndObserve returns once each run with an offset has arrived.
func (s *Site) finishAndObserve(ctx context.Context, runs []*run, finishOffsets []time.Duration) error {
	startTime := time.Now()
	for isPending := true; isPending; {
		isPending = false
		for index, r := range runs {
			if index < len(finishOffsets) && r.finishTime.IsZero() && time.Since(startTime) >= finishOffsets[index] {
				if err := errors.Join(s.observeRun(r), s.finishRun(r)); err != nil {
					return err
				}
			}
			if !r.finishTime.IsZero() && r.arrivalTime.IsZero() {
				if err := s.observeRun(r); err != nil {
					return err
				}
			}
			isPending = isPending || index < len(finishOffsets) && r.arrivalTime.IsZero()
		}
		if err := concurrent.Sleep(ctx, observationInterval); err != nil {
			return err
		}
	}
	return nil
}

// killProcesses owns the watch until it returns. It skips the kill of a gateway while there is none.
func (s *Site) killProcesses(ctx context.Context, workload Workload, counts map[string]int) error {
	random, startTime := rand.New(rand.NewPCG(s.Seed, 1)), time.Now()
	for index := range workload.KillCount {
		offset := workload.Duration.Seconds() * (float64(index) + random.Float64()) / float64(workload.KillCount)
		if err := concurrent.Sleep(ctx, units.ConvertSeconds(offset)-time.Since(startTime)); err != nil {
			return err
		}
		role := []string{"watch", "gateway", "coordinator"}[index%3]
		if role == "watch" {
			if err := s.killWatch(); err != nil {
				return err
			}
			s.startWatch(ctx)
			counts[role]++
			continue
		}
		if s.cloud != nil {
			if s.destroyVM(role, random) {
				counts[role]++
			}
			continue
		}
		nodes, _ := s.cli.FindNodes(ctx, func(node harness.Node) bool { return node.Role == role })
		if len(nodes) > 0 && syscall.Kill(nodes[random.IntN(len(nodes))].PID, syscall.SIGKILL) == nil {
			counts[role]++
		}
		if role == "coordinator" {
			if err := s.startCluster(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForJobs returns all jobs once none is unfinished.
func (s *Site) waitForJobs(ctx context.Context) ([]harness.Job, error) {
	for {
		list, err := harness.FetchDocument[harness.JobList](ctx, s.cli, "job", "list")
		isUnfinished := func(job harness.Job) bool { return !job.HasStopped() || job.State == "paused" }
		if err != nil || !slices.ContainsFunc(list.Jobs, isUnfinished) {
			return list.Jobs, err
		}
		time.Sleep(s.PollInterval)
	}
}

func (s *Site) collectJobs(ctx context.Context, report *Report) (err error) {
	if report.Jobs, err = s.waitForJobs(ctx); err != nil {
		return err
	}
	if err := s.killWatch(); err != nil {
		return err
	}
	if s.cloud != nil {
		report.Invoice, report.CoordinatorUSD, err = s.computeCloudInvoice(ctx, report.Jobs, 0)
	} else {
		report.Invoice, err = harness.FetchDocument[harness.Invoice](ctx, s.cli, "cluster", "invoice")
	}
	report.MinBillingUSD = float64(report.Invoice.VMCount) * s.getVMPrice().ComputeCost(s.getMinBilling()).USD()
	return err
}

func (s *Site) describeArrival(r *run, jobs []harness.Job) Arrival {
	arrival := Arrival{Run: r.name, Size: r.size, Latency: r.arrivalTime.Sub(r.finishTime)}
	for _, job := range slices.Backward(jobs) {
		if rate := units.Gbps(job.AdmittedPlan.ThroughputGbps); rate > 0 && slices.Contains(job.Directories, r.name) {
			arrival.Job = job
			arrival.Bound = s.PollInterval + 2*s.BootTime + units.ConvertSeconds(1.2*float64(r.size)/rate.BytesPerSecond())
		}
	}
	for kind, delay := range map[string]*time.Duration{"submitted": &arrival.SubmitDelay, "planned": &arrival.PlanDelay} {
		if events := arrival.Job.FindEvents(kind); len(events) > 0 {
			eventTime, _ := time.Parse(time.RFC3339Nano, events[0].Time) // The CLI has formatted it.
			*delay = eventTime.Sub(r.finishTime)
		}
	}
	return arrival
}

// RunBatch empties the partners' stores, and delivers the finished runs again in one job. It returns that job's invoice.
func (s *Site) RunBatch(ctx context.Context) (invoice harness.Invoice, err error) {
	for index := range s.PartnerCount {
		err = errors.Join(err, os.RemoveAll(s.joinPath(index, "")))
	}
	if s.cloud != nil {
		firstVMIndex := len(s.cloud.ListVMs())
		job, copyErr := harness.FetchDocument[harness.Job](ctx, s.cli,
			"cp", "--delivery", s.getDeliveryPath(), "--complete-only", "--yes")
		if err := errors.Join(err, copyErr); err != nil {
			return invoice, err
		}
		invoice, _, err = s.computeCloudInvoice(ctx, []harness.Job{job}, firstVMIndex)
		return invoice, err
	}
	err = errors.Join(err, s.cli.StopCluster())
	s.cli.StateDirectory = filepath.Join(s.Directory, "batch-state")
	if err := errors.Join(err, s.startCluster(ctx)); err != nil {
		return invoice, err
	}
	_, err = harness.FetchDocument[harness.Job](ctx, s.cli, "cp", "--delivery", s.getDeliveryPath(), "--complete-only")
	if err != nil {
		return invoice, err
	}
	return harness.FetchDocument[harness.Invoice](ctx, s.cli, "cluster", "invoice")
}
