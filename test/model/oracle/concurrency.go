package oracle

import (
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// listRanges returns the directories that spec owns, in all of its destinations.
func listRanges(spec *history.Copy) (paths []history.Path) {
	for _, root := range spec.Destinations {
		if len(spec.Directories) == 0 {
			paths = append(paths, root)
		}
		for _, directory := range spec.Directories {
			paths = append(paths, root+history.Path(directory))
		}
	}
	return paths
}

// Overlaps reports whether two jobs may not run at the same time.
func Overlaps(a, b *history.Copy) bool {
	return isPartOfCopy(a, b) || isPartOfCopy(b, a) || slices.ContainsFunc(listRanges(a), func(first history.Path) bool {
		return slices.ContainsFunc(listRanges(b), func(second history.Path) bool {
			return strings.HasPrefix(string(first), string(second)) || strings.HasPrefix(string(second), string(first))
		})
	})
}

// isPartOfCopy reports whether inner copies a subdirectory of the source of outer to the same one of a destination.
func isPartOfCopy(outer, inner *history.Copy) bool {
	prefix, isInside := inner.Source.CutPrefix(outer.Source)
	return isInside && prefix != "" && slices.ContainsFunc(outer.Destinations,
		func(root history.Path) bool { return slices.Contains(inner.Destinations, root+history.Path(prefix)) })
}

func (m *Model) listRunningJobs() []*Job {
	return slices.DeleteFunc(slices.Clone(m.jobs), func(job *Job) bool { return job.hasEnded })
}

// recordContention records another writer's change of changedPath in each running job.
func (m *Model) recordContention(changedPath history.Path) {
	for _, job := range m.listRunningJobs() {
		job.recordContention(changedPath)
	}
}

func (j *Job) ownsKey(key string) bool {
	return len(j.Directories) == 0 ||
		slices.ContainsFunc(j.Directories, func(directory string) bool { return strings.HasPrefix(key, directory) })
}

// isSentinelAbove reports whether key is outside the job's directories, and signals the delivery of one of them.
func (j *Job) isSentinelAbove(key string) bool {
	parent, name := path.Split(key)
	return j.PublishesLast && slices.Contains(history.Sentinels, name) && !j.ownsKey(key) &&
		slices.ContainsFunc(j.Directories, func(directory string) bool { return strings.HasPrefix(directory, parent) })
}

// concernsKey is false for the keys that other jobs may be changing.
func (j *Job) concernsKey(key string) bool { return j.ownsKey(key) || j.isSentinelAbove(key) }

// isStoppedBySentinel reports whether the job has failed for a sentinel that it may not withdraw.
func (j *Job) isStoppedBySentinel(result Result) bool {
	if result.State != StateFailed || !strings.Contains(result.Reason, "is above the job's directories") {
		return false
	}
	for _, t := range j.targetsByPath {
		if j.isSentinelAbove(t.key) && (t.copy.object != nil || t.isCopyContended) {
			return true
		}
	}
	return false
}

// checkRowsInRange requires that the report has no key of another job.
func (j *Job) checkRowsInRange(result Result) {
	for rowPath := range result.RowsByPath {
		if j.findTarget(rowPath) == nil {
			j.model.AddViolation("row outside the directories", "%s", rowPath)
		}
	}
}

// RecordRangeEnd records that a destination has the completion of j, or else its unfinished delivery.
func (j *Job) RecordRangeEnd(root history.Path, isComplete bool) {
	delete(j.isWriting, root)
	if isComplete {
		j.recordCompletion(root)
	}
}

// checkOtherWriters runs when j writes the marker of root.
func (j *Job) checkOtherWriters(root history.Path) {
	for _, other := range j.model.listRunningJobs() {
		if other != j && other.isWriting[root] {
			j.model.AddViolation("marker beside a writer", "%s, where a job for %v is unfinished", root, other.Directories)
		}
	}
}

// CheckSharedMarkers follows the end of jobs, which have run at the same time. If all are done, the last writer of each
// root has written its marker.
func (m *Model) CheckSharedMarkers(jobs []*Job) {
	if slices.ContainsFunc(jobs, func(job *Job) bool { return !job.isDone }) {
		return
	}
	for _, job := range jobs {
		for _, root := range job.Destinations {
			if m.markerJobs[root] == nil {
				m.AddViolation("done without a marker", "%s, after all jobs for its directories", root)
			}
		}
	}
}

// CheckCompleteFlag runs if the status of j says that root is complete.
func (j *Job) CheckCompleteFlag(root history.Path) {
	if !j.hadRootMarker[root] {
		j.model.AddViolation("complete without a marker", "%s", root)
	}
}
