//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/dataset"
	"github.com/hopcopy/hopcopy/internal/units"
)

const (
	workerCount = 32
	// rooflineBatchSize is the number of files that each worker writes between two syncs.
	rooflineBatchSize = 1024
	// rooflineDivisor is the ratio of the job's object count to the files that the roofline writes.
	rooflineDivisor = 5
)

// runInParallel calls work for each index below count, on workerCount goroutines.
func runInParallel(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error { return work(index) })
	}
	return group.Wait()
}

// removeTree is os.RemoveAll, in parallel over the directories three levels below root.
func removeTree(root string) {
	paths, _ := filepath.Glob(filepath.Join(root, "*", "lane*", "*"))
	_ = runInParallel(len(paths), func(index int) error { return os.RemoveAll(paths[index]) })
	_ = os.RemoveAll(root)
}

func (b *testbed) buildDirectorySpec() (spec jobSpec, objectSize units.Bytes, err error) {
	objectSize, err = units.ParseBytes(*sizeText)
	spec = jobSpec{group: getDefaultGroup(), source: filepath.Join(b.root, "source"), objectCount: int64(*objectCount), size: objectSize * units.Bytes(*objectCount)}
	for _, region := range spec.group.listDestinationRegions() {
		spec.destinations = append(spec.destinations, filepath.Join(b.root, region))
	}
	return spec, objectSize, err
}

func compareDirectories(spec jobSpec) error {
	err := runInParallel(len(spec.destinations), func(index int) error { return dataset.CompareTrees(spec.source, spec.destinations[index]) })
	if err == nil {
		fmt.Println("every byte of every copy equals the source")
	}
	return err
}

// runFiles copies a skewed tree of real files, and compares the rate with the disk's.
func runFiles(b *testbed) error {
	spec, objectSize, err := b.buildDirectorySpec()
	if err != nil {
		return err
	}
	if err := dataset.Generate(spec.source, dataset.Spec{Seed: *seed, TotalBytes: spec.size, ObjectCount: *objectCount, Content: dataset.ContentBinary}); err != nil {
		return err
	}
	roofline, err := measureDurableWrites(filepath.Join(b.root, "roofline"), *objectCount/rooflineDivisor, objectSize)
	if err != nil {
		return err
	}
	job, err := b.runJob(spec, "done")
	if err != nil {
		return err
	}
	rate := float64(spec.objectCount) * float64(len(spec.destinations)) / job.ElapsedSeconds
	fmt.Printf("roofline %.0f durable files/s; all destinations together %.0f, %.0f%% of it\n", roofline, rate, 100*rate/roofline)
	return compareDirectories(spec)
}

// measureDurableWrites returns the files per second of the fewest steps that publish a file atomically and durably:
// write, syncfs, rename and syncfs. Each worker has its own directories, and one syncfs serves a batch of every worker.
func measureDurableWrites(root string, minFileCount int, fileSize units.Bytes) (float64, error) {
	if err := os.Mkdir(root, 0o755); err != nil {
		return 0, err
	}
	handle, err := os.Open(root)
	if err != nil {
		return 0, err
	}
	defer handle.Close()
	err = unix.Syncfs(int(handle.Fd()))
	content, fileCount, startTime := make([]byte, fileSize), 0, time.Now()
	runStep := func(step func(path string) error) error {
		return errors.Join(runInParallel(workerCount, func(workerIndex int) error {
			directory := filepath.Join(root, fmt.Sprint("lane", workerIndex), strconv.Itoa(fileCount))
			err := os.MkdirAll(directory, 0o755)
			for index := 0; index < rooflineBatchSize && err == nil; index++ {
				err = step(filepath.Join(directory, strconv.Itoa(index)))
			}
			return err
		}), unix.Syncfs(int(handle.Fd())))
	}
	for ; fileCount < minFileCount && err == nil; fileCount += workerCount * rooflineBatchSize {
		err = errors.Join(
			runStep(func(path string) error { return os.WriteFile(path+".tmp", content, 0o644) }),
			runStep(func(path string) error { return unix.Rename(path+".tmp", path) }),
		)
	}
	return float64(fileCount) / time.Since(startTime).Seconds(), err
}

// runFlatDirectory copies one directory that holds all files, and then compares it in a second job.
func runFlatDirectory(b *testbed) error {
	spec, objectSize, err := b.buildDirectorySpec()
	if err := errors.Join(err, os.Mkdir(spec.source, 0o755)); err != nil {
		return err
	}
	content := make([]byte, objectSize)
	for index := range *objectCount {
		if err := os.WriteFile(filepath.Join(spec.source, fmt.Sprintf("sample-%016x-%d.fastq", *seed, index)), content, 0o644); err != nil {
			return err
		}
	}
	for _, expectedCount := range []int64{spec.objectCount, 0} {
		job, err := b.runJob(spec, "done")
		if err != nil {
			return err
		}
		if count := job.Destinations[0].ObjectsNeeded; count != expectedCount {
			return fmt.Errorf("job %s sent %d objects, expected %d", job.ID, count, expectedCount)
		}
	}
	return compareDirectories(spec)
}
