// Package plainxml scans the entries of a listing, whose decoding by an SDK would take most of the listing's CPU time.
// It accepts only elements without attributes, padding, comments or rare entities, and leaves all others to the SDK.
// See journal/listing-cost.md.
package plainxml

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
)

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// CutEntries removes from the body of response the first run of elements called name that parseEntry accepts.
// parseEntry receives an element's content, and must not retain it.
func CutEntries(response *http.Response, name string, parseEntry func(content []byte) bool) error {
	buffer := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(buffer)
	buffer.Reset()
	_, err := buffer.ReadFrom(response.Body)
	response.Body.Close()
	body := buffer.Bytes()
	openingTag, closingTag := []byte("<"+name+">"), []byte("</"+name+">")
	start := max(0, bytes.Index(body, openingTag))
	rest := body[start:]
	isPlain := err == nil && start > 0 && !bytes.Contains(body[:start], []byte("</"+name)) && !hasMarkup(body, '!') &&
		!hasMarkup(rest, '?') && bytes.IndexByte(rest, '\r') < 0
	for isPlain {
		content, isOpened := bytes.CutPrefix(rest, openingTag)
		content, following, isClosed := cutAtClosingTag(content, closingTag)
		if isPlain = isOpened && isClosed && parseEntry(content); isPlain {
			rest = following
		}
	}
	response.Body = io.NopCloser(strings.NewReader(string(body[:start]) + string(rest)))
	return err
}

// cutAtClosingTag searches for the name in tag, whose first byte is far rarer than "<".
func cutAtClosingTag(input, tag []byte) (content, rest []byte, isFound bool) {
	const nameOffset = len("</")
	for offset := 0; ; {
		index := bytes.Index(input[offset:], tag[nameOffset:])
		if index < 0 {
			return nil, nil, false
		}
		offset += index + len(tag) - nameOffset
		if content, isFound = bytes.CutSuffix(input[:offset], tag); isFound {
			return content, input[offset:], true
		}
	}
}

// hasMarkup reports whether a tag starts with marker, which is far rarer than "<".
func hasMarkup(text []byte, marker byte) bool {
	for {
		index := bytes.IndexByte(text, marker)
		if index < 0 || index > 0 && text[index-1] == '<' {
			return index > 0
		}
		text = text[index+1:]
	}
}

// An Element aliases the body.
type Element struct {
	Name, Content []byte
	hasChildren   bool
}

// VisitChildren reports whether content is a sequence of elements that visit accepts.
func VisitChildren(content []byte, visit func(Element) bool) bool {
	for len(content) > 0 {
		element, rest, isElement := cutElement(content)
		if !isElement || !visit(element) {
			return false
		}
		content = rest
	}
	return true
}

// isNameByte omits ":", because a decoder may ignore a namespace prefix.
var isNameByte = func() (table [256]bool) {
	for _, character := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_" {
		table[character] = true
	}
	return table
}()

// cutElement ends an element at the first closing tag of its name. If that belongs to a descendant, the content or the
// rest is unbalanced, and is rejected in turn.
func cutElement(input []byte) (_ Element, rest []byte, isElement bool) {
	if len(input) == 0 || input[0] != '<' {
		return Element{}, nil, false
	}
	end := 1
	for end < len(input) && isNameByte[input[end]] {
		end++
	}
	name, rest := input[1:end], input[end:]
	if len(name) == 0 || len(rest) == 0 {
		return Element{}, nil, false
	}
	if rest[0] != '>' {
		rest, isElement = bytes.CutPrefix(bytes.TrimPrefix(rest, []byte(" ")), []byte("/>"))
		return Element{Name: name}, rest, isElement
	}
	content := rest[1:]
	for offset, hasChildren := 0, false; ; offset, hasChildren = offset+1, true {
		index := bytes.IndexByte(content[offset:], '<')
		if index < 0 {
			return Element{}, nil, false
		}
		offset += index
		if tag := content[offset:]; len(tag) > len(name)+2 && tag[1] == '/' && tag[len(name)+2] == '>' &&
			bytes.Equal(tag[2:len(name)+2], name) {
			return Element{name, content[:offset], hasChildren}, tag[len(name)+3:], true
		}
	}
}

var entities = []struct {
	name      string
	character byte
}{{"&quot;", '"'}, {"&#34;", '"'}, {"&amp;", '&'}, {"&apos;", '\''}, {"&#39;", '\''}, {"&lt;", '<'}, {"&gt;", '>'}}

// GetText returns the decoded content of an element without children. The result may alias the body or scratch.
func (e Element) GetText(scratch []byte) (text []byte, isText bool) {
	if e.hasChildren || bytes.IndexByte(e.Content, '&') < 0 {
		return e.Content, !e.hasChildren
	}
	text = scratch[:0]
	for rest := e.Content; ; {
		index := bytes.IndexByte(rest, '&')
		if index < 0 {
			return append(text, rest...), true
		}
		character, length := decodeEntity(rest[index:])
		if length == 0 {
			return nil, false
		}
		text, rest = append(append(text, rest[:index]...), character), rest[index+length:]
	}
}

// decodeEntity returns a length of zero unless input starts with one of entities.
func decodeEntity(input []byte) (character byte, length int) {
	for _, entity := range entities {
		if len(input) >= len(entity.name) && string(input[:len(entity.name)]) == entity.name {
			return entity.character, len(entity.name)
		}
	}
	return 0, 0
}

// IsWellFormed reports whether the element's content is text, or a sequence of well-formed elements.
func (e Element) IsWellFormed() bool {
	return !e.hasChildren || VisitChildren(e.Content, Element.IsWellFormed)
}

// IsText reports whether the element has no children.
func (e Element) IsText() bool { return !e.hasChildren }
