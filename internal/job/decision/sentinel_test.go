package decision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const allEffects = HasChange | HasDeferral | HasFailure | hasOutdatedSentinel

// A sentinelOutcome is one input of DecideSentinel with its results.
type sentinelOutcome struct {
	own                     Decision
	source                  Source
	directory               Directory
	options                 Options
	withdrawal, publication Decision
}

// listSentinelOutcomes combines every settled result of Decide for a key that the source does not lack with every state
// of its directory.
func listSentinelOutcomes() (outcomes []sentinelOutcome) {
	inputs := map[sentinelOutcome]bool{}
	for o := range iterateOutcomes() {
		if !o.isRemoved() && o.decided.Action != Inspect {
			inputs[sentinelOutcome{own: o.decided, source: o.Source, options: o.Options}] = true
		}
	}
	for o := range inputs {
		for o.directory = range allEffects + 1 {
			o.withdrawal, o.publication = DecideSentinel(o.own, o.source, o.directory, o.options)
			outcomes = append(outcomes, o)
		}
	}
	return outcomes
}

func TestSentinelKeepsEveryInvariantInEveryDirectoryState(t *testing.T) {
	t.Parallel()
	isSelected := func(o sentinelOutcome) bool { return o.own.Action != Omit }
	isVisible := func(o sentinelOutcome) bool { return (1<<Keep | Publishing | Recording).Contains(o.publication.Action) }
	isWithdrawn := func(o sentinelOutcome) bool { return o.withdrawal.Action == Withdraw }
	outcomes := listSentinelOutcomes()
	for name, rule := range map[string][2]func(sentinelOutcome) bool{
		"a directory that stays as it is changes no decision": {
			func(o sentinelOutcome) bool { return o.directory == 0 },
			func(o sentinelOutcome) bool { return o.withdrawal == Decision{} && o.publication == o.own },
		},
		"no sentinel is delivered beside a failed or deferred key": {
			func(o sentinelOutcome) bool { return o.directory&(HasFailure|HasDeferral) != 0 },
			func(o sentinelOutcome) bool { return !isVisible(o) },
		},
		"a skipped sibling that no change withdraws defers the sentinel": {
			func(o sentinelOutcome) bool { return o.directory == hasOutdatedSentinel },
			func(o sentinelOutcome) bool { return !isVisible(o) },
		},
		"a sentinel that the destination may have is withdrawn from a changing or incomplete directory": {
			func(o sentinelOutcome) bool { return isSelected(o) && o.directory != 0 },
			func(o sentinelOutcome) bool { return isWithdrawn(o) == !o.own.IsNew },
		},
		"a withdrawn sentinel never counts as present": {
			isWithdrawn,
			func(o sentinelOutcome) bool { return !(1<<Keep | Recording).Contains(o.publication.Action) },
		},
		"an unselected sentinel is never published, and is withdrawn unless its directory stays complete": {
			func(o sentinelOutcome) bool { return !isSelected(o) },
			func(o sentinelOutcome) bool {
				return o.publication.Action == Omit && isWithdrawn(o) == (o.directory != 0) &&
					(!isWithdrawn(o) || o.withdrawal.Reason == Unselected)
			},
		},
		"a sentinel's own failure or deferral stands, unless only its outdated copy caused it": {
			func(o sentinelOutcome) bool {
				return o.own.Action == Fail || o.own.Action == Defer && o.own.Reason != OutdatedCopy
			},
			func(o sentinelOutcome) bool { return o.publication == o.own },
		},
		"a complete directory gets its sentinel back": {
			func(o sentinelOutcome) bool {
				return isSelected(o) && o.directory&^hasOutdatedSentinel == HasChange && o.own.Action != Fail &&
					(o.own.Action != Defer || o.own.Reason == OutdatedCopy)
			},
			func(o sentinelOutcome) bool {
				if o.source == SourceArchived && o.options.SkipsArchived {
					return o.publication.Action == Defer && o.publication.Reason == Archived
				}
				return o.publication.Action == Send && (o.own.IsNew || o.withdrawal.Reason == Republished)
			},
		},
		"a publication may replace only the other content that the comparison found": {
			func(o sentinelOutcome) bool { return o.publication.Action == Send },
			func(o sentinelOutcome) bool { return (o.publication.Version != "") == o.own.HasOtherContent() },
		},
		"a failure takes precedence over a deferral as the reason": {
			func(o sentinelOutcome) bool {
				return isSelected(o) && isWithdrawn(o) && o.directory&(HasFailure|HasDeferral) != 0
			},
			func(o sentinelOutcome) bool {
				if o.directory&HasFailure != 0 {
					return o.withdrawal.Reason == Withheld
				}
				return o.withdrawal.Reason == DeferredDirectory
			},
		},
	} {
		premiseCount := 0
		for _, o := range outcomes {
			if !rule[0](o) {
				continue
			}
			if premiseCount++; !rule[1](o) {
				require.Failf(t, name, "%+v", o)
			}
		}
		require.NotZero(t, premiseCount, name)
	}
}

func TestOnlyWritesDeletionsDeferralsAndFailuresAffectADirectory(t *testing.T) {
	t.Parallel()
	expected := map[Action]Directory{
		Send: HasChange, Reuse: HasChange, Delete: HasChange, Defer: HasDeferral, Fail: HasFailure,
	}
	for action := range MaxAction + 1 {
		require.Equal(t, expected[action], Decision{Action: action}.GetEffect(), "action %d", action)
	}
	require.Zero(t, Decision{Action: Delete, Reason: RefusedDeletion}.GetEffect())
}

func TestEachSentinelGetsTheEffectsOfExactlyItsSiblings(t *testing.T) {
	t.Parallel()
	decisions := []Decision{
		{Action: Keep}, {Action: Send}, {Action: Fail}, {Action: Defer}, {Action: Defer, Reason: OutdatedCopy},
	}
	effects := []Directory{0, HasChange, HasFailure, HasDeferral, hasOutdatedSentinel}
	count := len(decisions)
	for combination := range count * count * count {
		indexes := []int{combination % count, combination / count % count, combination / count / count}
		var siblings Siblings
		for _, index := range indexes {
			siblings.AddSentinel(decisions[index])
		}
		for i, index := range indexes {
			expected := effects[indexes[(i+1)%3]] | effects[indexes[(i+2)%3]]
			if (expected|effects[index])&hasOutdatedSentinel != 0 {
				expected &^= HasChange
			}
			require.Equal(t, expected, siblings.GetOthers(decisions[index]), "sentinel %d of %v", i, indexes)
		}
	}
}

func TestNoSentinelIsPublishedBesideADeferredOrFailedSibling(t *testing.T) {
	t.Parallel()
	decisions := []Decision{
		{Action: Keep}, {Action: Send}, {Action: Fail}, {Action: Defer}, {Action: Defer, Reason: OutdatedCopy},
	}
	count := len(decisions)
	for combination := range count * count * count {
		owns := []Decision{
			decisions[combination%count],
			decisions[combination/count%count],
			decisions[combination/count/count],
		}
		var siblings Siblings
		for _, own := range owns {
			siblings.AddSentinel(own)
		}
		for directory := range hasOutdatedSentinel {
			var actions Actions
			for _, own := range owns {
				_, publication := DecideSentinel(own, SourcePresent, directory|siblings.GetOthers(own), Options{})
				actions |= 1 << publication.Action
			}
			require.Contains(t, []Actions{1 << Keep, 1 << Send, actions & (1<<Defer | 1<<Fail)}, actions,
				"%+v in directory %b", owns, directory)
		}
	}
}

func TestWithdrawalLosesNoContentAndLeavesNoStaleSentinelOfThisSource(t *testing.T) {
	t.Parallel()
	for o := range iterateOutcomes() {
		if o.Source != SourcePresent || !o.Copy.Exists() {
			continue
		}
		isEqual := o.Content >= ContentEqual
		expected := LockDirectory
		switch {
		case o.isOwnCopy() || o.Existing == ReplaceExisting || isEqual && !o.IsFromCopy:
			expected = RemoveSentinel
		case isEqual || o.Existing != UpdateExisting:
			expected = IgnoreSentinel
		}
		// No later step of the job restores an unselected sentinel.
		expectedUnselected := IgnoreSentinel
		if o.isOwnCopy() && o.Provenance >= ProvenanceProtected {
			expectedUnselected = RemoveSentinel
		}
		if DecideWithdrawal(Republished, o.Facts, o.Options) != expected ||
			DecideWithdrawal(Withheld, o.Facts, o.Options) != expected ||
			DecideWithdrawal(Unselected, o.Facts, o.Options) != expectedUnselected {
			require.Failf(t, "unexpected withdrawal", "%+v", o)
		}
	}
}
