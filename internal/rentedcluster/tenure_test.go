package rentedcluster

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

func TestCoordinatorsSucceedEachOtherWithoutAPause(t *testing.T) {
	const bootTime = 2 * time.Minute
	// A first standby with the whole lifetime stands for the replacement of one that was lost at once.
	for _, test := range []struct{ first, firstStandby, later time.Duration }{
		{minLifetime, chooseFirstStandbyLifetime(minLifetime), minLaterLifetime},
		{maxLifetime, chooseFirstStandbyLifetime(maxLifetime), maxLifetime},
		{maxLifetime, chooseFirstStandbyLifetime(maxLifetime), minLaterLifetime},
		{maxLifetime, maxLifetime, maxLifetime},
	} {
		synctest.Test(t, func(t *testing.T) {
			own, standby := startTenure(test.first), startTenure(test.firstStandby)
			var vmCount int
			duration := 10 * maxLifetime
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Second) {
				step := chooseStandbyStep(time.Now(), own, standby, test.later)
				require.True(t, time.Now().Before(own.computePauseTime()), "%+v", test)
				require.True(t, time.Now().Before(standby.computePauseTime()), "%+v", test)
				if step == handOverToStandby {
					own = standby
				}
				if step != keepStandby {
					vmCount++
					standby = startTenure(test.later)
					time.Sleep(bootTime)
				}
			}
			require.LessOrEqual(t, vmCount, 2+int(2*duration/(test.later-maxHandoverLead)), "%+v", test)
		})
	}
}

func TestStandbyThatEndsWithTheCredentialsIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, standby := startTenure(time.Hour), startTenure(time.Hour)
		for ; time.Now().Before(own.TerminationTime); time.Sleep(time.Minute) {
			require.Equal(t, keepStandby, chooseStandbyStep(time.Now(), own, standby, time.Until(own.TerminationTime)))
		}
	})
}

func TestCreditPaysOnlyWithinItsMonth(t *testing.T) {
	januaryEnd := time.Date(2027, time.January, 31, 23, 0, 0, 0, time.UTC)
	var credit rentalCredit
	credit.addAmount(units.Dollar, januaryEnd)
	require.Equal(t, units.Dollar, credit.getAmount(januaryEnd.Add(30*time.Minute)))
	require.Zero(t, credit.getAmount(januaryEnd.Add(58*time.Minute)), "the shutdown may be billed in February")
	require.InDelta(t, time.Hour, computeAffordableLifetime(computeRentalCost(time.Hour)), float64(time.Millisecond))
}

func TestOnlyLaterCredentialsOfTheSameAccountReplaceThoseThatExpire(t *testing.T) {
	const variable = "HOPCOPY_TEST_TOKEN"
	t.Setenv(variable, "")
	var holder credentialHolder
	now := time.Now()
	for _, offer := range []struct {
		token, account string
		validity       time.Duration
		expectedToken  string
	}{
		{"first", "own", time.Hour, "first"}, {"earlier", "own", time.Minute, "first"},
		{"foreign", "other", 2 * time.Hour, "first"}, {"renewed", "own", 2 * time.Hour, "renewed"},
	} {
		require.NoError(t, holder.installCredentials(credentialSet{"aws": cloud.Credentials{
			Variables: map[string]string{variable: offer.token}, Account: offer.account, Expiry: now.Add(offer.validity),
		}}))
		require.Equal(t, offer.expectedToken, os.Getenv(variable))
	}
	require.Equal(t, now.Add(2*time.Hour-maxExpiryLead), holder.limitPauseTime(now.Add(maxLifetime)))
}
