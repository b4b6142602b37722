package bucket

import (
	"bytes"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// rangePageCount is the intended length of a key range, and therefore the number of ranges that are listed at once.
	rangePageCount = 10
	// sampledPositionCount is the number of positions, from the first that varies, whose characters form the alphabet.
	sampledPositionCount = 3
	decimalDigits        = "0123456789"
	letters              = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
)

// estimateSplitName guesses the name that lies rangePageCount pages after a page, or returns "".
// A wrong guess costs only parallelism. Of the page's two halves it uses the denser one,
// because the other may span the gap between two directories.
func estimateSplitName(page []store.Object) string {
	if len(page) < 4 {
		return ""
	}
	lastName := page[len(page)-1].Key
	first := extrapolateName(lastName, page[:len(page)/2], 2*rangePageCount)
	second := extrapolateName(lastName, page[len(page)/2:], 2*rangePageCount)
	if first == "" || second == "" {
		return first + second
	}
	return min(first, second)
}

// extrapolateName returns base + factor * (last - first name of sample), or "" on overflow. It treats names as
// numbers whose digits are the sample's alphabet, and leaves all other bytes of base unchanged.
func extrapolateName(base string, sample []store.Object, factor int) string {
	first, last, alphabet := sample[0].Key, sample[len(sample)-1].Key, findAlphabet(sample)
	getDigit := func(name string, position int) int {
		if position >= len(name) {
			return -1
		}
		return bytes.IndexByte(alphabet, name[position])
	}
	result, radix, carry := []byte(base), len(alphabet), 0
	for position := len(base) - 1; position >= 0; position-- {
		sum := getDigit(base, position)
		if sum < 0 {
			continue
		}
		if low, high := getDigit(first, position), getDigit(last, position); low >= 0 && high >= 0 {
			sum += factor * (high - low)
		}
		sum += carry
		digit := (sum%radix + radix) % radix
		result[position], carry = alphabet[digit], (sum-digit)/radix
	}
	if carry != 0 || string(result) <= base {
		return ""
	}
	return string(result)
}

// findAlphabet returns, in order, the ASCII letters and digits at the first positions in which the names differ.
func findAlphabet(sample []store.Object) (alphabet []byte) {
	first, last := sample[0].Key, sample[len(sample)-1].Key
	start := 0
	for start < min(len(first), len(last)) && first[start] == last[start] {
		start++
	}
	var isSeen [256]bool
	for _, object := range sample {
		for position := start; position < min(start+sampledPositionCount, len(object.Key), len(last)); position++ {
			if object.Key[position] != last[position] {
				isSeen[object.Key[position]], isSeen[last[position]] = true, true
			}
		}
	}
	if strings.ContainsFunc(decimalDigits, func(digit rune) bool { return isSeen[digit] }) {
		alphabet = []byte(decimalDigits)
	}
	return append(alphabet, slices.DeleteFunc([]byte(letters), func(letter byte) bool { return !isSeen[letter] })...)
}
