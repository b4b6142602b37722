package decision

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobFromACopyRestrictsDirectoriesOnlyAboveAnObjectThatItWrote(t *testing.T) {
	writtenProvenances := []Provenance{ProvenanceProtected, ProvenanceWritten}
	for provenance := range ProvenanceWritten + 1 {
		for reason := range MaxReason + 1 {
			decided := Decision{Action: Defer, Reason: reason}
			require.True(t, MayRestrict(Facts{Provenance: provenance}, decided))
			require.Equal(t, slices.Contains(writtenProvenances, provenance) || reason == OutdatedCopy,
				MayRestrict(Facts{Provenance: provenance, IsFromCopy: true}, decided),
				"provenance %d, reason %d", provenance, reason)
		}
	}
}
