// Package bucketusage bounds the requests that package bucket sends to one destination when nothing fails.
// Quotes use these bounds.
package bucketusage

import (
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// WritesPerWastedWrite is the long-run number of objects per write that fails because its key exists.
	WritesPerWastedWrite = 64
	// maxCreatorCount is the assumed number of gateways that try to create one upload at the same time.
	maxCreatorCount = 8
	// partsPerCompletionWrite covers one compose request per 31 parts, and the pages of three listings.
	partsPerCompletionWrite = 25
)

const (
	// ListEntryBytes is an upper estimate of an entry of a listing without its name.
	ListEntryBytes = 700
	// MaxPageBytes bounds a page of 1,000 names of 1,024 bytes.
	MaxPageBytes units.Bytes = 1000 * (ListEntryBytes + 1024)
	// MaxAzurePageBytes bounds a page of 5,000 such names.
	MaxAzurePageBytes = 5 * MaxPageBytes
	// MaxAttributeBytes covers the 8 KiB of user metadata that a provider allows, and the content headers.
	MaxAttributeBytes = 10 * units.KiB
)

// AccessCheckSampleCount is the number of objects that the access check of a source tries to read.
const AccessCheckSampleCount = 3

// SubmitUsage covers a client's region lookup and access check of one location.
var SubmitUsage = store.Usage{Writes: 8, Reads: 4 + AccessCheckSampleCount}

// EstimatePutUsage covers objectCount whole objects in batchCount calls of PutObjects.
// The reads of objects, and the write and deletion of a replacement record per batch, are needed only where objects are
// being replaced.
func EstimatePutUsage(objectCount, batchCount int64) store.Usage {
	return store.Usage{
		Writes: objectCount + objectCount/WritesPerWastedWrite + batchCount, Reads: objectCount + 2*batchCount,
	}
}

// CallConcurrency bounds the concurrent requests of one call of a bucket's method.
const CallConcurrency = 256

// DeletionConcurrency is the number of copies of one segment that a destination deletes at a time.
const DeletionConcurrency = 64

// StagedGroupSize is the maximum number of staged writes that share a record.
const StagedGroupSize = 64

// EstimateStagingUsage covers what the staged writes of objectCount objects in batchCount calls need beyond
// EstimatePutUsage: for each, a part, a claim and its deletion. It includes the listing of their parts and their
// discarding, so the cost of the remaining objects covers the cleanup of a pause.
// needsCreation means that an upload starts with a request of its own.
func EstimateStagingUsage(objectCount, batchCount int64, needsCreation bool) store.Usage {
	usage := store.Usage{Writes: 3*objectCount + 4*batchCount, Reads: 5*objectCount + 4*batchCount}
	// Each further group of a call has its own record, outcome and fence check.
	extraGroupCount := objectCount / StagedGroupSize
	usage.Writes += 6 * extraGroupCount
	usage.Reads += 6 * extraGroupCount
	if needsCreation {
		usage.Writes += objectCount
	}
	return usage
}

// EstimatePartUsage covers partCount calls of PutPart. hasPartRecords means that a label is a separate object.
func EstimatePartUsage(partCount int64, hasPartRecords bool) store.Usage {
	usage := store.Usage{Writes: partCount, Reads: 3 * partCount}
	if hasPartRecords {
		usage.Writes += partCount
	}
	return usage
}

// EstimateUploadUsage covers the creation, completion and cleanup of an upload of partCount parts.
func EstimateUploadUsage(partCount int64) store.Usage {
	creatorCount := min(partCount, maxCreatorCount)
	return store.Usage{Writes: 2*creatorCount + 5 + partCount/partsPerCompletionWrite, Reads: 2*creatorCount + 6}
}
