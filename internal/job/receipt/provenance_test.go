package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

func TestProvenanceFollowsTheSourceAndFlagsOfAReceipt(t *testing.T) {
	const own SourceID = "own"
	require.Equal(t, decision.ProvenanceNone, new(Receipt).GetProvenance(own))
	for _, test := range []struct {
		sourceID SourceID
		flags    Flags
		expected decision.Provenance
	}{
		{"", 0, decision.ProvenanceUnattributed},
		{"other", 0, decision.ProvenanceForeign},
		{own, FlagCopiedBack, decision.ProvenanceForeign},
		{own, FlagAdopted, decision.ProvenanceAdopted},
		{own, FlagAdopted | FlagFromCopy, decision.ProvenanceAdopted},
		{own, FlagFromCopy, decision.ProvenanceProtected},
		{own, FlagAdopted | FlagOwnCopy | FlagFromCopy, decision.ProvenanceProtected},
		{own, FlagAdopted | FlagOwnCopy, decision.ProvenanceWritten},
		{own, FlagReused, decision.ProvenanceWritten},
		{own, 0, decision.ProvenanceWritten},
	} {
		stored := Receipt{Key: "key", SourceID: test.sourceID, Flags: test.flags}
		require.Equal(t, test.expected, stored.GetProvenance(own), "%+v", test)
	}
}

func TestFlagsClaimAWriteOnlyIfNoOtherProgramMayHaveMadeIt(t *testing.T) {
	var (
		sent     = decision.Decision{Action: decision.Send, IsNew: true}
		reused   = decision.Decision{Action: decision.Reuse, IsNew: true}
		replaced = decision.Decision{Action: decision.Send}
		found    = decision.Decision{Action: decision.Adopt, Reason: decision.FoundInPlace}
		own      = decision.Decision{Action: decision.Adopt, Reason: decision.OwnCopy}
		keptMode = decision.Decision{Action: decision.Adopt, Reason: decision.FoundInPlace, KeepsMode: true}
	)
	for name, test := range map[string]struct {
		planned, final decision.Decision
		isFromCopy     bool
		options        decision.Options
		expected       Flags
	}{
		"sent":                        {planned: sent, final: sent},
		"reused":                      {planned: reused, final: reused, expected: FlagReused},
		"sent by an earlier attempt":  {planned: sent, final: own},
		"appeared after the listing":  {planned: sent, final: found, expected: FlagAdopted},
		"appeared instead of a reuse": {planned: reused, final: found, expected: FlagAdopted},
		"appeared under replace": {
			planned: sent, final: found, options: decision.Options{Existing: decision.ReplaceExisting},
		},
		"found by the listing":      {planned: found, final: found, expected: FlagAdopted},
		"written by an earlier job": {planned: own, final: own, expected: FlagAdopted | FlagOwnCopy},
		"found with another mode":   {planned: keptMode, final: keptMode, expected: FlagAdopted | FlagKeptMode},
		"created from a copy":       {planned: sent, final: sent, isFromCopy: true},
		"replaced from a copy":      {planned: replaced, final: replaced, isFromCopy: true, expected: FlagKeptMode},
	} {
		require.Equal(t, test.expected, SelectFlags(test.planned, test.final, test.isFromCopy, test.options), name)
	}
}
