package selection

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func addKeys(counter *MatchCounter, keys ...string) {
	for _, key := range keys {
		verdict := counter.ClassifyKey(key, false, false)
		counter.AddVerdict(key, verdict, verdict.IsIncluded)
	}
}

func TestGlobThatRepeatsTheSourcePathMustMatch(t *testing.T) {
	for rules, expectedSpelling := range map[string]string{
		"-run42/private/*":               "/private/*",
		"-./runs/run42/private":          "/private",
		"-**/run42/private/":             "/private/",
		"-s3://lab/runs/run42/private/*": "/private/*",
		"-latest/private":                "/private",
		"-{*.vcf,run42/private}":         "/private",
		"+run42/ +*.vcf":                 "/**",
		"-runs/private":                  "",
		"-[r]un42/private":               "",
		"-run42/":                        "",
	} {
		counter := NewMatchCounter(&hopcopyv1.Selection{WrittenSourcePath: "/latest"}, compileRules(t, rules),
			"s3://lab/runs/run42")
		addKeys(counter, "private/patients.csv", "s1.vcf")
		if _, err := counter.BuildReport(); expectedSpelling == "" {
			require.NoError(t, err, rules)
		} else {
			require.ErrorContains(t, err, "write '"+expectedSpelling+"'", rules)
		}
	}
}

func TestResumedMatchCounterCountsEachKeyOnce(t *testing.T) {
	matcher := compileRules(t, "-run/a/ -*.log +*.vcf")
	keys := []string{"a.log", "b.vcf", "run/a/b", "s.log", "t.vcf", "u.log", "v.log"}
	for _, checkpointIndex := range []int{1, 4} {
		interrupted := NewMatchCounter(nil, matcher, "/run")
		resumed := NewMatchCounter(nil, matcher, "/run")
		addKeys(interrupted, keys...)
		AddCounts([]*MatchCounter{resumed}, interrupted.CountThrough(keys[checkpointIndex]))
		addKeys(resumed, keys[checkpointIndex+1:]...)
		report, err := resumed.BuildReport()
		require.NoError(t, err)
		require.Equal(t, []int64{1, 4, 2}, report.RuleMatchCounts)
	}
}

func TestIncludeThatMatchesOnlyDirectoriesIsRejected(t *testing.T) {
	for rules, isRejected := range map[string]bool{
		"+lane1 +top.txt": true, "+/lane1 +top.txt -**": true, "+lane? +top.txt": true, "+*.zarr +top.txt": true,
		"+{lane1,absent} +top.txt": true, "+lane2/* +top.txt": true, "+Müller +top.txt": true,
		"+lane1/": false, "+lane1/**": false, "+absent +top.txt": false, "+*/ +*.bam -*": false, "+lane1/*": false,
		"+lane1 +*": false, "-*.zarr/ +*.zarr +top.txt": false, "+a.bam": false, "+ane1 +top.txt": false,
	} {
		counter := NewMatchCounter(nil, compileRules(t, rules), "/source")
		addKeys(counter, "Mu\u0308ller/a", "a.bam/part", "lane1/", "lane1/a.bam", "lane2/x.zarr/0", "top.txt")
		_, jobErr := counter.BuildReport()
		_, destinationErr := counter.CheckDestinationRules()
		for _, err := range []error{jobErr, destinationErr} {
			if isRejected {
				require.ErrorContains(t, err, "matches only directories", rules)
			} else {
				require.NoError(t, err, rules)
			}
		}
	}
}

func TestExcludeThatMissesOnlyByCaseIsRejected(t *testing.T) {
	keys := []string{"a.BAM", "b.bam", "private/patients.csv", "run/Étude/x", "z.vcf"}
	for rules, expectedSpelling := range map[string]string{
		"-Private/":              "private/",
		"-/PRIVATE":              "private/",
		"-étude/ +*":             "Étude/",
		"-*.VCF":                 "z.vcf",
		"-*.bam":                 "",
		"-secret/":               "",
		"-Private/ -private/":    "",
		"-[P]rivate/":            "",
		"-Private/ +*.vcf":       "",
		"+private/ -Private/ +*": "",
	} {
		matcher := compileRules(t, rules)
		counter := NewMatchCounter(nil, matcher, "/data")
		addKeys(counter, keys...)
		resumed := NewMatchCounter(nil, matcher, "/data")
		AddCounts([]*MatchCounter{resumed}, counter.CountThrough("z.vcf"))
		_, err := counter.BuildReport()
		_, resumedErr := resumed.CheckDestinationRules()
		if expectedSpelling == "" {
			require.NoError(t, errors.Join(err, resumedErr), rules)
		} else {
			require.ErrorContains(t, err, `"`+expectedSpelling+`"`, rules)
			require.ErrorContains(t, resumedErr, "letter case", rules)
		}
	}
}
