// Package decision holds the rules for one key at one destination, and for the sentinels of one directory. It does no
// I/O. docs/selection.md states the rules for users, and journal/one-decision-per-key.md their reasons.
package decision

import (
	"cmp"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// The values of Options.Existing.
const (
	UpdateExisting  = hopcopyv1.ExistingPolicy_EXISTING_POLICY_UPDATE
	ReplaceExisting = hopcopyv1.ExistingPolicy_EXISTING_POLICY_REPLACE
	SkipExisting    = hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP
	FailExisting    = hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL
)

// Options are the settings of a job that affect its decisions.
type Options struct {
	Existing                                    hopcopyv1.ExistingPolicy
	DeletesRemoved, DeliversOnce, SkipsArchived bool
	// DeletesExcluded has no effect without DeletesRemoved.
	DeletesExcluded bool
}

// NewOptions returns the options of selection, which may be nil.
func NewOptions(selection *hopcopyv1.Selection) Options {
	return Options{
		Existing: selection.GetExisting(), DeletesRemoved: selection.GetDeleteRemoved(),
		DeliversOnce: selection.GetDeliverOnce(), SkipsArchived: selection.GetSkipArchived(),
		DeletesExcluded: selection.GetDeleteExcluded(),
	}
}

// IsConditional reports whether a write may replace only the Version of its decision.
func (o Options) IsConditional() bool { return o.Existing != ReplaceExisting }

// Decide returns the outcome of one key at one destination. The caller decides again when it learns more: after
// Inspect, and after a conditional write has found another object.
func Decide(facts Facts, options Options) Decision {
	if facts.Copy == CopyConsumed && !options.DeliversOnce {
		facts.Copy = CopyAbsent
	}
	switch facts.Source {
	case SourceUnknown:
		return Decision{Action: Omit}
	case SourceUnselected:
		return decideUnselected(facts, options)
	case SourceUnreadable:
		return Decision{Action: Fail, Reason: SourceFailure}
	case SourceVanished:
		return Decision{Action: Fail, Reason: Vanished}
	case SourceAbsent, SourceUnmounted:
		return decideRemoved(facts, options)
	}
	decided := decideListed(facts, options)
	decided.IsNew = facts.Copy == CopyAbsent && facts.Provenance == ProvenanceNone
	if decided.Action == Keep {
		decided.Delivery = facts.Delivery
	} else if facts.Copy.Exists() || decided.Action == Adopt {
		decided.Version = facts.Version
	}
	return decided
}

func decideListed(facts Facts, options Options) Decision {
	isEqual := facts.Content >= ContentEqual && facts.Copy != CopyAbsent
	setsMode := facts.HasOtherMode && facts.Copy.Exists() && MaySetMode(facts, options)
	switch {
	case isEqual && facts.Content == ContentRecorded && facts.Provenance != ProvenanceForeign && !setsMode:
		kept := Decision{Action: Keep, KeepsMode: facts.HasOtherMode}
		if facts.Provenance == ProvenanceUnattributed {
			kept.Reason = UnattributedCopy
		}
		return kept
	case facts.Source == SourceRecent:
		return Decision{Action: Defer, Reason: TooRecent}
	case facts.Source == SourceIncomplete:
		return Decision{Action: Defer, Reason: Incomplete}
	case facts.Copy == CopyUnknown:
		return Decision{Action: Inspect}
	case isEqual:
		return decideEqual(facts, setsMode)
	case facts.Content == ContentUnknown && facts.Copy != CopyAbsent && facts.Source == SourcePresent:
		return Decision{Action: Inspect}
	case facts.Content == ContentDifferent && facts.Copy.Exists():
		if decided := decideOtherContent(facts, options); decided.Action != Send {
			return decided
		}
	}
	switch {
	case facts.Source != SourceArchived:
		return Decision{Action: Send}
	case options.SkipsArchived:
		return Decision{Action: Defer, Reason: Archived}
	}
	return Decision{Action: Fail, Reason: Archived}
}

func decideEqual(facts Facts, setsMode bool) Decision {
	decided := Decision{Action: Adopt, Reason: FoundInPlace, KeepsMode: facts.HasOtherMode && !setsMode}
	if setsMode {
		decided.Action = SetMode
	}
	if facts.Provenance.IsWritten() && (facts.Copy == CopyUnmodified || facts.Copy == CopyConsumed) {
		decided.Reason = OwnCopy
	}
	return decided
}

func decideOtherContent(facts Facts, options Options) Decision {
	reason := classifyOtherContent(facts)
	if options.Existing.KeepsExisting() && (reason != OutdatedCopy || facts.Source == SourceArchived) {
		reason = OtherContent
	}
	switch {
	case options.Existing == ReplaceExisting, options.Existing == UpdateExisting && reason == OutdatedCopy:
		return Decision{Action: Send}
	case options.Existing == SkipExisting:
		return Decision{Action: Defer, Reason: reason}
	}
	return Decision{Action: Fail, Reason: reason}
}

// classifyOtherContent returns OutdatedCopy only for an object that this source delivered or verified, and that nobody
// has changed since.
func classifyOtherContent(facts Facts) Reason {
	switch {
	case facts.Copy == CopyUnreadable:
		return UnreadableCopy
	case facts.Provenance == ProvenanceForeign:
		return OtherSource
	case facts.Provenance < ProvenanceAdopted:
		return ForeignObject
	case facts.Copy != CopyUnmodified && facts.Copy != CopyCorrupt:
		return ModifiedCopy
	case facts.IsFromCopy && !facts.Provenance.IsWritten():
		return PossibleOriginal
	}
	return OutdatedCopy
}

// MaySetMode reports whether the job may give an equal object the mode and time of its source.
func MaySetMode(facts Facts, options Options) bool {
	return !options.IsConditional() || classifyOtherContent(facts) == OutdatedCopy && facts.Provenance != ProvenanceAdopted
}

// decideUnselected deletes what decideRemoved would. It reports every other object, and leaves its receipt as it is.
func decideUnselected(facts Facts, options Options) Decision {
	if !options.DeletesRemoved || !options.DeletesExcluded || facts.Copy == CopyUnknown {
		return Decision{Action: Omit}
	}
	decided := decideRemoved(facts, options)
	switch {
	case decided.Reason == MissingCopy:
		return Decision{Action: Retire, Reason: MissingCopy}
	case !decided.MayDelete():
		decided = Decision{Action: Keep, Reason: cmp.Or(decided.Reason, NotWritten)}
	}
	decided.IsExcluded = true
	return decided
}

func decideRemoved(facts Facts, options Options) Decision {
	decided := Decision{Action: Retire, Reason: RemovedAtSource}
	switch {
	case facts.IsDeletedByJob:
		return Decision{Action: Keep, Reason: DeletedCopy}
	case facts.IsWithdrawnByJob:
		return Decision{Action: Retire, Reason: WithdrawnCopy}
	case facts.Copy == CopyAbsent || facts.Copy == CopyConsumed:
		return Decision{Action: Retire, Reason: MissingCopy, Delivery: facts.Delivery}
	case facts.Provenance != ProvenanceAdopted && !facts.Provenance.IsWritten():
		return Decision{Action: Omit}
	case !options.DeletesRemoved && facts.IsRetired && !facts.IsRetiredByJob:
		return Decision{Action: Omit} // The job that retired it has reported it, and a listing may skip its range.
	case !options.DeletesRemoved:
	case facts.Provenance != ProvenanceWritten:
		decided.Reason = NotWritten
	case facts.Copy != CopyUnmodified && facts.Copy != CopyCorrupt:
		decided.Reason = ModifiedCopy
	case facts.IsFromCopy && options.IsConditional():
		decided.Reason = PossibleOriginal
	case facts.Source == SourceUnmounted:
		decided.Reason = MissingMount
	case facts.IsDeletionRefused:
		return Decision{Action: Delete, Reason: RefusedDeletion}
	default:
		return Decision{Action: Delete, Reason: RemovedAtSource}
	}
	if facts.IsRetired {
		decided.Action = Keep
	}
	return decided
}
