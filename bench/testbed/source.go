package testbed

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

const meanObjectSize = 1100 * units.KB

// ContentSynthetic is generated on demand, and verified and discarded on arrival, so it needs no disk space.
const ContentSynthetic dataset.Content = "synthetic"

// A Source is a dataset in which a few objects hold most of the bytes.
type Source struct {
	Size units.Bytes
	// Exactly one of directory, syntheticQuery and server is set once the source is generated.
	directory, syntheticQuery string
	server                    *BucketServer
	// objectCount is set only for an existing directory or a bucket.
	objectCount int
}

func (s Source) countObjects() int { return cmp.Or(s.objectCount, int(max(1, s.Size/meanObjectSize))) }

// MeasureSource returns the source for an existing directory.
func MeasureSource(directory string) (Source, error) {
	source := Source{directory: directory}
	err := filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			source.Size += units.Bytes(info.Size())
			source.objectCount++
		}
		return err
	})
	return source, err
}

// GenerateSource creates a dataset of size bytes. A synthetic one only approximates size.
func (b *Testbed) GenerateSource(size units.Bytes, content dataset.Content) (source Source, err error) {
	source.Size = size
	if content == ContentSynthetic {
		// Sixteen objects hold three quarters of the bytes, and the others have a mean of 275 kB.
		source.syntheticQuery = fmt.Sprintf("?objects=%d&size=32000&spread=3&large_objects=16&large_size=%d&seed=%d",
			source.countObjects(), size*3/4/16, b.Seed)
		summary, err := synthetic.ReadSummary(source.formatURL(""))
		source.Size = summary.TotalBytes
		return source, err
	}
	if source.directory, err = os.MkdirTemp(b.Directory, "source-"); err != nil {
		return source, err
	}
	// Without this, the job's own syncs would wait for the generated source to be written back.
	defer syscall.Sync()
	return source, dataset.Generate(source.directory,
		dataset.Spec{Seed: b.Seed, TotalBytes: size, ObjectCount: source.countObjects(), Content: content})
}

// ServeSource returns a bucket of about size bytes, whose copies are buckets too. Each request takes latency.
func (b *Testbed) ServeSource(ctx context.Context, size units.Bytes, latency time.Duration) (Source, error) {
	const largeCount = 16
	source := Source{objectCount: Source{Size: size}.countObjects()}
	var err error
	// As in the main job, the small objects hold 5% of the bytes.
	source.server, err = b.StartBucketServer(ctx, fmt.Sprint("-seed=", b.Seed), fmt.Sprint("-latency=", latency),
		fmt.Sprint("-small=", source.objectCount-largeCount), fmt.Sprint("-large=", largeCount),
		fmt.Sprint("-large-size=", int64(size)*95/100/largeCount))
	if err == nil {
		source.Size = source.server.Size
	}
	return source, err
}

// formatBucketName returns the bucket that stands for one of Run.ListCopyDirectories.
func formatBucketName(directory string) string {
	return filepath.Base(filepath.Dir(directory)) + "-" + filepath.Base(directory)
}

// formatURL returns the location of the source, or of a copy, in directory.
func (s Source) formatURL(directory string) string {
	switch {
	case s.syntheticQuery != "":
		return "synthetic://" + directory + s.syntheticQuery
	case s.server != nil && directory == "":
		return SourceBucketURL
	case s.server != nil:
		return "s3://" + formatBucketName(directory) + "/data"
	}
	return directory
}

// CheckCopy fails unless directory holds a complete and identical copy.
func (s Source) CheckCopy(directory string) error {
	if s.server != nil {
		return s.server.checkCopy(formatBucketName(directory), true)
	}
	if s.syntheticQuery == "" {
		return dataset.CompareTrees(s.directory, directory)
	}
	_, err := CheckSyntheticCopy(s.formatURL(directory))
	return err
}

// checkPartialCopy fails if an unfinished copy has an object that differs from the source's.
func (s Source) checkPartialCopy(directory string) error {
	if s.server != nil {
		return s.server.checkCopy(formatBucketName(directory), false)
	}
	if s.syntheticQuery == "" {
		return dataset.ComparePartialTree(s.directory, directory)
	}
	summary, err := synthetic.ReadSummary(s.formatURL(directory))
	if err == nil && summary.RejectedWrites > 0 {
		err = fmt.Errorf("%s has %d rejected writes, expected none", directory, summary.RejectedWrites)
	}
	return err
}

// CheckSyntheticCopy fails unless the synthetic destination at url has received every object intact.
func CheckSyntheticCopy(url string) (synthetic.Summary, error) {
	summary, err := synthetic.ReadSummary(url)
	if err == nil && (summary.ArrivedObjects != summary.TotalObjects || summary.RejectedWrites > 0) {
		err = fmt.Errorf("%s has %+v, expected all objects and no rejected write", url, summary)
	}
	return summary, err
}
