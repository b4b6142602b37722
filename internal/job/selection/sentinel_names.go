package selection

import (
	"slices"
	"strings"
)

// ListSentinelNames returns each name that a sentinel in directory can have. It reports false if a glob of
// --publish-last allows other names than literal ones.
func (m *Matcher) ListSentinelNames(directory string) (names []string, isExhaustive bool) {
	if directory != "" && m.IsPublishedLast(directory) {
		return nil, false
	}
	for _, sentinel := range m.publishLast {
		for _, a := range sentinel.alternatives {
			text := strings.Join(a.tokens, "")
			name := text[strings.LastIndexByte(text, '/')+1:]
			if strings.ContainsFunc(name, func(r rune) bool { return r > '~' || strings.ContainsRune(`*?[]{}\`, r) }) {
				return nil, false
			}
			if name != "" && m.IsPublishedLast(directory+name) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names, true
}
