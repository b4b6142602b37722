package main

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	contentPathPrefix = "/_content_/"
	// contentRetention lets the reads of a replaced or deleted object end.
	contentRetention = 30 * time.Second
)

var contentClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// A ContentReference locates immutable bytes in a contentStore.
type ContentReference struct {
	URL  string
	Size int64
}

// A contentStore keeps the bytes of objects and parts outside the dataset in memory, by URL path.
type contentStore struct{ contents sync.Map }

func (c *contentStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.Method {
	case http.MethodPut:
		content := make([]byte, r.ContentLength)
		if _, err := io.ReadFull(r.Body, content); err != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		c.contents.Store(r.URL.Path, content)
	case http.MethodDelete:
		c.contents.Delete(r.URL.Path)
	default:
		content, exists := c.contents.Load(r.URL.Path)
		if !exists {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content.([]byte)))
	}
}

func callContentStore(method, url string, header http.Header, body []byte, output io.Writer) error {
	request, err := http.NewRequest(method, url, bytes.NewReader(body)) //nolint:noctx // A stored request always ends.
	if err != nil {
		return err
	}
	request.Header = header
	response, err := contentClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}

func putContent(address string, content []byte) (ContentReference, error) {
	reference := ContentReference{"http://" + address + contentPathPrefix + rand.Text(), int64(len(content))}
	return reference, callContentStore(http.MethodPut, reference.URL, http.Header{}, content, io.Discard)
}

// copyContents writes the bytes from first to last of the concatenated references.
func copyContents(output io.Writer, references []ContentReference, first, last int64) error {
	for _, reference := range references {
		if first < reference.Size && last >= max(first, 0) {
			header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", max(first, 0), last)}}
			if err := callContentStore(http.MethodGet, reference.URL, header, nil, output); err != nil {
				return err
			}
		}
		first, last = first-reference.Size, last-reference.Size
	}
	return nil
}

func deleteContentsLater(references []ContentReference) {
	for _, reference := range references {
		time.AfterFunc(contentRetention, func() {
			_ = callContentStore(http.MethodDelete, reference.URL, http.Header{}, nil, io.Discard) // Only memory is lost.
		})
	}
}
