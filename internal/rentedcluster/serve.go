package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/server"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/deployment"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// memoryDirectory is a tmpfs.
	memoryDirectory = "/dev/shm"
	// dataDirectory is relative to the working directory.
	dataDirectory = "state"
	// selfDeletionLead lets the coordinator delete its own VM before its credentials expire.
	selfDeletionLead = time.Minute
)

// Serve runs on a coordinator's VM. It receives its handoff, runs jobs until none is active, saves its state,
// and deletes every VM of the cluster, its own last. pendingJoin is the input that the boot script provides.
func Serve(ctx context.Context, pendingJoin string, logger *slog.Logger) error {
	content, err := receiveHandoff(ctx, pendingJoin, os.Stdout)
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(content.AuthorityPEM)
	if err := errors.Join(err, installCredentials(content.Credentials)); err != nil {
		return err
	}
	drivers, err := providers.ConnectAll(ctx, content.Settings.Providers, authority.DeriveClusterID())
	if err != nil {
		return err
	}
	provider, region := cloud.SplitRegion(content.WorkStore.Region)
	drivers[provider] = reservingDriver{drivers[provider], content.WorkStore.Region}
	if err := coordinator.CheckWorkStoreOwner(ctx, content.WorkStore.URL, authority.DeriveClusterID()); err != nil {
		return errors.Join(err, drivers[provider].DeleteVM(context.WithoutCancel(ctx), region, content.Name))
	}
	deleteGateways := trackGateways(drivers)
	liveness := startLivenessWriter(ctx, content, logger)
	jobs, err := runCoordinator(ctx, content, authority, drivers, liveness, logger)
	liveness.reportStopping()
	closePort, portErr := serveStoppingStatus(content, authority)
	if portErr != nil {
		logger.Error("reopening the coordinator's port failed", "error", portErr)
	}
	ctx = context.WithoutCancel(ctx)
	if err == nil {
		err = saveFinalState(ctx, content, authority, jobs)
	}
	if err != nil {
		logger.Error("the coordinator failed", "error", err)
	}
	if err := deleteGateways(ctx, content.Deadline.Add(-selfDeletionLead), os.Stderr); err != nil {
		logger.Error("deleting the gateways failed", "error", err)
	}
	liveness.stopWrites()
	closePort()
	return drivers[provider].DeleteVM(ctx, region, content.Name)
}

func installCredentials(credentials []cloud.Credentials) (err error) {
	for _, exported := range credentials {
		for name, value := range exported.Variables {
			if value != "" {
				err = errors.Join(err, os.Setenv(name, value))
			}
		}
		for name, content := range exported.Files {
			path := filepath.Join(memoryDirectory, name)
			err = errors.Join(err, os.WriteFile(path, content, 0o600), os.Setenv(name, path))
		}
	}
	return err
}

// runCoordinator returns the jobs as the last term has left them.
func runCoordinator(ctx context.Context, content handoff, authority *pki.Authority, drivers map[string]cloud.Driver,
	liveness *livenessWriter, logger *slog.Logger,
) ([]*hopcopyv1.Job, error) {
	network, profileErr := profile.ParseFiles(content.ProfileFiles)
	binary, binaryErr := cloud.LoadBinary("")
	directory, pathErr := filepath.Abs(dataDirectory)
	credentials, issueErr := authority.IssueCredentials(pki.Identity{Role: pki.RoleClient, Name: content.Name})
	if err := errors.Join(profileErr, binaryErr, pathErr, issueErr, restoreState(ctx, content, directory)); err != nil {
		return nil, err
	}
	owner := &supervisor{
		jobs:   client.New([]string{fmt.Sprint("127.0.0.1:", cloud.CoordinatorPort)}, credentials, nil),
		logger: logger, heartbeats: map[string]time.Time{content.ClientID: time.Now()},
		recordPayment: func(ctx context.Context) error {
			return addPaidName(ctx, content.WorkStore.URL, content.Name)
		},
		name: content.Name, renterID: content.ClientID, hasWebhook: content.Supervision.WebhookURL != "",
	}
	pauseLead := min(maxPauseLead, time.Until(content.Deadline)/2)
	config := deployment.CoordinatorConfig{
		Addresses: []string{content.Address}, Number: 1, ListenAddress: fmt.Sprint(":", cloud.CoordinatorPort),
		DataDirectory: directory, Bootstrap: true, WorkStoreURL: content.WorkStore.URL, Authority: authority,
		Profile: network.KeepNetworkClasses(deployment.CloudNetworkClasses), Scale: 1, Lease: content.Settings.Lease,
		Rental: funding.Rental{Coordinator: funding.CoordinatorRental{
			Name: content.Name, Cost: content.PrepaidCost, PauseTime: content.Deadline.Add(-pauseLead),
			ComputeNextCost: content.Settings.computeNextCost, ExternalSpend: content.ExternalSpend, StartTime: time.Now(),
			ExternalEndedJobIDs: content.ExternalEndedJobIDs, PendingEvents: content.PendingEvents,
			WorkStoreURLs: content.Settings.ListWorkStoreURLs(), EndTime: content.TerminationTime.Add(cloud.DefaultShutdownTime),
		}},
		Supervision: content.Supervision,
		Routes:      []server.Route{{Path: statusPath, Handler: owner, Role: pki.RoleClient}},
		Logger:      logger,
	}
	config.UseClouds(drivers, binary, content.Settings.ListInterval)
	runCtx, stop := context.WithCancel(ctx)
	result := make(chan error)
	go func() {
		err := deployment.RunCoordinator(runCtx, config)
		stop()
		result <- err
	}()
	jobs := owner.waitUntilIdle(runCtx, content.Deadline.Add(-pauseLead/2))
	liveness.reportStopping()
	stop()
	if err := <-result; err != nil && !errors.Is(err, context.Canceled) {
		return nil, err
	}
	if !owner.hasLed() {
		return nil, errors.New("no term has led, so the saved state is kept")
	}
	return jobs, nil
}

// saveFinalState waits out an outage of the work store for as long as the VM is prepaid.
func saveFinalState(ctx context.Context, content handoff, authority *pki.Authority, jobs []*hopcopyv1.Job) error {
	saveCtx, cancel := context.WithTimeout(ctx, max(time.Until(content.Deadline)-maxPauseLead/2, time.Minute))
	defer cancel()
	isOutage := func(err error) bool { return errors.Is(err, store.ErrOutage) }
	return cloud.RetryWhile(saveCtx, isOutage, func() error {
		url := content.WorkStore.URL
		if err := coordinator.CheckWorkStoreOwner(saveCtx, url, authority.DeriveClusterID()); err != nil {
			return err
		}
		// The coordinator may have failed to write a job's last mark, which clients would take for a lost job.
		markErr := coordinator.WriteFinalMarks(saveCtx, url, jobs...)
		return errors.Join(markErr, saveState(saveCtx, content, dataDirectory, jobs))
	})
}
