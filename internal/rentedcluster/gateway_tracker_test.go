package rentedcluster

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

var errOutage = errors.New("status 503")

// An outageDriver fails every listing, and its first failureCount deletions. It refuses VMs in the region "full".
type outageDriver struct {
	cloud.Driver
	failureCount int
	deletedNames []string
}

func (*outageDriver) CreateVM(_ context.Context, request cloud.Request) (cloud.VM, error) {
	if request.Region == "full" {
		return cloud.VM{}, provision.ErrNoCapacity
	}
	return cloud.VM{}, nil
}

func (*outageDriver) ListVMs(context.Context, ...string) ([]cloud.VM, error) { return nil, errOutage }

func (d *outageDriver) DeleteVM(_ context.Context, _, name string) error {
	if d.failureCount--; d.failureCount >= 0 {
		return errOutage
	}
	d.deletedNames = append(d.deletedNames, name)
	return nil
}

func TestShutdownDeletesItsGatewaysAfterAnOutageAndIgnoresUnusedProviders(t *testing.T) {
	used := &outageDriver{failureCount: 3}
	drivers := map[string]cloud.Driver{"used": used, "unused": &outageDriver{failureCount: 1 << 30}}
	deleteGateways := trackGateways(drivers)
	for name, region := range map[string]string{"gw-1": "east", "gw-2": "full"} {
		_, _ = drivers["used"].CreateVM(t.Context(), cloud.Request{Name: name, Region: region})
	}
	require.ErrorIs(t, deleteGateways(t.Context(), time.Now().Add(time.Hour), io.Discard), errOutage)
	require.Equal(t, []string{"gw-1"}, used.deletedNames)
}
