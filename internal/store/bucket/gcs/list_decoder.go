package gcs

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"unicode/utf8"

	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// Package encoding/json would take half of a listing's CPU time. A page whose values are all strings without escapes
// is therefore scanned here, and any other is left to the SDK. See journal/listing-cost.md.

// A plainListing is the context value, under plainListingKey, that receives such a page.
type plainListing struct {
	isPlain         bool
	kind, nextToken string
	objects         []bucket.Description
}

type plainListingKey struct{}

func withPlainListing(ctx context.Context, listing *plainListing) context.Context {
	return context.WithValue(ctx, plainListingKey{}, listing)
}

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A plainListingTransport leaves the SDK an empty page in place of one that it has scanned.
type plainListingTransport struct{ http.RoundTripper }

func (t plainListingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	listing, isListing := request.Context().Value(plainListingKey{}).(*plainListing)
	if err != nil || !isListing || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	buffer := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(response.Body); err != nil {
		return nil, err
	}
	body := []byte("{}")
	if *listing = parsePlainListing(buffer.Bytes()); !listing.isPlain {
		body = bytes.Clone(buffer.Bytes())
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func parsePlainListing(body []byte) (listing plainListing) {
	s := &scanner{rest: body, hasFailed: bytes.IndexByte(body, '\\') >= 0 || !utf8.Valid(body)}
	s.visitMembers(func(name []byte) {
		switch string(name) {
		case "kind":
			listing.kind = string(s.readString())
		case "nextPageToken":
			listing.nextToken = string(s.readString())
		case "items":
			s.hasFailed = s.hasFailed || listing.objects != nil
			s.visitList('[', ']', func() { listing.objects = bucket.AppendListed(listing.objects, s.readObject()) })
		default:
			s.hasFailed = true
		}
	})
	if s.hasFailed || len(bytes.TrimLeft(s.rest, " \t\r\n")) > 0 {
		return plainListing{}
	}
	listing.isPlain = true
	return listing
}

// A scanner reads JSON without escapes. After a failure it reads nothing.
type scanner struct {
	rest      []byte
	hasFailed bool
	object    storage.Object
}

// skipByte reports whether character is next, apart from white space.
func (s *scanner) skipByte(character byte) bool {
	for len(s.rest) > 0 && (s.rest[0] == ' ' || s.rest[0] == '\n') {
		s.rest = s.rest[1:]
	}
	if s.hasFailed || len(s.rest) == 0 || s.rest[0] != character {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *scanner) requireByte(character byte) { s.hasFailed = !s.skipByte(character) }

func (s *scanner) readString() (text []byte) {
	s.requireByte('"')
	length := bytes.IndexByte(s.rest, '"')
	if s.hasFailed = s.hasFailed || length < 0; !s.hasFailed {
		text, s.rest = s.rest[:length], s.rest[length+1:]
	}
	return text
}

func (s *scanner) readInteger() int64 {
	value, err := strconv.ParseUint(string(s.readString()), 10, 63)
	s.hasFailed = s.hasFailed || err != nil
	return int64(value)
}

func (s *scanner) visitList(opening, closing byte, visit func()) {
	if s.requireByte(opening); s.hasFailed || s.skipByte(closing) {
		return
	}
	for visit(); s.skipByte(','); {
		visit()
	}
	s.requireByte(closing)
}

func (s *scanner) visitMembers(readValue func(name []byte)) {
	s.visitList('{', '}', func() {
		name := s.readString()
		s.requireByte(':')
		readValue(name)
	})
}

// readObject accepts the members of objectFields.
func (s *scanner) readObject() bucket.Description {
	o := &s.object
	o.Name, o.Size, o.Generation, o.Metageneration, o.Updated, o.StorageClass = "", 0, 0, 0, "", ""
	s.visitMembers(func(name []byte) {
		switch string(name) {
		case "name":
			o.Name = string(s.readString())
		case "size":
			o.Size = uint64(s.readInteger())
		case "generation":
			o.Generation = s.readInteger()
		case "metageneration":
			o.Metageneration = s.readInteger()
		case "updated":
			o.Updated = string(s.readString())
		case "storageClass":
			o.StorageClass = string(s.readString())
		case "crc32c":
			s.readString()
		default:
			s.hasFailed = true
		}
	})
	return describeObject(o)
}
