package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestRequiredCostCoversTheAttributesOfASourceBucket(t *testing.T) {
	t.Parallel()
	const objectCount, objectBytes, attributeBytes = 10_000_000, units.KB, 8 * units.KiB
	getRequiredCost := func(sourceURL string, isPaused bool) units.Money {
		s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil))}
		s.data, s.spec = s.addDataset(0, 0, computeCap(objectCount*objectBytes, 0.5))
		for range 100 {
			s.data.AddObject(objectCount*objectBytes/100, objectCount/100, 1)
		}
		s.spec.Source.Url = sourceURL
		s.Datasets[sourceURL] = s.data
		if !isPaused {
			return units.Money(s.runJob(refused).RequiredCostNanodollars)
		}
		s.spec.MaxCostNanodollars = new(int64(1000 * units.Dollar))
		s.startJob(time.Second)
		s.RunUntil(func() bool { return s.data.SentBytes > 0 })
		require.NoError(t, s.Machine.PauseJob(s.id))
		return units.Money(s.requireEnd(paused).RequiredCostNanodollars)
	}
	for _, isPaused := range []bool{false, true} {
		require.Greater(t, getRequiredCost("gs://data/run", isPaused)-getRequiredCost("/data/run", isPaused),
			computeCap(objectCount*attributeBytes, 0.5), "isPaused=%t", isPaused)
	}
}
