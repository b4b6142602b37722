package rentedcluster

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

// UnterminatedProvider has no termination times, so only a process can end the billing of its VMs.
const UnterminatedProvider = "akamai"

const guardPollInterval = time.Second

var errNoStandby = errors.New("its VMs have no termination time, and the coordinator has no standby to delete them")

// A guardedDriver rents VMs only while the coordinator has a standby, and keeps them only while it is about to get one.
type guardedDriver struct {
	cloud.Driver
	getAvailability func() standbyAvailability
	// hasNoVM is set from a deletion of all VMs until the next creation has returned.
	hasNoVM atomic.Bool
}

func (d *guardedDriver) CreateVM(ctx context.Context, request cloud.Request) (cloud.VM, error) {
	concurrent.PollUntil(ctx, keeperPollInterval, func() bool { return d.getAvailability() != standbyPending })
	if d.getAvailability() != standbyReady {
		return cloud.VM{}, &provision.RefusalError{Kind: provision.RefusalRequest, Cause: errNoStandby}
	}
	defer d.hasNoVM.Store(false)
	return d.Driver.CreateVM(ctx, request)
}

// deleteUnguardedVMs runs until ctx ends.
func (d *guardedDriver) deleteUnguardedVMs(ctx context.Context, log io.Writer) {
	drivers := map[string]cloud.Driver{UnterminatedProvider: d.Driver}
	for concurrent.Sleep(ctx, guardPollInterval) == nil {
		if d.getAvailability() == standbyUnavailable && !d.hasNoVM.Swap(true) &&
			cloud.DeleteVMs(ctx, drivers, cloud.IsGateway, log) != nil {
			d.hasNoVM.Store(false)
		}
	}
}
