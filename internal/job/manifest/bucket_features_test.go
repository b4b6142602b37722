package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestPartSizeFollowsTheLowestLimitOfTheDestinations(t *testing.T) {
	for url, expected := range map[string]units.Bytes{
		"/a": 32 * units.MiB, "gs://a": 32 * units.MiB, "s3://a": 128 * units.MiB,
	} {
		spec := &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: url}, {Url: "az://b"}}}
		layout := DecodeLayout(EncodeLayout(NewLayout(&wire.Assignment{Spec: spec, ChunkBytes: int64(units.MiB)})))
		require.Equal(t, expected, layout.PartSize(units.TB), url)
	}
}

func TestStagedWritesAreQuoted(t *testing.T) {
	for url, needsCreation := range map[string]bool{"s3://a": true, "gs://a": false} {
		countWrites := func(deliversOnce, isSentinel bool) int64 {
			spec := &hopcopyv1.JobSpec{
				Destinations: []*hopcopyv1.Location{{Url: url}}, Selection: &hopcopyv1.Selection{DeliverOnce: deliversOnce},
			}
			segment := Segment{
				Stage: Stage{PublishLast: isSentinel}, Entries: []Entry{BuildKeyEntry("key", RoleWhole, buildDecisions(1)[0])},
			}
			layout := NewLayout(&wire.Assignment{Spec: spec, ChunkBytes: int64(units.MiB)})
			return Output{Segment: segment}.Summarize(layout).Demands[0].WriteRequests
		}
		expected := countWrites(false, false) + bucketusage.EstimateStagingUsage(1, 1, needsCreation).Writes
		require.Equal(t, expected, countWrites(true, false), url)
		require.Equal(t, expected, countWrites(false, true), url)
	}
}
