package simulation

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// timeline prints the course of one job to RunOptions.Timeline.
type timeline struct {
	s       *Simulator
	options RunOptions
	jobID   string
	data    *Dataset

	start, lastSample time.Time
	sampledBytes      int64
	eventCount        int
	plan              *hopcopyv1.Plan
}

func (t *timeline) logEvent(kind, format string, arguments ...any) {
	if t.options.Timeline != nil {
		message := fmt.Sprintf(format, arguments...)
		fmt.Fprintf(t.options.Timeline, "%9.1f %s: %s\n", t.s.Now.Sub(t.start).Seconds(), kind, message)
	}
}

func (t *timeline) recordStep() {
	if t.options.Timeline == nil {
		return
	}
	for _, event := range t.s.Events[t.eventCount:] {
		t.logEvent(event.Kind, "%s", event.Message)
	}
	t.eventCount = len(t.s.Events)
	job := t.s.Jobs[t.jobID]
	if job.Plan != t.plan && !proto.Equal(job.Plan, t.plan) {
		t.logPlan(job.Plan)
	}
	t.plan = job.Plan
	if interval := t.s.Now.Sub(t.lastSample); interval >= t.options.TimelineInterval {
		t.logEvent("rate", "%v of a planned %v; %d VMs; sent %v; spent %v",
			units.ComputeRate(units.Bytes(t.data.SentBytes-t.sampledBytes), interval),
			units.Gbps(job.Plan.GetThroughputGbps()),
			len(t.s.Provider.Running), units.Bytes(t.data.SentBytes), units.Money(job.SpentNanodollars))
		t.logStores()
		t.lastSample = t.s.Now
		t.sampledBytes = t.data.SentBytes
	}
}

func (t *timeline) logPlan(plan *hopcopyv1.Plan) {
	t.logEvent("plan", "%v for %.0f s and %v with %v",
		units.Gbps(plan.GetThroughputGbps()), plan.GetDurationSeconds(),
		units.Money(plan.GetCostNanodollars()), plan.GetVms())
	for _, route := range plan.GetRoutes() {
		var links []string
		var price float64
		for _, link := range route.Links {
			links = append(links, link.Src+">"+link.Dst)
			price += link.UsdPerGb
		}
		t.logEvent("route", "%.2f to %.2f Gbps at $%.4f/GB: %s",
			route.Gbps, max(route.Gbps, route.MaxGbps), price, strings.Join(links, " "))
	}
}

// logStores prints, for each store with a request limit, the minutes for which each of its key ranges has been busy.
func (t *timeline) logStores() {
	pacedCount := 0
	for _, g := range t.s.Provider.Running {
		for _, task := range g.Tasks {
			if task.isPaced() {
				pacedCount++
			}
		}
	}
	for index, store := range t.data.stores {
		var busyMinutes []int
		for _, r := range store.ranges {
			busyMinutes = append(busyMinutes, int(r.busyTime.Minutes()))
		}
		if store.RequestsPerSecond > 0 {
			t.logEvent("store", "store %d takes %.0f requests/s per range; busy minutes %v; %d paced tasks",
				index, store.RequestsPerSecond, busyMinutes, pacedCount)
		}
	}
}
