package recordfile

import (
	"fmt"
	"strconv"
	"strings"
)

// IndexPattern is a regular expression for the results of FormatIndex. It captures nothing.
const IndexPattern = `(?:\d{10}|x\d{20})`

// FormatIndex returns the part of a file name that holds index. The names sort like their indexes.
func FormatIndex(index uint64) string {
	if index < 1e10 {
		return fmt.Sprintf("%010d", index)
	}
	return fmt.Sprintf("x%020d", index)
}

// ParseIndex is the inverse of FormatIndex.
func ParseIndex(text string) (uint64, error) {
	return strconv.ParseUint(strings.TrimPrefix(text, "x"), 10, 64)
}
