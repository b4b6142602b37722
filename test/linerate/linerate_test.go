package linerate

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

var (
	traceFlag     = flag.Bool("trace-requests", false, "print the start and end of every store request")
	rateFlag      = flag.Float64("gbps", 10, "rate of each VM in TestChosenJob")
	latencyFlag   = flag.Duration("latency", 200*time.Millisecond, "delay of each store request in TestChosenJob")
	roundTripFlag = flag.Duration("rtt", 200*time.Millisecond, "round-trip time between all hosts in TestChosenJob")
	countFlag     = flag.Int("objects", 0, "number of objects in TestChosenJob")
	sizeFlag      = flag.Int64("bytes", 4_000_000, "mean object size in TestChosenJob")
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
		objectCount: *countFlag, objectBytes: units.Bytes(*sizeFlag),
	})
}
