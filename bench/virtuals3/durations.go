package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

// A durationTable counts requests by kind and by their duration in milliseconds.
type durationTable struct {
	mutex  sync.Mutex
	counts map[string]map[int64]int
}

func classifyRequest(r *http.Request) string {
	switch query := r.URL.Query(); {
	case query.Has("list-type"):
		return "LIST"
	case !strings.Contains(r.URL.Path, keyPrefix) || strings.Contains(r.URL.Path, ".hopcopy/"):
		return "metadata"
	case strings.Contains(r.URL.Path, "/fastq/"):
		return r.Method + " large"
	default:
		return r.Method + " small"
	}
}

func (t *durationTable) addRequest(r *http.Request, start time.Time) {
	kind := classifyRequest(r)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts = map[string]map[int64]int{}
	}
	if t.counts[kind] == nil {
		t.counts[kind] = map[int64]int{}
	}
	t.counts[kind][time.Since(start).Milliseconds()]++
}

func (t *durationTable) writeJSON(w io.Writer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_ = json.NewEncoder(w).Encode(t.counts) // The client has gone.
}
