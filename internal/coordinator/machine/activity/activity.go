// Package activity keeps a job's recent rates and its history, for display. No decision depends on them.
package activity

import (
	"maps"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// Interval separates two samples.
	Interval = time.Second
	// IntervalCount is the number of intervals over which rates are averaged.
	IntervalCount    = 5
	maxHistoryLength = 120
)

// Meter averages a job's rates over its latest samples. The zero value is ready for use.
type Meter struct {
	// deliveredBytes is cumulative over the leadership term.
	deliveredBytes map[profile.LinkKey]units.Bytes
	// samples is oldest first.
	samples []progressSample
}

type progressSample struct {
	*hopcopyv1.HistorySample
	deliveredBytes map[profile.LinkKey]units.Bytes
	destinations   []*hopcopyv1.DestinationProgress
	slowestIndex   int
}

// AddReport adds what a gateway of region has delivered between two reports with all links.
func (m *Meter) AddReport(region string, previous, current *wire.Report) {
	if m.deliveredBytes == nil {
		m.deliveredBytes = map[profile.LinkKey]units.Bytes{}
	}
	for _, link := range current.Links {
		if increase := link.DeliveredBytes - previous.FindLink(link.Region).GetDeliveredBytes(); increase > 0 {
			m.deliveredBytes[profile.LinkKey{Src: region, Dst: link.Region}] += units.Bytes(increase)
		}
	}
}

func (m *Meter) getSpan() (first, last progressSample, duration time.Duration) {
	if len(m.samples) > 0 {
		first = m.samples[0]
		last = m.samples[len(m.samples)-1]
	}
	return first, last, units.ConvertSeconds(last.GetElapsedSeconds() - first.GetElapsedSeconds())
}

// IsDue reports whether a job that has run for elapsedSeconds needs another sample.
func (m *Meter) IsDue(elapsedSeconds float64) bool {
	_, last, _ := m.getSpan()
	return last.HistorySample == nil || elapsedSeconds-last.ElapsedSeconds >= Interval.Seconds()
}

// AddSample takes a sample of view, which is planned at plannedRate, and returns it.
func (m *Meter) AddSample(view *hopcopyv1.Job, plannedRate units.Gbps) *hopcopyv1.HistorySample {
	sample := &hopcopyv1.HistorySample{
		ElapsedSeconds: view.ElapsedSeconds, PlannedGbps: float64(plannedRate), SpentNanodollars: view.SpentNanodollars,
		CommittedNanodollars: view.CommittedNanodollars, MaxCostNanodollars: view.MaxCostNanodollars,
	}
	var slowestIndex int
	for index, destination := range view.Destinations {
		if remainingBytes := countRemainingBytes(view, destination); remainingBytes > sample.RemainingBytes {
			sample.RemainingBytes = remainingBytes
			slowestIndex = index
		}
	}
	_, last, _ := m.getSpan()
	if plannedRate > 0 && last.GetPlannedGbps() > 0 {
		sample.RemainingBytes = min(sample.RemainingBytes, last.RemainingBytes)
	}
	if sample.RemainingBytes > last.GetRemainingBytes() {
		m.samples = nil // Listing has added bytes, so earlier samples are not comparable.
	}
	m.samples = append(m.samples, progressSample{sample, maps.Clone(m.deliveredBytes), view.Destinations, slowestIndex})
	m.samples = m.samples[max(len(m.samples)-IntervalCount-1, 0):]
	return sample
}

// ComputeThroughput returns the rate at which the slowest destination receives payload.
func (m *Meter) ComputeThroughput() units.Gbps {
	first, last, duration := m.getSpan()
	rate := units.ComputeRate(units.Bytes(first.GetRemainingBytes()-last.GetRemainingBytes()), duration)
	if len(last.destinations) == 0 { // A verification has none.
		return rate
	}
	// After lost tasks, RemainingBytes stays constant until their bytes have been delivered again.
	return max(rate, m.computeDestinationRate(last.slowestIndex))
}

// countRemainingBytes returns the bytes that one of the destinations of view has yet to get.
func countRemainingBytes(view *hopcopyv1.Job, destination *hopcopyv1.DestinationProgress) int64 {
	return view.BytesTotal - destination.Omissions.GetBytesOmitted() - destination.BytesDelivered
}

// computeDestinationRate returns the rate at which the destination at index receives payload.
// Its delivered bytes fall when tasks are canceled, as at a separation, which must not hide what has arrived.
func (m *Meter) computeDestinationRate(index int) units.Gbps {
	_, _, duration := m.getSpan()
	if duration == 0 {
		return 0
	}
	var increase int64
	for i, later := range m.samples[1:] {
		increase += max(later.destinations[index].BytesDelivered-m.samples[i].destinations[index].BytesDelivered, 0)
	}
	return units.ComputeRate(units.Bytes(increase), duration)
}

// FindLaggingDestination returns the index of the destination that has most left to get if its rate is below minRate,
// and otherwise -1.
func (m *Meter) FindLaggingDestination(minRate units.Gbps) int {
	_, last, _ := m.getSpan()
	if last.HistorySample == nil || m.computeDestinationRate(last.slowestIndex) >= minRate {
		return -1
	}
	return last.slowestIndex
}

// ComputeLinkRates returns the rate of each link that has delivered chunks.
func (m *Meter) ComputeLinkRates() map[profile.LinkKey]units.Gbps {
	first, last, duration := m.getSpan()
	rates := map[profile.LinkKey]units.Gbps{}
	for key, total := range last.deliveredBytes {
		if increase := total - first.deliveredBytes[key]; increase > 0 {
			rates[key] = units.ComputeRate(increase, duration)
		}
	}
	return rates
}

// ExtendHistory returns a copy of history with sample, downsampled to a bounded number of about evenly spaced samples.
// It returns false if sample is too close to the last one and is not final.
func ExtendHistory(
	history []*hopcopyv1.HistorySample, sample *hopcopyv1.HistorySample, isFinal bool,
) ([]*hopcopyv1.HistorySample, bool) {
	if len(history) > 0 {
		gap := sample.ElapsedSeconds - history[len(history)-1].ElapsedSeconds
		if gap <= 0 || !isFinal && gap < sample.ElapsedSeconds/maxHistoryLength {
			return nil, false
		}
	}
	history = append(slices.Clone(history), sample)
	if len(history) <= maxHistoryLength {
		return history, true
	}
	computeSpan := func(index int) float64 { return history[index+1].ElapsedSeconds - history[index-1].ElapsedSeconds }
	densestIndex := 1
	for index := 2; index < len(history)-1; index++ {
		if computeSpan(index) < computeSpan(densestIndex) {
			densestIndex = index
		}
	}
	return slices.Delete(history, densestIndex, densestIndex+1), true
}
