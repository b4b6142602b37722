package selection

import (
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
)

// A prefixSet is the keys that start with one of its prefixes. They ascend, and none starts with another.
type prefixSet []string

func newPrefixSet(prefixes []string) prefixSet {
	set := prefixSet{}
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(set) == 0 || !strings.HasPrefix(prefix, set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

// findPrefix returns the prefix of key, or else the first one after it.
func (s prefixSet) findPrefix(key string) (prefix string, exists bool) {
	index := sort.Search(len(s), func(i int) bool { return s[i] > key || strings.HasPrefix(key, s[i]) })
	if index == len(s) {
		return "", false
	}
	return s[index], true
}

// listIncludedPrefixes returns a prefix of each included key.
func (m *Matcher) listIncludedPrefixes() (prefixes []string) {
	if last := len(m.rules) - 1; last < 0 || m.rules[last].excludes && !m.rules[last].isCatchAll() {
		return []string{""}
	}
	for _, rule := range m.rules {
		for i := 0; i < len(rule.alternatives) && !rule.excludes; i++ {
			if !rule.alternatives[i].isAnchored {
				return []string{""}
			}
			prefixes = append(prefixes, listRequiredPrefixes(rule.alternatives[i].tokens)...)
		}
	}
	return prefixes
}

// listSentinelPrefixes returns a prefix of each sentinel in a directory above the included keys.
func (m *Matcher) listSentinelPrefixes() (prefixes []string) {
	var names []string
	for _, sentinel := range m.publishLast {
		for _, a := range sentinel.alternatives {
			// Some component of a matching key starts as the pattern's last one does.
			tokens := a.tokens
			if tokens[len(tokens)-1] == "/" {
				tokens = tokens[:len(tokens)-1]
			}
			start := len(tokens)
			for start > 0 && !strings.Contains(tokens[start-1], "/") {
				start--
			}
			if start > 0 && tokens[start-1] != "/" {
				return []string{""} // The token may or may not match the separator.
			}
			names = append(names, listRequiredPrefixes(tokens[start:])...)
		}
	}
	for _, included := range m.includedPrefixes {
		for end := range len(included) + 1 {
			for i := 0; i < len(names) && (end == 0 || included[end-1] == '/'); i++ {
				prefixes = append(prefixes, included[:end]+names[i])
			}
		}
	}
	return prefixes
}

// listRequiredPrefixes returns a prefix of each match of tokens: one for each combination of their leading braces.
func listRequiredPrefixes(tokens []string) (prefixes []string) {
	for pending := [][]string{tokens}; len(pending) > 0; pending = pending[1:] {
		start := slices.IndexFunc(pending[0], func(token string) bool { return !isLiteral(token) })
		if start < 0 || pending[0][start] != "{" || len(prefixes)+len(pending) > maxAlternativeCount {
			prefixes = append(prefixes, findRequiredPrefix(pending[0]))
			continue
		}
		delimiters := findBraceDelimiters(pending[0], start)
		for i := 1; i < len(delimiters); i++ {
			pending = append(pending, selectBranch(pending[0], delimiters, i))
		}
	}
	return prefixes
}

// FindCandidate returns a lower bound on the included keys that follow key in byte order, or false if there are none.
// The bound is key itself unless only anchored rules include keys.
func (m *Matcher) FindCandidate(key string) (candidate string, exists bool) {
	if m.includedPrefixes == nil {
		return key, true
	}
	prefix, exists := m.includedPrefixes.findPrefix(key)
	if !exists {
		return "", false
	}
	return max(key, prefix), true
}

// FindSharedPrefix returns a prefix of all included keys.
func (m *Matcher) FindSharedPrefix() string {
	if len(m.includedPrefixes) == 0 {
		return ""
	}
	first, last := m.includedPrefixes[0], m.includedPrefixes[len(m.includedPrefixes)-1]
	return first[:varfield.CountSharedBytes(first, last)]
}

// FindListedPrefix returns the prefix that key has, or else the next one, among those that a listing must cover.
// They hold the included keys and the sentinels above those, which a job withdraws even if it does not select them.
func (m *Matcher) FindListedPrefix(key string) (prefix string, exists bool) {
	if m.listedPrefixes == nil {
		return "", true
	}
	return m.listedPrefixes.findPrefix(key)
}
