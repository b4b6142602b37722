// Package bucket implements store.Store on an object storage service. Packages s3, gcs and azure supply the Client.
// See journal/bucket-stores.md.
package bucket

import (
	"context"
	"fmt"
	"hash"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Client translates calls to one provider's API, and sends every request through its Requester.
// Names, including the Key of a returned object, are relative to the bucket.
type Client interface {
	// LocateBucket is the first call. It returns the provider's name of the bucket's region, or "" if the server does not
	// tell.
	LocateBucket(ctx context.Context) (string, error)
	// SupportsStartAfter reports whether ListPage applies ListRequest.StartAfter below prefix.
	SupportsStartAfter(prefix string) bool
	// ValidateName rejects a name that the server may treat as another name.
	ValidateName(name string) error
	ListPage(ctx context.Context, request ListRequest) (Page, error)
	StatObject(ctx context.Context, name string) (store.Object, error)
	// ReadCRC returns the provider's CRC of a whole object, if it has one, or store.ErrChanged.
	ReadCRC(ctx context.Context, object store.Object) (checksum.CRC, error)
	// GetObject passes the stored bytes, without content decoding, to consume once per attempt.
	GetObject(ctx context.Context, request GetRequest, consume func(Download) error) error
	// PutObject and PutPart send a checksum for the provider to verify.
	PutObject(ctx context.Context, target Target, content []byte) (store.Version, error)
	// ChangeVersion gives an object another version with the same content and attributes, and returns that.
	// It returns store.ErrChanged if the object no longer has object.Version.
	ChangeVersion(ctx context.Context, object store.Object) (store.Version, error)
	// DeleteObject returns store.ErrChanged if precondition is not empty and the object has another version.
	DeleteObject(ctx context.Context, name string, precondition store.Version) error

	// CreateUpload returns a new Upload.ID.
	CreateUpload(ctx context.Context, target Target) (string, error)
	// NewHash returns the hash function of CheckedContent.Checksum. A hash.Hash32 must be CRC32C.
	NewHash() hash.Hash
	PutPart(ctx context.Context, upload Upload, label PartLabel, content CheckedContent) error
	// PutOnlyPart stages the whole content of an upload that no other writer shares, so the part needs no label.
	// A delayed request does not restore the returned part after a completion has consumed it.
	// Unless the Client is an UploadLister, ListParts returns the part.
	PutOnlyPart(ctx context.Context, upload Upload, content CheckedContent) (StagedPart, error)
	// ListParts returns the staged parts in any order.
	ListParts(ctx context.Context, upload Upload) ([]StagedPart, error)
	CompleteUpload(ctx context.Context, upload Upload, parts []StagedPart) (store.Version, error)
	// AbortUpload discards what the upload holds outside its StagingPrefix.
	AbortUpload(ctx context.Context, upload Upload) error
}

// ImplicitUploader is implemented by a Client whose PutPart needs no earlier request, and whose AbortUpload does
// nothing.
type ImplicitUploader interface {
	// GetImplicitUploadID returns the result of every CreateUpload.
	GetImplicitUploadID() string
	// GetDeletionPrice returns the most that the bucket bills for a deleted part of class.
	GetDeletionPrice(class store.StorageClass) units.USDPerGB
}

// PartStreamer is implemented by a Client that needs the checksums of a part only after its content.
type PartStreamer interface {
	// StreamPart is PutPart for the part at index.
	StreamPart(ctx context.Context, upload Upload, index int, content StreamedContent) error
}

// PartHasher is implemented by a Client whose PutPart takes another checksum than its other writes.
type PartHasher interface {
	NewPartHash() hash.Hash
}

// ListRequest selects one page of names in byte order.
type ListRequest struct {
	Prefix, StartAfter string
	// LastName, if not empty, ends a stream of objects at the first name after it, or later. A Client ignores it.
	LastName string
	// Token is the NextToken of the previous page with the same Prefix and StartAfter.
	Token string
	// MustSeek sends StartAfter even to a server that is not known to apply it.
	MustSeek bool
	// MaxCount, if positive, asks for a page of fewer objects than usual.
	MaxCount int32
}

// Page is a part of a listing. It may be empty, and is the last one if NextToken is empty.
type Page struct {
	Objects   []store.Object
	NextToken string
	// MayLackToken marks the last page of a source if only the absence of NextToken says that it is the last.
	MayLackToken bool
	// probeCount is the number of requests that an orderProbe has added.
	probeCount int
}

// GetRequest selects the bytes to read.
type GetRequest struct {
	Name string
	// Version, if not empty, is a precondition.
	Version store.Version
	// Length is the expected size. Without IsPartial, the whole object is read.
	Offset, Length units.Bytes
	IsPartial      bool
	// ObjectSize and Class are set with Version.
	ObjectSize units.Bytes
	Class      store.StorageClass
	// CopyName, if not empty, is that of a CopyingRestorer's copy of Version, which is read instead.
	CopyName string
}

// DescribeRead returns the billable request.
func (r GetRequest) DescribeRead() Request {
	request := DescribeRead(r.Name, r.Length)
	request.HasContent = true
	request.Usage.RetrievalFee = r.Class.ComputeRetrievalFee(1, r.Length)
	return request
}

// FormatRange returns the value of the Range header, or "" for a whole object.
func (r GetRequest) FormatRange() string {
	if !r.IsPartial {
		return ""
	}
	return fmt.Sprintf("bytes=%d-%d", int64(r.Offset), int64(r.Offset+r.Length-1))
}

// VersionAbsent is the Target.Precondition that the name does not exist.
const VersionAbsent store.Version = "\x00"

// Target describes an object to be published.
type Target struct {
	Name       string
	Attributes store.Attributes
	// IsData is false for hopcopy's own files.
	IsData bool
	// IsPrivate means that no other program or writer uploads to Name.
	IsPrivate bool
	// Precondition, if not empty, is the only version that may be replaced. Any other gives store.ErrChanged.
	Precondition store.Version
	// Checksum is nil, or the result of NewHash for the content of PutObject.
	Checksum []byte
	// Settings, if set, replaces those of the store.
	Settings *store.Settings
}

// FormatConditions returns the If-Match and If-None-Match headers, each "" if it does not apply.
func FormatConditions(precondition store.Version) (ifMatch, ifNoneMatch string) {
	switch tag := ExtractTag(precondition); store.Version(tag) {
	case "":
		return "", ""
	case VersionAbsent:
		return "", "*"
	default:
		return `"` + tag + `"`, ""
	}
}

// ParseETag removes the quotes that providers put around an ETag in some responses only, and the mark of a weak
// ETag that a proxy may add.
func ParseETag[T ~string](etag *T) string {
	return strings.Trim(strings.TrimPrefix(string(Dereference(etag)), `W/"`), `"`)
}

// Upload is a multipart upload that all gateways of a job share.
type Upload struct {
	Target
	ID string
	// StagingPrefix is where the Client may keep objects. They are deleted when the upload ends.
	StagingPrefix string
	// MustAbort makes AbortUpload discard the parts even together with those of another upload of the name.
	MustAbort bool
	// MD5 is as in store.Upload.
	MD5 []byte
}

// StagedPart is a part that the provider holds.
type StagedPart struct {
	PartLabel
	Size units.Bytes
	// ID, Checksum and Version pin the part when the upload is completed.
	ID, Checksum string        `json:"-"`
	Version      store.Version `json:"-"`
}

// OmitEmpty returns an optional SDK parameter, which is nil for an empty value.
func OmitEmpty[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return &value
}

// Dereference returns the value of an optional SDK field, or zero if it is nil.
func Dereference[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
