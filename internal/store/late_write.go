package store

import (
	"context"
	"time"
)

// In a bucket, a delayed request can create a metadata file again after its job has deleted it.
// FinishChecker and MetadataReplacer let a later job recognize and replace such a file.

// RequestLifetime bounds the time from a request to its effect.
const RequestLifetime = 20 * time.Minute

// WriterIDReader is implemented by a Store in which a delayed request can create an object after the end of its job.
type WriterIDReader interface {
	ContentRecognizer
	// ReadWriterID returns the job that the metadata of object names, or "". Only IsWrittenByJob proves that claim.
	ReadWriterID(ctx context.Context, object Object) (jobID string, _ error)
}

// FinishChecker is implemented by a Store whose writers are MetadataReplacers.
type FinishChecker interface {
	// IsJobFinished reports whether FinishJob has been called for jobID.
	IsJobFinished(ctx context.Context, jobID string) (bool, error)
}

// MetadataReplacer is implemented by a Writer that can compare and swap a metadata file.
type MetadataReplacer interface {
	// ReplaceMetadata atomically replaces the file if isExpected accepts its content, and otherwise returns ErrChanged.
	// It never creates the file.
	ReplaceMetadata(ctx context.Context, name string, isExpected func(current []byte) bool, content []byte) error
}

// LateRequestChecker is implemented by a Store whose fence may fail to revoke a request.
type LateRequestChecker interface {
	// CheckLateRequests returns ErrOutage while an unanswered request can still replace or delete an object whose key
	// isSelected accepts. It returns ErrChanged once it has prevented that by changing the object's version.
	CheckLateRequests(ctx context.Context, isSelected func(key string) bool) error
}

// ClaimTimeSetter is implemented by a Writer that recognizes another gateway's write of an object by its time.
type ClaimTimeSetter interface {
	// SetClaimTime states a time that precedes all writes of the job. It must precede the writer's first write.
	SetClaimTime(claimTime time.Time)
}

// ServerChecker is implemented by a Store that may have to test its server before a writer first changes an object.
type ServerChecker interface {
	// StartServerCheck starts that test, if it is pending, so that it overlaps the opening of the writer. The writer
	// reports its failure. The caller must call wait. FinishJob removes the test's files for jobID.
	StartServerCheck(ctx context.Context, jobID string) (wait func())
}
