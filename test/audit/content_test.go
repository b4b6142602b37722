//go:build linux

package audit

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/dataplane/codec/codectest"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec/deflate"
)

func TestReusedContentIsExactWhileNodesDie(t *testing.T) { runReuse(newCluster(t, 2)) }

func TestReusedContentIsExactInBuckets(t *testing.T) { runReuse(newBucketCluster(t)) }

// runReuse copies duplicates and files that differ in one byte. Then each content moves to the key of another.
func runReuse(c *cluster) {
	const contentCount = 3
	c.startNodes(3)
	x := c.newTransfer("reused", 10e6)
	contents := c.generateSimilarContents(contentCount, 3e6)
	for week := range contentCount {
		x.source.recordWrites(func() {
			for index := range 3 * contentCount {
				x.source.writeContent(fmt.Sprint("large-", index), contents[(index+week)%contentCount])
			}
			x.source.writeFile("unique", 8e6)
			x.source.writeFile(sentinelKey, 32)
		})
		x.submitJob()
		c.killNodesDuring(x)
		c.startNodes(3)
		if job := x.completeJob(); week == 0 {
			assert.Positive(c.T, job.Destinations[0].ObjectsReused)
		}
	}
}

// generateSimilarContents returns contents of one size that each differ from a common one in a single byte.
func (c *cluster) generateSimilarContents(count int, size int64) (contents [][]byte) {
	common := generateContent(c.random, size)
	for range count {
		content := bytes.Clone(common)
		content[c.random.Int64N(size)]++
		contents = append(contents, content)
	}
	return contents
}

func TestTranscodedReadsAreExactWhileNodesDie(t *testing.T) { runTranscoding(newCluster(t, 2)) }

func TestTranscodedReadsAreExactInBuckets(t *testing.T) { runTranscoding(newBucketCluster(t)) }

func runTranscoding(c *cluster) {
	c.startNodes(3)
	x := c.newTransfer("transcoded", 2e6, "--compress", "max")
	fastq := codectest.CompressBGZF(deflate.Zlib+1, codectest.GenerateFASTQ(c.random.Uint64(), 60_000, 100))
	bam := codectest.CompressBGZF(deflate.Libdeflate+6, codectest.GenerateBAM(c.random.Uint64(), 80_000, 100))
	flipped := bytes.Clone(bam)
	for range 20 {
		flipped[c.random.IntN(len(flipped))] ^= 1 << c.random.IntN(8)
	}
	x.source.recordWrites(func() {
		x.source.writeContent("reads.fastq.gz", fastq)
		x.source.writeContent("reads.bam", bam)
		x.source.writeContent("flipped.bam", flipped)
		x.source.writeContent("spliced.bam", slices.Concat(bam[:c.random.IntN(len(bam))], fastq, []byte{0}))
		x.source.writeContent("headless.fastq.gz", fastq[c.random.IntN(len(fastq)):])
		x.source.writeFile(sentinelKey, 32)
	})
	x.submitJob()
	x.waitForProgress(0.01)
	c.setLink("*", "*", "--corrupt", "10")
	c.killNodesDuring(x)
	x.completeWithoutPause()
}
