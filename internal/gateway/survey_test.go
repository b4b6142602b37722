package gateway

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/gateway/destination"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

func (j *testJob) publishEmptyDestinations(mask uint32) {
	j.epoch++
	j.updateState(func() {
		for region, member := range j.live {
			member.directive.Topology = j.buildTopology(region)
			member.directive.Topology.EmptyDestinationMask = mask
		}
	})
}

func TestListingDoesNotWaitForTheInventoryOfEmptyDestinations(t *testing.T) {
	t.Parallel()
	j := createJob(t)
	j.dial = func(ctx context.Context, nodeID, address string) (net.Conn, error) {
		if strings.HasPrefix(nodeID, "gateway-") {
			return nil, errors.New("peers are unreachable")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	j.startGateways()
	j.writeSource("small", 10)
	taskID := j.startListing()
	j.publishEmptyDestinations(0b11)
	require.EqualValues(t, 0b11, j.awaitSegments(taskID)[0].GetDemands()[0].GetDestinationMask())
}

func TestDestinationWithAnObjectOrAReceiptIsNotEmpty(t *testing.T) {
	j := startJob(t)
	directory := j.destinationDirectories[0]
	opened, err := backend.Open(t.Context(), directory, store.Options{})
	require.NoError(t, err)
	defer opened.Close()
	target := destination.New(destination.Config{JobID: j.id, GetStore: func() (store.Store, error) { return opened, nil }})
	defer target.Close()
	requireSurvey := func(salt uint64, expectedObjectCount int, expectsEmpty bool) {
		sample, isEmpty := target.SurveyInventory(t.Context(), salt)
		require.Equal(t, salt, sample.GetSalt())
		require.Len(t, sample.GetObjects(), expectedObjectCount)
		require.Equal(t, expectsEmpty, isEmpty)
	}
	requireSurvey(1, 0, true) // The root is missing.

	j.writeSource("small", 10)
	j.transferSegments(j.listSegments(), false)
	requireSurvey(2, 1, false)
	require.NoError(t, os.Remove(filepath.Join(directory, "small")))
	requireSurvey(3, 0, false) // The receipt remains.
}
