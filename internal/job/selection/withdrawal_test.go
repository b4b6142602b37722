package selection

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// buildRuleSpec takes the job's rules and, after a "|", those of its destination, in the syntax of compileRules.
func buildRuleSpec(rules string) *hopcopyv1.JobSpec {
	parseRules := func(text string) (parsed []*hopcopyv1.FilterRule) {
		for rule := range strings.FieldsSeq(text) {
			parsed = append(parsed, &hopcopyv1.FilterRule{Glob: rule[1:], Exclude: rule[0] == '-'})
		}
		return parsed
	}
	jobRules, destinationRules, _ := strings.Cut(rules, "|")
	return &hopcopyv1.JobSpec{
		Selection:    &hopcopyv1.Selection{Rules: parseRules(jobRules)},
		Destinations: []*hopcopyv1.Location{{Partner: "seoul", Rules: parseRules(destinationRules)}},
	}
}

func TestWithdrawalRefusesRulesThatAreNotProvablyAsNarrow(t *testing.T) {
	for _, test := range []struct{ withdrawn, next, rootPrefix, expected string }{
		{"|-S2/ +**", "|-S2/ +**", "", ""},
		{"|-S2/ +**", "|-S3/ -S2/", "", ""},
		{"|-S2/ +**", "+/run5/|-S2/ +*.bam -**", "", ""},
		{"-S2/|", "|-S2/ +**", "", ""},
		{"|+S1/ +S3/ -**", "|+S3/", "", ""},
		{"|+**", "|", "", ""},
		{"|-S2/ +**", "|-**", "", ""},
		{"|-S2/ +**", "|-S2/ +**", "run1/", ""},
		{"|+S1/ -**", "|+S1/ -**", "run1/", ""},
		{"|-S2/ +**", "|+**", "", "job first excluded 'S2/'"},
		{"|-S2/ -S3/ +**", "|-S2/ +**", "", "job first excluded 'S3/'"},
		{"|-S2/ +**", "|+*.bam -S2/ +**", "", "job first excluded 'S2/'"},
		{"-S2/|+**", "|+**", "", "job first excluded 'S2/'"},
		{"|+S1/ -**", "|+S1/ +S2/ -**", "", "it includes 'S2/', which job first did not"},
		{"+S1/|", "|", "", "it includes '**'"},
		{"|-S2/ +**", "|-S2/ +**", "run1/S2/", "use that job's root"},
		{"|-/run1/S2/ +**", "|-/run1/S2/ +**", "run1/", "use that job's root"},
	} {
		withdrawal := NewWithdrawal("first", time.Time{}, buildRuleSpec(test.withdrawn), 0)
		next := buildRuleSpec(test.next)
		if err := withdrawal.CheckJob(next, 0, test.rootPrefix); test.expected == "" {
			require.NoError(t, err, test)
		} else {
			require.ErrorContains(t, err, test.expected, test)
			require.ErrorContains(t, err, "--resend-withdrawn seoul", test)
		}
		next.Destinations[0].ResendsWithdrawn = true
		require.NoError(t, withdrawal.CheckJob(next, 0, test.rootPrefix), test)
	}
}

func TestEncodedWithdrawalNamesNoGlob(t *testing.T) {
	encoded, err := json.Marshal(NewWithdrawal("first", time.Time{}, buildRuleSpec("-Secret/|-Secret/ +**"), 0))
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "Secret")
	var decoded Withdrawal
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.NoError(t, decoded.CheckJob(buildRuleSpec("|-Secret/"), 0, ""))
	require.ErrorContains(t, decoded.CheckJob(buildRuleSpec("|+**"), 0, ""), "it lacks exclude rule 1 of job first")
}

func TestAcceptedRulesSelectNoWithdrawnKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	globs := strings.Fields("a/ b/ a /a/ a/b *.x {a,b}/ */ a**x * ** /**")
	keys := strings.Fields("a b a/ b/ c.x a/b a/b/ b/a a/c.x b/c.x a/b/c.x c/a/b c/c")
	matchers := map[string]*Matcher{}
	drawRules := func() (rules string) {
		for range random.IntN(4) {
			rules += " " + string("+-"[random.IntN(2)]) + globs[random.IntN(len(globs))]
		}
		if matchers[rules] == nil {
			matchers[rules] = compileRules(t, rules)
		}
		return rules
	}
	for range 4000 {
		withdrawn, next := drawRules(), drawRules()
		if random.IntN(2) == 0 {
			next = withdrawn
		}
		withdrawal := NewWithdrawal("first", time.Time{}, buildRuleSpec("|"+withdrawn), 0)
		for _, rootPrefix := range []string{"", "a/", "c/"} {
			if err := withdrawal.CheckJob(buildRuleSpec("|"+next), 0, rootPrefix); err != nil {
				require.False(t, rootPrefix == "" && next == withdrawn, "%q refuses itself", next)
				continue
			}
			for _, key := range keys {
				for _, pair := range [][2]string{{key, rootPrefix + key}, {rootPrefix + key, key}} {
					if matchers[next].IsIncluded(pair[0], false) && !matchers[withdrawn].IsIncluded(pair[1], false) {
						t.Fatalf("%q selects %q, which %q excludes as %q", next, pair[0], withdrawn, pair[1])
					}
				}
			}
		}
	}
}
