package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A run holds what all machines recorded of one job.
type run struct {
	start, end time.Time
	job        map[string]any
	buckets    map[string]bucketReport
	// requestCounts is keyed by the kind of request, and then by its duration in milliseconds.
	requestCounts map[string]map[int]int
	machines      []*machine
}

type bucketReport struct {
	ExpectedObjects, PresentObjects, CorruptObjects, RewrittenObjects int
	EarlyMarkers, OpenUploads, WriteRequests                          int
	PresentBytes, ReceivedBytes, OtherBytes                           int64
	BytesByUnixSecond, ObjectsByUnixSecond                            map[int64]int64 `json:",omitempty"`
}

type machine struct {
	// role is a region, "coordinator", "index" or "client".
	archivePath, role string
	samples           []sample
	// traces has the lines of each gateway that ran here.
	traces [][]traceLine
	// killTimes are in Unix seconds.
	killTimes []float64
}

// A traceLine has either Counters, or the Kind and the Seconds of a task.
type traceLine struct {
	Time     time.Time
	Counters *counters
	Kind     string
	Seconds  float64
}

type counters struct{ wire.Report }

func (c *counters) UnmarshalJSON(encoded []byte) error {
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, &c.Report)
}

// decodeLines ignores the incomplete last line of a process that was killed.
func decodeLines[T any](content []byte) (values []T, err error) {
	for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func (r *run) readArchive(archivePath string) error {
	file, err := os.Open(archivePath)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	m := &machine{archivePath: archivePath}
	r.machines = append(r.machines, m)
	for archive := tar.NewReader(decompressed); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		content, err := io.ReadAll(archive)
		if err != nil {
			return err
		}
		if err := r.addFile(m, path.Base(header.Name), content); err != nil {
			return fmt.Errorf("%s: %w", header.Name, err)
		}
	}
}

func (r *run) addFile(m *machine, name string, content []byte) (err error) {
	switch stem, extension, _ := strings.Cut(name, "."); {
	case name == "coordinator.log":
		m.role = "coordinator"
	case len(content) == 0:
	case extension == "samples":
		if m.role == "" {
			m.role = stem
		}
		m.samples, err = decodeLines[sample](content)
	case extension == "jsonl":
		var lines []traceLine
		lines, err = decodeLines[traceLine](content)
		m.traces = append(m.traces, lines)
	case name == "span":
		var start, end float64
		_, err = fmt.Sscan(string(content), &start, &end)
		epoch := time.Unix(0, 0)
		m.role, r.start, r.end = "client", epoch.Add(units.ConvertSeconds(start)), epoch.Add(units.ConvertSeconds(end))
	case name == "kills":
		m.killTimes, err = decodeLines[float64](content)
	case name == "job.json":
		err = json.Unmarshal(content, &r.job)
	case name == "durations.json":
		err = r.addRequestCounts(content)
	case extension == "json":
		var report bucketReport
		err = json.Unmarshal(content, &report)
		r.buckets[stem] = report
	}
	return err
}

func (r *run) addRequestCounts(content []byte) error {
	var counts map[string]map[int]int
	if err := json.Unmarshal(content, &counts); err != nil {
		return err
	}
	for kind, histogram := range counts {
		if r.requestCounts[kind] == nil {
			r.requestCounts[kind] = map[int]int{}
		}
		for milliseconds, count := range histogram {
			r.requestCounts[kind][milliseconds] += count
		}
	}
	return nil
}
