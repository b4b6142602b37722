package selection

import (
	"fmt"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// wildcardSample stands for the text that a "*" matches. No literal equals it, because no key contains NUL.
const wildcardSample = "\x00"

// FormatRule returns a rule as the flag that adds it, quoted for a shell.
func FormatRule(filter *hopcopyv1.FilterRule) string {
	if filter.GetExclude() {
		return "--exclude " + quoteGlob(filter.GetGlob())
	}
	return "--include " + quoteGlob(filter.GetGlob())
}

// FormatPublishLast is FormatRule for a glob of Selection.PublishLast.
func FormatPublishLast(pattern string) string { return "--publish-last " + quoteGlob(pattern) }

func quoteGlob(pattern string) string { return "'" + strings.ReplaceAll(pattern, "'", `'\''`) + "'" }

// validateOrder rejects a sequence in which a rule can never apply, or in which an exclude rule widens the selection.
func (m *Matcher) validateOrder() error {
	rules := m.rules
	for index := 1; index < len(rules); index++ {
		if earlier := m.findShadowingRule(index); earlier != nil {
			return fmt.Errorf("%s can never apply, because the first matching rule applies and %s matches all of its keys; "+
				"swap the two, or remove one", rules[index].flag, earlier.flag)
		}
	}
	for index := 1; index < len(rules) && !rules[len(rules)-1].isCatchAll(); index++ {
		if rules[index].excludes && !rules[index-1].excludes {
			var flags []string
			for _, rule := range rules {
				flags = append(flags, rule.flag)
			}
			return fmt.Errorf("%s follows an --include, so the last rule must state what happens to all other keys: "+
				"write %s --exclude '*' to skip them, or %[2]s --include '*' to copy them",
				rules[index].flag, strings.Join(flags, " "))
		}
	}
	return nil
}

// findShadowingRule returns the first rule that keeps the one at laterIndex from applying, or nil.
// It requires that there is none for the rules before laterIndex.
func (m *Matcher) findShadowingRule(laterIndex int) *rule {
	later := &m.rules[laterIndex]
	samples := later.listSampleKeys()
	for _, index := range m.index.listCandidates(samples[0]) {
		if index >= laterIndex {
			break
		}
		if earlier := &m.rules[index]; (!earlier.excludes || !later.excludes) && earlier.shadows(&later.glob, samples) {
			return earlier
		}
	}
	if previous := &m.rules[laterIndex-1]; previous.isCatchAll() {
		return previous
	}
	return nil
}

// isCatchAll reports whether g matches every key.
func (g glob) isCatchAll() bool {
	return slices.ContainsFunc(g.alternatives, func(a alternative) bool {
		body := strings.Join(a.tokens, "")
		return body == "**" || body == "**/*" || body == "**/**" || body == "*" && (!a.isAnchored || a.coversSubtree)
	})
}

// listSampleKeys returns, for each alternative, a key or directory that represents all of its matches, or "".
func (g glob) listSampleKeys() (samples []string) {
	for _, a := range g.alternatives {
		sample, isWhole := a.buildSampleKey()
		if !isWhole {
			sample = sample[:strings.LastIndexByte(sample, '/')+1]
		}
		samples = append(samples, sample)
	}
	return samples
}

// shadows returns true only if g matches every key that other matches. samples is other.listSampleKeys().
func (g glob) shadows(other *glob, samples []string) bool {
	for index, sample := range samples {
		subtrees := g.compileFloatingSubtrees
		if other.alternatives[index].isAnchored {
			subtrees = g.compileSubtrees
		}
		if sample == "" || !subtrees().MatchString(sample) {
			return false
		}
	}
	return true
}

// buildSampleKey returns the key that represents all matches of a's leading literals and single stars.
func (a alternative) buildSampleKey() (key string, isWhole bool) {
	for _, token := range a.tokens {
		switch {
		case token == "*":
			key += wildcardSample
		case isLiteral(token):
			key += strings.TrimPrefix(token, `\`)
		default:
			return key, false
		}
	}
	return key, true
}

// isGeneralSubtree reports whether a match of a sample key extends to all keys that it represents, and all below them.
func (a alternative) isGeneralSubtree() bool {
	matchesOneCharacter := func(token string) bool { return token == "?" || token[0] == '[' }
	return (a.coversSubtree || a.tokens[len(a.tokens)-1] == "**") && !slices.ContainsFunc(a.tokens, matchesOneCharacter)
}
