package passes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/status"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// newVerifiedPass returns the finisher of a sealed pass whose two destinations have receipts for its three objects.
func newVerifiedPass() (*Pass, *Finisher) {
	spec := &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: "/first"}, {Url: "/second"}}}
	record := &wire.JobRecord{Job: &hopcopyv1.Job{Spec: spec}}
	progress := &wire.ProgressRecord{}
	clock := policy.NewClock(time.Unix(1, 0))
	p := New(record, progress, dispatch.New(record, progress, nil, clock, nil), func() {})
	p.Restart(clock.Now())
	p.SealListing(&wire.TaskResult{}, 0)
	progress.Pass.Listed.Objects = 3
	for _, totals := range progress.Pass.Destinations {
		totals.Verified.Objects = 3
	}
	return p, NewFinisher(p, nil, clock, &policy.Timers{})
}

func TestMissingReceiptRequiresAnotherPass(t *testing.T) {
	p, _ := newVerifiedPass()
	p.CheckReceipts()
	require.False(t, p.NeedsRepeat())
	p.progress.Pass.Destinations[1].Verified.Objects--
	p.CheckReceipts()
	require.True(t, p.NeedsRepeat())
	require.Equal(t, `"/second" has receipts for 2 of 3 objects`, p.record.StateLoss)
}

func TestRestoredCountsReplaceThoseOfAnInterruptedListing(t *testing.T) {
	p, _ := newVerifiedPass()
	previous := p.progress.Pass
	p.Restart(time.Unix(2, 0))
	p.progress.PreviousPass = previous
	p.RestoreCounts(&hopcopyv1.Job{
		Spec: p.getSpec(), ObjectsTotal: 4, Destinations: []*hopcopyv1.DestinationProgress{{ObjectsVerified: 4}},
	})
	require.EqualValues(t, 4, status.GetReportedPass(p.record, p.progress).Destinations[0].Verified.Objects)
}

func TestLastSentinelsNeedAllChecksAndAFreshListing(t *testing.T) {
	p, f := newVerifiedPass()
	requireLimit := func(expected segments.SentinelLimit) {
		t.Helper()
		limit, _ := f.SelectSentinels()
		require.Equal(t, expected, limit)
	}
	f.ApplyFinishedTask(&wire.FinishTask{CheckOnly: true})
	requireLimit(segments.SubtreeSentinels)
	f.ApplyFinishedTask(&wire.FinishTask{CheckOnly: true, DestinationIndex: 1})
	requireLimit(segments.AllSentinels)

	f.ApplyFinishedTask(&wire.FinishTask{Complete: true})
	require.True(t, f.ReopenFinished())
	requireLimit(segments.SubtreeSentinels)

	p.MarkStale()
	requireLimit(segments.NoSentinels)
}

func TestFailedPassDoesNotCheckADestinationThatHasItsMarker(t *testing.T) {
	_, f := newVerifiedPass()
	f.ApplyFinishedTask(&wire.FinishTask{Complete: true})
	require.True(t, f.ReopenFinished())
	f.ApplyFinishedTask(&wire.FinishTask{DestinationIndex: 1, CheckOnly: true, HasFailures: true})
	mayEnd, isChecked := f.CheckFailedPass()
	require.True(t, mayEnd)
	require.True(t, isChecked)
}
