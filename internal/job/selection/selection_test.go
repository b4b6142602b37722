package selection

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// compileRules takes space-separated globs, each prefixed with "+" to include or "-" to exclude.
func compileRules(t testing.TB, rules string) *Matcher {
	selection := &hopcopyv1.Selection{}
	for rule := range strings.FieldsSeq(rules) {
		selection.Rules = append(selection.Rules, &hopcopyv1.FilterRule{Glob: rule[1:], Exclude: rule[0] == '-'})
	}
	matcher, err := Compile(selection)
	require.NoError(t, err)
	return matcher
}

func TestFirstMatchingRuleSelectsAKey(t *testing.T) {
	for _, test := range []struct{ rules, included, excluded string }{
		{"", "a b/c d/", ""},
		{"+*.bam", "a.bam x/y/.bam \xff\x1b.bam", "a.bam.bai a.bam/x axbam"},
		{"+*.zarr/", "a.zarr/ a.zarr/0/1 x/b.zarr/.zattrs", "a.zarr a.zarr2/0"},
		{"+/*.bam", "a.bam", "x/a.bam"},
		{"+./a/**", "a/ a/b a/b/c", "a x/a/b ab"},
		{"+a/**/z", "a/z a/b/c/z x/a/z", "a/bz xa/z"},
		{"+/a/**.gz", "a/b.gz a/b/c.gz", "b.gz"},
		{"+?.{bam,cra[im]}", "é.bam a.crai", "ab.bam a.crax"},
		{"+a[!-0-9]b +[[:upper:]]", "axb Q", "a-b a5b a/b"},
		{`+\*(1)+$`, "*(1)+$", "a(1)+$"},
		{"-tmp", "tmpx a/xtmp/b", "tmp tmp/ a/tmp/b/c"},
		{"-.git/", ".git git/a", ".git/ a/.git/b"},
		{"-{tmp/,logs/,*.bak}", "tmp a/logs", "tmp/ tmp/a a/logs/b a.bak a.bak/b"},
		{"-{/a,./b,c}", "x/a x/b/y ab", "a a/x b/x x/c/y"},
		{"-x/{a,{b/,c}}", "x/b a", "x/a x/b/y x/c/y"},
		{"+{**/a,b}.{c,d} +x/{**,y}/z", "a.c x/a.d b.c x/z x/w/z", "xa.c a.e"},
		{"+/Müller/Zoë", "Müller/Zoë Mu\u0308ller/Zoe\u0308 Müller/Zoe\u0308", "Muller/Zoë Müller/Zoe"},
		{"+Mu\u0308ller +[a\u0308ö]x", "Müller Mu\u0308ller äx a\u0308x o\u0308x", "Muller ax"},
		{`+M\üller`, "Müller", "Mu\u0308ller"},
		{"-r?sultats/ -[à-ÿ]x -[!e]y", "rsultats/a ex ey", "résultats/a re\u0301sultats/a e\u0301x e\u0301y"},
		{"+?.bam", "\u1112\u1161\u11ab.bam e\u0301.bam", "e\u0301e.bam"},
		{"-**/", "a", "a/ a/b"},
		{"+keep.tmp -*.tmp", "keep.tmp a", "b.tmp"},
		{"-tmp/ +*.bam", "a.bam", "tmp/a.bam b"},
		{"+*/ +*.bam -*", "a/b.bam empty/", "a/c c"},
	} {
		matcher := compileRules(t, test.rules)
		for key := range strings.FieldsSeq(test.included) {
			assert.True(t, matcher.IsIncluded(key, false), "rules %q, key %q", test.rules, key)
		}
		for key := range strings.FieldsSeq(test.excluded) {
			assert.False(t, matcher.IsIncluded(key, false), "rules %q, key %q", test.rules, key)
		}
	}
}

func TestUnreadableDirectoryMattersOnlyIfItCouldHoldASelectedKey(t *testing.T) {
	for rules, expected := range map[string]bool{
		"": true, "-*.tmp": true, "+*.bam": true, "+*.bam -*": true, "+/a/secret/x -secret": true, "+/a/**": true,
		"-secret": false, "-secret/**": false, "-/a/": false, "+/b/**": false, "-secret/ +*.bam": false,
		"+{/b,/a}/**": true, "+{/b,/c}/**": false,
	} {
		assert.Equal(t, expected, compileRules(t, rules).IsIncluded("a/secret/", true), rules)
	}
}

func TestOnlyAnchoredIncludesBoundTheSelectedKeys(t *testing.T) {
	for rules, expected := range map[string]string{
		"": "m/a", "-/z": "m/a", "+*.bam": "m/a", "+/m/**": "m/a", "+{/a,/z,/y}/**": "y/", "+/z -*": "z", "-x +/a/**": "",
		"+/zü": "z", "+/zu\u0308": "z", "+/{a,n,z}/": "n/", "+/{a,b{1,2}}/": "", "+/{a,p}{1,2}*/x": "p1", "+/{a,m}/": "m/a",
		"+/{a,*x}/": "m/a", "-*": "",
	} {
		candidate, exists := compileRules(t, rules).FindCandidate("m/a")
		assert.Equal(t, expected, candidate, rules)
		assert.Equal(t, expected != "", exists, rules)
	}
}

func TestListedPrefixesHoldTheSentinelsAboveTheIncludedKeys(t *testing.T) {
	for sentinelGlob, expected := range map[string][]string{
		"DONE":             {"DONE", "runs/DONE", "runs/w1/", "runs/w2/"},
		"run*/{OK,end}.*":  {"OK.", "end.", "runs/OK.", "runs/end.", "runs/w1/", "runs/w2/"},
		"/**/index/":       {"index", "runs/index", "runs/w1/", "runs/w2/"},
		"r":                {"r"},
		"*.done":           {""},
		"meta/**":          {""},
		"meta[/_]DONE.txt": {""},
	} {
		matcher, err := Compile(&hopcopyv1.Selection{
			Rules: []*hopcopyv1.FilterRule{{Glob: "/runs/w{1,2}/"}}, PublishLast: []string{sentinelGlob},
		})
		require.NoError(t, err)
		assert.Equal(t, prefixSet(expected), matcher.listedPrefixes, sentinelGlob)
	}
}

func TestInvalidGlobIsRejectedByName(t *testing.T) {
	for _, pattern := range []string{"", "/", "[a", "{a,b", `a\`, "[z-a]", "[!]", "\xff", strings.Repeat("{a/,b}", 40)} {
		assert.ErrorContains(t, Validate(&hopcopyv1.Selection{PublishLast: []string{pattern}}), "invalid glob", "%q", pattern)
	}
}

func FuzzGlob(f *testing.F) {
	f.Add("/a/**/[!b]{c,d}?", "a/x/acz")
	f.Fuzz(func(t *testing.T, pattern, key string) {
		if compiled, err := compileGlob(pattern, "", true); err == nil && compiled.MatchString(key) {
			require.True(t, compiled.MatchString(key+"/child"))
		}
	})
}

func BenchmarkIsIncluded(b *testing.B) {
	matcher := compileRules(b, "-tmp/ +*.{bam,bai}")
	for b.Loop() {
		matcher.IsIncluded("runs/run42/sample-00017/lane-3/tile-008812.bcl.gz", false)
	}
}
