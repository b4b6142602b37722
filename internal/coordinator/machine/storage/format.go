// Package storage defines the stored form of a job, and decides when its changes are committed.
package storage

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// The keys of one job sort in the order in which they must be restored:
//
//	jobs/ID/1-job
//	jobs/ID/2-control
//	jobs/ID/2-progress
//	jobs/ID/3-segments/PASS/INDEX
//	jobs/ID/4-gateways/GATEWAY_ID
//
// A batch of finished jobs has two keys, which ParseJobID takes for two jobs. A leader restores only the first:
//
//	jobs/!finished-NUMBER
//	details-NUMBER
const (
	// KeyPrefix starts every key of a job.
	KeyPrefix = "jobs/"
	// Version 1 kept the controller's state in the job record, in fields that are now reserved.
	minFormatVersion = 1
	// Version 3 can hold an unrecorded stop, and changed the default of Selection.existing from replace to update.
	formatVersion = 3
)

// ErrUnsupportedVersion means that a later release wrote the record.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// EncodeRecord returns the stored form of record.
func EncodeRecord(record *wire.Record) []byte {
	record.FormatVersion = formatVersion
	encoded, err := proto.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode a coordinator record: %v", err)) // Every string is valid UTF-8.
	}
	return encoded
}

// DecodeRecord parses the result of EncodeRecord in this or an earlier release.
func DecodeRecord(encoded []byte) (*wire.Record, error) {
	record := &wire.Record{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, record); err != nil {
		return nil, err
	}
	switch version := record.FormatVersion; {
	case version < minFormatVersion:
		return nil, errors.New("the record has no format version")
	case version > formatVersion:
		return nil, fmt.Errorf("%w %d: expected %d to %d", ErrUnsupportedVersion, version, minFormatVersion, formatVersion)
	}
	return record, nil
}

// FormatJobPrefix returns the prefix of all keys of a job.
func FormatJobPrefix(jobID string) string { return KeyPrefix + jobID + "/" }

// ParseJobID returns the job that key belongs to.
func ParseJobID(key string) string {
	jobID, _, _ := strings.Cut(strings.TrimPrefix(key, KeyPrefix), "/")
	return jobID
}

// FormatJobKey returns the key of a wire.JobRecord.
func FormatJobKey(jobID string) string { return FormatJobPrefix(jobID) + "1-job" }

// FormatControlKey returns the key of a wire.ControlRecord.
func FormatControlKey(jobID string) string { return FormatJobPrefix(jobID) + "2-control" }

// FormatProgressKey returns the key of a wire.ProgressRecord.
func FormatProgressKey(jobID string) string { return FormatJobPrefix(jobID) + "2-progress" }

// FormatSegmentPrefix returns the prefix of the segment keys of a pass.
func FormatSegmentPrefix(jobID string, pass uint32) string {
	return fmt.Sprintf("%s3-segments/%d/", FormatJobPrefix(jobID), pass)
}

// FormatSegmentKey returns the key of a wire.SegmentRecord.
func FormatSegmentKey(jobID string, pass uint32, index uint64) string {
	return fmt.Sprintf("%s%016x", FormatSegmentPrefix(jobID, pass), index)
}

// FormatGatewayKey returns the key of a wire.GatewayRecord.
func FormatGatewayKey(jobID, gatewayID string) string {
	return FormatJobPrefix(jobID) + "4-gateways/" + gatewayID
}

// FormatBatchKey returns the key of a wire.FinishedBatch.
func FormatBatchKey(number uint64) string { return fmt.Sprintf("%s!finished-%016x", KeyPrefix, number) }

// FormatDetailsKey returns the key of a wire.FinishedDetails.
func FormatDetailsKey(number uint64) string { return fmt.Sprintf("details-%016x", number) }
