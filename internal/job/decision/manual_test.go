package decision

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// factsByRow holds the facts that each row of the manual's table covers.
var factsByRow = map[string][]Facts{
	"No object": {{Copy: CopyAbsent, Provenance: ProvenanceNone}, {Copy: CopyConsumed, Provenance: ProvenanceWritten}},
	"The source's content, written by this source": {
		{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentRecorded},
		{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentEqual},
	},
	"The source's content, written by anyone else": {
		{Copy: CopyUnrecorded, Provenance: ProvenanceNone, Content: ContentEqual},
		{Copy: CopyUnmodified, Provenance: ProvenanceForeign, Content: ContentRecorded},
		{Copy: CopyUnrecorded, Provenance: ProvenanceWritten, Content: ContentEqual},
	},
	"An unchanged older copy, written by this source": {
		{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentDifferent},
	},
	"A version of that copy that `verify` has found corrupt": {
		{Copy: CopyCorrupt, Provenance: ProvenanceWritten, Content: ContentDifferent},
	},
	"An unchanged object that this source has adopted": {
		{Copy: CopyUnmodified, Provenance: ProvenanceAdopted, Content: ContentDifferent},
	},
	"An unchanged copy whose receipt names no source, or forbids a deletion": {
		{Copy: CopyUnmodified, Provenance: ProvenanceUnattributed, Content: ContentDifferent},
		{Copy: CopyUnmodified, Provenance: ProvenanceProtected, Content: ContentDifferent},
	},
	"A copy that was edited after its delivery": {
		{Copy: CopyUnrecorded, Provenance: ProvenanceWritten, Content: ContentDifferent},
	},
	"Other content, from another program or source": {
		{Copy: CopyUnrecorded, Provenance: ProvenanceNone, Content: ContentDifferent},
		{Copy: CopyUnmodified, Provenance: ProvenanceForeign, Content: ContentDifferent},
	},
	"An object that is archived or unreadable, and matches no receipt": {
		{Copy: CopyUnreadable, Provenance: ProvenanceWritten, Content: ContentDifferent},
	},
	"An unchanged older copy, written by this source, which is itself a copy": {
		{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentDifferent, IsFromCopy: true},
	},
	"An unchanged object that this source has adopted, which is itself a copy": {
		{Copy: CopyUnmodified, Provenance: ProvenanceAdopted, Content: ContentDifferent, IsFromCopy: true},
	},
}

// describeOutcome returns the word that the manual has for the decision.
func describeOutcome(facts Facts, options Options) string {
	switch decided := Decide(facts, options); {
	case decided.Action == Send && facts.Copy.Exists():
		return "replaced"
	case decided.Reason == OwnCopy:
		return "kept"
	case decided.Reason == MissingCopy:
		return "none"
	default:
		return map[Action]string{
			Send: "sent", Adopt: "adopted", Defer: "deferred", Fail: "failed", Delete: "deleted",
			Keep: "kept", Retire: "kept", Omit: "kept",
		}[decided.Action]
	}
}

func TestTableOfTheManualMatchesDecide(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/selection.md")
	require.NoError(t, err)
	_, table, hasHeader := strings.Cut(
		string(page),
		"| The destination has | `update` (default) | `replace` | `skip` | `fail` | `--delete` |\n|---|---|---|---|---|---|\n",
	)
	require.True(t, hasHeader)
	table, _, _ = strings.Cut(table, "\n\n")
	rows := strings.Split(table, "\n")
	require.Len(t, rows, len(factsByRow))
	for _, row := range rows {
		cells := strings.Split(strings.Trim(row, "| "), " | ")
		require.Contains(t, factsByRow, cells[0])
		for _, facts := range factsByRow[cells[0]] {
			actual := []string{cells[0]}
			for _, existing := range existingPolicies {
				actual = append(actual, describeOutcome(facts, Options{Existing: existing}))
			}
			facts.Source = SourceUnselected
			require.Equal(t, cells[len(cells)-1], describeOutcome(facts, Options{DeletesRemoved: true, DeletesExcluded: true}))
			facts.Source = SourceAbsent
			require.Equal(t, cells, append(actual, describeOutcome(facts, Options{DeletesRemoved: true})), "%+v", facts)
		}
	}
}
