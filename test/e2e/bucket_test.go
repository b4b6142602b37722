package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestBucketCopyFitsItsStatedMinimumCapAndIsIncremental(t *testing.T) {
	f := newBucketFixture(t)
	f.generateSource(units.MB, 600)
	f.writeSourceFile("large", generateBytes(9e6))
	f.uploadSource()
	f.StartCluster("--work-store", "s3://data/work")
	defer f.RunCommand("cluster", "down")
	refused := f.runCopy(3, "--max-cost", "0.003")
	f.requireBucketsDone(f.runCopy(0, "--max-cost", harness.FormatNumber(refused.RequiredCostUSD)))

	f.source = t.TempDir()
	f.writeSourceFile("large", generateBytes(9e6+1))
	f.uploadSource()
	rerun := f.runCopy(0, "--max-cost", "1")
	f.requireBucketsDone(rerun)
	for index, destination := range f.destinations {
		require.EqualValues(t, 1, rerun.Destinations[index].ObjectsNeeded)
		f.RunJSONCommand(0, "verify", destination)
	}
}

func TestCapStatedWithoutAListingCoversABucketsRequests(t *testing.T) {
	f := newBucketFixture(t)
	f.destinations = f.destinations[:1]
	// Request fees dominate at this size, and no two objects share a chunk.
	first := f.writeSourceFile("first", generateBytes(33_000))
	for index := range 3000 {
		require.NoError(t, os.Link(first, fmt.Sprint(first, index)))
	}
	refused := f.runCopy(3, "--max-cost", "0.0000001", "--compress", "off")
	require.Zero(t, refused.SpentUSD)
	f.runCopy(0, "--max-cost", harness.FormatNumber(refused.RequiredCostUSD), "--compress", "off", "--dry-run")
}

func TestGzipEncodedMultipartObjectKeepsBytesAndAttributesAcrossAllProviders(t *testing.T) {
	f := newBucketFixture(t)
	for _, size := range []int{100, 9e6} {
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, err := compressor.Write(generateBytes(size))
		require.NoError(t, errors.Join(err, compressor.Close()))
		f.writeSourceFile(fmt.Sprint(size), compressed.Bytes())
	}
	original := f.source
	final := filepath.Join(t.TempDir(), "final")
	f.uploadSource("--metadata", "--metadata-set=content-encoding=gzip", "--metadata-set=content-type=text/x-vcf",
		"--metadata-set=sample-id=NA12878")
	locations := []string{
		"aws:source=" + f.source, "gcp:west=gs://data", "azure:east=az://data", "aws:source=s3://data/back",
		"aws:source=" + final,
	}
	for index, destination := range locations[1:] {
		f.RunJobCommand(0, "cp", locations[index], destination, "--max-cost", "1")
	}
	for _, name := range []string{"100", "9000000"} {
		expected, expectedErr := os.ReadFile(filepath.Join(original, name))
		actual, actualErr := os.ReadFile(filepath.Join(final, name))
		require.NoError(t, errors.Join(expectedErr, actualErr))
		require.True(t, bytes.Equal(expected, actual), name)
	}
	listing := f.runRclone("lsjson", "--metadata", "s3:data/back")
	for _, attribute := range []string{
		`"content-encoding":"gzip"`, `"content-type":"text/x-vcf"`, `"sample-id":"NA12878"`,
	} {
		require.Equal(t, 2, strings.Count(listing, attribute), listing)
	}
}

func TestBucketKeysThatAreNotPathsFailByName(t *testing.T) {
	f := newBucketFixture(t)
	hostIndex := slices.IndexFunc(f.CLI.Environment, func(variable string) bool {
		return strings.HasPrefix(variable, "STORAGE_EMULATOR_HOST=")
	})
	_, host, _ := strings.Cut(f.CLI.Environment[hostIndex], "=")
	for key, content := range map[string]string{
		"a/": "", "a//b": "1", "a/b": "2", "/c": "3", "../d": "4", "e": "5", "e/f": "6",
	} {
		response, err := http.Post("http://"+host+"/upload/storage/v1/b/data/o?uploadType=media&name="+url.QueryEscape(key),
			"text/plain", strings.NewReader(content))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	parent := t.TempDir()
	job := f.RunJobCommand(1, "cp", "gcp:west=gs://data", "azure:east="+filepath.Join(parent, "copy"),
		"--max-cost", "1")
	require.EqualValues(t, 7, job.ObjectsTotal)
	require.EqualValues(t, 4, job.ObjectsFailed)
	var failures string
	for line := range strings.Lines(f.RunCommand("job", "report", job.ID).Stdout) {
		if strings.Contains(line, "failed") {
			failures += line
		}
	}
	for _, key := range []string{"a//b", "/c", "../d"} {
		require.Contains(t, failures, key)
	}
	require.Contains(t, []string{"25", "26", "52", "62"}, f.runRclone("cat", "--exclude", "/copy/.hopcopy/**", parent))
}

func TestBucketInAnotherRegionIsRefused(t *testing.T) {
	f := newBucketFixture(t)
	for _, location := range []string{"s3://data", "gs://data", "az://data"} {
		result := f.RequireExitCode(2, "cp", relayRegion+"="+location, sourceRegion+"="+f.source, "--max-cost", "1")
		require.Contains(t, result.Stderr, `not in the declared "aws:relay"`)
	}
}

func TestCancelAbortsBucketUploads(t *testing.T) {
	f := newBucketFixture(t)
	f.writeSourceFile("large", generateBytes(160e6))
	process, job := f.startCopy(sourceRegion+"=s3://data/copy", "--max-cost", "1")
	require.Contains(t, f.runRclone("backend", "list-multipart-uploads", "s3:data"), "copy/large")
	require.Equal(t, "canceled", f.RunJobCommand(0, "job", "cancel", job.ID).State)
	f.requireWithinCap(f.WaitForJob(process, 1))
	f.destinations = append(f.destinations, "s3://data/copy")
	f.requireNoStagedObjects()
	require.NotContains(t, f.runRclone("backend", "list-multipart-uploads", "s3:data"), "copy/large")
}

func TestEachKindOfBucketServesAsWorkStore(t *testing.T) {
	f := newBucketFixture(t)
	f.generateSource(100*units.KB, 20)
	for scheme, region := range map[string]string{"s3": sourceRegion, "gs": "gcp:west", "az": "azure:east"} {
		f.CLI.StateDirectory = t.TempDir()
		f.StartCluster("--work-store", scheme+"://data/work")
		destination := t.TempDir()
		job := f.RunJobCommand(0, "cp", region+"="+f.source, relayRegion+"="+destination, "--max-cost", "1")
		require.NoError(t, dataset.CompareTrees(f.source, destination))
		require.Contains(t, f.runRclone("lsf", "-R", scheme+":data/work"), job.ID)
		for _, arguments := range [][]string{{"job", "report", job.ID}, {"cluster", "down"}} {
			f.RequireExitCode(0, arguments...)
		}
	}
}
