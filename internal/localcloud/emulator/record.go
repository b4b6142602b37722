package emulator

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	billingDirectorySuffix = ".billing"
	vmRecordSuffix         = ".vm"
	overheadFileName       = "overhead"
)

// The counters of a VM's record.
const (
	counterLifetimeNanos = iota
	counterLagNanos
	counterStoreReads
	counterStoreWrites
	counterStoreBytes
	counterBytesFromControl
	// counterFirstBytesSent starts one counter for each of vmDescription.Receivers.
	counterFirstBytesSent
)

// The counters of the overhead file.
const (
	counterOverheadBytes = iota
	overheadCounterCount
)

// vmDescription is the constant part of a VM's record.
type vmDescription struct {
	JobID        string
	Region       string
	InstanceType string
	Receivers    []string
	// StartTime is zero in a record of release c4617ce.
	StartTime time.Time
	// PriorLifetime is how long the VM had run for other gateways.
	PriorLifetime time.Duration `json:",omitempty"`
}

// vmRecord is what one VM has used.
type vmRecord struct {
	vmDescription
	counters []int64
}

// prepareBillingDirectory returns the directory that holds prices and the records billed at those prices.
// Each distinct profile has its own, so a restart with another profile does not reprice earlier usage.
func prepareBillingDirectory(directory string, prices *profile.Profile) (string, error) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%#v %#v %#v", prices.Regions, prices.Links, prices.Tariff))
	path := filepath.Join(directory, invoiceDirectory, fmt.Sprintf("%x%s", digest[:8], billingDirectorySuffix))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, err
	}
	if err := prices.Save(path + ".tmp"); err != nil {
		return "", err
	}
	if err := ensureCounterFile(filepath.Join(path+".tmp", overheadFileName), overheadCounterCount, nil); err != nil {
		return "", err
	}
	return path, os.Rename(path+".tmp", path)
}

func listBillingDirectories(directory string) ([]string, error) {
	return listPathsWithSuffix(filepath.Join(directory, invoiceDirectory), billingDirectorySuffix)
}

// listPathsWithSuffix treats a missing directory as empty.
func listPathsWithSuffix(directory, suffix string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

func buildRecordPath(billingDirectory, gatewayID string) string {
	return filepath.Join(billingDirectory, gatewayID+vmRecordSuffix)
}

func createVMRecord(path string, description vmDescription) (*counterFile, error) {
	encoded, err := json.Marshal(description)
	if err != nil {
		return nil, err
	}
	return openOrCreateCounters(path, counterFirstBytesSent+len(description.Receivers), encoded)
}

func openOrCreateCounters(path string, count int, description []byte) (*counterFile, error) {
	if err := ensureCounterFile(path, count, description); err != nil {
		return nil, err
	}
	file, _, err := openCounterFile(path, count)
	return file, err
}

func readCounters(path string, minCount int) (counters []int64, description []byte, err error) {
	file, description, err := openCounterFile(path, minCount)
	if err != nil {
		return nil, nil, err
	}
	defer file.close()
	return file.loadAll(), description, nil
}

func readVMRecord(path string) (vmRecord, error) {
	counters, description, err := readCounters(path, counterFirstBytesSent)
	if err != nil {
		return vmRecord{}, err
	}
	record := vmRecord{counters: counters}
	if err := json.Unmarshal(description, &record.vmDescription); err != nil {
		return vmRecord{}, fmt.Errorf("VM record %s: %w", path, err)
	}
	if expected := counterFirstBytesSent + len(record.Receivers); len(counters) != expected {
		return vmRecord{}, fmt.Errorf("VM record %s: found %d counters, expected %d", path, len(counters), expected)
	}
	return record, nil
}
