package status

import (
	"maps"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// listDestinationProgress needs no earlier pass, because a listing counts what the job's own receipts prove.
func (j *Job) listDestinationProgress(pass *wire.PassProgress) []*hopcopyv1.DestinationProgress {
	var destinations []*hopcopyv1.DestinationProgress
	for index, totals := range pass.Destinations {
		progress := describeCounts(totals)
		if totals.Counts == nil {
			progress = describeUncountedPass(totals, pass.Listed)
		}
		isDone := j.Record.Job.State == stateDone && !j.Record.Job.Spec.DryRun
		if hasEndedIncomplete(j.Record.Job) || isDone && totals.Counts != nil {
			progress.ObjectsReused = progress.Written.ObjectsReused
			progress.BytesReused = progress.Written.BytesReused
		} else {
			progress.Written = nil
		}
		isFromLimitRecord := pass == j.Progress.PreviousPass && totals.Counts != nil && totals.ListedCounts == nil
		if hasEndedIncomplete(j.Record.Job) {
			progress.HasInexactCounts = len(totals.InterruptedCounts) > 0 || isFromLimitRecord
			indexes := slices.AppendSeq(slices.Clone(totals.RecountedSegments), maps.Keys(totals.InterruptedCounts))
			slices.Sort(indexes)
			progress.InterruptedSegments = slices.Compact(indexes)
		}
		progress.BytesDelivered = progress.BytesVerified
		if !j.Record.Job.State.IsTerminal() { // Otherwise its staged parts are gone.
			progress.BytesDelivered = policy.Clamp(totals.Unchanged.Bytes+j.CountDeliveredBytes(index, totals),
				progress.BytesVerified, pass.Listed.Bytes)
		}
		progress.Region = j.Record.Job.Spec.Destinations[index].Region
		progress.Partner = j.Record.Job.Spec.Destinations[index].Partner
		if isComplete(j.Record, index, totals) {
			progress.IsComplete, progress.IsMarkerWithheld = !totals.IsMarkerWithheld, totals.IsMarkerWithheld
		}
		progress.Separation = formatSeparation(j.Record.Separation, index)
		destinations = append(destinations, progress)
	}
	return destinations
}

// describeCounts adds what the job wrote before the listing to what the listing has left to do.
func describeCounts(totals *wire.DestinationTotals) *hopcopyv1.DestinationProgress {
	counts, listed := totals.Counts.AddCounts(nil), totals.ListedCounts
	for _, interrupted := range totals.InterruptedCounts {
		counts = counts.ApplyResults(interrupted)
	}
	reusedCount := totals.Reused.GetObjects() + listed.GetReused()
	reusedBytes := totals.Reused.GetBytes() + listed.GetBytesReused()
	replaced := &hopcopyv1.Omissions{ObjectsExisting: listed.GetReplaced(), ObjectsToReplace: listed.GetReplaced()}
	omissions := totals.Omissions.AddOmissions(replaced)
	omissions.ObjectsDeferred = counts.Deferred // It includes the sentinels that a failed transfer has withheld.
	return &hopcopyv1.DestinationProgress{
		Counts:          counts,
		ObjectsVerified: counts.CountVerified(),
		BytesVerified:   counts.BytesCopied + counts.BytesReused + counts.BytesInPlace,
		ObjectsNeeded:   totals.Needed.Objects + listed.GetCopied() + reusedCount,
		BytesNeeded:     totals.Needed.Bytes + listed.GetBytesCopied() + reusedBytes,
		ObjectsReused:   reusedCount,
		BytesReused:     reusedBytes,
		Omissions:       omissions,
		Written: &hopcopyv1.WrittenObjects{
			ObjectsNew: counts.Copied + counts.Reused - counts.Replaced, ObjectsReplaced: counts.Replaced,
			ObjectsReused: counts.Reused, BytesReused: counts.BytesReused,
		},
	}
}

// describeUncountedPass is describeCounts for a pass of release b480bf6a or an earlier one, which summed its passes.
func describeUncountedPass(totals *wire.DestinationTotals, listed *wire.Volume) *hopcopyv1.DestinationProgress {
	earlier := totals.EarlierWritten
	reusedCount := totals.Reused.GetObjects() + earlier.GetObjectsReused()
	reusedBytes := totals.Reused.GetBytes() + earlier.GetBytesReused()
	omissions := totals.Omissions.AddOmissions(&hopcopyv1.Omissions{ObjectsExisting: earlier.GetObjectsReplaced()})
	omissions.ObjectsExisting = min(omissions.ObjectsExisting, listed.Objects)
	return &hopcopyv1.DestinationProgress{
		ObjectsVerified: totals.Unchanged.Objects + totals.Verified.Objects,
		BytesVerified:   totals.Unchanged.Bytes + totals.Verified.Bytes,
		ObjectsNeeded:   min(totals.Needed.Objects+reusedCount, listed.Objects),
		BytesNeeded:     min(totals.Needed.Bytes+reusedBytes, listed.Bytes),
		ObjectsReused:   min(reusedCount, listed.Objects),
		BytesReused:     min(reusedBytes, listed.Bytes),
		Omissions:       omissions,
		Written:         totals.Written.AddWritten(earlier),
	}
}

// hasEndedIncomplete reports whether job will never write some of the objects that its listing counted.
func hasEndedIncomplete(job *hopcopyv1.Job) bool {
	return !job.Spec.DryRun &&
		(job.State == hopcopyv1.JobState_JOB_STATE_FAILED || job.State == hopcopyv1.JobState_JOB_STATE_CANCELED)
}

func formatSeparation(separation *wire.Separation, index int) string {
	switch {
	case separation.GetDownMask()&(1<<index) != 0:
		return "down"
	case separation.GetTrailingMask()&(1<<index) != 0:
		return "trailing"
	}
	return ""
}
