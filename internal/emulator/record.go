package emulator

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/hopcopy/hopcopy/internal/profile"
)

const (
	vmRecordSuffix   = ".vm"
	overheadFileName = "overhead"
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
	JobID string
	// Region holds the prices at which the VM was rented.
	Region    profile.Region
	Receivers []string
}

// vmRecord is what one VM has used.
type vmRecord struct {
	vmDescription
	counters []int64
}

func buildRecordPath(directory, gatewayID string) string {
	return filepath.Join(directory, invoiceDirectory, gatewayID+vmRecordSuffix)
}

func buildOverheadPath(directory string) string {
	return filepath.Join(directory, invoiceDirectory, overheadFileName)
}

func openOverheadCounters(directory string) (*counterFile, error) {
	return openOrCreateCounters(buildOverheadPath(directory), overheadCounterCount, nil)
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
