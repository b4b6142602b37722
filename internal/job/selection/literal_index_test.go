package selection

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func joinRandomPieces(random *rand.Rand, pieces []string) (text string) {
	for range 1 + random.IntN(5) {
		text += pieces[random.IntN(len(pieces))]
	}
	return text
}

func TestCandidatesIncludeEveryRuleThatMatchesInAnyLetterCase(t *testing.T) {
	names := []string{"a", "b", "A", "k", "\u212a", "\u00e9", "e\u0301", "e", "/", "/", "\ufffd", ",", "}"}
	globPieces := append([]string{"*", "**", "**/", "?", "[ab]", "{a,b}", "{a/,k}", `\*`}, names...)
	keyPieces := append([]string{"*", "\xff"}, names...)
	random := rand.New(rand.NewPCG(1, 1))
	selected := &hopcopyv1.Selection{}
	for len(selected.Rules) < 400 {
		filter := &hopcopyv1.FilterRule{Glob: joinRandomPieces(random, globPieces), Exclude: random.IntN(2) == 0}
		if _, err := compileGlob(filter.Glob, "", filter.Exclude); err == nil {
			selected.Rules = append(selected.Rules, filter)
		}
	}
	matcher, err := Compile(selected)
	require.NoError(t, err)
	var variants []*caseVariant
	for index, r := range matcher.rules {
		variants = append(variants, newCaseVariant(r, index))
	}
	for range 1000 {
		key := joinRandomPieces(random, keyPieces)
		isCandidate := make([]bool, len(variants))
		for _, index := range matcher.index.listCandidates(key) {
			isCandidate[index] = true
		}
		for index, r := range matcher.rules {
			if !isCandidate[index] && (r.matchesKey(key) || variants[index].folded.matchesKey(key)) {
				t.Fatalf("%s matches %q, but is not a candidate", r.flag, key)
			}
		}
	}
}

func TestLargestFilterEvaluatesOneRuleForEachKeyAndRule(t *testing.T) {
	for _, format := range []string{"+ /WL-2027-%06d/\n", "+ WL-%06d/\n", "- /projects/*/s%06d.bam\n"} {
		var file strings.Builder
		for number := 0; file.Len()+len(format)+len("000000") <= maxFilterBytes; number++ {
			fmt.Fprintf(&file, format, number)
		}
		parsed, err := ParseFilterFile(strings.NewReader(file.String()))
		require.NoError(t, err)
		matcher, err := Compile(parsed)
		require.NoError(t, err)
		for index, r := range matcher.rules {
			require.Equal(t, []int{index}, matcher.index.listCandidates(r.listSampleKeys()[0]))
		}

		shadowed := &hopcopyv1.FilterRule{Glob: strings.TrimSuffix(parsed.Rules[7].Glob, "/") + "/reads"}
		require.ErrorContains(t, Validate(&hopcopyv1.Selection{Rules: append(parsed.Rules, shadowed)}), "can never apply")
		oversized := &hopcopyv1.Location{Rules: append(parsed.Rules, parsed.Rules[:2]...)}
		require.ErrorContains(t, ValidateDelivery(&hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{oversized}}),
			"the filter of destination 1: its rules have")
	}
}
