package rentedcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

const (
	recordVersion        = 1
	maxEndedNameCount    = 16
	maxForgottenJobCount = 1024
	// coordinatorPrice is above the list price of each of coordinatorTypes, with its disk, its address and its requests
	// to the providers. setupCost covers the client's sample of the source, and saving and restoring the state.
	coordinatorPrice units.USDPerHour = 0.18
	setupCost                         = units.Dollar / 100
)

var coordinatorTypes = map[string]string{"aws": "m6i.large", "gcp": "e2-standard-2", "azure": "Standard_D2s_v5"}

func computeRentalCost(lifetime time.Duration) units.Money {
	return coordinatorPrice.ComputeCost(lifetime+cloud.DefaultShutdownTime) + setupCost
}

// computeAffordableLifetime is the inverse of computeRentalCost.
func computeAffordableLifetime(cost units.Money) time.Duration {
	return units.ConvertSeconds((cost-setupCost).USD()/float64(coordinatorPrice)*3600) - cloud.DefaultShutdownTime
}

// A rentalRecord is written before a coordinator is rented, so that the next command finds it whenever this one dies.
type rentalRecord struct {
	Version int `json:"version"`
	// Name is that of the rental, or empty if no coordinator may exist. Address is that of the VM that leads it, or
	// empty until the first has received its launchConfig.
	Name            string    `json:"name"`
	Region          string    `json:"region"`
	Address         string    `json:"address"`
	StartTime       time.Time `json:"start_time"`
	TerminationTime time.Time `json:"termination_time"`
	// MonthlyBudget is the one that the coordinator enforces.
	MonthlyBudget units.Money `json:"monthly_budget_nanodollars,omitempty"`
	// ProfileDigest is that of the coordinator's jobProfile.
	ProfileDigest string `json:"profile_digest,omitempty"`
	// UnpaidCost is that of earlier coordinators for which no job has paid.
	UnpaidCost units.Money `json:"unpaid_nanodollars"`
	// IsAdopted means that another machine has rented the coordinator, and accounts for its cost.
	IsAdopted bool `json:"is_adopted,omitempty"`
	// EndedNames are the last coordinators that this machine has deleted. A provider may still list or create them.
	EndedNames []string `json:"ended_names,omitempty"`
	// MayHaveGateways is set from the end of a rental until all providers have confirmed that no gateway is left.
	MayHaveGateways bool `json:"may_have_gateways,omitempty"`
	// ForgottenJobIDs are the last ended jobs of deleted work buckets that may have left an owner record.
	ForgottenJobIDs []string `json:"forgotten_job_ids,omitempty"`
	// CleanupID names the cleanup markers that this machine may have in the work buckets.
	CleanupID string `json:"cleanup_id,omitempty"`
	// ReportedEventIDs are the events in the work stores, and about lost jobs, that this machine has queued.
	ReportedEventIDs []string `json:"reported_event_ids,omitempty"`
	// PendingEvents are the request bodies that the webhook has yet to accept from this machine, in order.
	PendingEvents []json.RawMessage `json:"pending_events,omitempty"`

	path string
	// isRentedByCommand is set if the holder of this value has rented the coordinator.
	isRentedByCommand bool
}

// lockRecord excludes the other commands of this machine, and reads the work stores that they have added or deleted.
func (c *Cluster) lockRecord(ctx context.Context) (_ *rentalRecord, unlock func(), _ error) {
	record := &rentalRecord{Version: recordVersion, path: c.getRecordPath()}
	lock := flock.New(filepath.Join(c.directory, "rental.lock"))
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return nil, nil, err
	}
	content, err := os.ReadFile(record.path)
	if err == nil {
		err = json.Unmarshal(content, record)
	}
	if err == nil && record.Version != recordVersion {
		err = fmt.Errorf("the version is %d, expected %d", record.Version, recordVersion)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", record.path, err), lock.Close())
	}
	if err := c.reloadWorkStores(); err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return record, func() { lock.Close() }, nil
}

func (c *Cluster) getRecordPath() string { return filepath.Join(c.directory, "rental.json") }

// isLaunchPending reports whether the record, read without its lock, names a coordinator that has no address yet.
func (c *Cluster) isLaunchPending() bool {
	var record rentalRecord
	content, err := os.ReadFile(c.getRecordPath())
	return err == nil && json.Unmarshal(content, &record) == nil && record.Name != "" && record.Address == ""
}

// runUnlocked calls run without the lock of record, and returns the function that replaces unlock. If another command
// has changed the record meanwhile, it updates record and returns errJobsChanged. After any other error, the caller
// must not save record.
func (c *Cluster) runUnlocked(ctx context.Context, record *rentalRecord, unlock func(), run func() error,
) (func(), error) {
	configuration, _ := os.ReadFile(c.configPath) // Only a difference matters.
	unlock()
	if err := run(); err != nil {
		return func() {}, err
	}
	current, unlock, err := c.lockRecord(ctx)
	if err != nil {
		return func() {}, err
	}
	if content, _ := os.ReadFile(c.configPath); !bytes.Equal(content, configuration) {
		return unlock, fmt.Errorf("%s has changed during the confirmation; run the same command again", c.configPath)
	}
	previousJSON, previousErr := json.Marshal(record)
	currentJSON, currentErr := json.Marshal(current)
	if err := cmp.Or(previousErr, currentErr); err != nil || bytes.Equal(previousJSON, currentJSON) {
		return unlock, err
	}
	*record = *current
	return unlock, errJobsChanged
}

func (r *rentalRecord) saveFile() error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(r.path, content, 0o600)
}

// endRental records that the coordinator's VM is gone. A job that has paid for it has paid UnpaidCost too.
func (r *rentalRecord) endRental(isPaid bool) error {
	switch {
	case r.Name == "" || r.IsAdopted:
	case isPaid:
		r.UnpaidCost = 0
	default:
		r.UnpaidCost += computeRentalCost(min(time.Since(r.StartTime), r.TerminationTime.Sub(r.StartTime)))
	}
	if r.Name != "" {
		r.EndedNames = append(r.EndedNames[max(len(r.EndedNames)+1-maxEndedNameCount, 0):], r.Name)
	}
	*r = rentalRecord{
		Version: recordVersion, UnpaidCost: r.UnpaidCost, EndedNames: r.EndedNames, path: r.path,
		MayHaveGateways: r.MayHaveGateways || r.Name != "", ReportedEventIDs: r.ReportedEventIDs,
		PendingEvents: r.PendingEvents, ForgottenJobIDs: r.ForgottenJobIDs, CleanupID: r.CleanupID,
	}
	return r.saveFile()
}
