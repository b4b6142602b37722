// Package oracle states what jobs may and must do to buckets. It is written from the documentation, and imports no
// product code. It sees every change of a data object, but none of hopcopy's records except the completion marker.
package oracle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// A Value is what a job copies: the content, and one user metadata value.
type Value struct {
	Content history.Content
	Label   string
}

// An Object is one version of a key.
type Object struct {
	Value
	// Generation differs between any two writes. Archiving and corruption keep it.
	Generation            int64
	ModTime               time.Time
	IsArchived, IsCorrupt bool
	// writtenFrom is the source object's path if a job has written this version.
	writtenFrom history.Path
	// writtenRoot is that job's destination.
	writtenRoot history.Path
	// isLate means that a delayed request has written it.
	isLate bool
	// isRewritten means that a fence has changed the version.
	isRewritten bool
	// completedJob is the last job that has completed a destination with this version as the copy of a selected key.
	completedJob *Job
	// isEditedBetweenJobs means that another program has written it while no job ran, and so after every receipt of it.
	isEditedBetweenJobs bool
}

// A keyState is all that the model knows about one path.
type keyState struct {
	// object is nil if the key is absent.
	object   *Object
	receipts []*receipt
	// deletingRoot is the destination's root if the key's last change was a job's deletion.
	deletingRoot history.Path
	// lastRoot is that of the last job whose destination has the key. hasSeveralRoots means that others have differed.
	lastRoot        history.Path
	hasSeveralRoots bool
	// hasLostMount means that the destination lacks the mount records of the job that wrote the key's receipt.
	hasLostMount certainty
	// hasJobDeletion means that a job has deleted the key at some time.
	hasJobDeletion bool
	// delivery is set while the key's last object is one that --deliver-once has published, with or without a receipt.
	delivery *delivery
}

// A delivery is the publication of one version of a source object.
type delivery struct {
	source, root history.Path
	Value
	sourceGeneration int64
}

// A Violation is a broken promise. Rule names the promise, so that shrinking keeps to one failure.
type Violation struct{ Rule, Detail string }

func (v *Violation) Error() string { return v.Rule + ": " + v.Detail }

// A Model is not safe for concurrent use.
type Model struct {
	statesByPath map[history.Path]*keyState
	// markerJobs holds, by root, the job whose completion marker exists.
	markerJobs map[history.Path]*Job
	// markerSources holds, by root, the source of its last marker.
	markerSources map[history.Path]history.Path
	jobs          []*Job
	// withdrawals holds only the spec and the submit time of each job that deletes excluded copies.
	withdrawals []*Job
	violation   *Violation
}

// NewModel returns a model of empty buckets.
func NewModel() *Model {
	return &Model{
		statesByPath: map[history.Path]*keyState{}, markerJobs: map[history.Path]*Job{},
		markerSources: map[history.Path]history.Path{},
	}
}

// GetViolation returns the first violation, or nil.
func (m *Model) GetViolation() *Violation { return m.violation }

// AddViolation keeps only the first violation, because later ones may follow from it.
func (m *Model) AddViolation(rule, format string, arguments ...any) {
	if m.violation == nil {
		m.violation = &Violation{rule, fmt.Sprintf(format, arguments...)}
	}
}

func (m *Model) getState(path history.Path) *keyState {
	if m.statesByPath[path] == nil {
		m.statesByPath[path] = &keyState{}
	}
	return m.statesByPath[path]
}

// listKeys returns, in order, every key that has ever existed below one of roots.
func (m *Model) listKeys(roots ...history.Path) []string {
	keys := map[string]bool{}
	for path := range m.statesByPath {
		for _, root := range roots {
			if key, isInside := path.CutPrefix(root); isInside {
				keys[key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// RecordEdit records a change by another program. object is nil for a deletion.
func (m *Model) RecordEdit(path history.Path, object *Object) {
	state := m.getState(path)
	if object != nil && state.object != nil && object.Generation == state.object.Generation {
		object.writtenFrom, object.writtenRoot = state.object.writtenFrom, state.object.writtenRoot
		object.isEditedBetweenJobs = state.object.isEditedBetweenJobs
	} else if object != nil {
		object.isEditedBetweenJobs = len(m.listRunningJobs()) == 0
	}
	// verify has invalidated the receipt of a corrupt copy, and that of a key that both sides lacked describes no copy.
	state.doubtReceipts(func(r *receipt) bool {
		return state.object != nil && state.object.IsCorrupt || state.object == nil && r.isSourceGone
	})
	if object != nil && (object.writtenFrom == "" || object.IsCorrupt) {
		state.delivery = nil
	}
	state.object, state.deletingRoot = object, ""
	m.recordContention(path)
}

// RecordVersionChange records that a fence has rewritten an object.
func (m *Model) RecordVersionChange(path history.Path, generation int64, modTime time.Time) {
	state := m.getState(path)
	rewritten := *state.object
	rewritten.Generation, rewritten.ModTime, rewritten.isRewritten = generation, modTime, true
	rewritten.completedJob = nil
	for _, job := range m.listRunningJobs() {
		job.recordRewrite(path)
	}
	state.object = &rewritten
}

// CanCorrupt reports whether path is an intact copy whose corruption verify must find.
func (m *Model) CanCorrupt(path, root history.Path) bool {
	state := m.getState(path)
	return state.object != nil && !state.object.IsArchived && !state.object.IsCorrupt &&
		slices.ContainsFunc(state.receipts, func(r *receipt) bool {
			return r.exists == yes && r.root == root && r.copyGeneration == state.object.Generation
		})
}
