// Package store defines the contract of an object store, shaped like multipart object storage.
// Package storetest checks every back end against it. All methods are safe for concurrent use.
package store

import (
	"context"
	"io/fs"
	"iter"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// MetadataDirectory holds all of hopcopy's own files in a store. At the top level it is never data.
const MetadataDirectory = ".hopcopy"

// Kind is the type of an object.
type Kind uint8

const (
	// KindFile is a regular file or a bucket object.
	KindFile Kind = iota
	// KindSymlink is a symbolic link. Its content is its target, and it is never followed.
	KindSymlink
	// KindDirectory is an empty directory. Its key ends in "/" and it has no content.
	KindDirectory
)

// Version is a short opaque token that changes whenever an object's content may have changed.
type Version string

// Object describes one version of an object.
type Object struct {
	// Key is a slash-separated sequence of arbitrary bytes, relative to the store's root.
	Key     string
	Size    units.Bytes
	Version Version
	Kind    Kind
	// Class determines the price of a read.
	Class StorageClass
	// Archive is the tier of a source object with ClassOffline, or with a restored copy.
	Archive Archive
	// IsRestoring means that the provider is restoring an object with ClassOffline. Manifests do not store it.
	IsRestoring bool
	// Mode holds permission bits. It is zero in a store that has none.
	Mode    fs.FileMode
	ModTime time.Time
	// ParentModes describes the directories from the root to the key's parent. It is empty in a store that has none.
	ParentModes DirectoryModes
}

// DirectoryModes holds one byte for each directory of a path, outermost first: its group and other permission bits.
type DirectoryModes string

// Attributes holds a bucket object's content type, content encoding and user metadata. It is nil for a file.
type Attributes map[string]string

// Store is a source, a destination or a work store.
type Store interface {
	// List yields, in byte order and in bounded memory, the objects whose keys are in the range.
	// A key that cannot be listed or copied, such as an unreadable directory or a socket, is yielded in
	// order with an *ObjectError, and the listing continues. Any other error ends the listing.
	// A missing root is ErrNotFound.
	List(ctx context.Context, keys KeyRange) iter.Seq2[Object, error]
	// Stat describes the current version of key.
	Stat(ctx context.Context, key string) (Object, error)
	RangeReader
	// CheckObject returns an *ObjectError if a Writer would reject source for its key or kind, and otherwise nil.
	// It writes nothing and makes no billable request.
	CheckObject(source Object) error
	// OpenWriter creates the root if needed and returns the writer of one gateway incarnation.
	// It returns ErrFenced after FenceWriter for that gateway or FinishJob for that job.
	OpenWriter(ctx context.Context, jobID, gatewayID string) (Writer, error)
	// FenceWriter ensures that the gateway publishes nothing more, even if it is frozen inside a call.
	// Its durable parts remain.
	FenceWriter(ctx context.Context, jobID, gatewayID string) error
	// FinishJob fences all present and future writers of the job and removes its staged data.
	FinishJob(ctx context.Context, jobID string) error
	Metadata
	Close() error
}

// RangeReader reads the content of objects.
type RangeReader interface {
	// ReadRange fills buffer from offset. It returns ErrChanged unless all bytes are of object.Version.
	ReadRange(ctx context.Context, object Object, offset units.Bytes, buffer []byte) (Attributes, error)
}

// Metadata stores small files under MetadataDirectory. Names are slash-separated.
// Writes are atomic, durable on return, and create the root if needed.
type Metadata interface {
	ReadMetadata(ctx context.Context, name string) ([]byte, error)
	WriteMetadata(ctx context.Context, name string, content []byte) error
	// CreateMetadata is WriteMetadata that returns ErrExists instead of replacing a file.
	CreateMetadata(ctx context.Context, name string, content []byte) error
	// ListMetadata yields, in byte order, the full names of all files below directory, which may be missing.
	// The directory "" is MetadataDirectory itself.
	ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error]
	// DeleteMetadata removes a file, or a directory and all below it. A missing name is not an error.
	DeleteMetadata(ctx context.Context, name string) error
}

// Writer publishes objects. It publishes only bytes that it has verified against their checksums.
// Calls are idempotent, durable on return, and do not retain content. Concurrent calls share syncs.
type Writer interface {
	// PutObjects publishes whole objects and returns one result for each.
	// A non-nil error applies to the whole batch, of which any subset may be published.
	PutObjects(ctx context.Context, objects []WholeObject) ([]PutResult, error)
	// PutPart stages one part. Any writer of the job may write any part of an upload.
	PutPart(ctx context.Context, upload Upload, part Part, content Content) error
	// ListParts returns the staged parts in offset order, without duplicates.
	ListParts(ctx context.Context, upload Upload) ([]Part, error)
	// CompleteUpload publishes the object if intact parts cover it exactly. Otherwise it discards the corrupt
	// parts and returns ErrIncomplete, as it also does when the upload has already been completed.
	CompleteUpload(ctx context.Context, upload Upload) (Version, checksum.Digest, error)
	// AbortUpload discards the staged parts.
	AbortUpload(ctx context.Context, upload Upload) error

	// DeleteObject removes one version of an object. It returns ErrChanged if the key has another version.
	// A missing key is not an error.
	DeleteObject(ctx context.Context, deletion Deletion) error

	MetadataWriter
	Close() error
}

// WholeObject is a source object with its content.
type WholeObject struct {
	Source     Object
	Attributes Attributes
	Checksum   checksum.Digest
	Content    []byte
	Guard      PublishGuard
	// KeepsExisting makes the publication conditional: the key must be absent or have ReplaceableVersion. Any other
	// object stays: the result is its version if the Writer recognizes an equal copy, and otherwise an *ObjectError that
	// wraps ErrExists. That error does not imply other content.
	KeepsExisting bool
	// ReplaceableVersion is the only version that a publication with KeepsExisting replaces. If it is empty, none is.
	ReplaceableVersion Version
	IsEdited           EditCheck
}

// An EditCheck reports whether existing, which has the version to replace, has been edited all the same. A Writer whose
// versions do not cover attributes calls it, unless it is nil, just before the write, and keeps an edited object.
type EditCheck func(ctx context.Context, existing Object) (bool, error)

// A PublishGuard delays the publication of content with the given checksum until it returns. A Writer calls it as late
// as possible, and may call it repeatedly. Its error fails the Writer's call, and leaves the object unpublished.
type PublishGuard func(ctx context.Context, digest checksum.Digest) error

// Wait calls the guard, unless it is nil.
func (g PublishGuard) Wait(ctx context.Context, digest checksum.Digest) error {
	if g == nil {
		return nil
	}
	return g(ctx, digest)
}

// PutResult is the version of a published object, or the reason why that object alone was not published.
type PutResult struct {
	Version Version
	Err     error
}

// Upload is a source object of at least two parts. Its identity is (job, key, source version, PartSize).
type Upload struct {
	Source Object
	// Attributes is set for PutPart only.
	Attributes Attributes
	// PartSize is a power of two. Only the last part is shorter.
	PartSize units.Bytes
	// Guard, KeepsExisting, ReplaceableVersion and IsEdited are as in WholeObject, and are set for CompleteUpload only.
	Guard              PublishGuard
	KeepsExisting      bool
	ReplaceableVersion Version
	IsEdited           EditCheck
	// MD5 is that of the whole content, or nil if it is unknown. It is set for CompleteUpload only.
	MD5 []byte
}

// Part is an aligned range of an upload, with its BLAKE3 chaining value.
type Part struct {
	Offset units.Bytes
	Length units.Bytes
	Digest checksum.Digest
}

// Usage is the billable work of store requests that are about to be made.
type Usage struct {
	// Writes counts put and list requests, and Reads counts get and head requests.
	Writes, Reads int64
	// BytesWritten and BytesRead count object content.
	BytesWritten, BytesRead units.Bytes
	// RetrievalFee is the surcharge of the StorageClass that is read, of RequestFees, and of soft delete.
	RetrievalFee units.Money
}

// AdmitFunc is called before every billable request, retries included. It may block, and its error cancels
// the request. A directory reports the requests that a bucket would need for the same call.
type AdmitFunc func(ctx context.Context, usage Usage) error

// AdmitUsage calls the function, unless it is nil or usage is free.
func (f AdmitFunc) AdmitUsage(ctx context.Context, usage Usage) error {
	if err := ctx.Err(); err != nil || f == nil || usage == (Usage{}) {
		return err
	}
	return f(ctx, usage)
}

// Options configures a back end.
type Options struct {
	// Region is the declared region of the store, or empty if it is not to be checked.
	Region string
	// Sibling, if set, is an open store with the same options and provider. Another prefix of its bucket shares its
	// connections and its checks, and opens without a request.
	Sibling Store
	// Binding is what a bucket URL must resolve to in this process. Any other service is ErrUnavailable.
	Binding Binding
	// LoadCredential, if set, replaces the environment as the source of a bucket's endpoint and credentials.
	LoadCredential CredentialLoader
	Settings       Settings
	// Fees is added to each request's Usage.
	Fees RequestFees
	// FollowsLinks makes a directory's symbolic links stand for their targets. Such a store is only read.
	FollowsLinks bool
	// IsSource makes the Version of a bucket's object change with its attributes and its modification time too.
	// It makes a directory report the modes that its copies may have, and versions that cover those and, on tmpfs, content.
	IsSource bool
	// IsDestination makes a directory's listing fail by name, or omit, a missing mount, through which no job can write.
	IsDestination bool
	// IsExcluded, if set, reports whether the job selects no key below prefix. An error of such a subdirectory fails
	// only its key in a directory's listing.
	IsExcluded func(prefix string) bool
	// IsSentinel, if set, selects the keys that the job may delete and then publish again in one pass.
	IsSentinel func(key string) bool
	// DeletesObjects means that the job may delete any key, which a later pass may publish again.
	DeletesObjects bool
	// DeliversOnce means that a consumer removes published objects, so no write may create them again.
	// See VersionConsumed.
	DeliversOnce bool
	// IsUnchecked means that no client has tested the server of a destination bucket, or found its default class.
	IsUnchecked bool
	// RequiresConditions makes a server that ignores the precondition of a write ErrUnavailable, as DeliversOnce does.
	// Otherwise the version is read just before each write.
	RequiresConditions bool
	// OutageTimeout is how long the job waits for a failing store. A bucket retries one failing key for that long too.
	OutageTimeout time.Duration
	// Admit may be nil.
	Admit AdmitFunc
	// RecordFailure, if set, follows each attempt of a bucket request that fails and may be retried. It must not block.
	RecordFailure func()
	// RecordLatency, if set, receives the duration of each successful bucket request. It must not block.
	RecordLatency func(time.Duration)
	// PayForListing, if set, reserves maxSize before a bucket requests a page, and may block. The bucket then calls
	// settle once, with the estimated size of what it has received.
	PayForListing func(ctx context.Context, maxSize units.Bytes) (settle func(size units.Bytes), _ error)
	// RestoringJobID is empty unless the store is the source of a job that restores archived objects.
	RestoringJobID string
	// HoldFee, if set, reserves the fee of a restore, and may block. The bucket then calls settle once, with what the
	// provider may have billed.
	HoldFee func(ctx context.Context, maxFee units.Money) (settle func(fee units.Money), _ error)
	// RequiresParent makes a directory whose parent is missing, as on a host without the mount, ErrUnavailable.
	RequiresParent bool
	// Mount, unless it is zero, is the only mount on which the root of a directory may be used.
	Mount Mount
	// RootCheck may be nil.
	RootCheck *RootCheck
	// Warn, if set, receives what the user should know about a store that works. It may be called concurrently.
	Warn func(message string)
}
