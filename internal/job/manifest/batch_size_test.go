package manifest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// No checkpoint falls between the ranges of an object, so one list batch has them all.
func TestSegmentsOfTheLargestObjectFitOneReport(t *testing.T) {
	layout := Layout{ChunkBytes: 4 * units.MiB, HasBucket: true}
	entry := newEntry(0, 50*units.TB, 3)
	entry.Key, entry.Decisions = strings.Repeat("k", 1024), slices.Repeat(entry.Decisions[:1], 32)
	batch := &wire.ListBatch{}
	var sampleKeys [][]byte
	for _, output := range buildOutputs(t, layout, nil, []Entry{entry}) {
		summary := output.Summarize(layout)
		batch.Segments, sampleKeys = append(batch.Segments, summary), append(sampleKeys, summary.SampleKeys...)
	}
	require.Greater(t, len(batch.Segments), 1000)
	require.Less(t, proto.Size(batch), 8<<20)
	require.Contains(t, sampleKeys, []byte(entry.Key))
}
