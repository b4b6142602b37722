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
	// maxOwnerBytes bounds what ReadNestedOwner reads.
	maxOwnerBytes = 64 * units.KiB
)

// ErrOwned means that another unfinished job owns the destination. The error's text tells the user what to do.
var ErrOwned = errors.New("the destination belongs to another unfinished job")

// Owner is the record of the job that owns a destination and all directories below it.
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
	// If a server has stored a damaged write, the gateway that claims the destination is about to replace it.
	owner, err := backoff.Retry(ctx, func() (*Owner, error) {
		owner, err := readDocument[Owner](ctx, destination, ownerName)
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
	if !strings.HasSuffix(object.Key, "/"+OwnerPath) || object.Size > maxOwnerBytes {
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
	owner.FormatVersion = documentVersion
	return writeDocument(ctx, write, ownerName, owner)
}

// ReplaceOwner stores owner if the record is still previous, and otherwise returns store.ErrChanged.
func ReplaceOwner(ctx context.Context, replacer store.MetadataReplacer, previous *Owner, owner Owner) error {
	isPrevious := func(content []byte) bool {
		var current Owner
		return decodeDocument(content, &current) == nil && current.JobID == previous.JobID && current.Pass == previous.Pass
	}
	return WriteOwner(ctx, func(ctx context.Context, name string, content []byte) error {
		return replacer.ReplaceMetadata(ctx, name, isPrevious, content)
	}, owner)
}

// DeleteOwner deletes the owner record.
func DeleteOwner(ctx context.Context, destination store.Metadata) error {
	return destination.DeleteMetadata(ctx, ownerName)
}
