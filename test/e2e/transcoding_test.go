package e2e

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec/codectest"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec/deflate"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

// minSampledSize is the smallest job whose admission counts on transcoding.
const minSampledSize = 64 << 20

func compressReads(content []byte) []byte { return codectest.CompressBGZF(deflate.Zlib+1, content) }

// useFastMesh returns the egress cost of one byte to both destinations.
func (f *fixture) useFastMesh(otherTypes ...profile.VMType) (byteCostUSD float64) {
	mesh := newEndpointMesh()
	mesh.Region.VMEgress = 1
	mesh.Region.VMIngress = 1
	mesh.Region.VMCores = 0.2
	mesh.Region.OtherVMTypes = otherTypes
	mesh.Link.RatePerVM = 0.1
	f.useMesh(mesh)
	return 2 * float64(mesh.Link.Price) / float64(units.GB)
}

func TestMaxCompressionDeliversIdenticalReadsInFewerBytes(t *testing.T) {
	f := newFixture(t)
	fastq := codectest.GenerateFASTQ(1, 15_000, 100)
	bam := codectest.GenerateBAM(2, 50_000, 100)
	stored := codectest.CompressBGZF(deflate.Libdeflate+6, bam)
	f.writeSourceFile("parts.bam", stored)
	f.writeSourceFile("truncated.bam", stored[:500_001])
	f.writeSourceFile("crlf.fastq.gz", compressReads(bytes.ReplaceAll(fastq, []byte("\n"), []byte("\r\n"))))
	f.writeSourceFile("malformed.fastq.gz", compressReads(bytes.ReplaceAll(fastq, []byte("AC\n+"), []byte("\n\n"))))
	f.writeSourceFile("long.fastq.gz", compressReads(codectest.GenerateFASTQ(3, 8, 150_000)))
	job := f.runCopy(0, "--max-cost", "1", "--compress", "max")
	f.requireDone(job)
	receivedBytes := map[string]int64{}
	for _, link := range f.getInvoice(job).Links {
		receivedBytes[link.Dst] += link.Bytes
	}
	for region, size := range receivedBytes {
		require.Less(t, size, job.BytesTotal*2/3, region)
	}
}

func TestDryRunReportsWhatQualifiesForTranscoding(t *testing.T) {
	f := newFixture(t)
	f.useFastMesh()
	stored := compressReads(codectest.GenerateFASTQ(1, 1000, 100))
	f.writeSourceFile("reads.fastq.gz", stored)
	f.writeSourceFile("reads.cram", codectest.GenerateNoise(1, len(stored)/3))
	arguments := slices.DeleteFunc(f.buildCopyArguments("--max-cost", "1", "--dry-run"), func(argument string) bool {
		return argument == "--json"
	})
	output := f.RunCommand(arguments...).Stdout
	require.Regexp(t, `FASTQ +zlib 1 +[678]\d% +0\.[45]\d\nother +none +[123]\d% +1\.00`, output)
	require.Regexp(t, `Saving +about [34]\d% of the egress`, output)
}

func TestCapBelowTheUncompressedCostRentsLargerVMsAndTranscodes(t *testing.T) {
	f := newFixture(t)
	byteCostUSD := f.useFastMesh(profile.VMType{Name: "large", MaxVMs: 1, Cores: 8, Price: 0.01})
	stored := compressReads(codectest.GenerateFASTQ(1, 20_000, 100))
	stored = bytes.Repeat(stored, minSampledSize/len(stored)+1)
	f.writeSourceFile("reads.fastq.gz", stored)
	job := f.runCopy(0, "--max-cost", fmt.Sprint(0.9*byteCostUSD*float64(len(stored))), "--assume-compression")
	f.requireDone(job)
	status := harness.RequireDocument[struct {
		AdmittedPlan struct {
			VMTypes map[string]string `json:"vm_types"`
		} `json:"admitted_plan"`
	}](f, 0, "job", "status", job.ID)
	require.Equal(t, "large", status.AdmittedPlan.VMTypes[sourceRegion])
}

func TestReadsFollowedByNoiseAreNotAdmittedOnTheirFirstMembers(t *testing.T) {
	f := newFixture(t)
	byteCostUSD := f.useFastMesh()
	stored := compressReads(codectest.GenerateFASTQ(1, 20_000, 100))
	stored = append(stored, codectest.GenerateNoise(1, minSampledSize)...)
	f.writeSourceFile("reads.fastq.gz", stored)
	maxCost := fmt.Sprint(0.9 * byteCostUSD * float64(len(stored)))
	job := f.runCopy(harness.ExitRefused, "--max-cost", maxCost, "--compress", "max", "--assume-compression")
	f.requireWithinCap(job)
	f.requireDone(f.runCopy(0, "--max-cost", fmt.Sprint(job.RequiredCostUSD), "--compress", "max", "--assume-compression"))
}

// The sample codes each object alone. A chunk of 128 KiB holds two here, and the first makes the scanner skip the second.
func TestMisleadingSamplePausesOnlyAJobThatAssumesCompression(t *testing.T) {
	f := newFixture(t)
	byteCostUSD := f.useFastMesh(profile.VMType{Name: "large", MaxVMs: 1, Cores: 8, Price: 0.01})
	var oversizedMember bytes.Buffer
	writer := gzip.NewWriter(&oversizedMember)
	_, err := writer.Write(make([]byte, 5<<20))
	require.NoError(t, errors.Join(err, writer.Close()))
	reads := compressReads(codectest.GenerateFASTQ(1, 2000, 100))[:126<<10-oversizedMember.Len()]
	size := 0
	for index := 0; size < minSampledSize*9/8; index++ {
		// The appended index keeps the job from reusing equal content.
		f.writeSourceFile(fmt.Sprint(index, "-a.gz"), fmt.Append(oversizedMember.Bytes(), index))
		f.writeSourceFile(fmt.Sprint(index, "-b.fastq.gz"), fmt.Append(reads, index))
		size += oversizedMember.Len() + len(reads)
	}
	maxCost := fmt.Sprint(0.95 * byteCostUSD * float64(size))
	refused := f.runCopy(harness.ExitRefused, "--max-cost", maxCost)
	require.Contains(t, refused.Reason, "--assume-compression")
	require.Greater(t, refused.RequiredCostUSD, byteCostUSD*float64(size))

	job := f.runCopy(harness.ExitPaused, "--max-cost", maxCost, "--assume-compression")
	require.Positive(t, job.Destinations[0].BytesDelivered)
	f.requireWithinCap(job)
	require.Greater(t, job.RequiredCostUSD, job.MaxCostUSD)
	f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID, "--max-cost", "1"))
}
