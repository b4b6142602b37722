// Package disk measures and cleans the file system that a benchmark uses.
package disk

import (
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

const workerCount = 32

// RunInParallel calls work for each index below count, on workerCount goroutines.
func RunInParallel(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// RemoveTree is os.RemoveAll, in parallel over the directories three levels below root.
func RemoveTree(root string) {
	paths, _ := filepath.Glob(filepath.Join(root, "*", "lane*", "*"))
	_ = RunInParallel(len(paths), func(index int) error { return os.RemoveAll(paths[index]) })
	_ = os.RemoveAll(root)
}
