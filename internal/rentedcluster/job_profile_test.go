package rentedcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

var (
	variableChoice = ProfileChoice{HasPrices: true}
	pricesChoice   = ProfileChoice{HasPricesFlag: true, HasPrices: true}
	profileChoice  = ProfileChoice{HasProfileFlag: true}
	fullChoice     = ProfileChoice{HasProfileFlag: true, HasPricesFlag: true, HasPrices: true}
)

// buildOrder returns a command for the job of buildTestLimitRecord, whose profile has price on all links.
func buildOrder(requestID string, choice ProfileChoice, price units.USDPerGB) Order {
	network := profiletest.Mesh{
		Names:  []string{sourceRegion, destinationRegion},
		Region: profile.Region{MaxVMs: 1, VMEgress: 1, VMIngress: 1, VMPrice: 1},
		Link:   profile.Link{RatePerVM: 1, Price: price},
	}.BuildProfile()
	return Order{
		Action:        ActionSubmit,
		Spec:          buildTestLimitRecord(0).Job.Spec,
		RequestID:     requestID,
		ProfileChoice: choice,
		Profile:       network,
	}
}

// applyOrder resolves and saves the profile of order, and returns its price.
func applyOrder(t *testing.T, c *Cluster, order Order, unfinished *hopcopyv1.Job) (units.USDPerGB, error) {
	resolved, err := c.resolveProfile(t.Context(), order, unfinished)
	if err != nil {
		return 0, err
	}
	return resolved.Links[0].Price, c.saveProfile(t.Context(), order, unfinished, resolved)
}

func TestCommandReplacesTheProfileOfAJobOnlyAsAWhole(t *testing.T) {
	const oldPrice, newPrice, refusedPrice units.USDPerGB = 1, 2, 0
	for name, test := range map[string]struct {
		first, second ProfileChoice
		expectedPrice units.USDPerGB
	}{
		"defaults after defaults":  {ProfileChoice{}, ProfileChoice{}, newPrice},
		"defaults after variable":  {variableChoice, ProfileChoice{}, oldPrice},
		"variable after variable":  {variableChoice, variableChoice, newPrice},
		"variable after --prices":  {pricesChoice, variableChoice, oldPrice},
		"variable after --profile": {profileChoice, variableChoice, oldPrice},
		"--prices after --prices":  {pricesChoice, pricesChoice, newPrice},
		"--prices after --profile": {profileChoice, pricesChoice, refusedPrice},
		"--profile after variable": {variableChoice, profileChoice, refusedPrice},
		"both after --profile":     {profileChoice, fullChoice, newPrice},
	} {
		c := newTestCluster(t)
		_, err := applyOrder(t, c, buildOrder("first", test.first, oldPrice), nil)
		require.NoError(t, err, name)
		price, err := applyOrder(t, c, buildOrder("second", test.second, newPrice), buildTestLimitRecord(0).Job)
		require.Equal(t, test.expectedPrice, price, name)
		require.Equal(t, test.expectedPrice == refusedPrice, err != nil, "%s: %v", name, err)
	}
}

func TestOnlyAnAcceptedCommandReplacesTheProfileOfAJob(t *testing.T) {
	c := newTestCluster(t)
	limitRecord := buildTestLimitRecord(hopcopyv1.JobState_JOB_STATE_PAUSED)
	requirePrice := func(expected units.USDPerGB, order Order, unfinished *hopcopyv1.Job) {
		t.Helper()
		price, err := applyOrder(t, c, order, unfinished)
		require.NoError(t, err)
		require.Equal(t, expected, price)
	}
	defaultOrder := buildOrder("default", ProfileChoice{}, 9)
	requirePrice(1, buildOrder("first", pricesChoice, 1), nil)
	writeNextLimitRecord(t, c, limitRecord)
	requirePrice(2, buildOrder("accepted", pricesChoice, 2), limitRecord.Job)
	requirePrice(3, buildOrder("rejected", pricesChoice, 3), limitRecord.Job)
	requirePrice(1, defaultOrder, limitRecord.Job)

	// The second limit record no longer lists the accepted command.
	for _, limitRecord.RequestIds = range [][]string{{"first", "accepted"}, {"default"}} {
		writeNextLimitRecord(t, c, limitRecord)
		requirePrice(2, defaultOrder, limitRecord.Job)
	}
	requirePrice(9, defaultOrder, nil)
	requirePrice(9, defaultOrder, limitRecord.Job)
}
