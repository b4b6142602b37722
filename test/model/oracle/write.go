package oracle

import (
	"slices"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// A Write is a job's change of one data object.
type Write struct {
	Path history.Path
	// Object is nil for a deletion.
	Object *Object
	// IsLate means that the client had given up on the request, and IsRetry that it had sent the request before.
	IsLate, IsRetry bool
	// HasReusedTag means that the precondition holds only because a later write of the key has the same ETag.
	HasReusedTag bool
	// IsPlainS3Write means that no fence can discard the request, as it can an upload.
	IsPlainS3Write bool
}

// CheckWrite checks and records a change by j, which may have ended.
func (j *Job) CheckWrite(write Write) {
	m := j.model
	t := j.findTarget(write.Path)
	if t == nil || !j.ownsKey(t.key) {
		m.AddViolation("write outside the destinations", "%s", write.Path)
		return
	}
	switch {
	case write.Object != nil && !t.hasSourceVersion(func(version *Object) bool { return version.Value == write.Object.Value }):
		m.AddViolation("partial or wrong object", "%s gets %v, which %s never had", t.path, write.Object.Value, t.sourcePath)
	case write.IsLate && t.isPermittedLateWrite(write):
	case j.hasEnded:
		m.AddViolation("write after the end of its job", "%s", t.path)
	case write.Object == nil:
		t.checkDeletion()
		t.checkDirectoryOpen()
	default:
		t.checkPublication(write)
		t.checkDirectoryOpen()
	}
	t.recordWrite(write)
}

// isPermittedLateWrite is the limit of docs/guarantees.md on late requests.
func (t *target) isPermittedLateWrite(write Write) bool {
	if t.copy.object == nil {
		// After an unanswered deletion of an upload, only a plain write gives the key another ETag.
		return t.job.isUnfenced(t.root) || !t.job.DeliversOnce && !t.isSentinel() ||
			write.IsPlainS3Write && t.copy.hasJobDeletion
	}
	// A job into the same root knows of a deletion, and avoids its ETag. A fence may restore that ETag.
	copied := t.copy.object
	isTagAvoidable := write.Object == nil && copied.writtenRoot == t.root && !copied.isLate && !copied.isRewritten
	// No fence can revoke these requests, so no job completes while one could change its copy.
	isIrrevocable := t.job.isUnfenced(t.root) || copied.IsArchived && !write.HasReusedTag ||
		write.HasReusedTag && !isTagAvoidable
	return isIrrevocable && !t.isCompletedSinceRequest()
}

// isCompletedSinceRequest reports whether the job of t, or a later one, has completed with the present copy.
func (t *target) isCompletedSinceRequest() bool {
	m, completed := t.job.model, t.copy.object.completedJob
	if completed == t.job {
		return t.job.isDone || m.markerJobs[t.root] == t.job
	}
	return slices.Index(m.jobs, completed) > slices.Index(m.jobs, t.job)
}

// recordCompletion records that j has completed root.
func (j *Job) recordCompletion(root history.Path) {
	j.hasMarker[root], j.hadRootMarker[root] = true, j.hadRootMarker[root] || j.model.markerJobs[root] != nil
	for _, t := range j.listTargets(root) {
		if copied, source := t.copy.object, t.source.object; copied != nil && source != nil && t.isSelected() &&
			copied.Value == source.Value {
			copied.completedJob = j
		}
	}
}

// isUnfenced reports whether the cleanup of j has failed, and no later job has changed or completed root.
func (j *Job) isUnfenced(root history.Path) bool {
	laterJobs := j.model.jobs[slices.Index(j.model.jobs, j)+1:]
	return j.hasFailedCleanup && !slices.ContainsFunc(laterJobs, func(later *Job) bool {
		if !Overlaps(j.Copy, later.Copy) { // It may have started before the end of j.
			return false
		}
		return later.hasMarker[root] || slices.Contains(later.Destinations, root) &&
			slices.ContainsFunc(later.listTargets(root), func(t *target) bool { return t.isWritten || t.isDeleted })
	})
}

func (t *target) checkDirectoryOpen() {
	m := t.job.model
	for root := range m.markerJobs {
		key, isInside := t.path.CutPrefix(root)
		if root == t.root || isInside && m.markerSources[root]+history.Path(key) == t.sourcePath {
			m.AddViolation("change under the marker", "%s, where %s has one", t.path, root)
		}
	}
	t.checkSentinelsWithdrawn()
}

func (t *target) checkDeletion() {
	switch {
	case t.mayBeRemoved() && t.isDeletable() != no:
	case !t.isSentinel() || t.isWithdrawable() == no:
		t.job.model.AddViolation("forbidden deletion", "%s, which has %v", t.path, t.copy.object.Value)
	case !t.hasUnsettledDirectory():
		t.job.model.AddViolation("needless withdrawal", "%s", t.path)
	}
}

func (t *target) checkPublication(write Write) {
	m, replaced := t.job.model, t.copy.object
	switch {
	case !t.isSelected():
		m.AddViolation("unselected key", "%s", t.path)
	case replaced == nil:
		if !t.isSentinel() && t.isConsumed(write.Object.Value) == yes {
			m.AddViolation("second delivery", "%s", t.path)
		}
	case t.isReplaceable() == no:
		m.AddViolation("forbidden replacement", "%s, which has %v", t.path, replaced.Value)
	case replaced.Value == write.Object.Value && !replaced.IsArchived && !t.isCopyContended && !write.IsRetry:
		m.AddViolation("recopied object", "%s", t.path)
	}
	if t.isSentinel() {
		t.checkDirectoryComplete()
	}
}

func (t *target) recordWrite(write Write) {
	m := t.job.model
	if t.copy.object == nil || write.Object == nil {
		t.copy.doubtReceipts(func(*receipt) bool { return true })
	}
	t.copy.object, t.copy.deletingRoot = write.Object, ""
	t.copy.delivery = nil
	if source := t.source.object; t.job.DeliversOnce && !t.isSentinel() && !write.IsLate && write.Object != nil &&
		source != nil && len(t.job.listSourceVersions(t.key)) == 1 {
		t.copy.delivery = &delivery{t.sourcePath, t.root, source.Value, source.Generation}
	}
	if write.Object == nil {
		t.isDeleted, t.copy.hasJobDeletion, t.copy.deletingRoot = true, true, t.root
	} else {
		t.isWritten, t.copy.hasLostMount = true, maybe // The job records its mounts before its first receipt.
		write.Object.writtenFrom, write.Object.writtenRoot, write.Object.isLate = t.sourcePath, t.root, write.IsLate
		added := t.addPossibleReceipt(write.Object.Value)
		added.isWritten = max(maybe, added.isWritten)
		if t.isSentinel() {
			t.confirmCoveredReceipts()
		}
	}
	if write.IsLate {
		m.recordContention(t.path)
	} else {
		t.job.isWriting[t.root] = true
	}
}

// CheckMarker checks and records that j has written or deleted the completion marker of root.
func (j *Job) CheckMarker(root history.Path, isPresent bool) {
	m := j.model
	if !isPresent {
		delete(m.markerJobs, root)
		return
	}
	if m.markerJobs[root] = j; slices.Contains(j.Destinations, root) {
		m.markerSources[root] = j.Source
		j.recordCompletion(root)
	}
	for _, running := range m.listRunningJobs() {
		running.hadRootMarker[root] = running.hasMarker[root]
	}
	j.checkOtherWriters(root)
	if j.hasEnded {
		m.AddViolation("marker after the end of its job", "%s", root)
	}
}
