package week

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// The first fullPartnerCount partners get every key. Each other one gets one of the samples.
	fullPartnerCount = 2
	sampleCount      = 6
)

func formatSampleDirectory(index int) string { return fmt.Sprintf("S%d/", index%sampleCount+1) }

func isInShare(partnerIndex int, key string) bool {
	return partnerIndex < fullPartnerCount || filepath.Base(key) == sentinelName ||
		strings.Contains(key, "/"+formatSampleDirectory(partnerIndex))
}

// A run is one directory of the source.
type run struct {
	name string
	size units.Bytes
	// keys holds its data files.
	keys []string
	// finishTime is zero until its sentinel is written, and arrivalTime until all partners have that.
	finishTime, arrivalTime time.Time
	// arrivals holds, by partner, each file of its share as it was when the sentinel appeared.
	arrivals map[int]map[string]fs.FileInfo
}

// drawSizes returns log-normal sizes with the given mean, of which the largest is about ten times the median.
func drawSizes(random *rand.Rand, count int, mean units.Bytes) []units.Bytes {
	weights, total := make([]float64, count), 0.0
	for index := range weights {
		weights[index] = math.Exp(random.NormFloat64())
		total += weights[index]
	}
	sizes := make([]units.Bytes, count)
	for index, weight := range weights {
		sizes[index] = units.Bytes(weight / total * float64(count) * float64(mean))
	}
	return sizes
}

// writeRun writes the data of a run: for each sample, one large file and one small one.
func (s *Site) writeRun(random *rand.Rand, name string, size units.Bytes) (*run, error) {
	r := &run{name: name + "/", arrivals: map[int]map[string]fs.FileInfo{}}
	content := rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%032x", random.Uint64()))))
	for sample, sampleSize := range drawSizes(random, sampleCount, size/sampleCount) {
		for fileName, fileSize := range map[string]units.Bytes{"reads.bam": sampleSize, "reads.bai": sampleSize / 1000} {
			key, buffer := r.name+formatSampleDirectory(sample)+fileName, make([]byte, fileSize)
			_, _ = content.Read(buffer) // It never fails.
			if err := s.writeSourceFile(key, buffer); err != nil {
				return nil, err
			}
			r.keys, r.size = append(r.keys, key), r.size+fileSize
		}
	}
	return r, nil
}

func (s *Site) writeSourceFile(key string, content []byte) error {
	path := s.joinPath(sourceIndex, key)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

func (s *Site) finishRun(r *run) error {
	r.finishTime = time.Now()
	return s.writeSourceFile(r.name+sentinelName, nil)
}

// observeRun fails if a partner has a part of an unfinished run, or a sentinel without its whole share.
func (s *Site) observeRun(r *run) error {
	for index := range s.PartnerCount {
		if r.finishTime.IsZero() {
			if _, err := os.Stat(s.joinPath(index, r.name)); err == nil {
				return fmt.Errorf("%s has the unfinished run %s", formatName(index), r.name)
			}
			continue
		}
		if r.arrivals[index] != nil {
			continue
		} else if _, err := os.Stat(s.joinPath(index, r.name+sentinelName)); err != nil {
			continue
		}
		r.arrivals[index] = map[string]fs.FileInfo{}
		for _, key := range r.keys {
			info, err := os.Stat(s.joinPath(index, key))
			if isInShare(index, key) && err != nil {
				return fmt.Errorf("%s has the sentinel of %s: %w", formatName(index), r.name, err)
			} else if err == nil {
				r.arrivals[index][key] = info
			}
		}
		if len(r.arrivals) == s.PartnerCount {
			r.arrivalTime = time.Now()
		}
	}
	return nil
}

// checkShare compares every byte of a partner's store with its share of the finished runs. No file may have been
// written again since its run arrived.
func (s *Site) checkShare(index int, runs []*run) error {
	expected := map[string]fs.FileInfo{}
	for _, r := range runs {
		for _, key := range append([]string{r.name + sentinelName}, r.keys...) {
			if !r.finishTime.IsZero() && isInShare(index, key) {
				expected[key] = r.arrivals[index][key]
			}
		}
	}
	root := s.joinPath(index, "")
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && entry.Name() != ".hopcopy" {
			return err
		} else if entry.IsDir() {
			return filepath.SkipDir
		}
		key := path[len(root)+1:]
		arrived, isExpected := expected[key]
		delete(expected, key)
		copied, copyErr := os.ReadFile(path)
		original, sourceErr := os.ReadFile(s.joinPath(sourceIndex, key))
		info, infoErr := entry.Info()
		switch err := errors.Join(copyErr, sourceErr, infoErr); {
		case err != nil:
			return err
		case !isExpected || !bytes.Equal(copied, original):
			return fmt.Errorf("%q is not in its share, or differs from the source", key)
		case arrived != nil && (!os.SameFile(arrived, info) || !arrived.ModTime().Equal(info.ModTime())):
			return fmt.Errorf("%q was written again after its sentinel", key)
		}
		return nil
	})
	if err == nil && len(expected) > 0 {
		err = fmt.Errorf("%d files of its share are missing", len(expected))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", formatName(index), err)
	}
	return nil
}
