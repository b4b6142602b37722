package decision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Other packages act on a Reason and a Version, and users read the former. These tests fix both for each case.

func TestDecisionCarriesTheReasonAndVersionOfItsCase(t *testing.T) {
	t.Parallel()
	skips, fails := Options{Existing: SkipExisting}, Options{Existing: FailExisting}
	deletes := Options{DeletesRemoved: true}
	for name, test := range map[string]struct {
		facts    Facts
		options  Options
		expected Decision
	}{
		"unreadable source": {Facts{Source: SourceUnreadable}, Options{}, Decision{Action: Fail, Reason: SourceFailure}},
		"vanished source":   {Facts{Source: SourceVanished}, Options{}, Decision{Action: Fail, Reason: Vanished}},
		"unknown copy":      {Facts{Content: ContentDifferent}, Options{}, Decision{Action: Inspect}},
		"unknown content":   {Facts{Copy: CopyUnrecorded}, Options{}, Decision{Action: Inspect, Version: copyVersion}},
		"archived source, which no inspection can read": {
			Facts{Source: SourceArchived, Copy: CopyUnrecorded},
			Options{SkipsArchived: true},
			Decision{Action: Defer, Reason: Archived, Version: copyVersion},
		},
		"current receipt": {
			Facts{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentRecorded},
			Options{},
			Decision{Action: Keep},
		},
		"current receipt without a source": {
			Facts{Copy: CopyUnmodified, Provenance: ProvenanceUnattributed, Content: ContentRecorded},
			Options{},
			Decision{Action: Keep, Reason: UnattributedCopy},
		},
		"equal object of another program": {
			Facts{Copy: CopyUnrecorded, Provenance: ProvenanceNone, Content: ContentEqual},
			Options{},
			Decision{Action: Adopt, Reason: FoundInPlace, Version: copyVersion},
		},
		"consumed copy of equal content": {
			Facts{Copy: CopyConsumed, Provenance: ProvenanceWritten, Content: ContentEqual},
			Options{DeliversOnce: true},
			Decision{Action: Adopt, Reason: OwnCopy, Version: copyVersion},
		},
		"foreign object under fail, whose message must not name replace": {
			Facts{Copy: CopyUnrecorded, Provenance: ProvenanceNone, Content: ContentDifferent},
			fails,
			Decision{Action: Fail, Reason: OtherContent, Version: copyVersion},
		},
		"outdated copy that an archived source could not restore after a withdrawal": {
			Facts{Source: SourceArchived, Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentDifferent},
			skips,
			Decision{Action: Defer, Reason: OtherContent, Version: copyVersion},
		},
		"removed key of an adopted object": {
			Facts{Source: SourceAbsent, Copy: CopyUnmodified, Provenance: ProvenanceAdopted},
			deletes,
			Decision{Action: Retire, Reason: NotWritten},
		},
		"removed key whose receipt is retired": {
			Facts{Source: SourceAbsent, Copy: CopyUnmodified, Provenance: ProvenanceAdopted, IsRetired: true},
			deletes,
			Decision{Action: Keep, Reason: NotWritten},
		},
		"removed key of an edited copy": {
			Facts{Source: SourceAbsent, Copy: CopyUnrecorded, Provenance: ProvenanceWritten},
			deletes,
			Decision{Action: Retire, Reason: ModifiedCopy},
		},
		"removed key of a source that is a copy": {
			Facts{Source: SourceAbsent, Copy: CopyUnmodified, Provenance: ProvenanceWritten, IsFromCopy: true},
			deletes,
			Decision{Action: Retire, Reason: PossibleOriginal},
		},
		"removed key on a missing mount": {
			Facts{Source: SourceUnmounted, Copy: CopyUnmodified, Provenance: ProvenanceWritten},
			deletes,
			Decision{Action: Retire, Reason: MissingMount},
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.facts.Version = copyVersion
			require.Equal(t, test.expected, Decide(test.facts, test.options))
		})
	}
}

func TestDeletionCountsAsARemovedCopy(t *testing.T) {
	t.Parallel()
	require.True(t, Decision{Action: Delete, Reason: RemovedAtSource}.IsRemovedCopy())
}

func TestFailureMessageMatchesItsReason(t *testing.T) {
	t.Parallel()
	for reason, expected := range map[Reason]string{
		Archived:     "^the object is archived; .*--archived skip$",
		Vanished:     "^the object disappeared from the source after it was listed",
		OutdatedCopy: "^destinations 1, 3 have other content under this key$",
		OtherContent: "^destinations 1, 3 have other content under this key$",
	} {
		require.Regexp(t, expected, Decision{Action: Fail, Reason: reason}.DescribeFailure(nil, 0, 2))
	}
}

func TestSentinelThatFailsForItsOutdatedCopyWithholdsItsSibling(t *testing.T) {
	t.Parallel()
	var siblings Siblings
	sibling := Decision{Action: Send, IsNew: true}
	siblings.AddSentinel(Decision{Action: Fail, Reason: OutdatedCopy})
	siblings.AddSentinel(sibling)
	_, publication := DecideSentinel(sibling, SourcePresent, siblings.GetOthers(sibling), Options{Existing: FailExisting})
	require.Equal(t, Decision{Action: Defer, Reason: Withheld, IsNew: true}, publication)
}

func TestSentinelThatHasVanishedIsNotWithdrawnAsUnselected(t *testing.T) {
	t.Parallel()
	withdrawal, publication := DecideSentinel(Decision{Action: Omit}, SourceVanished, HasChange, Options{})
	require.Equal(t, Omit, withdrawal.Action)
	require.Equal(t, Omit, publication.Action)
}
