package history

import (
	"iter"
	"slices"
	"strings"
)

// Shrink returns a history from which no line, flag, destination or size can be removed without making isFailing false.
// isFailing gets only histories that parse.
func Shrink(text string, isFailing func(text string) bool) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for hasShrunk := true; hasShrunk; {
		hasShrunk = false
		for index := len(lines) - 1; index >= 0; index-- {
			for candidate := range simplifyLine(lines, index) {
				candidateText := strings.Join(candidate, "\n")
				if _, err := Parse(candidateText); err == nil && isFailing(candidateText) {
					lines, hasShrunk = candidate, true
					break
				}
			}
		}
	}
	return strings.Join(lines, "\n") + "\n"
}

// simplifyLine yields the histories that are simpler than lines at index, the simplest first.
func simplifyLine(lines []string, index int) iter.Seq[[]string] {
	end := index + 1
	for strings.HasPrefix(lines[index], string(VerbCopy)) && end < len(lines) && strings.HasPrefix(lines[end], " ") {
		end++ // The events of a job go with it.
	}
	candidates := [][]string{slices.Concat(lines[:index], lines[end:])}
	words := strings.Split(lines[index], " ")
	for wordIndex, word := range words {
		var simpler []string
		switch {
		case contentPattern.MatchString(word) && strings.ContainsAny(word, duplicateSuffix+multipartSuffix):
			simpler = slices.Concat(words[:wordIndex], []string{word[:len(word)-1]}, words[wordIndex+1:])
		case words[0] == string(VerbCopy) && wordIndex > 1, words[0] == string(VerbPut) && wordIndex == 3:
			simpler = slices.Concat(words[:wordIndex], words[wordIndex+1:])
		default:
			continue
		}
		candidates = append(candidates, slices.Concat(lines[:index], []string{strings.Join(simpler, " ")}, lines[index+1:]))
	}
	return slices.Values(candidates)
}
