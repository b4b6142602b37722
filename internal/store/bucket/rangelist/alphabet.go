package rangelist

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// highCharacter follows the characters of nearly all names. A name after it only makes a split uneven.
const highCharacter = "~"

// position locates a byte in a name by its component, so that the lengths of other components do not shift it.
type position struct{ depth, offset int }

func (p position) advance(character byte) position {
	if character == '/' {
		return position{depth: p.depth + 1}
	}
	return position{p.depth, p.offset + 1}
}

// alphabets holds the sorted bytes that names have had at each position. It maps names to fractions as an arithmetic
// coder does, so text that all names share takes no room, and names are about evenly spread.
type alphabets map[position][]byte

func (a alphabets) addName(name string) {
	var at position
	for _, character := range []byte(name) {
		if index, isKnown := slices.BinarySearch(a[at], character); !isKnown {
			a[at] = fillDigits(slices.Insert(a[at], index, character))
		}
		at = at.advance(character)
	}
}

// fillDigits adds the digits between those of alphabet.
func fillDigits(alphabet []byte) []byte {
	for i := 1; i < len(alphabet); i++ {
		if alphabet[i-1] >= '0' && alphabet[i] <= '9' && alphabet[i-1]+1 < alphabet[i] {
			alphabet = slices.Insert(alphabet, i, alphabet[i-1]+1)
		}
	}
	return alphabet
}

// findMidpoint estimates the median of the names between low and high.
func (a alphabets) findMidpoint(low, high string) string {
	name := []byte(low[:countCommonBytes(low, high)])
	var at position
	for _, character := range name {
		at = at.advance(character)
	}
	lowFraction := a.encodeSuffix(low[len(name):], at)
	highFraction := a.encodeSuffix(high[len(name):], at)
	const precision = 1.0 / 16
	fraction := (lowFraction + highFraction) / 2
	for width := 1.0; len(a[at]) > 0 && (width > precision*(highFraction-lowFraction) || !utf8.Valid(name)); {
		radix := float64(len(a[at]))
		index := min(int(fraction*radix), len(a[at])-1)
		fraction = fraction*radix - float64(index)
		width /= radix
		name = append(name, a[at][index])
		at = at.advance(a[at][index])
	}
	return trimInvalidUTF8(string(name))
}

// measureLogWidth returns the logarithm of the fraction of all possible names that lie between low and high.
func (a alphabets) measureLogWidth(low, high string) (logWidth float64) {
	length := countCommonBytes(low, high)
	var at position
	for _, character := range []byte(low[:length]) {
		logWidth -= math.Log(float64(max(len(a[at]), 1)))
		at = at.advance(character)
	}
	const minWidth = 1e-15 // A float64 resolves no less.
	return logWidth + math.Log(max(a.encodeSuffix(high[length:], at)-a.encodeSuffix(low[length:], at), minWidth))
}

// estimatePageCount returns the number of pages between low and high, if they are as dense as those that end with the
// ascending pageEnds.
func (a alphabets) estimatePageCount(low, high string, pageEnds []string) float64 {
	count := len(pageEnds) - 1
	return float64(count) * math.Exp(a.measureLogWidth(low, high)-a.measureLogWidth(pageEnds[0], pageEnds[count]))
}

// encodeSuffix returns the fraction of the names that continue at a position with less than suffix.
func (a alphabets) encodeSuffix(suffix string, at position) (fraction float64) {
	width := 1.0
	for _, character := range []byte(suffix) {
		index, isKnown := slices.BinarySearch(a[at], character)
		width /= float64(max(len(a[at]), 1))
		fraction += width * float64(index)
		if !isKnown {
			break
		}
		at = at.advance(character)
	}
	return fraction
}

// findPrefixEnd returns a name after those that share a prefix with low. The prefix's length is halfway between
// what low shares with high and maxLength, so repeated calls find the level at which names vary.
func findPrefixEnd(low, high string, maxLength int) string {
	length := (countCommonBytes(low, high) + maxLength + 1) / 2
	return trimInvalidUTF8(low[:length]) + highCharacter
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
