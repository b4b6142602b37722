package pacing

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// windowGain lets the rate double in each round.
	windowGain = 2
	// A probe admits probeShare of the product of rate and delay, which empties a queue that the window has caused.
	probeShare = 0.8
	// drainRoundCount also lets most of the slowest chunks leave, which have waited in that queue.
	drainRoundCount = 2
	// A round lasts for the mean delay of its chunks, and at least minRoundDuration.
	minRoundDuration = 100 * time.Millisecond
	// roundWeight is the weight of a round in the moving averages. Without a probe, the unqueued delay rises only with
	// delayIncreaseWeight, because it must lag behind a queue that builds up.
	roundWeight         = 0.25
	delayIncreaseWeight = 0.05
	// A probe follows minSlowRoundCount consecutive rounds with slowRoundFactor times the unqueued delay. That count
	// doubles, up to maxProbeBackoff times, while probes confirm the unqueued delay.
	slowRoundFactor   = 1.5
	minSlowRoundCount = 2
	maxProbeBackoff   = 4
)

// A Window sizes the bytes in one stage of a pipeline, such as the reads or the commits of a store, from the stage's
// rate and its delay without a queue.
//
// A saturated stage delays each chunk in proportion to the window, so a much longer delay does not enlarge the window.
// It starts a probe, which measures the delay again with a smaller window. A Window reads no clock. The zero value
// is ready for use. See journal/rate-times-delay.md.
type Window struct {
	bytesPerSecond float64
	// recentSeconds is the moving average of the delay, and unqueuedSeconds its part that a smaller window would keep.
	recentSeconds, unqueuedSeconds float64
	phase                          windowPhase
	round                          windowRound
	slowRoundCount, probeBackoff   int
}

type windowPhase int

const (
	phaseFirstRound windowPhase = iota
	phaseSteady
	// A probe lets the queue drain, and then measures one round.
	phaseDrain
	phaseMeasure
)

type windowRound struct {
	startTime          time.Time
	bytes, byteSeconds float64
}

// PredictBytes returns the window, before ScaleBytes. It is zero until the first chunk has left the stage.
func (w *Window) PredictBytes() units.Bytes {
	return units.Bytes(windowGain * w.bytesPerSecond * w.unqueuedSeconds)
}

// ScaleBytes returns the part of limit that the stage may use now. limit includes whatever the caller allows beyond
// PredictBytes, because a probe must empty that queue too.
func (w *Window) ScaleBytes(limit units.Bytes) units.Bytes {
	if w.phase < phaseDrain {
		return limit
	}
	return units.Bytes(probeShare / windowGain * float64(limit))
}

// RecordChunk records that size bytes leave the stage, which has delayed them by delay.
// The window had admitted them at admissionTime.
func (w *Window) RecordChunk(size units.Bytes, admissionTime time.Time, delay time.Duration, now time.Time) {
	if size <= 0 {
		return
	}
	if w.round.startTime.IsZero() {
		w.round.startTime = now
	}
	w.round.bytes += float64(size)
	w.round.byteSeconds += float64(size) * delay.Seconds()
	meanSeconds := w.round.byteSeconds / w.round.bytes
	if w.phase == phaseFirstRound {
		w.recentSeconds, w.unqueuedSeconds = meanSeconds, meanSeconds
	}
	elapsedSeconds := now.Sub(w.round.startTime).Seconds()
	roundSeconds := max(meanSeconds, minRoundDuration.Seconds())
	bytesPerSecond := w.round.bytes / max(elapsedSeconds, roundSeconds)
	w.bytesPerSecond = max(w.bytesPerSecond, bytesPerSecond)
	isDraining := w.phase == phaseDrain &&
		(admissionTime.Before(w.round.startTime) || elapsedSeconds < drainRoundCount*roundSeconds)
	if elapsedSeconds < roundSeconds || isDraining {
		return
	}
	w.round = windowRound{startTime: now}
	switch w.phase {
	case phaseFirstRound, phaseSteady:
		w.finishRound(bytesPerSecond, meanSeconds)
	case phaseDrain:
		w.phase = phaseMeasure
	case phaseMeasure:
		w.finishProbe(meanSeconds)
	}
}

func (w *Window) finishRound(bytesPerSecond, meanSeconds float64) {
	w.phase = phaseSteady
	w.bytesPerSecond += roundWeight * (bytesPerSecond - w.bytesPerSecond)
	w.recentSeconds += roundWeight * (meanSeconds - w.recentSeconds)
	if excess := w.recentSeconds - w.unqueuedSeconds; w.recentSeconds <= slowRoundFactor*w.unqueuedSeconds {
		w.unqueuedSeconds += min(roundWeight*excess, delayIncreaseWeight*excess)
		w.slowRoundCount = 0
	} else if w.slowRoundCount++; w.slowRoundCount >= minSlowRoundCount<<w.probeBackoff {
		w.phase, w.slowRoundCount = phaseDrain, 0
	}
}

func (w *Window) finishProbe(meanSeconds float64) {
	// A delay that has fallen as far as the window still includes a queue.
	if ratio := meanSeconds / w.unqueuedSeconds; ratio > (1+probeShare)/2 && ratio < slowRoundFactor {
		w.probeBackoff = min(w.probeBackoff+1, maxProbeBackoff)
	} else {
		w.probeBackoff = 0
	}
	// One round may have none of the slowest chunks, or only those.
	w.phase, w.unqueuedSeconds = phaseSteady, min(max(meanSeconds, probeShare*w.unqueuedSeconds), w.recentSeconds)
}
