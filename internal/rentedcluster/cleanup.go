package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
)

// cleanupLockTimeout exceeds the time for which a command that only finds the coordinator holds the lock.
const cleanupLockTimeout = 5 * time.Second

// DeleteResources deletes the cluster's VMs, disks, addresses and network resources.
// Unless isForced, it refuses while a job may be active, because that job would forfeit all that it has prepaid.
// A provider that fails does not prevent the deletions at the others, but keeps the work buckets. So does a nil deletion.
func (c *Cluster) DeleteResources(ctx context.Context, isForced bool, deletion *BucketDeletion) error {
	deletesWorkBuckets := deletion != nil
	if isForced {
		c.recordRentalStops(ctx)
	}
	record, unlock, err := c.lockRecordForCleanup(ctx, isForced)
	if err != nil {
		return err
	}
	defer unlock()
	defer c.releaseCleanupMarkers(ctx, record)
	var markerErr error // It does not prevent the deletion of the VMs.
	if deletesWorkBuckets {
		markerErr = c.writeCleanupMarkers(ctx, record, isForced)
	}
	var otherProviders []string
	if isForced {
		finder := &coordinatorFinder{Cluster: c, record: record, drivers: map[string]cloud.Driver{}}
		if err := finder.checkRentalsListed(ctx); err != nil {
			return err // That coordinator would replace each deleted gateway.
		}
		otherProviders = finder.listUnconfiguredProviders(ctx)
	} else if err := c.waitForNoCoordinator(ctx, record); err != nil {
		return err
	}
	drivers, connectErr := c.connectUsedProviders(ctx, record, otherProviders...)
	// A VM whose creation is pending is not listed yet, so the coordinator is deleted by name.
	if provider, _ := cloud.SplitRegion(record.Region); drivers[provider] != nil && record.Name != "" {
		fmt.Fprintf(c.Log, "Deleting VM %q in %s.\n", record.Name, record.Region)
		err = c.deleteCoordinator(ctx, record, drivers[provider])
	} else if record.Name != "" {
		err = fmt.Errorf("VM %s may still run in %s, but %s is not among the usable providers",
			record.Name, record.Region, provider)
	}
	if err := errors.Join(connectErr, err, cloud.DeleteCluster(ctx, drivers, c.Log)); err != nil || !deletesWorkBuckets {
		return err
	}
	if markerErr != nil {
		return fmt.Errorf("the work buckets are kept: %w", markerErr)
	}
	return c.deleteWorkBuckets(ctx, record, deletion)
}

// lockRecordForCleanup is lockRecord, except that it reports a long wait. If isForced, it then first deletes the VMs, as
// a cleanup on another machine would, because the lock's holder may be waiting for one of them.
func (c *Cluster) lockRecordForCleanup(ctx context.Context, isForced bool) (*rentalRecord, func(), error) {
	lockCtx, cancel := context.WithTimeout(ctx, cleanupLockTimeout)
	defer cancel()
	record, unlock, err := c.lockRecord(lockCtx)
	if !errors.Is(err, context.DeadlineExceeded) {
		return record, unlock, err
	}
	if isForced && !c.isLaunchPending() { // The launch of a deleted VM holds the lock until its timeout.
		// The deletions under the lock repeat these, and report their errors.
		drivers, _ := c.connectProviders(ctx)
		_ = cloud.DeleteCoordinators(ctx, drivers, c.Log)
		_ = cloud.DeleteVMs(ctx, drivers, cloud.IsGateway, c.Log)
	}
	fmt.Fprintln(c.Log, "Waiting for another hopcopy command of this machine; interrupt it to continue at once.")
	return c.lockRecord(ctx)
}

// waitForNoCoordinator lets an idle coordinator save its state and delete itself. It fails if one stays in use.
func (c *Cluster) waitForNoCoordinator(ctx context.Context, record *rentalRecord) error {
	deadline := time.Now().Add(clientTimeout + heartbeatInterval) // A client that has died is forgotten by then.
	return cloud.PollUntil(ctx, func() (bool, error) {
		switch status, _, err := c.findCoordinator(ctx, record, statusPath, responseTimeout); {
		case err != nil:
			return false, fmt.Errorf("a job may be running, so cleanup needs --force: %w", err)
		case status == nil:
			return true, nil
		case status.HasActiveJob:
			return false, errors.New("a job is running; pause or cancel it first, or use --force")
		case time.Now().After(deadline):
			return false, errors.New("another command is using the coordinator; end it first, or use --force")
		default:
			return false, nil
		}
	})
}

// releaseProviders deletes the cluster's resources at the named providers, which no later command will visit.
func (c *Cluster) releaseProviders(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	record, unlock, err := c.lockRecord(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := os.Stat(record.path); errors.Is(err, fs.ErrNotExist) {
		return nil // Nothing was ever rented.
	}
	if status, _, err := c.findCoordinator(ctx, record, statusPath, responseTimeout); err != nil {
		return err
	} else if status != nil {
		return errors.New("a running coordinator may rent VMs there; wait for its jobs or pause them first")
	}
	drivers, err := providers.ConnectAll(ctx, names, c.authority.DeriveClusterID())
	return errors.Join(err, cloud.DeleteCluster(ctx, drivers, c.Log))
}

// deleteWorkBuckets deletes hopcopy's files in the buckets that it has created, and then each bucket if it is empty.
// The caller has held the lock of record and its cleanup markers since before it found no coordinator.
func (c *Cluster) deleteWorkBuckets(ctx context.Context, record *rentalRecord, deletion *BucketDeletion) error {
	if err := c.checkSoleConfiguration(); err != nil {
		return fmt.Errorf("the work buckets are kept, because %w", err)
	}
	jobs, err := c.ReadSavedJobs(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(jobs, IsUnfinished); index >= 0 {
		return fmt.Errorf("the work buckets are kept, because job %s is unfinished; finish or cancel it first",
			jobs[index].GetId())
	}
	if err := c.preserveHistory(ctx, deletion); err != nil {
		return fmt.Errorf("the work buckets are kept: %w", err)
	}
	if err := c.recordForgottenJobs(ctx, record, jobs); err != nil {
		return err
	}
	for _, work := range c.listWorkStores() { // One that is kept must not lose a rotation with the others.
		if err := c.shareTokenSalt(ctx, work.URL, true); err != nil {
			return err
		}
	}
	for _, work := range c.listWorkStores() {
		if err := c.deleteWorkBucket(ctx, work); err != nil {
			return fmt.Errorf("delete %s: %w", work.URL, err)
		}
	}
	return nil
}

// recordForgottenJobs lets later jobs replace the owner records of jobs, whose work stores will no longer show that
// they have ended.
func (c *Cluster) recordForgottenJobs(ctx context.Context, record *rentalRecord, jobs SavedJobs) error {
	if err := c.endLostCleanups(ctx, jobs, nil, ""); err != nil {
		return err
	}
	ids := record.ForgottenJobIDs
	for _, id := range jobs.listEndedJobIDs("") {
		if jobs.findJob(id).GetState() != hopcopyv1.JobState_JOB_STATE_DONE && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	record.ForgottenJobIDs = ids[max(len(ids)-maxForgottenJobCount, 0):]
	return record.saveFile()
}

func (c *Cluster) deleteWorkBucket(ctx context.Context, work WorkStore) error {
	bucket, err := c.describeOwnBucket(ctx, work.Region)
	if err != nil {
		return err
	}
	if work.URL != bucket.url {
		fmt.Fprintf(c.Log, "Keeping %s, which hopcopy did not create.\n", work.URL)
		return nil
	}
	if err := useStore(ctx, work.URL, func(opened store.Store) error {
		if err := deleteAllMetadata(ctx, opened); err != nil {
			return err
		}
		return opened.DeleteMetadata(ctx, cleanupMarkerDirectory)
	}); err != nil {
		return err
	}
	if err := bucket.DeleteBucket(ctx, bucket.region, bucket.name); err != nil {
		return err
	}
	c.WorkStores = slices.DeleteFunc(c.WorkStores, func(entry string) bool { return entry == work.String() })
	return errors.Join(c.saveWorkStores(), c.unregisterRegion(ctx, work.Region))
}

// deleteAllMetadata deletes the files outside the known directories only if work has no object, because they may be
// the receipts of a job that had it as a destination. It keeps the cleanup markers.
func deleteAllMetadata(ctx context.Context, work store.Store) (err error) {
	for _, directory := range append(coordinator.ListWorkDirectories(), path.Dir(stateName)) {
		err = errors.Join(err, work.DeleteMetadata(ctx, directory))
	}
	for _, listErr := range work.List(ctx, store.KeyRange{}) {
		return errors.Join(err, listErr)
	}
	for name, listErr := range work.ListMetadata(ctx, "") {
		if listErr != nil {
			return errors.Join(err, listErr)
		}
		if path.Dir(name) != cleanupMarkerDirectory {
			err = errors.Join(err, work.DeleteMetadata(ctx, name))
		}
	}
	return err
}

// deleteGateways deletes the gateways that a deleted coordinator has left. On Akamai, nothing else ends their billing.
// After a failure, record makes the next command repeat it.
func (c *Cluster) deleteGateways(ctx context.Context, record *rentalRecord) {
	drivers, err := c.connectUsedProviders(ctx, record)
	err = errors.Join(err, cloud.DeleteVMs(ctx, drivers, cloud.IsGateway, c.Log))
	record.MayHaveGateways = err != nil
	c.warnOfRemainingVMs(errors.Join(err, record.saveFile()))
}

func (c *Cluster) warnOfRemainingVMs(err error) {
	if err != nil {
		fmt.Fprintf(c.Log, "Warning: VMs may remain; run the same command again, or 'hopcopy cleanup': %q\n", err)
	}
}
