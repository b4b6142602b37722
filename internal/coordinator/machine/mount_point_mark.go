package machine

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// restrictMountPointMark returns the mark to restore j from. A mark with FollowsMissingMark may have remained on a
// mount point, while the job continued in the work store. So it counts as missing if the records have a mark of a later
// term, and a job that is rebuilt from it pauses. See journal/bug-424-stale-mark-on-a-mount-point.md.
func restrictMountPointMark(j *job, mark *wire.Mark) *wire.Mark {
	if !mark.GetFollowsMissingMark() {
		return mark
	}
	if !isMarkUnrecorded(j, mark.Sequence) {
		isOfLaterTerm := func(gap *wire.SequenceGap) bool { return gap.After >= mark.Sequence }
		if !j.record.Job.State.IsTerminal() && slices.ContainsFunc(j.progress.SequenceGaps, isOfLaterTerm) {
			return nil
		}
		return mark
	}
	if !mark.Job.State.IsActive() || mark.Outcome.IsTerminal() || mark.Job.Spec.GetDryRun() {
		return mark
	}
	mark = proto.CloneOf(mark)
	mark.Outcome = statePaused
	mark.StopCause = causeOther
	mark.Job.Reason = "the job was rebuilt from a spend mark that may be outdated; " +
		"check that the work store is mounted, and then resume the job"
	return mark
}
