package outage

import (
	"fmt"
	"time"
)

// minCrashCount gateways, each started after the loss of the previous one, make a crash loop.
const minCrashCount = 3

// Loss describes a gateway that did not stop in order.
type Loss struct {
	Region, Cause   string
	StartTime, Time time.Time
}

// A crashSeries holds the consecutive losses of one region since the job last made progress.
type crashSeries struct {
	count     int
	firstTime time.Time
	last      Loss
}

// crashDetector finds a region whose replacement gateways are lost before the job makes any progress.
type crashDetector struct{ seriesByRegion map[string]crashSeries }

func (d *crashDetector) addLoss(loss Loss, lastProgress time.Time) {
	series := d.seriesByRegion[loss.Region]
	if !series.last.Time.After(lastProgress) {
		series = crashSeries{firstTime: loss.Time}
	} else if loss.StartTime.Before(series.last.Time) {
		return // It ran beside the previous one, so both may have had one cause.
	}
	series.count++
	series.last = loss
	if d.seriesByRegion == nil {
		d.seriesByRegion = map[string]crashSeries{}
	}
	d.seriesByRegion[loss.Region] = series
}

// describeCrashLoop returns no reason unless a series continues. It ends once a replacement has outlived all of it.
func (d *crashDetector) describeCrashLoop(o *Observation) (reason Reason) {
	for region, series := range d.seriesByRegion {
		isRecent := o.Clock.Since(series.last.Time) <= series.last.Time.Sub(series.firstTime)+o.Timers.Replacement
		// The last region by name does not depend on the order of the map.
		if series.count >= minCrashCount && series.last.Time.After(o.LastProgress) && isRecent && region > reason.Region {
			text := fmt.Sprintf("%d consecutive gateways in %s were lost: %s", series.count, region, series.last.Cause)
			reason = Reason{Cause: VMs, Region: region, Text: text}
		}
	}
	return reason
}

// describeFaultLoop returns the reason for a pause if the series has lasted long enough for the job to separate a
// destination in its region. Unlike an outage, a fault of the program does not end by itself.
func (d *crashDetector) describeFaultLoop(o *Observation) (reason Reason) {
	for region, series := range d.seriesByRegion {
		hasLasted := series.last.Time.Sub(series.firstTime) >= computeHoldTime(o.Timers)
		if series.count >= minCrashCount && series.last.Time.After(o.LastDurableProgress) && hasLasted &&
			region > reason.Region {
			text := fmt.Sprintf("%d consecutive gateways in %s failed while no task finished: %s",
				series.count, region, series.last.Cause)
			reason = Reason{Cause: VMs, Region: region, Text: text}
		}
	}
	return reason
}
