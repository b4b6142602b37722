package simulation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/ideal"
	"github.com/hopcopy/hopcopy/test/simulation"
)

func TestScenarioRunIsDeterministicAndAccountsForItsTime(t *testing.T) {
	events, err := ideal.GenerateScenario(profile.Builtin(), ideal.Options{Seed: 1, SizeGB: 2000})
	require.NoError(t, err)
	events.Horizon = 1200
	runScenario := func() (simulation.Invoice, string) {
		var timeline strings.Builder
		options := simulation.RunOptions{Timeline: &timeline, TimelineInterval: 10 * time.Second}
		result, err := simulation.RunScenario(events, profile.Builtin(), options)
		require.NoError(t, err)
		times := result.Times
		total := times.Transfer + times.Boot + times.Listing + times.Stalls + times.Faults + times.Tail + times.Check
		require.InEpsilon(t, result.Elapsed.Seconds(), total, 1e-6)
		return result.Invoice, timeline.String()
	}
	firstInvoice, firstTimeline := runScenario()
	secondInvoice, secondTimeline := runScenario()
	require.Equal(t, firstTimeline, secondTimeline)
	require.Equal(t, firstInvoice, secondInvoice)
}

func TestHashingInPlaceUsesTheFleetAndIsFasterThanCopying(t *testing.T) {
	events, err := ideal.GenerateScenario(profile.Builtin(), ideal.Options{Seed: 1, SizeGB: 4000, HasLooseCap: true})
	require.NoError(t, err)
	copied, err := simulation.RunScenario(events, profile.Builtin(), simulation.RunOptions{})
	require.NoError(t, err)
	for _, placement := range []simulation.Placement{simulation.Unrecorded, simulation.Unchecked} {
		hashed, err := simulation.RunScenario(events, profile.Builtin(), simulation.RunOptions{Placement: placement})
		require.NoError(t, err)
		require.Equal(t, "done", hashed.Job.State.Name())
		require.Zero(t, hashed.SentBytes)
		require.Less(t, hashed.Elapsed, copied.Elapsed, placement)
	}
}
