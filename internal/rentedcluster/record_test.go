package rentedcluster

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

func TestLockReadsTheWorkStoresOfAnEarlierCommand(t *testing.T) {
	c := newTestCluster(t)
	earlier := *c
	earlier.WorkStores = []string{"aws:us-west-2=s3://added"}
	require.NoError(t, earlier.saveWorkStores())
	_, unlock, err := c.lockRecord(t.Context())
	require.NoError(t, err)
	unlock()
	require.Equal(t, earlier.WorkStores, c.WorkStores)
}

// An emptyDriver has no VM to delete.
type emptyDriver struct{ cloud.Driver }

func (emptyDriver) DeleteVM(context.Context, string, string) error { return nil }

func TestPaidCoordinatorIsNotChargedAgainAfterALaterOne(t *testing.T) {
	c := newTestCluster(t)
	for _, name := range []string{"coordinator-first", "coordinator-later"} {
		require.NoError(t, addPaidName(t.Context(), c.getWorkStoreURL(sourceRegion), name))
	}
	record, unlock, err := c.lockRecord(t.Context())
	require.NoError(t, err)
	defer unlock()
	endRental := func(name string) {
		record.Name, record.Region = name, sourceRegion
		record.StartTime, record.TerminationTime = time.Now(), time.Now().Add(time.Hour)
		require.NoError(t, c.deleteCoordinator(t.Context(), record, emptyDriver{}))
	}
	endRental("coordinator-first")
	require.Zero(t, record.UnpaidCost)
	endRental("coordinator-unpaid")
	require.Positive(t, record.UnpaidCost)
}

func (emptyDriver) ListVMs(context.Context, ...string) ([]cloud.VM, error) { return nil, nil }
