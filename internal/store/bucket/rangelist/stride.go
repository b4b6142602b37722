package rangelist

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	// highCharacter follows the characters of nearly all names. A name after it only makes a range shorter.
	highCharacter = "~"
	// maxWindowCount bounds the parts of a history from which measureStride takes the median.
	maxWindowCount = 15
	// alphanumerics orders the characters of counters and hashes.
	alphanumerics = "0123456789abcdefghijklmnopqrstuvwxyz"
)

// position locates a byte in a name by its component, so that the lengths of other components do not shift it.
type position struct{ depth, offset int }

// A stride is how far the names advance in a number of pages: by count characters at one position.
type stride struct {
	position
	count   int
	isUpper bool
}

// rankCharacter returns the index of character in alphanumerics, whatever its case, or -1.
func rankCharacter(character byte) int {
	if 'A' <= character && character <= 'Z' {
		character += 'a' - 'A'
	}
	return strings.IndexByte(alphanumerics, character)
}

// measureStride returns the typical stride of pageCount pages. pageEnds holds at least two names, one page apart.
func measureStride(pageEnds []string, pageCount int) stride {
	span := min(pageCount, max(1, (len(pageEnds)-1)*2/3))
	var strides []stride
	for end := len(pageEnds) - 1; end >= span && len(strides) < maxWindowCount; end -= max(span/4, 1) {
		low, high := pageEnds[end-span], pageEnds[end]
		length := countCommonBytes(low, high)
		s := stride{count: pageCount / span}
		s.position = position{strings.Count(low[:length], "/"), length - 1 - strings.LastIndexByte(low[:length], '/')}
		if length < min(len(low), len(high)) && rankCharacter(low[length]) >= 0 {
			s.count = max((rankCharacter(high[length])-rankCharacter(low[length]))*pageCount/span, 1)
			s.isUpper = 'A' <= high[length] && high[length] <= 'Z'
		}
		strides = append(strides, s)
	}
	slices.SortFunc(strides, func(a, b stride) int {
		return cmp.Or(b.depth-a.depth, b.offset-a.offset, a.count-b.count)
	})
	return strides[(len(strides)-1)/2]
}

// advanceName returns a name about one stride after name. hasSibling is false if the stride has probably passed the last
// character that names have at its position.
func (s stride) advanceName(name string) (_ string, hasSibling bool) {
	start := 0
	for range s.depth {
		start += strings.IndexByte(name[start:], '/') + 1
	}
	component, _, _ := strings.Cut(name[start:], "/")
	if s.offset >= len(component) {
		return trimInvalidUTF8(name[:start+len(component)]) + highCharacter, false
	}
	prefix, character := trimInvalidUTF8(name[:start+s.offset]), component[s.offset]
	rank := rankCharacter(character)
	hasSibling = rank+s.count < 10 || rank >= 10 && rank+s.count < 16
	switch {
	case rank < 0:
		next, _ := utf8.DecodeRuneInString(name[len(prefix):])
		return prefix + string(next+rune(s.count)), false
	case rank+s.count >= len(alphanumerics):
		return prefix + highCharacter, false
	case 'A' <= character && character <= 'Z' || rank < 10 && s.isUpper:
		return prefix + strings.ToUpper(alphanumerics[rank+s.count:][:1]), hasSibling
	default:
		return prefix + alphanumerics[rank+s.count:][:1], hasSibling
	}
}

// isPlainName reports whether no server would interpret name as another path.
func isPlainName(name string) bool {
	path := "/" + name + "/"
	return !strings.Contains(path, "/./") && !strings.Contains(path, "/../")
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// trimInvalidUTF8 returns the longest valid prefix of name.
func trimInvalidUTF8(name string) string {
	for !utf8.ValidString(name) {
		name = name[:len(name)-1]
	}
	return name
}

// trimToPlainName returns the longest prefix of name that every server accepts as the start of a listing.
func trimToPlainName(name string) string {
	for !utf8.ValidString(name) || !isPlainName(name) {
		name = name[:len(name)-1]
	}
	return name
}
