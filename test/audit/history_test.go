//go:build linux

package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/driver"
)

// history is a record in the form that the checks need.
type history struct {
	// clockSkew bounds the difference between the clocks of the recording machines.
	clockSkew time.Duration
	// sourceWrites[i] created version i+1 of its keys. Version 0 is an absent or unknown object.
	sourceWrites []event
	// snapshots holds the scans of each destination region, in order.
	snapshots  map[string][]snapshot
	jobs       map[string]*jobHistory
	violations map[string][]string
}

type interval struct{ start, end time.Time }

type snapshot struct {
	interval
	*scan
	objects map[string]object
}

// sample is a decoded reply.
type sample[Document any] struct {
	interval
	*command
	document Document
}

type jobHistory struct {
	id string
	// requiredVersions is the source as it was when the job was submitted.
	requiredVersions map[string]int
	replies          []sample[driver.Job]
	invoices         []sample[driver.Invoice]
	reports          []sample[[]reportRow]
}

type reportRow struct{ Key, Region, Status string }

func (r reportRow) isVerified() bool {
	return r.Status == "copied" || r.Status == "adopted" || r.Status == "unchanged"
}

func buildHistory(events []event, clockSkew time.Duration) *history {
	h := &history{clockSkew: clockSkew, snapshots: map[string][]snapshot{}, jobs: map[string]*jobHistory{}, violations: map[string][]string{}}
	for _, e := range events {
		switch {
		case e.Scan != nil:
			h.addScan(interval{e.Start, e.End}, e.Scan)
		case e.Command != nil:
			h.addCommand(interval{e.Start, e.End}, e.Command)
		default:
			h.sourceWrites = append(h.sourceWrites, e)
		}
	}
	return h
}

func (h *history) addScan(period interval, s *scan) {
	objects := map[string]object{}
	if previous := h.snapshots[s.Region]; !s.IsInitial {
		objects = previous[len(previous)-1].objects
	}
	if len(s.Changes) > 0 {
		objects = maps.Clone(objects)
		maps.Copy(objects, s.Changes)
		maps.DeleteFunc(objects, func(_ string, o object) bool { return o == object{} })
	}
	h.snapshots[s.Region] = append(h.snapshots[s.Region], snapshot{period, s, objects})
}

func (h *history) addCommand(period interval, c *command) {
	switch {
	case c.Stdout == "" || c.ExitCode < 0:
	case c.Arguments[1] == "invoice":
		job := h.jobs[c.getFlag("--job")]
		job.invoices = append(job.invoices, sample[driver.Invoice]{period, c, decodeDocument[driver.Invoice](h, c.Stdout)})
	case c.Arguments[1] == "report":
		var rows []reportRow
		for line := range strings.Lines(c.Stdout) {
			rows = append(rows, decodeDocument[reportRow](h, line))
		}
		job := h.jobs[c.Arguments[2]]
		job.reports = append(job.reports, sample[[]reportRow]{period, c, rows})
	default:
		job := decodeDocument[driver.Job](h, c.Stdout)
		if h.jobs[job.ID] == nil {
			h.jobs[job.ID] = &jobHistory{id: job.ID, requiredVersions: h.listSourceVersions()}
		}
		h.jobs[job.ID].replies = append(h.jobs[job.ID].replies, sample[driver.Job]{period, c, job})
	}
}

func decodeDocument[Document any](h *history, text string) (document Document) {
	if err := json.Unmarshal([]byte(text), &document); err != nil {
		h.reportViolation(promiseContract, "stdout %q is not one JSON document: %v", text, err)
	}
	return document
}

func (h *history) reportViolation(promise, format string, arguments ...any) {
	h.violations[promise] = append(h.violations[promise], fmt.Sprintf(format, arguments...))
}

// listSourceVersions returns the latest version of each key that the source has.
func (h *history) listSourceVersions() map[string]int {
	versions := map[string]int{}
	for index, e := range h.sourceWrites {
		for key, digest := range e.SourceWrites {
			if versions[key] = index + 1; digest == "" {
				delete(versions, key)
			}
		}
	}
	return versions
}

// findVersion returns the source version whose content the key has in a snapshot, or 0.
func (h *history) findVersion(s snapshot, key string) int {
	digest := s.objects[key].Digest
	return 1 + slices.IndexFunc(h.sourceWrites, func(e event) bool { return digest != "" && e.SourceWrites[key] == digest })
}

// isSuperseded reports whether the source had replaced a version by instant.
func (h *history) isSuperseded(v objectVersion, instant time.Time) bool {
	return slices.ContainsFunc(h.sourceWrites[v.version:], func(e event) bool { return e.SourceWrites[v.key] != "" && e.End.Before(instant) })
}

// findNextSnapshot returns the index of the region's first scan that certainly began after instant, or that of its last scan.
func (h *history) findNextSnapshot(region string, instant time.Time) int {
	index, _ := slices.BinarySearchFunc(h.snapshots[region], instant.Add(h.clockSkew), func(s snapshot, t time.Time) int { return s.start.Compare(t) })
	return min(index, len(h.snapshots[region])-1)
}

// listMissingKeys returns the keys that are absent from a snapshot or older than the job requires.
// A key that was deleted from the source during the job is not required, because the job may have listed again.
func (h *history) listMissingKeys(s snapshot, job *jobHistory) (keys []string) {
	for key, version := range job.requiredVersions {
		if h.findVersion(s, key) < version && !slices.Contains(h.listEditsDuring(job, key), "") {
			keys = append(keys, key)
		}
	}
	return keys
}

// listEditsDuring returns the digests that the source key got between the job's first reply and its end.
func (h *history) listEditsDuring(job *jobHistory, key string) (digests []string) {
	final, hasEnded := job.findFinalReply()
	for _, e := range h.sourceWrites {
		if digest, isWritten := e.SourceWrites[key]; isWritten && e.End.After(job.replies[0].start) && (!hasEnded || e.Start.Before(final.end)) {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (h *history) isEditedDuring(job *jobHistory, key string) bool {
	return len(h.listEditsDuring(job, key)) > 0
}

// findFinalReply returns the earliest received reply whose state is final.
func (j *jobHistory) findFinalReply() (final sample[driver.Job], exists bool) {
	for _, reply := range j.replies {
		if state := reply.document.State; !isActive(state) && state != "paused" && (!exists || reply.end.Before(final.end)) {
			final, exists = reply, true
		}
	}
	return final, exists
}

// findCap returns the highest cap that the client had sent for the job by instant.
func (j *jobHistory) findCap(instant time.Time) (maxCostUSD float64) {
	for _, reply := range j.replies {
		if value, err := strconv.ParseFloat(reply.getFlag("--max-cost"), 64); err == nil && reply.start.Before(instant) {
			maxCostUSD = max(maxCostUSD, value)
		}
	}
	return maxCostUSD
}

func (c *command) getFlag(name string) string {
	if index := slices.Index(c.Arguments, name); index >= 0 {
		return c.Arguments[index+1]
	}
	return ""
}
