package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestCapBelowTheAccessCheckIsRefusedWithoutTheCheck(t *testing.T) {
	f := newBucketFixture(t)
	f.writeSourceKeys("object")
	f.destinations = []string{"gs://absent/copy"}
	require.Zero(t, f.runCopy(harness.ExitRefused, "--max-cost", "0.0000001").SpentUSD)
	result := f.RunCommand(f.buildCopyArguments("--max-cost", "0.005")...)
	require.Equal(t, 2, result.ExitCode, "the check finds no bucket: %s", result.Stderr)
}

func TestLocalMeasurementStatesNoFullCostForAJobThatDeletes(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("object")
	require.False(t, f.runCopy(harness.ExitRefused, "--max-cost", "0.0000001").IsCostPartial)
	require.True(t, f.runCopy(harness.ExitRefused, "--max-cost", "0.0000001", "--delete").IsCostPartial)
}
