package rentedcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/server"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/deployment"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/rentedcluster/mirror"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// dataDirectory and binaryName, which the boot script has written, are relative to the working directory.
	dataDirectory = "state"
	binaryName    = "hopcopy.gz"
	// selfDeletionLead lets the coordinator delete its own VM before its credentials expire.
	selfDeletionLead = time.Minute
)

// Serve runs on the VM of a coordinator or a standby. It receives its launchConfig, leads when it is its turn, and
// deletes its own VM last. pendingJoin is the input that the boot script provides.
func Serve(ctx context.Context, pendingJoin string, logger *slog.Logger) error {
	content, err := receiveLaunchConfig(ctx, pendingJoin, os.Stdout)
	if err != nil {
		return err
	}
	content.RentalStartTime = cmp.Or(content.RentalStartTime, time.Now())
	h := &host{content: content, logger: logger}
	h.authority, err = pki.ParseAuthority(content.AuthorityPEM)
	compressed, readErr := os.ReadFile(binaryName)
	if err := errors.Join(err, readErr, h.credentials.installCredentials(content.Credentials)); err != nil {
		return err
	}
	h.binary = cloud.NewBinary(compressed)
	drivers, err := providers.ConnectAll(ctx, content.Settings.Providers, h.authority.DeriveClusterID())
	if err != nil {
		return err
	}
	provider, region := cloud.SplitRegion(content.WorkStore.Region)
	h.driver, h.region = drivers[provider], region
	drivers[provider] = reservingDriver{h.driver, content.WorkStore.Region, content.Settings.countCoordinatorVMs()}
	var records map[string][]byte
	if content.isStandby() {
		records, err = h.waitForPromotion(ctx)
	} else {
		err = coordinator.CheckWorkStoreOwner(ctx, content.WorkStore.URL, h.authority.DeriveClusterID())
	}
	if content.LostName != "" {
		message := fmt.Sprintf("%s was lost; an attached command has rented %s", content.LostName, content.Name)
		h.takeover = funding.Takeover{Time: time.Now(), Message: message}
	}
	if err == nil {
		err = h.leadRental(ctx, drivers, records)
	}
	logger.Info("deleting this VM", "cause", err)
	return h.driver.DeleteVM(context.WithoutCancel(ctx), region, content.Name)
}

// leadRental runs jobs until none is active, saves the state, and deletes every other VM of the cluster. If it fails
// while it has a standby, it leaves all that to the standby. records are those of a predecessor, or nil.
func (h *host) leadRental(ctx context.Context, drivers map[string]cloud.Driver, records map[string][]byte) error {
	ctx, stopPings := context.WithCancel(ctx)
	defer stopPings()
	runCtx, stop := context.WithCancel(ctx)
	defer stop()
	h.keeper = newStandbyKeeper(h)
	liveness := startLivenessWriter(ctx, h.content, h.logger)
	defer liveness.stopWrites()
	h.primary = mirror.NewPrimary(ctx, mirror.PrimaryConfig{
		Records: records, ExportMemory: h.exportMemory, Logger: h.logger, OnSuperseded: func() { liveness.cancel(); stop() },
	})
	deleteGateways := trackGateways(drivers)
	if driver := drivers[UnterminatedProvider]; driver != nil {
		guarded := &guardedDriver{Driver: driver, getAvailability: h.keeper.getAvailability}
		drivers[UnterminatedProvider] = guarded
		go guarded.deleteUnguardedVMs(runCtx, os.Stderr)
	}
	clientCredentials, err := h.issueCredentials(pki.RoleClient)
	if err != nil {
		return err
	}
	h.supervisor = newSupervisor(h, clientCredentials)
	standbyNames := make(chan string, 1)
	go func() { standbyNames <- h.keeper.run(runCtx) }()
	jobs, err := h.runCoordinator(runCtx, drivers)
	hasFailed := err != nil || runCtx.Err() != nil
	stop()
	if hasFailed && h.keeper.getAvailability() == standbyReady {
		return cmp.Or(err, h.primary.Synchronize(), ctx.Err())
	}
	liveness.reportStopping()
	closePort, portErr := serveStoppingStatus(h.content, h.authority)
	defer closePort()
	if portErr != nil {
		h.logger.Error("reopening the coordinator's port failed", "error", portErr)
	}
	h.isStopping.Store(true)
	if err := h.primary.Synchronize(); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	if err == nil {
		err = h.saveFinalState(ctx, jobs)
	}
	if err != nil {
		h.logger.Error("the coordinator failed", "error", err)
	}
	deadline := h.computeDeadline().Add(-selfDeletionLead)
	gatewayErr := deleteGateways(ctx, deadline, os.Stderr)
	if gatewayErr != nil {
		h.logger.Error("deleting the gateways failed", "error", gatewayErr)
	}
	standbyName := <-standbyNames
	if err := h.primary.ReleaseStandby(); err != nil {
		return err
	}
	if liveness.reportEnd(ctx, gatewayErr != nil); standbyName == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), selfDeletionLead/2))
	defer cancel()
	return h.deleteOtherVMs(ctx, standbyName)
}

// runCoordinator returns the jobs as the last term has left them.
func (h *host) runCoordinator(ctx context.Context, drivers map[string]cloud.Driver) ([]*hopcopyv1.Job, error) {
	content := h.content
	network, profileErr := profile.ParseFiles(content.ProfileFiles)
	directory, err := filepath.Abs(dataDirectory)
	if err == nil && !content.isStandby() {
		err = restoreState(ctx, content, directory)
	}
	if err := errors.Join(profileErr, err); err != nil {
		return nil, err
	}
	config := deployment.CoordinatorConfig{
		Addresses: []string{content.Address}, Number: 1, ListenAddress: fmt.Sprint(":", cloud.CoordinatorPort),
		DataDirectory: directory, Bootstrap: true, WorkStoreURL: content.WorkStore.URL, Authority: h.authority,
		Profile: network.KeepNetworkClasses(deployment.CloudNetworkClasses), Scale: 1, Lease: content.Settings.Lease,
		Host: h, Rental: funding.Rental{Coordinator: h.GetRental()}, Supervision: content.Supervision,
		Routes: []server.Route{{Path: statusPath, Handler: h.supervisor, Role: pki.RoleClient}},
		Logger: h.logger,
	}
	config.UseClouds(drivers, h.binary, content.Settings.ListInterval)
	runCtx, stop := context.WithCancel(ctx)
	result := make(chan error)
	go func() {
		err := deployment.RunCoordinator(runCtx, config)
		stop()
		result <- err
	}()
	jobs := h.supervisor.waitUntilIdle(runCtx)
	stop()
	if err := <-result; err != nil && !errors.Is(err, context.Canceled) {
		return nil, err
	}
	if !h.supervisor.hasLed() {
		return nil, errors.New("no term has led, so the saved state is kept")
	}
	return jobs, nil
}

// saveFinalState waits out an outage of the work store for as long as the VM is prepaid.
func (h *host) saveFinalState(ctx context.Context, jobs []*hopcopyv1.Job) error {
	saveCtx, cancel := context.WithTimeout(ctx, max(time.Until(h.computeDeadline())-maxPauseLead/2, time.Minute))
	defer cancel()
	isOutage := func(err error) bool { return errors.Is(err, store.ErrOutage) }
	return cloud.RetryWhile(saveCtx, isOutage, func() error {
		url := h.content.WorkStore.URL
		if err := coordinator.CheckWorkStoreOwner(saveCtx, url, h.authority.DeriveClusterID()); err != nil {
			return err
		}
		// The coordinator may have failed to write a job's last limit record, which clients would take for a lost job.
		markErr := coordinator.WriteFinalLimitRecords(saveCtx, url, jobs...)
		return errors.Join(markErr, saveState(saveCtx, h.content, dataDirectory, jobs))
	})
}
