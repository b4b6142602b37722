package source

import (
	"errors"
	"math"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxReportedFailureCount bounds the failures in a task's result. The work store holds all of them.
const maxReportedFailureCount = 8

// reportFailures describes the failures since the listing in result, and returns the entries to store.
// No operation may be open.
func (t *tracker) reportFailures(spec *hopcopyv1.JobSpec, result *wire.TaskResult) (failed []manifest.Entry) {
	if t.differingKey != "" {
		result.DifferingKey = []byte(t.differingKey)
	}
	result.UnaffectedMask = math.MaxUint32
	for entryIndex := range t.entries {
		entry := &t.entries[entryIndex]
		failedMask := t.getFailedMask(entryIndex)
		if failedMask == 0 {
			continue
		}
		result.UnaffectedMask &^= t.computeAffectedMask(entryIndex)
		result.HasTakenName = result.HasTakenName || entry.HasReason(decision.NameTaken)
		result.HasArchivedObject = result.HasArchivedObject || entry.HasReason(decision.Archived) ||
			errors.Is(t.sourceErrors[entryIndex], bucket.ErrArchived)
		cause := entry.DescribeFailures(spec, failedMask)
		if entry.Role == manifest.RoleRange { // The object's completion segment records it.
			result.RangeFailure = cause
			continue
		}
		failed = append(failed, manifest.BuildKeyEntry(entry.Key, manifest.RoleWhole, entry.Decisions...))
		if t.getPlannedMask(entryIndex, decision.Fail) != 0 {
			result.RecountedObjects++
		} else if len(result.Failures) < maxReportedFailureCount {
			result.Failures = append(result.Failures, &hopcopyv1.ObjectFailure{Key: []byte(entry.Key), Cause: cause})
		}
	}
	result.FailedObjects = int64(len(failed))
	return failed
}

// computeAffectedMask returns the destinations whose directories a failed entry leaves incomplete.
func (t *tracker) computeAffectedMask(entryIndex int) uint32 {
	entry := &t.entries[entryIndex]
	mask := t.getFailedMask(entryIndex) // The listing has applied its own failures and deferrals to the sentinels.
	switch err := t.sourceErrors[entryIndex]; {
	case err != nil && entry.Role == manifest.RoleRange: // Its completion segment fails too.
		mask |= t.getPlannedMask(entryIndex, decision.Send)
	case errors.Is(err, store.ErrChanged): // A copy of the listed version may be outdated.
		mask |= entry.GetMask(decision.Keep)
	}
	return mask
}

// selectFailedKeys returns the keys that have failed since the listing at a destination that may have an earlier
// receipt of them, or at which their name was taken.
func (t *tracker) selectFailedKeys(destinationIndex int) (selected []manifest.Entry) {
	for entryIndex := range t.entries {
		entry := &t.entries[entryIndex]
		planned, final := t.planned[entryIndex][destinationIndex], entry.Decisions[destinationIndex]
		if final.Action != decision.Fail || planned.Action == decision.Fail ||
			planned.IsNew && final.Reason != decision.NameTaken {
			continue
		}
		failure := decision.Decision{Action: decision.Fail, Reason: decision.TransferFailure}
		if final.Reason == decision.NameTaken {
			failure.Reason = decision.NameTaken
		}
		object := store.Object{Key: entry.Key, Kind: entry.Kind, Size: min(entry.Size, 1)}
		selected = append(selected, manifest.Entry{Object: object, Decisions: []decision.Decision{failure}})
	}
	return selected
}
