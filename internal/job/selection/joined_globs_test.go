package selection

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestExcludeThatJoinsSeveralGlobsIsRejected(t *testing.T) {
	keys := []string{"John/a", "a,b", "calls.vcf", "data/a", "private/p.txt", "private tmp2/a", "tmp/t.txt"}
	for pattern, expectedPiece := range map[string]string{
		"*.vcf,*.log":       "*.vcf",
		"*.log *.vcf":       "*.vcf",
		"*.log, *.vcf":      "*.vcf",
		"*.log;*.vcf":       "*.vcf",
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
