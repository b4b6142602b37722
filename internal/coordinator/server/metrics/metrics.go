// Package metrics exports a coordinator's status in the Prometheus format.
package metrics

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
)

// collectTimeout is below Prometheus's default scrape timeout of 10 s.
const collectTimeout = 8 * time.Second

// ListFunc returns the status of all jobs, or an error if this coordinator is not the leader.
type ListFunc func(context.Context) (machine.Jobs, error)

// NewHandler serves process metrics and, on the leader only, job metrics, so that sums count each job once.
func NewHandler(listStatuses ListFunc) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{listStatuses})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type collector struct {
	listStatuses ListFunc
}

// Describe sends nothing, because the set of metrics depends on leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	jobs, err := c.listStatuses(ctx)
	root := emitter{output: output}
	root.emitFlag("leader", "Whether this coordinator is the leader.", err == nil)
	month := hopcopyv1.FormatMonth(time.Now())
	monthlySpend := jobs.Finished.SumSpend(month)
	for _, snapshot := range jobs.Snapshots {
		monthlySpend += units.Money(snapshot.Job.GetMonthlySpentNanodollars()[month])
		if snapshot.Job.GetIsArchived() {
			continue
		}
		// Prometheus reserves the label "job" for the scrape configuration.
		e := root.addLabel("job_id", snapshot.Job.GetId())
		emitProgress(e, snapshot.Job)
		emitSpend(e, snapshot.Job)
		emitActivity(e, snapshot.Activity)
		emitGateways(e, snapshot.Nodes)
		emitDiagnosis(e, snapshot.Job.GetDiagnosis())
	}
	if err == nil {
		root.emitGauge("month_spent_usd", "Settled spend of all jobs in this UTC month.", monthlySpend.USD())
	}
}

func emitDiagnosis(e emitter, diagnosis *hopcopyv1.Diagnosis) {
	if diagnosis == nil {
		return
	}
	e.addLabel("kind", diagnosis.BottleneckKind).emitFlag("job_bottleneck", "What limits the job, as a label.", true)
	e.emitGauge("job_seconds_saved_by_100_usd", "Time that $100 more would save.", diagnosis.SecondsSavedByHigherCap)
	if cost := diagnosis.ExpectedCostNanodollars; cost != nil {
		e.emitGauge("job_expected_cost_usd", "Projected spend when the job is done.", units.Money(*cost).USD())
	}
	if seconds := diagnosis.RemainingSeconds; seconds != nil {
		e.emitGauge("job_remaining_seconds", "Projected time until the job is done.", *seconds)
	}
}

func emitProgress(e emitter, job *hopcopyv1.Job) {
	e.addLabel("state", job.GetState().Name()).emitFlag("job_state", "The job's current state, as a label.", true)
	e.emitGauge("job_submit_time_seconds",
		"Unix time at which the job was submitted.", float64(job.GetSubmitTime().GetSeconds()))
	e.emitGauge("job_elapsed_seconds",
		"Time from submit until now, or until the job became inactive.", job.GetElapsedSeconds())
	e.emitGauge("job_listed_objects", "Source objects listed.", float64(job.GetObjectsTotal()))
	e.emitGauge("job_listed_bytes", "Source bytes listed.", float64(job.GetBytesTotal()))
	e.emitGauge("job_failed_objects", "Objects that could not be copied.", float64(job.GetObjectsFailed()))
	e.emitCounter("job_resent_bytes_total", "Chunk bytes sent again after failures.", float64(job.GetBytesResent()))
	e.emitRate("job_planned_bytes_per_second", "Throughput of the latest plan.", job.GetPlan().GetThroughputGbps())
	for name, value := range job.GetSpec().GetLabels() {
		e.addLabel("name", name).addLabel("value", value).emitFlag("job_label", "One of the job's labels.", true)
	}
	for index, progress := range job.GetDestinations() {
		e := e.addLabel("destination", strconv.Itoa(index)).addLabel("region", progress.GetRegion())
		if partner := progress.GetPartner(); partner != "" {
			e = e.addLabel("partner", partner)
		}
		e.emitRate("destination_bytes_per_second", "Recent rate of delivered bytes.", progress.GetThroughputGbps())
		if seconds := progress.RemainingSeconds; seconds != nil {
			e.emitGauge("destination_remaining_seconds", "Projected time until all bytes are delivered.", *seconds)
		}
		e.emitGauge("destination_verified_objects", "Objects with a durable receipt.", float64(progress.GetObjectsVerified()))
		e.emitGauge("destination_verified_bytes", "Bytes with a durable receipt.", float64(progress.GetBytesVerified()))
		e.emitGauge("destination_delivered_bytes",
			"Durable bytes, with or without a receipt.", float64(progress.GetBytesDelivered()))
	}
}

func emitSpend(e emitter, job *hopcopyv1.Job) {
	e.emitGauge("job_max_cost_usd", "The job's cap.", units.Money(job.GetMaxCostNanodollars()).USD())
	e.emitCounter("job_spent_usd_total", "Settled spend.", units.Money(job.GetSpentNanodollars()).USD())
	e.emitGauge("job_committed_usd",
		"Settled spend plus outstanding grants and prepaid leases.", units.Money(job.GetCommittedNanodollars()).USD())
	for _, charge := range job.GetBill().GetLinks() {
		e := e.addLinkLabels(charge.GetLink())
		e.emitCounter("link_billed_bytes_total", "Bytes billed on the link.", float64(charge.GetBytes()))
		e.emitCounter("link_spent_usd_total", "Settled spend on the link.", units.Money(charge.GetNanodollars()).USD())
	}
}

func emitActivity(e emitter, activity *hopcopyv1.JobActivity) {
	e.emitRate("job_actual_bytes_per_second",
		"Recent rate of source bytes delivered to every destination.", activity.GetThroughputGbps())
	for _, link := range activity.GetLinks() {
		e := e.addLinkLabels(link.GetLink())
		e.emitRate("link_planned_bytes_per_second", "The link's rate in the latest plan.", link.GetPlannedGbps())
		e.emitRate("link_actual_bytes_per_second",
			"Recent rate of chunk bytes delivered over the link.", link.GetActualGbps())
		e.emitFlag("link_degraded", "Whether the link is slow or unreachable.", link.GetSlow() || link.GetUnreachable())
	}
}

// emitGateways sums by region, because gateway IDs are never reused and would create unbounded series.
func emitGateways(e emitter, gateways []*hopcopyv1.Node) {
	counts := map[string]int{}
	bufferedBytes := map[string]int64{}
	for _, gateway := range gateways {
		counts[gateway.GetRegion()]++
		bufferedBytes[gateway.GetRegion()] += gateway.GetBufferedBytes()
	}
	for region, count := range counts {
		e := e.addLabel("region", region)
		e.emitGauge("gateways", "Rented VMs.", float64(count))
		e.emitGauge("gateway_buffered_bytes",
			"Chunk bytes in the memory of the region's gateways.", float64(bufferedBytes[region]))
	}
}
