package receipt

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	ownerName = "owner.json"
	// OwnerPath is the owner record, relative to the root. It exists while a job is unfinished.
	OwnerPath = store.MetadataDirectory + "/" + ownerName
	// maxOwnerBytes bounds what ReadOwnerObject reads.
	maxOwnerBytes = 512 * units.KiB
)

// ErrOwned means that another unfinished job owns the destination. The error's text tells the user what to do.
var ErrOwned = errors.New("the destination belongs to another unfinished job")

// Owner is the record of the job that owns a destination and all directories below it, or its Directories there.
// While there are records of the second kind, the root has a shared record, which names no job.
type Owner struct {
	FormatVersion int `json:"format_version"`
	Origin
	ClusterID string    `json:"cluster_id"`
	ClaimTime time.Time `json:"claim_time"`
	// Pass is the listing pass in which the job claimed the destination.
	Pass uint32 `json:"pass"`
	// FollowsComparison means that this pass had compared the destination before the claim.
	FollowsComparison bool `json:"follows_comparison"`
	// FollowsLoss means that this pass had held an earlier claim, whose record was deleted.
	FollowsLoss bool `json:"follows_loss,omitempty"`
	// EnclosingJobIDs are the unfinished jobs above the destination whose keys this job has compared with its own.
	EnclosingJobIDs []string `json:"enclosing_job_ids,omitempty"`
}

// IsShared reports whether the record stands for the claims of ListRangeClaims.
func (o *Owner) IsShared() bool { return o != nil && o.FormatVersion == sharedOwnerVersion }

// BuildSharedRecord returns the shared record that the job of o writes. Its content differs from every earlier one.
func (o *Owner) BuildSharedRecord() Owner {
	return Owner{
		FormatVersion: sharedOwnerVersion, Origin: Origin{SelectionID: o.SelectionID, Filters: o.Filters},
		ClusterID: o.ClusterID, ClaimTime: time.Now().UTC(),
	}
}

// FormatOwnerName returns the metadata name of the owner record of jobID.
func FormatOwnerName(jobID string, isWholeRoot bool) string {
	if isWholeRoot {
		return ownerName
	}
	return FormatRangeDirectory(jobID) + "/" + ownerName
}

func (o *Owner) formatName() string { return FormatOwnerName(o.JobID, o.Directories.IsWholeRoot()) }

// FormatPath returns the file or directory that holds the claim, relative to the root.
func (o *Owner) FormatPath() string {
	if o.Directories.IsWholeRoot() {
		return OwnerPath
	}
	return store.MetadataDirectory + "/" + FormatRangeDirectory(o.JobID)
}

// DescribeConflict returns the ErrOwned of a job that needs what the record at path protects.
func (o *Owner) DescribeConflict(path string) error {
	return fmt.Errorf("%w: job %q claimed it at %s; finish that job with `hopcopy job resume` or end it with "+
		"`hopcopy job cancel`, or, if its cluster no longer exists, delete %s",
		ErrOwned, o.JobID, o.ClaimTime.Format(time.RFC3339), path)
}

// maxOwnerReadCount spans about 4 s.
const maxOwnerReadCount = 5

// ReadOwner returns the owner record, or nil if there is none. A record that cannot be decoded is ErrOwned.
func ReadOwner(ctx context.Context, destination store.Metadata) (*Owner, error) {
	return ReadOwnerRecord(ctx, destination, ownerName)
}

// ReadOwnerRecord is ReadOwner for a result of FormatOwnerName.
func ReadOwnerRecord(ctx context.Context, destination store.Metadata, name string) (*Owner, error) {
	// If a server has stored a damaged write, the gateway that claims the destination is about to replace it.
	owner, err := backoff.Retry(ctx, func() (*Owner, error) {
		owner, err := readDocument[Owner](ctx, destination, name)
		if !errors.Is(err, recordfile.ErrCorrupt) {
			err = backoff.Permanent(err)
		}
		return owner, err
	}, backoff.WithMaxTries(maxOwnerReadCount))
	if isUndecodable(err) {
		return nil, fmt.Errorf("%w: %w; if no job is writing to the destination, delete that file", ErrOwned, err)
	}
	return owner, err
}

// ReadNestedOwner returns the owner of a subdirectory if the listed object is its record, and otherwise nil.
func ReadNestedOwner(ctx context.Context, destination store.Store, object store.Object) (*Owner, error) {
	if !strings.HasSuffix(object.Key, "/"+OwnerPath) {
		return nil, nil
	}
	return ReadOwnerObject(ctx, destination, object)
}

// ReadOwnerObject returns the content of object if that is a valid owner record, and otherwise nil.
func ReadOwnerObject(ctx context.Context, destination store.Store, object store.Object) (*Owner, error) {
	if object.Size > maxOwnerBytes {
		return nil, nil
	}
	content := make([]byte, object.Size)
	_, err := destination.ReadRange(ctx, object, 0, content)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	owner := &Owner{}
	if isValid := err == nil && decodeDocument(content, owner) == nil; !isValid {
		return nil, err
	}
	return owner, nil
}

// WriteOwner stores the record.
func WriteOwner(ctx context.Context, write WriteFunc, owner Owner) error {
	if !owner.IsShared() {
		owner.FormatVersion = documentVersion
	}
	return writeDocument(ctx, write, owner.formatName(), owner)
}

// ReplaceOwner stores owner if the record is still previous, and otherwise returns store.ErrChanged.
func ReplaceOwner(ctx context.Context, replacer store.MetadataReplacer, previous *Owner, owner Owner) error {
	isPrevious := func(content []byte) bool {
		var current Owner
		return decodeDocument(content, &current) == nil && current.JobID == previous.JobID &&
			current.Pass == previous.Pass && (!previous.IsShared() || current.ClaimTime.Equal(previous.ClaimTime))
	}
	return WriteOwner(ctx, func(ctx context.Context, name string, content []byte) error {
		return replacer.ReplaceMetadata(ctx, name, isPrevious, content)
	}, owner)
}

// DeleteOwner deletes the root's owner record.
func DeleteOwner(ctx context.Context, destination store.Metadata) error {
	return destination.DeleteMetadata(ctx, ownerName)
}
