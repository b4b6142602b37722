//go:build linux

package audit

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

// provenance is what docs/selection.md lets the default policy do with a file whose content is not the source's.
type provenance int

const (
	// provenanceOwn is an absent or unedited file, which a job must replace.
	provenanceOwn provenance = iota
	// provenanceUncertain is a file whose content may have a receipt or an intent.
	provenanceUncertain
	// provenanceForeign is a file that a job must neither replace nor remove.
	provenanceForeign
)

func (m *destinationModel) classifyEdit(key string) provenance {
	switch file, exists := m.files[key]; {
	case !exists:
		return provenanceOwn
	case slices.Contains(m.knownDigests[key], file.Digest):
		return provenanceUncertain
	}
	return provenanceForeign
}

// checkForeignFiles checks that a job of the default policy, which may have stopped, has changed no foreign file.
// It must precede the update of the model's files.
func (w *weeklyRun) checkForeignFiles(options weeklyOptions) {
	if !w.keepsForeignFiles {
		return
	}
	sourceFiles := w.source.scanFiles(w.T)
	for index, m := range w.models {
		for key, sourceFile := range sourceFiles {
			if options.isSelected(index, key) {
				m.knownDigests[key] = append(m.knownDigests[key], sourceFile.Digest)
			}
		}
		files := m.scanFiles(w.T)
		for key, current := range m.provenances {
			if current == provenanceForeign {
				current = m.classifyEdit(key) // The job may have adopted it.
			}
			if files[key] != m.files[key] {
				require.NotEqual(w.T, provenanceForeign, current, "the job changed the foreign %s/%s", m.root, key)
				current = provenanceOwn
			}
			m.provenances[key] = current
		}
	}
}

// listPossibleConflicts returns the files that may keep a job from writing key: its own, and the sentinels above it.
func (m *destinationModel) listPossibleConflicts(key string, hasSentinels bool) []string {
	keys := []string{key}
	if hasSentinels {
		for _, parent := range append(listParentKeys(key), "") {
			keys = append(keys, parent+modelSentinelName)
		}
	}
	return slices.DeleteFunc(keys, func(candidate string) bool {
		_, exists := m.files[candidate]
		return !exists || m.provenances[candidate] == provenanceOwn
	})
}

// resolveConflicts checks that a failed job of the default policy has delivered each key or named it, and has failed
// only conflicts and keys that left the source. It then removes the conflicting files, as a partner would.
func (w *weeklyRun) resolveConflicts(result harness.Result, options weeklyOptions) {
	job, err := harness.DecodeResult[harness.Job](result, exitCodeByState["failed"])
	require.NoError(w.T, err, result.Stdout)
	require.Equal(w.T, "failed", job.State, job.Reason)
	w.T.Logf("%s failed: %s", job.ID, job.Reason)
	w.recordStoppedJob(options)
	if strings.Contains(job.Reason, fmt.Sprintf("the sentinel %q", modelSentinelName)) {
		w.resolveRootSentinel(job)
		if result = w.RunCommand(append(w.buildCopyCommand(options), "--json")...); result.ExitCode != 0 {
			w.resolveConflicts(result, options)
		}
		return
	}
	sourceFiles := w.source.scanFiles(w.T)
	failureCount := 0
	for index, m := range w.models {
		failedKeys := w.listFailedKeys(job.ID, destinationRegions[index])
		failureCount += len(failedKeys)
		for key, sourceFile := range sourceFiles {
			mayBeWithheld := options.hasSentinels && path.Base(key) == modelSentinelName &&
				m.provenances[key] != provenanceForeign
			if options.isSelected(index, key) && m.files[key].Digest != sourceFile.Digest && !mayBeWithheld {
				require.Contains(w.T, failedKeys, key, "%s neither has nor failed the key: %s", m.root, job.Reason)
			}
		}
		var conflicts []string
		for _, key := range failedKeys {
			keyConflicts := m.listPossibleConflicts(key, options.hasSentinels)
			if _, isInSource := sourceFiles[key]; isInSource {
				require.NotEmpty(w.T, keyConflicts, "%s/%s failed without a conflict: %s", m.root, key, result.Stdout)
			}
			conflicts = append(conflicts, keyConflicts...)
		}
		slices.Sort(conflicts)
		for _, key := range slices.Compact(conflicts) {
			w.removeFile(m.root, key)
			m.recordEdit(key)
		}
	}
	require.NotZero(w.T, failureCount, "the job failed without naming a key: %s", job.Reason)
}

// resolveRootSentinel removes the sentinel that has failed the whole job, before the job could name other conflicts.
func (w *weeklyRun) resolveRootSentinel(job harness.Job) {
	index := slices.IndexFunc(w.models, func(m *destinationModel) bool { return strings.Contains(job.Reason, m.root) })
	require.GreaterOrEqual(w.T, index, 0, job.Reason)
	m := w.models[index]
	require.NotEmpty(w.T, m.listPossibleConflicts(modelSentinelName, false), job.Reason)
	w.removeFile(m.root, modelSentinelName)
	m.recordEdit(modelSentinelName)
}
