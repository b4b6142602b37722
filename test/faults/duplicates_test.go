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
	duplicatePrefix = "released/"
	largeFileBytes  = 1 << 20
)

// listDuplicatedKeys returns the large files of the generated dataset, if the schedule has duplicates.
func (b *testbed) listDuplicatedKeys() []string {
	if !b.schedule.HasDuplicates {
		return nil
	}
	objects := (&scanner{root: b.getSourcePath()}).scanObjects()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool {
		return objects[key].Size < largeFileBytes || strings.HasPrefix(key, duplicatePrefix)
	})
}

func (b *testbed) addDuplicates() {
	for _, key := range b.listDuplicatedKeys() {
		b.copySourceFile(key, duplicatePrefix+path.Base(key))
	}
}

// fillRemovedFiles makes every other large file appear to have moved from a removed key.
func (b *testbed) fillRemovedFiles() {
	removedKeys := slices.Sorted(slices.Values(b.record.RemovedKeys))
	for index, key := range b.listDuplicatedKeys() {
		if index%2 == 0 && index < len(removedKeys) {
			b.copySourceFile(key, removedKeys[index])
		}
	}
}

func (b *testbed) copySourceFile(key, newKey string) {
	content, err := os.ReadFile(filepath.Join(b.getSourcePath(), key))
	require.NoError(b.T, err)
	newPath := filepath.Join(b.getSourcePath(), newKey)
	require.NoError(b.T, os.MkdirAll(filepath.Dir(newPath), 0o755))
	require.NoError(b.T, os.WriteFile(newPath, content, 0o644))
}
