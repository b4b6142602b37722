package rentedcluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

func isRecordLocked(t *testing.T, c *Cluster) bool {
	lock := flock.New(filepath.Join(c.directory, "rental.lock"))
	defer lock.Close()
	isAcquired, err := lock.TryLock()
	require.NoError(t, err)
	return !isAcquired
}

func TestOtherCommandRunsDuringAConfirmation(t *testing.T) {
	c := newTestCluster(t)
	c.GatewayBinary = "/bin/true" // It is never started, and compresses faster than the test binary.
	if _, err := cloud.LoadBinary(c.GatewayBinary); err != nil {
		t.Skip(err)
	}
	errDeclined := errors.New("declined")
	order := buildOrder("request", ProfileChoice{}, 1)
	order.IsInteractive = true
	order.Confirm = func(*hopcopyv1.Job, quote.Request) error {
		require.False(t, isRecordLocked(t, c))
		runReadCommand(t, c)
		return errDeclined
	}
	require.ErrorIs(t, c.RunWithConnection(t.Context(), order, nil), errDeclined)
	require.False(t, isRecordLocked(t, c))
}

func TestChangeDuringAConfirmationIsDetected(t *testing.T) {
	c := newTestCluster(t)
	record, unlock, err := c.lockRecord(t.Context())
	require.NoError(t, err)
	defer func() { unlock() }()
	confirmWith := func(change func() error) (err error) {
		unlock, err = c.runUnlocked(t.Context(), record, unlock, change)
		require.True(t, isRecordLocked(t, c))
		return err
	}

	require.NoError(t, confirmWith(func() error { return nil }))
	require.ErrorIs(t, confirmWith(func() error {
		other := *record
		other.Name = "coordinator-other"
		return other.saveFile()
	}), errJobsChanged)
	require.Equal(t, "coordinator-other", record.Name)
	require.ErrorContains(t, confirmWith(func() error { return os.WriteFile(c.configPath, []byte("\n"), 0o600) }),
		"has changed during the confirmation")
}
