package funding

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

// newBudget returns the position of a job without gateways whose first VM costs about a cent.
func newBudget(maxCost units.Money) *Budget {
	network := profiletest.Mesh{Names: []string{"east"}, Region: profile.Region{MaxVMs: 2, VMPrice: 4.5}}.BuildProfile()
	clock := policy.NewClock(time.Unix(1e9, 0))
	checkpoint := NewCheckpoint(ledger.New(0, 0), clock, RequestCharge{}, func(RequestCharge) {})
	projection := Projection{Spec: &hopcopyv1.JobSpec{}, Cap: maxCost, Stage: Preparing}
	return Assess(projection, NewRentalPricing(network, 0), checkpoint, fleet.New(network, clock, &policy.Timers{}, nil))
}

func rentFirstVM(b *Budget) (isRented bool) {
	b.checkpoint.SetCap(b.Cap)
	b.RentVMs(fleet.LaunchRequests{First: []string{"east"}}, b.checkpoint.clock.Now(),
		func(string, *ledger.Account) { isRented = true })
	return isRented
}

func TestNothingIsCommittedBeforeALimitRecordThatCoversItIsDurable(t *testing.T) {
	b := newBudget(units.Dollar)
	checkpoint := b.checkpoint
	require.False(t, rentFirstVM(b))
	require.True(t, checkpoint.Update(b, Summary{}))
	require.False(t, rentFirstVM(b), "the limit record is being written")

	checkpoint.ApplyResult(checkpoint.Sequence-1, nil)
	require.False(t, rentFirstVM(b), "the result is that of an earlier limit record")
	checkpoint.ApplyResult(checkpoint.Sequence, errors.New("timeout"))
	require.False(t, rentFirstVM(b), "the write has failed")
	require.False(t, checkpoint.Update(b, Summary{}), "the retry is delayed")

	checkpoint.clock.SetTime(checkpoint.clock.Now().Add(limitRecordRetryInterval))
	require.True(t, checkpoint.Update(b, Summary{}))
	checkpoint.ApplyResult(checkpoint.Sequence, nil)
	require.True(t, rentFirstVM(b))
	assert.LessOrEqual(t, b.ledger.Committed(), checkpoint.Amount)
	assert.LessOrEqual(t, checkpoint.Amount, b.Cap)
}

func TestJobThatCannotAffordItsFirstVMStopsAtOnce(t *testing.T) {
	b := newBudget(units.Dollar / 200)
	require.False(t, rentFirstVM(b))
	assert.True(t, new(Starvation).Update(b, b.checkpoint.clock, time.Time{}))
}
