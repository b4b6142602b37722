//go:build linux

package faults

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	sentinelName = "Done"
	foreignKey   = "partner-notes"
)

func isSentinel(key string) bool { return path.Base(key) == sentinelName }

// deliverEarlierWeek copies, without faults, a sentinel and one more file into each directory of the dataset.
// It then removes those files from the source, and gives each destination a file of its own.
func (b *testbed) deliverEarlierWeek() {
	const removedName = "last-week"
	directories := map[string]bool{".": true}
	for key := range b.record.Source {
		for directory := path.Dir(key); !directories[directory]; directory = path.Dir(directory) {
			directories[directory] = true
		}
	}
	for directory := range directories {
		for _, name := range []string{sentinelName, removedName} {
			require.NoError(b.T, os.WriteFile(filepath.Join(b.getSourcePath(), directory, name), []byte(name), 0o644))
		}
		b.record.RemovedKeys = append(b.record.RemovedKeys, path.Join(directory, removedName))
	}
	b.fillRemovedFiles()
	_, err := b.runCopy("--max-cost", "1", "--include", sentinelName, "--include", removedName)
	require.NoError(b.T, err)

	for _, key := range b.record.RemovedKeys {
		require.NoError(b.T, os.Remove(filepath.Join(b.getSourcePath(), key)))
	}
	b.record.Source = (&scanner{root: b.getSourcePath()}).scanObjects()
	for index, s := range b.scanners {
		require.NoError(b.T, os.WriteFile(filepath.Join(s.root, foreignKey), []byte("notes"), 0o644))
		b.recordEarlierDelivery(index)
	}
}

// recordEarlierDelivery makes the content of a destination the initial state of the observed job.
func (b *testbed) recordEarlierDelivery(destinationIndex int) {
	s := b.scanners[destinationIndex]
	// The checks attribute every marker to the observed job.
	require.NoError(b.T, os.Remove(filepath.Join(s.root, metadataDirectory, "complete.json")))
	maps.Copy(b.record.Destinations[destinationIndex].Previous, s.scanObjects())
	_, err := s.scanReceipts()
	require.NoError(b.T, err)
}

func (r *record) hasLostReceipts(destination *destinationRecord) bool {
	return slices.ContainsFunc(r.Faults, func(f injection) bool {
		return f.Kind == "lose-receipts" && strings.Contains(f.Target, destination.Path)
	})
}

// checkUpdate replays the scans of a destination. Withdrawals and deletions need the receipts that a fault may destroy.
func (v violations) checkUpdate(r *record, destination *destinationRecord) {
	hasLostReceipts := r.hasLostReceipts(destination)
	versions := maps.Clone(destination.Previous)
	// isRepublished is keyed by sentinel.
	isRepublished := map[string]bool{}
	for key := range r.Source {
		if isSentinel(key) {
			isRepublished[key] = false
		}
	}
	for index, s := range destination.Scans {
		maps.Copy(versions, s.Changes)
		for _, key := range r.RemovedKeys {
			if s.HasMarker && versions[key].Digest != "" && !hasLostReceipts {
				v.addEvidence(ruleDeleted, s.End, "%s has a completion marker and %s", destination.Path, key)
			}
		}
		for sentinel := range isRepublished {
			// A sentinel was visible throughout a scan if neither that scan nor the next saw it change.
			_, changesNow := s.Changes[sentinel]
			_, changesNext := destination.Scans[min(index+1, len(destination.Scans)-1)].Changes[sentinel]
			isRepublished[sentinel] = isRepublished[sentinel] || changesNow
			if changesNow || changesNext || versions[sentinel].Digest == "" {
				continue
			}
			prefix := strings.TrimSuffix(sentinel, sentinelName)
			isOld := !isRepublished[sentinel] &&
				(hasLostReceipts || haveEqualData(versions, destination.Previous, prefix, nil))
			var ignoredKeys []string
			if hasLostReceipts {
				ignoredKeys = r.RemovedKeys
			}
			if !isOld && !haveEqualData(versions, r.Source, prefix, append(slices.Clone(ignoredKeys), foreignKey)) {
				v.addEvidence(ruleSentinel, s.End, "%s/%s is visible beside incomplete data", destination.Path, sentinel)
			}
		}
	}
}

// haveEqualData compares the objects below prefix, except sentinels and ignoredKeys.
func haveEqualData(first, second map[string]objectVersion, prefix string, ignoredKeys []string) bool {
	for _, versions := range []map[string]objectVersion{first, second} {
		for key := range versions {
			isCompared := strings.HasPrefix(key, prefix) && !isSentinel(key) && !slices.Contains(ignoredKeys, key)
			if isCompared && first[key].Digest != second[key].Digest {
				return false
			}
		}
	}
	return true
}
