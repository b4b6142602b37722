//go:build linux

package faults

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// damageFiles waits for files below root whose relative path contains substring, and passes some or all of them to
// apply.
// The product may remove a file at any time, so apply ignores errors.
func (f *activeFault) damageFiles(root, substring string, apply func(path string)) {
	var names []string
	if !f.waitForTarget(func() bool {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(readStamps(root))), func(name string) bool {
			return !strings.Contains(name, substring)
		})
		return len(names) > 0
	}) {
		return
	}
	count := chooseElement(f.random, 1, (len(names)+1)/2, len(names))
	f.markStart("%d of %d files in %s", count, len(names), strings.TrimPrefix(root, f.Root))
	f.injection.Damage = damageStoreFiles
	for _, index := range f.random.Perm(len(names))[:count] {
		apply(filepath.Join(root, names[index]))
	}
}

func (f *activeFault) chooseMetadataPath(name string) string {
	return filepath.Join(chooseElement(f.random, f.scanners...).root, metadataDirectory, name)
}

// destroyFile removes a file, or replaces it with an empty one.
func (f *activeFault) destroyFile(path string) {
	if os.Remove(path) == nil && f.random.IntN(3) == 0 {
		_ = os.WriteFile(path, nil, 0o644)
	}
}

func (f *activeFault) loseReceipts() {
	f.damageFiles(f.chooseMetadataPath("receipts"), "", f.destroyFile)
}

func (f *activeFault) loseManifests() {
	f.damageFiles(filepath.Join(f.CLI.StateDirectory, "work", metadataDirectory), ".segment", f.destroyFile)
}

func (f *activeFault) loseStaging() {
	f.damageFiles(f.chooseMetadataPath("staging"), "/upload-", func(path string) { _ = os.Remove(path) })
}

func (f *activeFault) corruptStaging() {
	f.damageFiles(f.chooseMetadataPath("staging"), "/upload-", f.invertStagedBytes)
}

// invertStagedBytes corrupts an upload's data or part log. It skips a file that is locked for its final verification
// or already published, because no copier can detect a write that follows its last read.
func (f *activeFault) invertStagedBytes(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	var opened, named syscall.Stat_t
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil ||
		syscall.Fstat(int(file.Fd()), &opened) != nil ||
		syscall.Stat(path, &named) != nil || named.Ino != opened.Ino || named.Nlink != 1 || named.Size == 0 {
		return
	}
	for range 4 {
		content := []byte{0}
		offset := f.random.Int64N(named.Size)
		if _, err := file.ReadAt(content, offset); err == nil {
			_, _ = file.WriteAt([]byte{^content[0]}, offset)
		}
	}
}
