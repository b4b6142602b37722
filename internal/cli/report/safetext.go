package report

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Key is a key in a JSON document.
type Key struct {
	// Text has U+FFFD in JSON for each byte that is not valid UTF-8.
	Text string `json:"key"`
	// Bytes is set only for such a key.
	Bytes []byte `json:"key_base64,omitempty"`
}

// NewKey returns the JSON form of key.
func NewKey(key string) Key {
	if utf8.ValidString(key) {
		return Key{Text: key}
	}
	return Key{key, []byte(key)}
}

// formatCells returns the key as a CSV cell, and in hexadecimal if that cell had to be escaped.
func (k Key) formatCells() (cell, encoded string) {
	if cell = EscapeCell(k.Text); cell != k.Text {
		encoded = hex.EncodeToString([]byte(k.Text))
	}
	return cell, encoded
}

// EscapeJSON returns an equivalent JSON text without the control and formatting characters that JSON permits
// in strings, such as U+009B, which starts a terminal escape sequence.
func EscapeJSON(encoded []byte) []byte {
	if !slices.ContainsFunc(encoded, func(character byte) bool { return character >= unicode.MaxASCII }) {
		return encoded
	}
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if character < unicode.MaxASCII || unicode.IsGraphic(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	return escaped
}

// EscapeCell returns text as the value of a CSV cell. Text with control characters or invalid UTF-8 gets Go's string
// escapes, and text that a spreadsheet would evaluate gets a leading apostrophe.
func EscapeCell(text string) string {
	if isPlainCell(text) {
		return text
	}
	if !utf8.ValidString(text) ||
		strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		quoted := strconv.QuoteToGraphic(text)
		text = quoted[1 : len(quoted)-1]
	}
	if strings.IndexAny(strings.TrimSpace(text), "=+-@'\uff1d\uff0b\uff0d\uff20") == 0 {
		return "'" + text
	}
	return text
}

// isPlainCell reports whether text is printable ASCII whose first character starts no formula.
func isPlainCell(text string) bool {
	for index := range len(text) {
		if text[index] < ' ' || text[index] > '~' {
			return false
		}
	}
	return text == "" || text[0] >= 'A' || text[0] >= '/' && text[0] <= '9'
}

// EscapeText replaces characters that a terminal would interpret, other than newline and tab, with Go escapes.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if character == '\n' || character == '\t' || unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
