package machine_test

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestUnknownFormatVersionIsRejected(t *testing.T) {
	encoded, err := proto.Marshal(&wire.Record{FormatVersion: 127})
	require.NoError(t, err)
	m := machine.New(machine.Config{Profile: buildProfile(nil)}, [32]byte{}, time.Now())
	require.EqualError(t, m.RestoreRecord("jobs/a/1-job", encoded),
		`restore "jobs/a/1-job": unsupported format version 127: expected 1 to 3`)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(storage.EncodeRecord(&wire.Record{
		Kind: &wire.Record_LimitRecord{LimitRecord: &wire.SpendLimitRecord{Sequence: 7, Job: &hopcopyv1.Job{Id: "job"}}},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		record, err := storage.DecodeRecord(encoded)
		if err != nil {
			return
		}
		decoded, err := storage.DecodeRecord(storage.EncodeRecord(record))
		require.NoError(t, err)
		require.True(t, proto.Equal(record, decoded))
	})
}

// startLargeJob runs a job of segmentCount segments until it has a few hundred gateways.
func startLargeJob(b *testing.B, segmentCount int) *simulator {
	s := newSimulator(b, 1, buildProfile(func(region *profile.Region) { region.MaxVMs = 76 }))
	data, spec := s.addDataset(1000*units.TB, segmentCount*multiRangeInterval/(multiRangeInterval+rangesPerObject),
		units.MaxMoney)
	data.SegmentsPerStep = 4096
	id := s.submitJob(spec)
	s.RunUntil(func() bool { return s.Jobs[id].State == running })
	s.RunFor(400 * time.Millisecond)
	return s
}

// BenchmarkReport measures one report and its own Flush, without any batching.
func BenchmarkReport(b *testing.B) {
	for _, segmentCount := range []int{5000, 500_000} {
		b.Run(strconv.Itoa(segmentCount), func(b *testing.B) {
			s := startLargeJob(b, segmentCount)
			gateways := s.Provider.Running
			for index := 0; b.Loop(); index++ {
				g := gateways[index%len(gateways)]
				require.True(b, s.Machine.HandleReport(g.Launch.GatewayId, g.StreamID, proto.CloneOf(g.Counters)))
				s.Machine.Flush()
			}
			b.ReportMetric(float64(len(gateways)), "gateways")
		})
	}
}

func BenchmarkRestore(b *testing.B) {
	s := startLargeJob(b, 500_000)
	keys := slices.Sorted(maps.Keys(s.Records))
	for b.Loop() {
		m := machine.New(machine.Config{Profile: s.Profile}, [32]byte{}, s.Now)
		for _, key := range keys {
			if err := m.RestoreRecord(key, s.Records[key]); err != nil {
				b.Fatal(err)
			}
		}
	}
}
