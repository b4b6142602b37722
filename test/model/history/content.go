package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Content names the bytes of an object: a number, which selects them, and an optional suffix, which selects their size.
type Content string

const (
	// EmptyContent has no bytes.
	EmptyContent Content = "0"
	// duplicateSuffix gives the smallest size at which a job looks for duplicates.
	duplicateSuffix = "M"
	multipartSuffix = "L"
	// compressibleSuffix gives the smallest size at which a listing samples the compression ratio.
	compressibleSuffix = "Z"
)

var contentPattern = regexp.MustCompile(`^[0-9]{1,8}[MLZ]?$`)

func parseContent(text string) (Content, error) {
	if !contentPattern.MatchString(text) {
		return "", fmt.Errorf("the content is %q, expected a match of %s", text, contentPattern)
	}
	return Content(text), nil
}

// IsMultipart reports whether the content has several parts in a bucket.
func (c Content) IsMultipart() bool {
	return strings.HasSuffix(string(c), multipartSuffix) || strings.HasSuffix(string(c), compressibleSuffix)
}

// GenerateBytes returns incompressible bytes, except with compressibleSuffix. Most contents have the same size, so
// that a size shows no edit.
func (c Content) GenerateBytes() []byte {
	size := 1000
	switch text := string(c); {
	case c == EmptyContent:
		size = 0
	case strings.HasSuffix(text, compressibleSuffix):
		return bytes.Repeat([]byte(text), 64<<20/len(text)+1)
	case c.IsMultipart():
		size += 8 << 20
	case strings.HasSuffix(text, duplicateSuffix):
		size = 1 << 20
	case strings.HasSuffix(text, "5"):
		size = 100_000
	}
	var seed [32]byte
	copy(seed[:], c)
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(content) // It always fills its argument.
	return content
}
