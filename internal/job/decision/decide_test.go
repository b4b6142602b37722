package decision

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

const copyVersion = "version"

var existingPolicies = []hopcopyv1.ExistingPolicy{UpdateExisting, ReplaceExisting, SkipExisting, FailExisting}

func iterateOptions(yield func(Options) bool) {
	for _, existing := range existingPolicies {
		for bits := range 1 << 4 {
			if !yield(Options{existing, bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0}) {
				return
			}
		}
	}
}

// iterateFacts yields every value of Facts, also those that no destination can report. outcome_test.go covers the
// deliveries and deletions of the job's earlier passes.
func iterateFacts(yield func(Facts) bool) {
	for source := range SourceIncomplete + 1 {
		for state := range CopyUnreadable + 1 {
			for provenance := range ProvenanceWritten + 1 {
				for content := range ContentRecorded + 1 {
					for bits := range 1 << 5 {
						if !yield(Facts{
							Source: source, Copy: state, Provenance: provenance, Content: content, Version: copyVersion,
							HasOtherMode: bits&1 != 0, IsFromCopy: bits&2 != 0, IsRetired: bits&4 != 0,
							IsDeletionRefused: bits&8 != 0, IsRetiredByJob: bits&16 != 0,
						}) {
							return
						}
					}
				}
			}
		}
	}
}

// An outcome is one input of Decide with its result.
type outcome struct {
	Facts
	Options
	decided Decision
}

func iterateOutcomes() iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		for options := range iterateOptions {
			for facts := range iterateFacts {
				if !yield(outcome{facts, options, Decide(facts, options)}) {
					return
				}
			}
		}
	}
}

func (o outcome) isListed() bool { return o.Source <= SourceArchived || o.Source == SourceIncomplete }

func (o outcome) isRemoved() bool { return o.Source == SourceAbsent || o.Source == SourceUnmounted }

func (o outcome) isExcluded() bool {
	return o.Source == SourceUnselected && o.DeletesRemoved && o.DeletesExcluded
}

func (o outcome) isAbsent() bool {
	return o.Copy == CopyAbsent || o.Copy == CopyConsumed && !o.DeliversOnce
}

func (o outcome) isUnchangedSinceRecord() bool {
	return o.Copy == CopyUnmodified || o.Copy == CopyCorrupt
}

// isOwnCopy restates whose object the default may replace.
func (o outcome) isOwnCopy() bool {
	switch o.Provenance {
	case ProvenanceWritten, ProvenanceProtected:
		return o.isUnchangedSinceRecord()
	case ProvenanceAdopted, ProvenanceUnattributed:
		return o.isUnchangedSinceRecord() && !o.IsFromCopy
	}
	return false
}

func (o outcome) hasAction(actions Actions) bool { return actions.Contains(o.decided.Action) }

// An invariant states that conclusion holds for every outcome that satisfies premise.
type invariant struct {
	name                string
	premise, conclusion func(outcome) bool
}

var invariants = []invariant{
	{
		"only --delete deletes, and only a key that the source is known to lack, or with --delete-excluded an excluded one",
		func(o outcome) bool { return o.decided.Action == Delete },
		func(o outcome) bool { return o.DeletesRemoved && o.Source == SourceAbsent || o.isExcluded() },
	},
	{
		"only an unchanged object that a job from this source wrote is deleted",
		func(o outcome) bool { return o.decided.Action == Delete },
		func(o outcome) bool { return o.Provenance == ProvenanceWritten && o.isUnchangedSinceRecord() },
	},
	{
		"a job from a copy deletes only with --existing replace",
		func(o outcome) bool { return o.decided.Action == Delete && o.IsFromCopy },
		func(o outcome) bool { return o.Existing == ReplaceExisting },
	},
	{
		"--delete removes every other unchanged copy that it wrote",
		func(o outcome) bool {
			return (o.DeletesRemoved && o.Source == SourceAbsent || o.isExcluded()) && o.Provenance == ProvenanceWritten &&
				o.isUnchangedSinceRecord() && (!o.IsFromCopy || o.Existing == ReplaceExisting)
		},
		func(o outcome) bool {
			return o.decided.Action == Delete && (o.decided.Reason == RefusedDeletion) == o.IsDeletionRefused
		},
	},
	{
		"--delete-excluded deletes each object of an excluded key, or says why it stays and leaves its receipt",
		func(o outcome) bool { return o.isExcluded() && o.Copy.Exists() },
		func(o outcome) bool {
			return o.decided.GetStatus() == StatusExcluded &&
				(o.decided.Action == Delete || o.decided.Action == Keep && o.decided.DescribeKeptCopy() != "")
		},
	},
	{
		"only an object of an excluded key has the status excluded",
		func(o outcome) bool { return o.decided.GetStatus() == StatusExcluded },
		func(o outcome) bool { return o.isExcluded() && o.Copy.Exists() },
	},
	{
		"a removed key leaves the records of another source alone",
		func(o outcome) bool {
			return o.isRemoved() && o.Copy.Exists() &&
				(o.Provenance <= ProvenanceForeign || o.Provenance == ProvenanceUnattributed)
		},
		func(o outcome) bool { return o.decided.Action == Omit },
	},
	{
		"a removed copy from this source is reported by the job that finds it, and by every job that deletes",
		func(o outcome) bool {
			return o.isRemoved() && o.Copy.Exists() && (o.Provenance == ProvenanceAdopted || o.Provenance.IsWritten())
		},
		func(o outcome) bool {
			return (o.decided.GetStatus() == StatusRemovedAtSource) == (o.DeletesRemoved || !o.IsRetired || o.IsRetiredByJob)
		},
	},
	{
		"a job that deletes says why it keeps a copy",
		func(o outcome) bool { return o.decided.IsRemovedCopy() && o.decided.Action != Delete },
		func(o outcome) bool { return (o.decided.DescribeKeptCopy() != "") == o.DeletesRemoved },
	},
	{
		"a listed key has the status of a listed key",
		outcome.isListed,
		func(o outcome) bool {
			status := o.decided.GetStatus()
			return status == StatusUnchanged || status == StatusPending || status == StatusFailed || status == StatusDeferred
		},
	},
	{
		"a removed key whose copy stays is retired once",
		func(o outcome) bool {
			return o.isRemoved() && o.Copy.Exists() && o.decided.Action != Omit && o.decided.Action != Delete
		},
		func(o outcome) bool {
			return o.decided.IsRemovedCopy() && (o.decided.Action == Keep) == o.IsRetired &&
				(o.decided.Reason == RemovedAtSource) == !o.DeletesRemoved
		},
	},
	{
		"a key that neither side has is retired, and is not reported",
		func(o outcome) bool { return o.isRemoved() && (o.Copy == CopyAbsent || o.Copy == CopyConsumed) },
		func(o outcome) bool { return o.decided.Action == Retire && !o.decided.IsRemovedCopy() },
	},
	{
		"a key about which the listing says nothing has no outcome",
		func(o outcome) bool {
			return o.Source == SourceUnknown || o.Source == SourceUnselected && !o.isExcluded()
		},
		func(o outcome) bool { return o.decided == Decision{Action: Omit} },
	},
	{
		"a key of an incomplete directory is left to a later job, unless the destination has its version",
		func(o outcome) bool { return o.Source == SourceIncomplete },
		func(o outcome) bool {
			return o.decided.Reason == Incomplete && o.hasAction(1<<Defer) || o.hasAction(1<<Keep)
		},
	},
	{
		"a key that cannot be read fails",
		func(o outcome) bool { return o.Source == SourceUnreadable || o.Source == SourceVanished },
		func(o outcome) bool { return o.decided.Action == Fail && o.decided.DescribeFailure(nil, 0) != "" },
	},
	{
		"a listed key has an outcome, and is not retired",
		outcome.isListed,
		func(o outcome) bool { return o.hasAction(Selecting&^Retiring) && !o.decided.IsRemovedCopy() },
	},
	{
		"only a present source object is sent, and only after a comparison",
		func(o outcome) bool { return o.hasAction(Publishing) },
		func(o outcome) bool {
			return o.Source == SourcePresent && (o.isAbsent() || o.Copy != CopyUnknown && o.Content == ContentDifferent)
		},
	},
	{
		"a present key without a copy is sent under every option",
		func(o outcome) bool { return o.Source == SourcePresent && o.isAbsent() },
		func(o outcome) bool { return o.decided.Action == Send && o.decided.Version == "" },
	},
	{
		"without --existing replace, only update replaces, and only an unchanged copy from this source",
		func(o outcome) bool {
			return o.hasAction(Publishing) && o.Copy.Exists() && o.Existing != ReplaceExisting
		},
		func(o outcome) bool { return o.Existing == UpdateExisting && o.isOwnCopy() },
	},
	{
		"a replacement names the version that it may replace",
		func(o outcome) bool { return o.hasAction(Publishing) && o.Copy.Exists() },
		func(o outcome) bool { return o.decided.Version == copyVersion && o.decided.HasOtherContent() },
	},
	{
		"other content is replaced if permitted, deferred by skip, and otherwise fails",
		func(o outcome) bool {
			return o.Source == SourcePresent && o.Copy.Exists() && o.Content == ContentDifferent
		},
		func(o outcome) bool {
			switch {
			case o.Existing == ReplaceExisting, o.Existing == UpdateExisting && o.isOwnCopy():
				return o.decided.Action == Send
			case o.Existing == SkipExisting:
				return o.decided.Action == Defer && (o.decided.Reason == OutdatedCopy) == o.isOwnCopy()
			}
			return o.decided.Action == Fail
		},
	},
	{
		"a key counts as delivered only if its content is equal",
		func(o outcome) bool { return o.isListed() && o.hasAction(1<<Keep|Recording) },
		func(o outcome) bool { return o.Content >= ContentEqual && !o.isAbsent() },
	},
	{
		"equal content is never sent again, and never fails",
		func(o outcome) bool {
			return o.isListed() && o.Source != SourceRecent && o.Source != SourceIncomplete && o.Content >= ContentEqual &&
				o.Copy != CopyUnknown &&
				!o.isAbsent()
		},
		func(o outcome) bool { return o.hasAction(1<<Keep|Recording) && !o.decided.HasOtherContent() },
	},
	{
		"a key needs no work only if a receipt that is not another source's names the source's version",
		func(o outcome) bool { return o.isListed() && o.decided.Action == Keep },
		func(o outcome) bool { return o.Content == ContentRecorded && o.Provenance != ProvenanceForeign },
	},
	{
		"a repeated job does no work",
		func(o outcome) bool {
			return o.isListed() && o.Content == ContentRecorded && o.Provenance > ProvenanceForeign && !o.isAbsent() &&
				!o.HasOtherMode
		},
		func(o outcome) bool { return o.decided.Action == Keep },
	},
	{
		"an adoption makes an object deletable only if a job from this source wrote it",
		func(o outcome) bool { return o.hasAction(Recording) },
		func(o outcome) bool {
			isRecorded := o.Copy == CopyUnmodified || o.Copy == CopyConsumed
			return (o.decided.Reason == OwnCopy) == (o.Provenance >= ProvenanceProtected && isRecorded)
		},
	},
	{
		"a differing mode is set on an own copy or with --existing replace, and is otherwise recorded as kept",
		func(o outcome) bool { return o.isListed() && o.hasAction(1<<Keep|Recording) },
		func(o outcome) bool {
			isPermitted := o.Existing == ReplaceExisting || o.isOwnCopy() && o.Provenance != ProvenanceAdopted
			setsMode := o.HasOtherMode && o.Copy.Exists() && isPermitted
			return (o.decided.Action == SetMode) == setsMode && o.decided.KeepsMode == (o.HasOtherMode && !setsMode)
		},
	},
	{
		"a recent object is deferred unless it is already delivered",
		func(o outcome) bool { return o.Source == SourceRecent },
		func(o outcome) bool {
			return o.decided.Action == Keep || o.decided.Action == Defer && o.decided.Reason == TooRecent
		},
	},
	{
		"an archived object that a destination lacks is deferred only with --archived skip",
		func(o outcome) bool { return o.Source == SourceArchived && o.isAbsent() },
		func(o outcome) bool {
			return o.hasAction(1<<Defer|1<<Fail) && (o.decided.Action == Defer) == o.SkipsArchived &&
				o.decided.Reason == Archived
		},
	},
	{
		"an inspection is requested only if a fact is unknown",
		func(o outcome) bool { return o.decided.Action == Inspect },
		func(o outcome) bool { return o.Copy == CopyUnknown || o.Content == ContentUnknown },
	},
	{
		"a key is new only without an object and without a record",
		outcome.isListed,
		func(o outcome) bool { return o.decided.IsNew == (o.isAbsent() && o.Provenance == ProvenanceNone) },
	},
	{
		"a deferral and a failure have a reason",
		func(o outcome) bool { return o.hasAction(1<<Defer | 1<<Fail) },
		func(o outcome) bool { return o.decided.Reason != NoReason },
	},
}

func TestDecideKeepsEveryInvariantForAllFactsAndOptions(t *testing.T) {
	t.Parallel()
	for _, checked := range invariants {
		t.Run(checked.name, func(t *testing.T) {
			t.Parallel()
			premiseCount := 0
			for o := range iterateOutcomes() {
				if !checked.premise(o) {
					continue
				}
				if premiseCount++; !checked.conclusion(o) {
					require.Failf(t, "the invariant does not hold", "%+v", o)
				}
			}
			require.NotZero(t, premiseCount)
		})
	}
}

func TestEachOptionAffectsOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	for o := range iterateOutcomes() {
		other := o.Options
		other.DeletesRemoved = o.DeletesRemoved == (o.isRemoved() || o.Source == SourceUnselected)
		other.DeletesExcluded = o.DeletesExcluded == (o.Source == SourceUnselected)
		other.DeliversOnce = o.DeliversOnce == (o.Copy == CopyConsumed)
		other.SkipsArchived = o.SkipsArchived == (o.Source == SourceArchived)
		if Decide(o.Facts, other) != o.decided {
			require.Failf(t, "an unrelated option changes the decision", "%+v, %+v", o, other)
		}
	}
}

func TestFailureOfOtherContentNamesItsCauseAndTheOptionThatReplacesIt(t *testing.T) {
	t.Parallel()
	for expected, facts := range map[string]Facts{
		"no job from this source wrote": {Copy: CopyUnrecorded, Provenance: ProvenanceNone},
		"another source was the last":   {Copy: CopyUnmodified, Provenance: ProvenanceForeign},
		"changed after its delivery":    {Copy: CopyUnrecorded, Provenance: ProvenanceWritten},
		"cannot be read":                {Copy: CopyUnreadable, Provenance: ProvenanceWritten},
		"may be the original":           {Copy: CopyUnmodified, Provenance: ProvenanceAdopted, IsFromCopy: true},
	} {
		facts.Content = ContentDifferent
		require.Regexp(t, "^destination 2 has .*"+expected+".*--existing replace$",
			Decide(facts, Options{}).DescribeFailure(nil, 1))
	}
}
