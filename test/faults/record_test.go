//go:build linux

package faults

import (
	"slices"
	"time"
)

// record is all that a run observed. Times count from the start of the run.
type record struct {
	Source map[string]objectVersion
	// RemovedKeys were delivered by an earlier job, and are no longer in the source.
	RemovedKeys  []string
	Destinations []*destinationRecord
	Replies      []reply
	Invoices     []invoiceSample
	// Caps holds each cap that the operator set, at the time before the command that set it.
	Caps   []capChange
	Faults []injection
	Pauses []pause
	// MinorityPeriods are the intervals in which no majority of the coordinators could communicate.
	MinorityPeriods []minorityPeriod
	// Rerun is the result of repeating the command after the job was done, if it was.
	Rerun *rerun
	// RemainingNodes were running after the job had ended (gateways) or after "cluster down" (any node).
	RemainingNodes []string
}

type interval struct{ Start, End time.Duration }

type nanodollars int64

func (n nanodollars) convertToUSD() float64 { return float64(n) / 1e9 }

// jobStatus is the part of the API's Job message that the checks use.
type jobStatus struct {
	ID           string              `json:"id"`
	State        string              `json:"state"`
	Reason       string              `json:"reason"`
	Pass         int                 `json:"pass"`
	Cap          nanodollars         `json:"maxCostNanodollars,string"`
	Spent        nanodollars         `json:"spentNanodollars,string"`
	Committed    nanodollars         `json:"committedNanodollars,string"`
	Required     nanodollars         `json:"requiredCostNanodollars,string"`
	ObjectsTotal int64               `json:"objectsTotal,string"`
	BytesTotal   int64               `json:"bytesTotal,string"`
	Destinations []destinationStatus `json:"destinations"`
}

type destinationStatus struct {
	ObjectsVerified int64 `json:"objectsVerified,string"`
	BytesVerified   int64 `json:"bytesVerified,string"`
	BytesDelivered  int64 `json:"bytesDelivered,string"`
}

const (
	stateListing = "JOB_STATE_LISTING"
	stateRunning = "JOB_STATE_RUNNING"
	statePaused  = "JOB_STATE_PAUSED"
	stateDone    = "JOB_STATE_DONE"
	stateFailed  = "JOB_STATE_FAILED"
	stateRefused = "JOB_STATE_REFUSED"
)

func (j jobStatus) isActive() bool { return j.State == stateListing || j.State == stateRunning }

func (j jobStatus) computeDeliveredFraction() float64 {
	fraction := 1.0
	for _, destination := range j.Destinations {
		fraction = min(fraction, float64(destination.BytesDelivered)/float64(max(j.BytesTotal, 1)))
	}
	return fraction
}

func (j jobStatus) getPhase() phase {
	switch fraction := j.computeDeliveredFraction(); {
	case j.State == stateListing, j.State == "":
		return phaseListing
	case !j.isActive():
		return phaseInactive
	case fraction < peakStartFraction:
		return phaseRamp
	case fraction < peakEndFraction:
		return phasePeak
	case fraction < 1:
		return phaseTail
	}
	return phaseFinishing
}

// reply is a successful answer of one coordinator. The interval covers the request.
type reply struct {
	interval
	Coordinator string
	Job         jobStatus
}

// findLastReply returns the last reply about jobID that ended before limit.
func (r *record) findLastReply(jobID string, limit time.Duration) (reply, bool) {
	end, _ := slices.BinarySearchFunc(r.Replies, limit, func(candidate reply, limit time.Duration) int {
		return int(candidate.End - limit)
	})
	for _, candidate := range slices.Backward(r.Replies[:end]) {
		if candidate.Job.ID == jobID {
			return candidate, true
		}
	}
	return reply{}, false
}

type invoiceSample struct {
	interval
	JobID string
	Total nanodollars
}

type capChange struct {
	Time  time.Duration
	JobID string
	Cap   nanodollars
}

// damage is the stored state that a fault destroyed, or zero.
type damage int

const (
	// damageStoreFiles covers staged parts, receipts and manifests.
	damageStoreFiles damage = iota + 1
	// damageJobRecords means that the latest commits may be on no coordinator's disk.
	damageJobRecords
)

type injection struct {
	interval
	Kind, Target string
	Phase        phase
	Damage       damage
}

// pause covers the time from the reply that reported a pause or a refusal to the command that followed it.
type pause struct {
	interval
	Job jobStatus
	// Gateways were running during the pause.
	Gateways []string
}

type minorityPeriod struct {
	interval
	// StartedGateways appeared after the requests that preceded the period had time to take effect.
	StartedGateways []string
	// SurvivingGateways ran for longer than any lease.
	SurvivingGateways []string
}

type rerun struct {
	Start         time.Duration
	ObjectsNeeded int64
}

// objectVersion identifies one published file. The zero value is an absent object.
type objectVersion struct {
	Digest string
	Size   int64
	Inode  uint64
}

type destinationRecord struct {
	Path string
	// Previous holds the objects that the destination had before the job.
	Previous map[string]objectVersion
	Scans    []scan
	// StagedFiles remained after the job had ended.
	StagedFiles []string
}

// scan holds what changed at a destination since the previous scan.
// It reads the marker, then the receipts, then the objects.
type scan struct {
	interval
	HasMarker   bool
	ReceiptKeys []string                 `json:",omitempty"`
	Changes     map[string]objectVersion `json:",omitempty"`
}
