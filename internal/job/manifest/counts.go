package manifest

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// countEntries sets the counts and the sample keys of summary.
func (o Output) countEntries(summary *wire.Segment) {
	summary.Listed, summary.Failed = &wire.Volume{}, &wire.Volume{}
	if len(o.Entries) == 0 {
		return
	}
	for destinationIndex := range o.Entries[0].Decisions {
		summary.Unchanged = append(summary.Unchanged, &wire.Volume{})
		summary.Counts = append(summary.Counts, &hopcopyv1.ObjectCounts{})
		// The ranges of an object share one list batch, and its completion has the same key.
		if !o.PublishLast && o.Entries[0].Role != RoleRange {
			summary.SampleKeys = append(summary.SampleKeys, []byte(o.selectSampleKey(destinationIndex)))
		}
	}
	for i := range o.Entries {
		entry := &o.Entries[i]
		if entry.Role == RoleRange {
			continue
		}
		if entry.IsListed() {
			addObject(summary.Listed, entry.Size)
		}
		if mask := entry.GetMask(decision.Fail); mask != 0 {
			addObject(summary.Failed, entry.Size)
			summary.FailedMask |= mask
		}
		for destinationIndex := range entry.Decisions {
			countDecision(summary, entry, destinationIndex)
		}
		if state, isNeeded := entry.getRestoreState(); isNeeded {
			volume := hopcopyv1.ArchiveVolume{State: state, Objects: 1, Bytes: int64(entry.Size)}
			if entry.Archive != store.ArchiveUnknown {
				volume.Tier = hopcopyv1.ArchiveTier(entry.Archive)
			}
			summary.Archives = hopcopyv1.AddArchiveVolume(summary.Archives, &volume)
		}
	}
}

// getRestoreState reports whether the job needs the content of an archived object.
func (e *Entry) getRestoreState() (state hopcopyv1.RestoreState, isNeeded bool) {
	switch {
	case e.Role == RoleAbsent:
		return state, false
	case e.IsRestoring:
		state = hopcopyv1.RestoreState_RESTORE_STATE_IN_PROGRESS
	case e.Class != store.ClassOffline && !e.HasReason(decision.Archived):
		return hopcopyv1.RestoreState_RESTORE_STATE_RESTORED, e.UsesRestoredCopy()
	}
	return state, e.HasReason(decision.Archived) || e.GetNeedMask() != 0
}

// UsesRestoredCopy reports whether a task reads the temporary copy of an archived object.
func (e *Entry) UsesRestoredCopy() bool {
	return e.Archive > store.ArchiveUnknown && e.Class != store.ClassOffline &&
		e.SelectMask(decision.Publishing|decision.Hashing) != 0
}

// selectSampleKey prefers an unchanged object. It returns no directory, which may outlast the removal of all files.
func (o Output) selectSampleKey(destinationIndex int) (key string) {
	for i := len(o.Entries) - 1; i >= 0; i-- {
		entry := &o.Entries[i]
		switch action := entry.Decisions[destinationIndex].Action; {
		case entry.Kind == store.KindDirectory || entry.Role == RoleAbsent:
		case action == decision.Keep:
			return entry.Key
		case key == "" && decision.Working.Contains(action):
			key = entry.Key
		}
	}
	return key
}

func countDecision(summary *wire.Segment, entry *Entry, destinationIndex int) {
	getOmissions := func() *hopcopyv1.Omissions {
		for len(summary.Omissions) < len(entry.Decisions) {
			summary.Omissions = append(summary.Omissions, &hopcopyv1.Omissions{})
		}
		return summary.Omissions[destinationIndex]
	}
	decided := &entry.Decisions[destinationIndex]
	decided.AddToCounts(summary.Counts[destinationIndex], entry.Size, 1)
	switch {
	case decided.IsExcluded:
		decided.NameKeptCopy(summary.Counts[destinationIndex], entry.Key)
		return
	case entry.Role == RoleAbsent:
		if decided.GetStatus() != "" {
			getOmissions().AddRemovedKey(entry.Key)
		}
		return
	case decided.Action == decision.Keep:
		addObject(summary.Unchanged[destinationIndex], entry.Size)
	case decided.Action == decision.Defer:
		getOmissions().ObjectsDeferred++
	}
	if decided.HasOtherContent() {
		getOmissions().ObjectsExisting++
		if decision.Publishing.Contains(decided.Action) {
			getOmissions().ObjectsToReplace++
		}
	}
	if decision.Omitting.Contains(decided.Action) && entry.IsListed() {
		getOmissions().ObjectsOmitted++
		getOmissions().BytesOmitted += int64(entry.Size)
	}
}

func addObject(volume *wire.Volume, size units.Bytes) {
	volume.Objects++
	volume.Bytes += int64(size)
}
