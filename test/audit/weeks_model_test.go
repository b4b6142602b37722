//go:build linux

package audit

import (
	"encoding/json"
	"maps"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

type copyState int

const (
	// copyEdited is a key that another program wrote or removed last.
	copyEdited copyState = iota + 1
	// copyDelivered is a key with a valid receipt.
	copyDelivered
	// copyUncertain is a key that a stopped job may have written or adopted, with or without a receipt.
	copyUncertain
)

// fileAuthor is what the manual lets --delete conclude about the program that wrote a file.
type fileAuthor int

const (
	// authorUnknown is another program's file that a job may take for its own, or a job's file without evidence.
	authorUnknown fileAuthor = iota
	authorJob
	// authorStoppedJob is a job's file that may lack a receipt.
	authorStoppedJob
	// authorPartner is a file that another program has created, between jobs, under a key without a history.
	authorPartner
)

// destinationModel predicts the files of a destination directory from docs/deliveries.md and docs/selection.md.
type destinationModel struct {
	*directoryScanner
	t       *testing.T
	files   map[string]object
	states  map[string]copyState
	authors map[string]fileAuthor
	// listedFiles is the source of a stopped job.
	listedFiles map[string]object
	provenances map[string]provenance
	// knownDigests holds, by key, each content that a receipt or an intent may name.
	knownDigests map[string][]string
}

func newDestinationModel(t *testing.T, root string) *destinationModel {
	return &destinationModel{
		directoryScanner: &directoryScanner{root: root}, t: t,
		states: map[string]copyState{}, authors: map[string]fileAuthor{},
		provenances: map[string]provenance{}, knownDigests: map[string][]string{},
	}
}

func (m *destinationModel) recordEdit(key string) {
	if m.states[key] == 0 && m.listedFiles == nil && path.Base(key) != modelSentinelName {
		m.authors[key] = authorPartner
	} else {
		m.authors[key] = authorUnknown
	}
	m.states[key] = copyEdited
	m.files = m.scanFiles(m.t)
	m.provenances[key] = m.classifyEdit(key)
}

func (m *destinationModel) recordStoppedJob(sourceFiles map[string]object, hasSentinels bool) {
	m.listedFiles = sourceFiles
	files := m.scanFiles(m.t)
	for key := range sourceFiles {
		isSentinel := hasSentinels && path.Base(key) == modelSentinelName
		if m.states[key] != copyDelivered || files[key] != m.files[key] || isSentinel {
			m.states[key] = copyUncertain
		}
		if files[key].Digest != m.files[key].Digest {
			m.authors[key] = authorStoppedJob
		} else if isSentinel {
			m.authors[key] = authorUnknown // The job may have stopped between its tombstone and its withdrawal.
		}
	}
	m.files = files
}

// checkDoneJob compares each key with the source, or else with the destination before the job.
func (m *destinationModel) checkDoneJob(sourceFiles map[string]object, isSelected func(string) bool, deletes bool) {
	files := m.scanFiles(m.t)
	keys := maps.Clone(files)
	maps.Copy(keys, m.files)
	maps.Copy(keys, sourceFiles)
	for key := range keys {
		sourceFile, isInSource := sourceFiles[key]
		isDeletable := deletes && isSelected(key)
		switch actual, exists := files[key]; {
		case isInSource && isSelected(key):
			require.Equal(m.t, sourceFile.Digest, actual.Digest, "%s/%s differs from the source", m.root, key)
			if m.files[key].Digest == actual.Digest && path.Base(key) != modelSentinelName {
				require.Equal(m.t, m.files[key], actual, "%s/%s was right, and was written again", m.root, key)
			}
			m.states[key] = copyDelivered
			m.provenances[key] = provenanceOwn
			m.knownDigests[key] = []string{actual.Digest}
			if m.files[key].Digest != actual.Digest || m.authors[key] == authorStoppedJob {
				m.authors[key] = authorJob
			}
		case isDeletable && m.authors[key] == authorPartner:
			require.Equal(m.t, m.files[key], actual, "--delete removed the partner's %s/%s", m.root, key)
		case isDeletable && m.states[key] == copyDelivered && m.authors[key] == authorUnknown && exists:
			require.Equal(m.t, m.files[key], actual, "the job changed the adopted %s/%s", m.root, key)
		case isDeletable && (m.states[key] == copyDelivered || m.states[key] == copyUncertain && !exists):
			require.False(m.t, exists, "--delete kept %s/%s", m.root, key)
			delete(m.states, key)
		case exists && !isDeletable && isSelected(key) && m.states[key] == copyUncertain &&
			actual.Digest == m.listedFiles[key].Digest:
		default:
			require.Equal(m.t, m.files[key], actual, "the job changed %s/%s in state %d", m.root, key, m.states[key])
		}
		// The evidence of a stopped job ends with the job that completes it.
		if m.states[key] == copyUncertain && m.provenances[key] == provenanceOwn {
			m.provenances[key] = provenanceUncertain
		}
		if m.authors[key] == authorStoppedJob || (!isInSource || !isSelected(key)) && files[key] != m.files[key] {
			m.authors[key] = authorUnknown
		}
	}
	m.files = files
	m.listedFiles = nil
}

// checkVerification checks that verify finds a complete copy, or only problems that another program has caused.
func (m *destinationModel) checkVerification(result harness.Result) {
	var verification struct {
		Complete bool
		Problems []struct{ Key string }
	}
	require.NoError(m.t, json.Unmarshal([]byte(result.Stdout), &verification), result.Stderr)
	require.Equal(m.t, len(verification.Problems) == 0, verification.Complete, result.Stdout)
	for _, problem := range verification.Problems {
		require.Contains(m.t, []copyState{copyEdited, copyUncertain}, m.states[problem.Key], result.Stdout)
	}
}
