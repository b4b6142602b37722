package main

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// sourceWriteTime is the modification time of the source's objects, in Unix seconds.
const sourceWriteTime = 1_700_000_000

// isSourceListing reports whether only generated objects can match a listing. Their keys need no XML escapes.
func isSourceListing(request Request) bool {
	return request.Bucket == sourceBucket && strings.HasPrefix(request.Key, "data/") &&
		!strings.HasPrefix(request.Key, "data/.")
}

// listSource is listObjects without the index and encoding/xml, which together take 10 ms of CPU time for a page.
func (s *Server) listSource(w http.ResponseWriter, request Request, delimiter string, maxKeys int) error {
	body := append(make([]byte, 0, 256*maxKeys), "<ListBucketResult>"...)
	etagPrefix := fmt.Sprintf("</Key><ETag>&#34;%016x", s.data.Seed)
	modTime := time.Unix(sourceWriteTime, 0).UTC().Format(time.RFC3339)
	index, end := s.data.SearchKey(max(request.Key, request.StartAfter+"\x00")), s.data.SearchKey(request.Key+"\xff")
	lastName := ""
	for count := 0; index < end && count < maxKeys; count++ {
		lastName = s.data.FormatKey(index)
		if name, _, found := strings.Cut(lastName[len(request.Key):], delimiter); found && delimiter != "" {
			prefix := request.Key + name + delimiter
			body = fmt.Appendf(body, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", prefix)
			lastName = prefix + "\U0010FFFF"
			index = s.data.SearchKey(lastName)
			continue
		}
		body = append(append(append(body, "<Contents><Key>"...), lastName...), etagPrefix...)
		body = append(fmt.Appendf(body, "%016x", index), "-1&#34;</ETag><Size>"...)
		body = append(strconv.AppendInt(body, s.data.ComputeSize(index), 10), "</Size><LastModified>"...)
		body = append(append(body, modTime...), "</LastModified></Contents>"...)
		index++
	}
	body = fmt.Appendf(body, "<IsTruncated>%t</IsTruncated>", index < end)
	if index < end {
		body = fmt.Appendf(body, "<NextContinuationToken>%s</NextContinuationToken>", lastName)
	}
	_, err := w.Write(append(body, "</ListBucketResult>"...))
	return err
}
