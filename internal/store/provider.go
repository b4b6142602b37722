package store

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Features describes a kind of store. Package storeurl reports them without opening the store.
type Features struct {
	// BillsRequests means that a provider bills each request, and the traffic that leaves the store's region.
	BillsRequests bool
	// NeedsSync means that a visible object may not be durable, and that parts are cheapest to write in order.
	NeedsSync bool
	// HasObjectCRCs means that the provider may have a CRC of an object of any size.
	HasObjectCRCs bool
	// MaxPartCount bounds the parts of an upload. It is zero if neither their count nor their size is restricted.
	MaxPartCount int
	// HasPartRecords means that each part needs a second write.
	HasPartRecords bool
	// StreamsParts means that the writer is a PartStreamer that can stream.
	StreamsParts bool
	// StoresMD5 means that an object keeps Upload.MD5.
	StoresMD5 bool
	// RestoresByCopying means that a restored copy lasts until Restorer.DeleteRestoredCopies.
	RestoresByCopying bool
	// ReadConcurrency is the useful number of concurrent reads, or zero if each occupies a thread.
	ReadConcurrency int
}

const (
	// MaxPartBytes is the largest power of two that S3 accepts as a part.
	MaxPartBytes = 4 * units.GiB
	// MaxAzurePartBytes is the largest power of two that Azure accepts as one block.
	MaxAzurePartBytes = 2 * units.GiB
	// PortableObjectBytes is the largest size that every store holds. It is the limit of Cloud Storage.
	PortableObjectBytes = 5 * units.TiB
	// MaxS3PartCount is the limit of one multipart upload.
	MaxS3PartCount = 10_000
	// MaxAzurePartCount is the limit of one block list.
	MaxAzurePartCount = 50_000
)

// MaxRequestConcurrency bounds the concurrent requests of one process to one bucket, and thereby their descriptors
// and memory, about 100 KiB each. It allows 30,000 requests a second at a latency of 500 ms.
const MaxRequestConcurrency = 16384

// Binding identifies the service behind a bucket URL, which otherwise depends on the environment of a process.
type Binding struct {
	// Endpoint is the server's URL, and Account is the Azure storage account. An empty field matches any value.
	Endpoint, Account string
}

// StorageClass groups the providers' storage classes by the cost of a read. Manifests store its values.
type StorageClass uint8

const (
	// ClassStandard has no retrieval fee.
	ClassStandard StorageClass = iota
	// ClassInfrequent is S3 Standard-IA and One Zone-IA, Cloud Storage Nearline, and Azure Cool.
	ClassInfrequent
	// ClassColdline is Cloud Storage Coldline.
	ClassColdline
	// ClassCold is S3 Glacier Instant Retrieval, and Azure Cold.
	ClassCold
	// ClassOnlineArchive is Cloud Storage Archive.
	ClassOnlineArchive
	// ClassOffline cannot be read until it is restored: S3 Glacier and Deep Archive, and Azure Archive.
	ClassOffline
)

// retrievalPrices holds list prices. perRead and perWrite, in nanodollars, are the surcharges over ClassStandard.
var retrievalPrices = [ClassOffline + 1]struct {
	perGB             units.USDPerGB
	perRead, perWrite units.Money
}{
	ClassInfrequent:    {0.01, 600, 5_000},
	ClassColdline:      {0.02, 9_600, 15_000},
	ClassCold:          {0.03, 9_600, 15_000},
	ClassOnlineArchive: {0.05, 49_600, 45_000},
}

// KeyFee is the price, in nanodollars, of one use of a KMS key.
const KeyFee units.Money = 3_000

// RequestFees is what a request costs beyond the price of its region. Key applies to a request with content.
type RequestFees struct {
	Read, Write, Key units.Money
	// Replication applies to the bytes that are written to a geo-redundant account.
	Replication units.USDPerGB
}

// GetRequestFees returns the fees of a destination whose objects have the class.
func (c StorageClass) GetRequestFees() RequestFees {
	return RequestFees{Read: retrievalPrices[c].perRead, Write: retrievalPrices[c].perWrite}
}

// ComputeRetrievalFee returns what readCount reads of size bytes in total cost beyond those of ClassStandard.
func (c StorageClass) ComputeRetrievalFee(readCount int64, size units.Bytes) units.Money {
	price := retrievalPrices[c]
	return price.perGB.ComputeCost(size) + units.Money(readCount)*price.perRead
}

// earlyDeletionPrices holds the price of each class's minimum storage duration in the most expensive single region.
var earlyDeletionPrices = [ClassOffline + 1]units.USDPerGB{
	ClassInfrequent: 0.02, ClassColdline: 0.021, ClassCold: 0.025, ClassOnlineArchive: 0.036,
}

// GetEarlyDeletionPrice returns the most that a provider bills for an object of the class that is deleted at once.
func (c StorageClass) GetEarlyDeletionPrice() units.USDPerGB { return earlyDeletionPrices[c] }

// ErrDamaged is the cause of an *ObjectError for an object whose every read contradicts the provider's checksum.
var ErrDamaged = errors.New("the stored content does not match the provider's checksum")

// ProviderChecker is implemented by a Store whose provider computes checksums.
type ProviderChecker interface {
	// ReadObject is ReadRange for a whole object. It passes each block of buffer to consume, as ReadBlocks does.
	// It also reports whether the provider had a checksum to compare.
	ReadObject(
		ctx context.Context, object Object, buffer []byte, consume func(offset units.Bytes, block []byte),
	) (_ Attributes, isChecked bool, _ error)
	CRCReporter
}

// CRCReporter is implemented by a Store that may know the CRC of an object without reading it.
type CRCReporter interface {
	// ReadProviderCRC returns the CRC of a whole object. Its Algorithm is nil if there is none.
	ReadProviderCRC(ctx context.Context, object Object) (checksum.CRC, error)
}

// MD5Reporter is implemented by a Store that may know the MD5 of an object without reading it.
type MD5Reporter interface {
	// ReadMD5 returns nil if there is none. The object's writer may have stated it, so it verifies nothing.
	ReadMD5(ctx context.Context, object Object) ([]byte, error)
}

// RevisionSeparator separates a bucket's ETag or generation from the revision in the Version of a source object.
const RevisionSeparator = " @"

// Extends reports whether recorded is v without its revision, as in the receipts of release c4617ce.
func (v Version) Extends(recorded Version) bool {
	return recorded != "" && strings.HasPrefix(string(v), string(recorded)+RevisionSeparator)
}

// SuffixSeparator separates the status of a source file from what its Version covers beyond that.
const SuffixSeparator = "."

// Refines reports whether v is recorded with further suffixes, which release b480bf6a and earlier ones omit.
// Unlike with Extends, the content may differ.
func (v Version) Refines(recorded Version) bool {
	return recorded != "" && strings.HasPrefix(string(v), string(recorded)+SuffixSeparator)
}

// originSeparator precedes the origin in the Version of an Upload that is copied within a destination.
const originSeparator = " from "

// AppendOrigin returns the Version that separates an Upload from origin from any other of the same source version.
func (v Version) AppendOrigin(origin Object) Version {
	return v + Version(fmt.Sprintf("%s%q %q", originSeparator, origin.Key, origin.Version))
}

// TrimOrigin is the inverse of AppendOrigin.
func (v Version) TrimOrigin() Version {
	trimmed, _, _ := strings.Cut(string(v), originSeparator+`"`)
	return Version(trimmed)
}
