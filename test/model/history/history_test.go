package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGeneratedHistoriesParseAndDependOnlyOnTheirSeed(t *testing.T) {
	for seed := range uint64(2000) {
		text := Generate(seed)
		require.Equal(t, text, Generate(seed))
		require.NotEqual(t, text, Generate(seed+1))
		_, err := Parse(text)
		require.NoError(t, err, text)
	}
}

func TestEventsBelongToThePrecedingJob(t *testing.T) {
	steps, err := Parse("# comment\ncp A/ B/ G/ --delete --rule=G/:-a\n  at write 2 stall 3s\nput A/a 1 red\n")
	require.NoError(t, err)
	require.Len(t, steps, 2)
	require.Equal(t, &Copy{
		Source: "A/", Destinations: []Path{"B/", "G/"}, Existing: PolicyUpdate, Deletes: true, MaxCostUSD: GenerousCostUSD,
		Filters: map[Path][]Rule{"G/": {{Glob: "a", IsExclude: true}}}, RestoreTier: "bulk",
		Events: []Event{{TriggerWrite, 2, Step{Text: "stall 3s", Verb: VerbStall, Duration: 3 * time.Second}}},
	}, steps[0].Copy)
	require.Equal(t, Step{Text: "put A/a 1 red", Verb: VerbPut, Path: "A/a", Content: "1", Label: "red"}, steps[1])
}

func TestInvalidLinesAreRejected(t *testing.T) {
	for _, text := range []string{
		"put A/a", "put X/a 1", "put A/a one", "cp A/", "cp A/ B/a", "cp A/ B/ --existing=revert", "at write 1 crash",
		"cp A/ B/\n at never 1 crash", "cp A/ B/\n at write 1 explode", "cp A/ B/ --rule=a",
	} {
		_, err := Parse(text)
		require.Error(t, err, text)
	}
}

func TestShrinkKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	const text = `put A/a 1L red
put A/b 2
cp A/ B/ --deliver-once
  at write 1 crash
cp A/ B/ G/ --publish-last --delete
  at read 1 pause
  at delete 1 hold
verify B/
`
	shrunk := Shrink(text, func(candidate string) bool {
		return strings.Contains(candidate, "A/a") && strings.Contains(candidate, "G/") &&
			strings.Contains(candidate, "--delete") && strings.Contains(candidate, "hold")
	})
	require.Equal(t, "put A/a 1\ncp A/ G/ --delete\n  at delete 1 hold\n", shrunk)
}
