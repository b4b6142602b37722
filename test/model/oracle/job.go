package oracle

import (
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// A Job is the model's view of one cp, across its pauses.
type Job struct {
	*history.Copy
	model     *Model
	startTime time.Time
	// SubmitTime precedes startTime if the job has waited for another.
	SubmitTime time.Time
	// isFromCopy means that the source has a .hopcopy directory in or above its root.
	isFromCopy bool
	// isRefused means that the job fails before any change, for its options.
	isRefused  certainty
	lacksRoute bool
	// hasFailedCleanup means that the job has ended, and has said that it could not fence its writers.
	hasFailedCleanup bool
	hasEnded, isDone bool
	// number counts the jobs from 1. lostMountRoots holds the destinations that have lost their mount records since.
	number         int
	lostMountRoots []history.Path
	// isWriting holds the roots that the job has changed, and has neither completed nor recorded as unfinished since.
	isWriting map[history.Path]bool
	// hadRootMarker holds the roots that have had a completion marker since the job completed them.
	hadRootMarker map[history.Path]bool
	// hasMarker holds the roots that the job has completed.
	hasMarker     map[history.Path]bool
	targetsByPath map[history.Path]*target
	// sourceVersions holds, by key, each state of the source during the job. Nil stands for an absent key.
	sourceVersions map[string][]*Object
}

// A target is one key at one destination of a job.
type target struct {
	job                    *Job
	root, path, sourcePath history.Path
	key                    string
	source, copy           *keyState
	// expected and wasSettled describe the start of the job.
	expected   outcomeSet
	wasSettled bool
	// wasForeign means that the copy existed, and that the job need not have recognized it as its own.
	wasForeign bool
	// isCopyContended means that another writer has changed the copy during the job.
	isCopyContended bool
	// isWritten and isDeleted mean that the job has done so at least once.
	isWritten, isDeleted bool
}

// StartJob must precede the job's first request.
func (m *Model) StartJob(spec *history.Copy, isFromCopy bool, now time.Time) *Job {
	job := &Job{
		Copy:           spec,
		model:          m,
		startTime:      now,
		isFromCopy:     isFromCopy,
		number:         len(m.jobs) + 1,
		hadRootMarker:  map[history.Path]bool{},
		hasMarker:      map[history.Path]bool{},
		targetsByPath:  map[history.Path]*target{},
		sourceVersions: map[string][]*Object{},
	}
	m.jobs, job.isWriting = append(m.jobs, job), map[history.Path]bool{}
	for _, key := range spec.ListedKeys {
		m.getState(spec.Source + history.Path(key))
	}
	for _, key := range m.listKeys(append([]history.Path{spec.Source}, spec.Destinations...)...) {
		job.sourceVersions[key] = []*Object{m.getState(spec.Source + history.Path(key)).object}
	}
	for _, root := range spec.WatchedRoots { // The cluster checks the omitted destinations too.
		job.isRefused = max(job.isRefused, min(maybe, job.isFilterRefused(root)))
	}
	for _, root := range spec.Destinations {
		job.isRefused = max(job.isRefused, job.isFilterRefused(root))
		for _, t := range job.listTargets(root) {
			t.expected, t.wasSettled = t.predictOutcomes(), t.isSettled()
			t.wasForeign = t.copy.object != nil && t.isReplaceable() != yes
			t.recordPossibleListing()
		}
	}
	return job
}

// RecordMissingRoute records that the job's country lists leave no route to a destination, so it must change nothing.
func (j *Job) RecordMissingRoute() { j.isRefused, j.lacksRoute = yes, true }

func (j *Job) getTarget(root history.Path, key string) *target {
	copyPath, sourcePath := root+history.Path(key), j.Source+history.Path(key)
	if j.targetsByPath[copyPath] == nil {
		state := j.model.getState(copyPath)
		state.hasSeveralRoots = state.hasSeveralRoots || state.lastRoot != "" && state.lastRoot != root
		state.lastRoot = root
		j.targetsByPath[copyPath] = &target{
			job: j, root: root, key: key, path: copyPath, sourcePath: sourcePath, expected: outcomeIgnored,
			source: j.model.getState(sourcePath), copy: state,
		}
	}
	return j.targetsByPath[copyPath]
}

// findTarget returns nil unless copyPath is in one of the job's destinations.
func (j *Job) findTarget(copyPath history.Path) *target {
	for _, root := range j.Destinations {
		if key, isInside := copyPath.CutPrefix(root); isInside && j.concernsKey(key) {
			return j.getTarget(root, key)
		}
	}
	return nil
}

func (j *Job) listTargets(root history.Path) (targets []*target) {
	for _, key := range j.model.listKeys(j.Source, root) {
		if j.concernsKey(key) {
			targets = append(targets, j.getTarget(root, key))
		}
	}
	return targets
}

// recordContention records another writer's change of changedPath.
func (j *Job) recordContention(changedPath history.Path) {
	if t := j.findTarget(changedPath); t != nil {
		t.isCopyContended = true
		t.recordPossibleListing()
	} else if key, isInSource := changedPath.CutPrefix(j.Source); isInSource && j.concernsKey(key) {
		j.sourceVersions[key] = append(j.listSourceVersions(key), j.model.getState(changedPath).object)
		for _, root := range j.Destinations {
			j.getTarget(root, key).recordPossibleListing()
		}
	}
}

// recordRewrite records that a fence has changed the version of changedPath.
func (j *Job) recordRewrite(changedPath history.Path) {
	if t := j.findTarget(changedPath); t != nil && t.copy.object.IsCorrupt {
		t.expected |= outcomeFailed
	}
}

// mayBeEmpty reports whether a listing may find no key that a destination selects, which lets the job fail.
func (j *Job) mayBeEmpty() bool {
	return !slices.ContainsFunc(j.Destinations, func(root history.Path) bool {
		return slices.ContainsFunc(
			j.listTargets(root),
			func(t *target) bool { return t.isSelected() && !t.wasAbsentAtSource() },
		)
	})
}

func (j *Job) listSourceVersions(key string) []*Object {
	if versions := j.sourceVersions[key]; versions != nil {
		return versions
	}
	return []*Object{nil}
}

// hasSourceVersion reports whether the source had an object that satisfies condition at some time of the job.
func (t *target) hasSourceVersion(condition func(*Object) bool) bool {
	return slices.ContainsFunc(t.job.listSourceVersions(t.key), func(version *Object) bool {
		return version != nil && condition(version)
	})
}

func (t *target) hasSourceContent(content history.Content) bool {
	return t.hasSourceVersion(func(version *Object) bool { return version.Content == content })
}

func (t *target) wasAbsentAtSource() bool {
	return slices.Contains(t.job.listSourceVersions(t.key), nil)
}

func (t *target) isContended() bool {
	return t.isCopyContended || len(t.job.listSourceVersions(t.key)) > 1 || t.isInCompleteDirectory() == maybe
}

// recordPossibleListing records what the job may do to the receipts if it lists the key in its present state.
func (t *target) recordPossibleListing() {
	if !t.job.DeliversOnce || t.isSentinel() || !t.hasDelivery() {
		t.copy.delivery = nil
	}
	t.copy.doubtReceipts(func(r *receipt) bool {
		// A copy that --delete has found edited, also in its metadata, no longer counts as written.
		copied := t.copy.object
		return copied != nil &&
			(r.Content != copied.Content || t.job.Deletes && t.mayBeRemoved() && r.Label != copied.Label)
	})
	for _, version := range t.job.listSourceVersions(t.key) {
		switch copied := t.copy.object; {
		case !t.isSelected() || version == nil:
		case copied == nil:
			if len(t.copy.receipts) > 0 || t.job.DeliversOnce || t.isSentinel() || version.Content.IsMultipart() {
				t.addPossibleIntent(version.Value)
			}
		case version.Content == copied.Content:
			added := t.addPossibleReceipt(version.Value)
			if !t.wasSettled || t.isContended() {
				t.copy.hasLostMount = min(maybe, t.copy.hasLostMount)
			}
			if t.isCopyContended && t.job.Existing == history.PolicyReplace {
				added.isWritten = max(maybe, added.isWritten) // The job was free to overwrite it.
			}
		case t.isReplaceable() != no:
			t.addPossibleIntent(version.Value)
		}
	}
}

// isExcluded reports whether the job deletes the copy because it does not select the key.
func (t *target) isExcluded() bool {
	return t.job.DeletesExcluded && t.job.ownsKey(t.key) && !t.isSelected()
}

// mayBeRemoved reports whether a listing may treat the key as one that the source lacks.
func (t *target) mayBeRemoved() bool { return t.isExcluded() || t.wasAbsentAtSource() }

func (t *target) isSelected() bool {
	isListed := len(t.job.ListedKeys) == 0 || slices.Contains(t.job.ListedKeys, t.key)
	return isListed && t.job.ownsKey(t.key) && matchRules(t.job.Rules, t.key) && matchRules(t.job.Filters[t.root], t.key)
}

// matchRules applies the first rule that matches. Any other key is selected, unless the last rule is an include.
func matchRules(rules []history.Rule, key string) bool {
	for _, rule := range rules {
		if rule.Glob == "**" || rule.Glob == path.Base(key) || strings.HasPrefix("/"+key, rule.Glob) {
			return !rule.IsExclude
		}
	}
	return len(rules) == 0 || rules[len(rules)-1].IsExclude
}
