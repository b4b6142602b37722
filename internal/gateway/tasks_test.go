package gateway

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestUncommittedBatchesFitOneReport(t *testing.T) {
	const maxReportBytes, destinationCount, maxKeyBytes = 16 << 20, 32, 4096
	spend := meter.NewMeter(units.Dollar)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The table requests a report before it blocks.
	table := newTaskTable(spend, cancel, func() {})
	segment := &wire.Segment{SampleKeys: slices.Repeat([][]byte{make([]byte, maxKeyBytes)}, destinationCount)}
	var err error
	for err == nil {
		err = table.addBatch(ctx, 1, &wire.ListBatch{Segments: []*wire.Segment{segment}})
	}
	require.ErrorIs(t, err, context.Canceled)
	report := &wire.Report{}
	table.fillReport(report)
	require.Greater(t, proto.Size(report), maxReportBytes/4)
	require.Less(t, proto.Size(report), maxReportBytes*3/4)

	table.applyDirective(&wire.Directive{CommittedBatchSequence: table.batchCount})
	require.True(t, table.segmentSlots.TryAcquire(maxUncommittedSegmentCount))
}
