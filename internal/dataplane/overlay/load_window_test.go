package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const simulatedSendCount = 400_000

// simulateLoads loads each chunk in loadTime, and offers to send one chunk in each of simulatedSendCount intervals.
func simulateLoads(
	window loadWindow,
	size units.Bytes,
	loadTime, sendInterval time.Duration,
) (sentCount, peakCount int) {
	// The first readyCount chunks are ready, and the others are loading.
	var startTimes []time.Time
	readyCount := 0
	for index := range simulatedSendCount {
		now := time.Unix(1e9, 0).Add(time.Duration(index) * sendInterval)
		for ; readyCount < len(startTimes) && now.Sub(startTimes[readyCount]) >= loadTime; readyCount++ {
			window.totalLoadedBytes += size
		}
		if readyCount > 0 {
			window.RecordChunk(size, startTimes[0], loadTime, now)
			startTimes = startTimes[1:]
			readyCount--
			sentCount++
		}
		for window.admitsLoad(size, units.Bytes(len(startTimes)-readyCount)*size, units.Bytes(readyCount)*size,
			len(startTimes)) {
			startTimes = append(startTimes, now)
		}
		peakCount = max(peakCount, len(startTimes))
	}
	return sentCount, peakCount
}

func TestLoadWindowFollowsRateTimesDelay(t *testing.T) {
	const rate = units.Gbps(100)
	for _, size := range []units.Bytes{4 * units.MB, 32 * units.MiB, 128 * units.MiB, 512 * units.MiB} {
		sendInterval := units.ConvertSeconds(float64(size) / rate.BytesPerSecond())
		for _, requiredCount := range []int{1, 4, 12, 30, 800} {
			sentCount, peakCount := simulateLoads(loadWindow{plannedBytes: rate.BytesIn(baseLoadAheadDuration)}, size,
				time.Duration(requiredCount)*sendInterval, sendInterval)
			require.LessOrEqual(t, peakCount, max(2*requiredCount+2, min(int(baseLoadAheadBytes/size), maxBaseLoadAheadCount),
				minBaseLoadAheadCount), "%d loads of %v", requiredCount, size)
			require.InEpsilon(t, simulatedSendCount, sentCount, 0.03, "%d loads of %v", requiredCount, size)
		}
	}
}

func TestSlowLinkLoadsAheadOnlyForASlowStore(t *testing.T) {
	const sendInterval = 6 * time.Second
	var window loadWindow
	window.applyPlan(&wire.Topology{Routes: []*hopcopyv1.Route{{Gbps: 0.02}}}, 2)
	for loadTime, maxPeakCount := range map[time.Duration]int{
		sendInterval / 100: 2, sendInterval / 10: 3, 3 * sendInterval / 2: 5, 4 * sendInterval: 10, 8 * sendInterval: 18,
	} {
		sentCount, peakCount := simulateLoads(window, 8*units.MiB, loadTime, sendInterval)
		require.LessOrEqual(t, peakCount, maxPeakCount, "loadTime %v", loadTime)
		require.InEpsilon(t, simulatedSendCount, sentCount, 0.03, "loadTime %v", loadTime)
	}
}

func TestGatewayWithoutRoutesLoadsFewParts(t *testing.T) {
	_, peakCount := simulateLoads(loadWindow{}, 8*units.MiB+units.KiB, 10*time.Millisecond, time.Minute)
	require.Equal(t, 1, peakCount)
}
