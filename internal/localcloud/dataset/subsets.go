package dataset

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Subsets is a directory in which each file is for its own set of destinations.
// A file's name ends with one letter per destination, which is y if that destination gets it.
type Subsets struct {
	Root             string
	DestinationCount int
	Files            []SubsetFile
}

// SubsetFile is one file of Subsets.
type SubsetFile struct {
	Name            string
	Size            units.Bytes
	DestinationMask uint32
}

// GenerateSubsets writes the binary files of spec to root. getMask returns the destinations of a file that starts at
// a fraction of the dataset's bytes, in key order.
func GenerateSubsets(root string, spec Spec, destinationCount int, getMask func(fraction float64) uint32,
) (*Subsets, error) {
	s := &Subsets{Root: root, DestinationCount: destinationCount}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var offset units.Bytes
	for index, size := range drawSizes(rand.New(rand.NewPCG(spec.Seed, 0)), spec) {
		file := SubsetFile{Size: size, DestinationMask: getMask(float64(offset) / float64(spec.TotalBytes))}
		name := fmt.Appendf(nil, "%07d.", index)
		for destinationIndex := range destinationCount {
			name = append(name, "ny"[file.DestinationMask>>destinationIndex&1])
		}
		file.Name = string(name)
		s.Files = append(s.Files, file)
		offset += size
		group.Go(func() error {
			content := newContentReader(fileFormat{}, spec.Seed, index)
			return writeFile(filepath.Join(root, file.Name), io.LimitReader(content, int64(size)))
		})
	}
	return s, group.Wait()
}

// WriteFilters writes the filter of each destination to directory, and returns the flags of "cp" that name them.
func (s *Subsets) WriteFilters(directory string) (flags []string, err error) {
	for index := range s.DestinationCount {
		path := filepath.Join(directory, fmt.Sprintf("destination-%d.rules", index+1))
		err = errors.Join(err, os.WriteFile(path, []byte("+ *."+strings.Repeat("?", index)+"y*\n- **\n"), 0o644))
		flags = append(flags, fmt.Sprintf("--destination-filter=%d=%s", index+1, path))
	}
	return flags, err
}

// SumFiles returns the number and the size of the files that a destination of mask gets.
func (s *Subsets) SumFiles(mask uint32) (fileCount int64, size units.Bytes) {
	for _, file := range s.Files {
		if file.DestinationMask&mask != 0 {
			fileCount++
			size += file.Size
		}
	}
	return fileCount, size
}

// CheckCopy fails unless directory holds exactly the files of one destination.
func (s *Subsets) CheckCopy(destinationIndex int, directory string) error {
	expectedPaths := []string{""}
	for _, file := range s.Files {
		if file.DestinationMask&(1<<destinationIndex) != 0 {
			expectedPaths = append(expectedPaths, string(filepath.Separator)+file.Name)
		}
	}
	paths, err := listPaths(directory)
	if err == nil && !slices.Equal(paths, expectedPaths) {
		err = fmt.Errorf("%s has %d files, which are not the expected %d", directory, len(paths)-1, len(expectedPaths)-1)
	}
	return errors.Join(err, comparePaths(s.Root, directory, expectedPaths[1:]))
}
