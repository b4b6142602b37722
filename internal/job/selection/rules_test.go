package selection

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var generatedGlobs = strings.Fields(`* ** *.vcf *.log *.{vcf,bam} s1.* s[12].vcf s?.bam /s1.vcf /*.log tmp/ /tmp/ a/ /a/
	*.zarr/ a/tmp/ /a/** a/** tmp/*.vcf /a/*.vcf /a/b.zarr/ /a/**.bam`)

func generateKeys() (keys []string) {
	for _, directory := range []string{"", "a/", "tmp/", "a/tmp/", "a/b.zarr/", "c.zarr/0/", "tmp/a/"} {
		for _, name := range []string{"s1.vcf", "s2.bam", "s3.vcf", "run.log", "0.0"} {
			keys = append(keys, directory+name)
		}
	}
	return keys
}

func generateRules(random *rand.Rand) (rules string) {
	for range random.IntN(5) {
		rules += " " + string("+-"[random.IntN(2)]) + generatedGlobs[random.IntN(len(generatedGlobs))]
	}
	return rules + []string{"", "", " +*", " -*"}[random.IntN(4)]
}

func selectKeys(t *testing.T, rules string) (keys []string, isAccepted bool) {
	matcher := compileRules(t, rules)
	keys = slices.DeleteFunc(generateKeys(), func(key string) bool { return !matcher.IsIncluded(key, false) })
	return keys, matcher.validateOrder() == nil
}

func TestAppendedExcludeNeverAddsAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(15, 1))
	acceptedCount := 0
	for range 3000 {
		rules := generateRules(random)
		extended := rules + " -" + generatedGlobs[random.IntN(len(generatedGlobs))]
		before, _ := selectKeys(t, rules)
		if after, isAccepted := selectKeys(t, extended); isAccepted {
			acceptedCount++
			require.Subset(t, before, after, extended)
		}
	}
	require.Greater(t, acceptedCount, 300)
}

func TestRuleThatIsRejectedAsShadowedAppliesToNoKey(t *testing.T) {
	for _, first := range generatedGlobs {
		for _, second := range generatedGlobs {
			matcher := compileRules(t, "-"+first+" +"+second)
			for _, key := range generateKeys() {
				if ruleIndex, _ := matcher.applyRules(key, false, matcher.index.listCandidates(key)); ruleIndex == 1 {
					require.NoError(t, matcher.validateOrder(), key)
				}
			}
		}
	}
}

func TestAcceptedRulesSelectWhatRcloneSelects(t *testing.T) {
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip(err)
	}
	source := t.TempDir()
	for _, key := range generateKeys() {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(source, key)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(source, key), nil, 0o644))
	}
	random := rand.New(rand.NewPCG(15, 2))
	compared := map[string]bool{}
	for len(compared) < 80 {
		rules := generateRules(random)
		actual, isAccepted := selectKeys(t, rules)
		if !isAccepted || compared[rules] {
			continue
		}
		compared[rules] = true
		// Without the directory rule, rclone does not descend to the deeper matches of an unanchored "+ a/**".
		arguments := []string{"lsf", "--config", os.DevNull, "--recursive", "--files-only", source, "--filter", "+ */"}
		fields := strings.Fields(rules)
		for index, rule := range fields {
			if strings.HasSuffix(rule, "/") {
				rule += "**"
			}
			arguments = append(arguments, "--filter", rule[:1]+" "+rule[1:])
			if index == len(fields)-1 && rule[0] == '+' {
				arguments = append(arguments, "--filter", "- **")
			}
		}
		output, err := exec.CommandContext(t.Context(), "rclone", arguments...).Output()
		require.NoError(t, err)
		require.ElementsMatch(t, strings.Fields(string(output)), actual, rules)
	}
}

func TestRuleOrderIsValidated(t *testing.T) {
	for rules, expected := range map[string]string{
		"+*.vcf -tmp/":           "--include '*.vcf' --exclude 'tmp/' --include '*' to copy them",
		"-* +*.vcf":              "--include '*.vcf' can never apply",
		"-*.log +keep*.log":      "can never apply",
		"-tmp/ +/a/tmp/[ab]":     "can never apply",
		"+lane/ +lane/*.bam -*":  "can never apply",
		"+/a/** -/a/tmp/ -*":     "can never apply",
		"+keep.log -*.log +*":    "",
		"+*/ +*.bam -*":          "",
		"-tmp/ -tmp/a":           "",
		"-/tmp/ +tmp/a":          "",
		"-?.log +*.log":          "",
		"-[!a]* +*.log":          "",
		"-tmp/ +{tmp/a,other/a}": "",
	} {
		if err := compileRules(t, rules).validateOrder(); expected == "" {
			assert.NoError(t, err, rules)
		} else {
			assert.ErrorContains(t, err, expected, rules)
		}
	}
}
