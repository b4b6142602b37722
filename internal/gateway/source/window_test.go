package source

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/units"
)

func TestWindowGrowsWithDeliveredParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		for _, expectedCount := range []int{initialWindowPartCount, initialWindowPartCount + initialWindowPartCount/windowGrowthDivisor} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			var releases []func()
			for release, err := w.reserveChunk(ctx, units.GiB); err == nil; release, err = w.reserveChunk(ctx, units.GiB) {
				releases = append(releases, release)
			}
			cancel()
			require.Len(t, releases, expectedCount)
			for _, release := range releases {
				release()
			}
		}
	})
}
