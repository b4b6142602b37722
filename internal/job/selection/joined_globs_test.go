package selection

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestExcludeThatJoinsSeveralGlobsIsRejected(t *testing.T) {
	keys := []string{"John/a", "a,b", "calls.vcf", "data/a", "private/p.txt", "private tmp2/a", "s09/a", "tmp/t.txt"}
	for pattern, expectedPiece := range map[string]string{
		"*.vcf,*.log":       "*.vcf",
		"*.log *.vcf":       "*.vcf",
		"*.log, *.vcf":      "*.vcf",
		"*.log;*.vcf":       "*.vcf",
		"/private|/tmp":     "/private",
		"(data|tmp)/":       "{data,tmp}/",
		"{data|tmp}/":       "{data,tmp}/",
		"secret[|]tmp":      "",
		"s{08..10}/":        "s{08,09,10}/",
		"{r..s}09/":         "[r-s]09/",
		"s{10..12}/":        "",
		"secret,tmp":        "tmp",
		"private tmp":       "private",
		"private,":          "private",
		"private/**,tmp/**": "private/**",
		"a,b":               "",
		"private tmp2/":     "",
		"patient data/":     "",
		"Smith, John/":      "",
		"*.log,*.bam":       "",
		"secret[,]tmp":      "",
		"x{a,tmp}":          "",
	} {
		selected := &hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: pattern, Exclude: true}}}
		matcher, err := Compile(selected)
		require.NoError(t, err)
		counter := NewMatchCounter(selected, matcher, "/data")
		addKeys(counter, keys...)
		resumed := NewMatchCounter(selected, matcher, "/data")
		AddCounts([]*MatchCounter{resumed}, counter.CountThrough("z"))
		_, err = counter.BuildReport()
		_, resumedErr := resumed.CheckDestinationRules()
		for _, err := range []error{err, resumedErr} {
			if expectedPiece == "" {
				assert.NoError(t, err, pattern)
			} else {
				assert.ErrorContains(t, err, "its part '"+expectedPiece+"'", pattern)
			}
		}
	}
}

func TestExcludeThatIsALiteralNameWithBracketsIsRejected(t *testing.T) {
	keys := []string{"S1/a", "S2 [withdrawn]/a", "S2 w/a", "S3 {old}/a"}
	for _, test := range []struct {
		patterns     []string
		expectedGlob string
	}{
		{[]string{"S2 [withdrawn]/"}, `S2 \[withdrawn\]/`},
		{[]string{"*[withdrawn]/"}, `*\[withdrawn\]/`},
		{[]string{"{S2 [withdrawn],S1}/"}, `{S2 \[withdrawn\],S1}/`},
		{[]string{"S2 [withdrawn]/{a,b}"}, `S2 \[withdrawn\]/{a,b}`},
		{[]string{"/S3 {old}"}, `/S3 \{old\}`},
		{[]string{`S2 \[withdrawn\]/`}, ""},
		{[]string{"S2 [withdrawn]/", `S2 \[withdrawn\]/`}, ""},
		{[]string{"S[12]/"}, ""},
	} {
		selected := &hopcopyv1.Selection{}
		for _, pattern := range test.patterns {
			selected.Rules = append(selected.Rules, &hopcopyv1.FilterRule{Glob: pattern, Exclude: true})
		}
		matcher, err := Compile(selected)
		require.NoError(t, err)
		counter := NewMatchCounter(selected, matcher, "/data")
		addKeys(counter, keys...)
		if _, err := counter.CheckDestinationRules(); test.expectedGlob == "" {
			assert.NoError(t, err, test.patterns)
		} else {
			assert.ErrorContains(t, err, test.expectedGlob, test.patterns)
		}
	}
}
