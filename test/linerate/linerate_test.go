package linerate

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

var (
	traceFlag       = flag.Bool("trace-requests", false, "print the start and end of every store request")
	rateFlag        = flag.Float64("gbps", 10, "rate of each VM in TestChosenJob")
	latencyFlag     = flag.Duration("latency", 200*time.Millisecond, "delay of each store request in TestChosenJob")
	listLatencyFlag = flag.Duration("list-latency", 0, "delay of each listing page, if it differs from other requests")
	roundTripFlag   = flag.Duration("rtt", 200*time.Millisecond, "round-trip time between all hosts in TestChosenJob")
	countFlag       = flag.Int("objects", 0, "number of objects in TestChosenJob")
	rangeFlag       = flag.Bool("directory", false, "make TestChosenJob a job for one directory")
	sizeFlag        = flag.Int64("bytes", 4_000_000, "mean object size in TestChosenJob")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(200)
	membucket.ReplaceProviders()
	if err := cluster.InitializeCodecs(); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func TestChosenJob(t *testing.T) {
	if *countFlag == 0 {
		t.Skip("-objects is not set")
	}
	runScenario(t, scenario{
		vmRate: units.Gbps(*rateFlag), storeLatency: *latencyFlag, roundTripTime: *roundTripFlag,
		objectCount: *countFlag, objectBytes: units.Bytes(*sizeFlag), isForDirectory: *rangeFlag,
	})
}

// The VM needs 50 loads and 100 commits of its chunks at once, 250 connections, and 0.6 s of segments ahead.
func TestSlowStoresAndSlowConnectionsKeepTheVMRate(t *testing.T) {
	const vmRate = 0.2
	measured := runScenario(t, scenario{
		vmRate: vmRate, storeLatency: 400 * time.Millisecond, roundTripTime: 200 * time.Millisecond,
		objectCount: 3000, objectBytes: 200 * units.KB, connectionRate: vmRate / 250,
	})
	require.Greater(t, measured.steadyRate, units.Gbps(0.8*vmRate))
}

// The slack pays for about a second of bytes in flight, and a part takes twice that from its read to its commit.
func TestPartsKeepTheVMRateUnderATightCap(t *testing.T) {
	const vmRate = 0.2
	measured := runScenario(t, scenario{
		vmRate: vmRate, storeLatency: 200 * time.Millisecond, roundTripTime: 20 * time.Millisecond,
		objectCount: 6, objectBytes: 100 * units.MB, capFactor: 1.1,
	})
	require.Greater(t, measured.steadyRate, units.Gbps(0.85*vmRate))
}
