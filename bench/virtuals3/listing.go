package main

import (
	"bytes"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// sourceWriteTime is the modification time of the source's objects, in Unix seconds.
const sourceWriteTime = 1_700_000_000

// isSourceListing reports whether only generated objects can match a listing, which then needs no index.
func isSourceListing(request Request) bool {
	return request.Bucket == sourceBucket && strings.HasPrefix(request.Key, "data/") &&
		!strings.HasPrefix(request.Key, "data/.")
}

// readObjects returns the first request.MaxKeys objects after request.StartAfter whose keys start with request.Key.
func (s *Server) readObjects(request Request) ([]Object, error) {
	request.FirstIndex = s.data.SearchKey(max(request.Key, request.StartAfter+"\x00"))
	request.EndIndex = s.data.SearchKey(request.Key + "\xff")
	objects := make([]Object, 0, request.MaxKeys)
	appendGenerated := func(index int, writeTime int64) {
		objects = append(objects, Object{
			Key: s.data.FormatKey(index), ETag: s.data.FormatETag(index), Size: s.data.ComputeSize(index),
			DatasetIndex: index, WriteTime: writeTime,
		})
	}
	if isSourceListing(request) {
		for index := request.FirstIndex; index < min(request.EndIndex, request.FirstIndex+request.MaxKeys); index++ {
			appendGenerated(index, sourceWriteTime)
		}
		return objects, nil
	}
	reply, err := s.callIndex(listObjects, request)
	if err != nil {
		return nil, err
	}
	var index, writeTime int64
	for i, delta := range reply.IndexDeltas {
		index, writeTime = index+delta, writeTime+reply.WriteTimeDeltas[i]
		appendGenerated(int(index), writeTime)
	}
	if len(reply.Objects) > 0 {
		objects = append(objects, reply.Objects...)
		slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	}
	return objects[:min(len(objects), request.MaxKeys)], nil
}

// listObjects writes a page without encoding/xml's encoder, which takes 10 ms of CPU time for one.
func (s *Server) listObjects(w http.ResponseWriter, request Request, delimiter string, maxKeys int) error {
	body, entryCount := append(make([]byte, 0, 256*maxKeys), "<ListBucketResult>"...), 0
	request.MaxKeys = maxKeys + 1
	for hasMore := true; hasMore; {
		objects, err := s.readObjects(request)
		if err != nil {
			return err
		}
		hasMore = len(objects) == request.MaxKeys
		for _, object := range objects {
			if object.Key <= request.StartAfter {
				continue
			}
			if entryCount == maxKeys {
				body = append(body, "<IsTruncated>true</IsTruncated>"...)
				body = appendElement(body, "NextContinuationToken", request.StartAfter)
				_, err := w.Write(append(body, "</ListBucketResult>"...))
				return err
			}
			entryCount++
			if name, _, found := strings.Cut(object.Key[len(request.Key):], delimiter); found && delimiter != "" {
				prefix := request.Key + name + delimiter
				body = append(appendElement(append(body, "<CommonPrefixes>"...), "Prefix", prefix), "</CommonPrefixes>"...)
				// The rest of this read probably has the same prefix, and so does a longer one.
				request.StartAfter, request.MaxKeys = prefix+"\U0010FFFF", min(maxKeys+1, 32)
				continue
			}
			body, request.StartAfter = appendObject(body, object), object.Key
		}
	}
	_, err := w.Write(append(body, "<IsTruncated>false</IsTruncated></ListBucketResult>"...))
	return err
}

func appendObject(body []byte, object Object) []byte {
	body = append(body, "<Contents>"...)
	if object.DatasetIndex >= 0 { // Its key needs no escapes.
		body = append(append(append(body, "<Key>"...), object.Key...), "</Key>"...)
	} else {
		body = appendElement(body, "Key", object.Key)
	}
	body = append(append(append(body, "<ETag>&#34;"...), strings.Trim(object.ETag, `"`)...), "&#34;</ETag><Size>"...)
	body = append(strconv.AppendInt(body, object.Size, 10), "</Size><LastModified>"...)
	return append(time.Unix(object.WriteTime, 0).UTC().AppendFormat(body, time.RFC3339), "</LastModified></Contents>"...)
}

func appendElement(body []byte, name, text string) []byte {
	buffer := bytes.NewBuffer(append(body, "<"+name+">"...))
	_ = xml.EscapeText(buffer, []byte(text)) // A bytes.Buffer returns no error.
	return append(buffer.Bytes(), "</"+name+">"...)
}
