//go:build linux

package audit

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/harness"
)

// history is a record in the form that the checks need.
type history struct {
	// clockSkew bounds the error of a comparison between a scanner's time and the client's or another scanner's.
	clockSkew time.Duration
	// sourceWrites[i] created version i+1 of its keys. Version 0 is an absent or unknown object.
	sourceWrites []event
	// firstVersions holds the source version that first had each content.
	// A directory's is the one that created it, empty or not.
	firstVersions map[objectContent]int
	// snapshots holds the scans of each destination region, in order.
	snapshots  map[string][]snapshot
	jobs       map[string]*jobHistory
	violations map[string][]string
	// statedCapUSD is the complete required_cost_usd in the latest reply to job wait, or 0.
	statedCapUSD    float64
	haveFaultsEnded bool
}

type objectContent struct{ key, digest string }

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
	replies          []sample[harness.Job]
	invoices         []sample[harness.Invoice]
	reports          []sample[[]reportRow]
	// finalReply is the earliest received reply whose state is final, if hasEnded is true.
	finalReply sample[harness.Job]
	hasEnded   bool
	// statedCapReply answers the first command that gave the job at least a stated cap after the last fault, if there is
	// one.
	statedCapReply *sample[harness.Job]
}

type reportRow struct{ Key, Region, Status string }

func (r reportRow) isVerified() bool {
	return r.Status == "copied" || r.Status == "reused" || r.Status == "adopted" || r.Status == "unchanged"
}

func buildHistory(events []event, clockSkew time.Duration) *history {
	h := &history{
		clockSkew: clockSkew, firstVersions: map[objectContent]int{}, snapshots: map[string][]snapshot{},
		jobs: map[string]*jobHistory{}, violations: map[string][]string{},
	}
	for _, e := range events {
		switch {
		case e.Scan != nil:
			h.addScan(interval{e.Start, e.End}, e.Scan)
		case e.Command != nil:
			h.addCommand(interval{e.Start, e.End}, e.Command)
		case e.ScanError != "":
			h.reportViolation(conditionScanned, "at %v in %s", e.End, e.ScanError)
		case e.IsEndOfFaults:
			h.haveFaultsEnded = true
		case e.ReferenceTime.IsZero():
			h.addSourceWrites(e)
		}
	}
	return h
}

func (h *history) addSourceWrites(e event) {
	h.sourceWrites = append(h.sourceWrites, e)
	addContent := func(content objectContent) {
		h.firstVersions[content] = cmp.Or(h.firstVersions[content], len(h.sourceWrites))
	}
	for key, digest := range e.SourceWrites {
		if digest != "" {
			addContent(objectContent{key, digest})
		}
		for _, parent := range listParentKeys(key) {
			addContent(objectContent{parent, directoryDigest})
		}
	}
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
		job.invoices = append(job.invoices, sample[harness.Invoice]{period, c, decodeDocument[harness.Invoice](h, c.Stdout)})
	case c.Arguments[1] == "report":
		var rows []reportRow
		for line := range strings.Lines(c.Stdout) {
			rows = append(rows, decodeDocument[reportRow](h, line))
		}
		job := h.jobs[c.Arguments[2]]
		job.reports = append(job.reports, sample[[]reportRow]{period, c, rows})
	default:
		job := decodeDocument[harness.Job](h, c.Stdout)
		if job.ID == "" && c.ExitCode != 0 {
			return // The document is an error, as when no leader answers.
		}
		if h.jobs[job.ID] == nil {
			h.jobs[job.ID] = &jobHistory{id: job.ID, requiredVersions: h.listSourceVersions()}
		}
		reply := sample[harness.Job]{period, c, job}
		h.jobs[job.ID].addReply(reply)
		h.trackStatedCap(h.jobs[job.ID], reply)
	}
}

func (h *history) trackStatedCap(job *jobHistory, reply sample[harness.Job]) {
	if h.haveFaultsEnded && job.statedCapReply == nil && h.statedCapUSD > 0 && reply.parseCap() >= h.statedCapUSD {
		job.statedCapReply = &reply
	}
	if reply.Arguments[1] == "wait" {
		h.statedCapUSD = reply.document.RequiredCostUSD
		if reply.document.IsCostPartial {
			h.statedCapUSD = 0
		}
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
	for _, e := range h.sourceWrites {
		for key, digest := range e.SourceWrites {
			versions[key] = h.firstVersions[objectContent{key, digest}]
			if digest == "" {
				delete(versions, key)
			}
		}
	}
	return versions
}

// findVersion returns the source version whose content the key has in a snapshot, or 0.
func (h *history) findVersion(s snapshot, key string) int {
	return h.firstVersions[objectContent{key, s.objects[key].Digest}]
}

// isCertainlyBefore orders two instants that different machines may have recorded.
func (h *history) isCertainlyBefore(earlier, later time.Time) bool {
	return earlier.Add(h.clockSkew).Before(later)
}

// isSuperseded reports whether the source had certainly replaced a version by instant.
func (h *history) isSuperseded(v objectVersion, instant time.Time) bool {
	return slices.ContainsFunc(h.sourceWrites[v.version:], func(e event) bool {
		return e.SourceWrites[v.key] != "" && h.isCertainlyBefore(e.End, instant)
	})
}

// findNextSnapshot returns the index of the region's first scan that certainly began after instant, or that of its last
// scan.
func (h *history) findNextSnapshot(region string, instant time.Time) int {
	index, _ := slices.BinarySearchFunc(h.snapshots[region], instant.Add(h.clockSkew), func(s snapshot, t time.Time) int {
		return s.start.Compare(t)
	})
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
	for _, e := range h.sourceWrites {
		if digest, isWritten := e.SourceWrites[key]; isWritten && e.End.After(job.replies[0].start) &&
			(!job.hasEnded || e.Start.Before(job.finalReply.end)) {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (h *history) isEditedDuring(job *jobHistory, key string) bool {
	return len(h.listEditsDuring(job, key)) > 0
}

func (h *history) countJobs(finalState string) (count int) {
	for _, job := range h.jobs {
		if job.finalReply.document.State == finalState {
			count++
		}
	}
	return count
}

func (j *jobHistory) addReply(reply sample[harness.Job]) {
	j.replies = append(j.replies, reply)
	if state := reply.document.State; !isActive(state) && state != "paused" &&
		(!j.hasEnded || reply.end.Before(j.finalReply.end)) {
		j.finalReply = reply
		j.hasEnded = true
	}
}

func (j *jobHistory) hasSeparated(region string) bool {
	for _, reply := range j.replies {
		for _, separation := range reply.document.FindEvents("separated") {
			if strings.Contains(separation.Message, region) {
				return true
			}
		}
	}
	return false
}

// findCap returns the highest cap that the client had sent for the job by instant.
func (j *jobHistory) findCap(instant time.Time) (maxCostUSD float64) {
	for _, reply := range j.replies {
		if reply.start.Before(instant) {
			maxCostUSD = max(maxCostUSD, reply.parseCap())
		}
	}
	return maxCostUSD
}

// parseCap returns the command's --max-cost, or 0 if it has none.
func (c *command) parseCap() float64 {
	maxCostUSD, _ := strconv.ParseFloat(c.getFlag("--max-cost"), 64)
	return maxCostUSD
}

func (c *command) getFlag(name string) string {
	if index := slices.Index(c.Arguments, name); index >= 0 {
		return c.Arguments[index+1]
	}
	return ""
}
