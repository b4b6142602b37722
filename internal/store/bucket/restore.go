package bucket

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// copyDeletionConcurrency is the number of restored copies that are deleted at once.
const copyDeletionConcurrency = 128

// InPlaceRestorer is implemented by a Client that keeps a restored copy under the object's own name until it expires.
type InPlaceRestorer interface {
	// RestoreInPlace starts a restore, or sets the expiry of a restored copy. It succeeds if a restore is in progress.
	RestoreInPlace(ctx context.Context, object store.Object, terms store.RestoreTerms) error
	// ReadRestoreExpiry returns the zero time for an object without a restored copy.
	ReadRestoreExpiry(ctx context.Context, object store.Object) (time.Time, error)
}

// CopyingRestorer is implemented by a Client that can keep an object's tier only by restoring it to another name.
type CopyingRestorer interface {
	// StartRestoredCopy copies object.Version to an online tier. It succeeds if copyName exists.
	StartRestoredCopy(ctx context.Context, object store.Object, copyName string) error
	// InspectRestoredCopy deletes a copy that has failed. It returns store.ErrNotFound for that or a missing one.
	InspectRestoredCopy(ctx context.Context, copyName string) (isReadable bool, _ error)
	// DeletePreviousVersions deletes what a bucket with versioning keeps, and bills, of the deleted names with prefix.
	DeletePreviousVersions(ctx context.Context, prefix string) error
}

// An objectRestorer makes the archived objects of a source readable. Only the provider stores their states, so no crash
// loses one.
type objectRestorer struct {
	root               *root
	restorePermissions permissionNames
	holdFee            func(context.Context, units.Money) (settle func(units.Money), _ error)
	// canDeleteCopies is set once a probe has been deleted.
	canDeleteCopies atomic.Bool
	deletionProbes  singleflight.Group
}

// getCopyingRestorer returns nil unless the root's job has restored copies under names of their own.
func (r *root) getCopyingRestorer() CopyingRestorer {
	if restorer, isSupported := r.client.(CopyingRestorer); isSupported && r.restoringJobID != "" {
		return restorer
	}
	return nil
}

func (r *root) getRestoredCopyPrefix() string {
	return r.getMetadataPrefix() + store.RestoredCopyPrefix + r.restoringJobID + "-"
}

// formatRestoredCopyName depends on the version, so a copy never has other content than its listed object.
func (r *root) formatRestoredCopyName(object store.Object) string {
	digest := sha256.Sum256([]byte(string(object.Version) + "\x00" + object.Key))
	return fmt.Sprintf("%s%x", r.getRestoredCopyPrefix(), digest[:16])
}

// InspectArchive implements store.ArchiveInspector.
func (r *objectRestorer) InspectArchive(ctx context.Context, object *store.Object) error {
	if restorer := r.root.getCopyingRestorer(); restorer != nil {
		isReadable, err := restorer.InspectRestoredCopy(ctx, r.root.formatRestoredCopyName(*object))
		if object.IsRestoring = err == nil && !isReadable; isReadable {
			object.Class = store.ClassStandard
		}
		if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		return r.nameMissingPermission(err)
	}
	current, err := r.root.client.StatObject(ctx, r.root.prefix+object.Key)
	if err == nil && current.Version == object.Version {
		object.Class, object.Archive, object.IsRestoring = current.Class, current.Archive, current.IsRestoring
	} else if errors.Is(err, ErrDenied) {
		return nil // The read attributes the denial.
	}
	return err
}

// RestoreObject implements store.Restorer. It ignores an object that has changed, which the next listing shows.
func (r *objectRestorer) RestoreObject(ctx context.Context, object store.Object, terms store.RestoreTerms) (err error) {
	named := object
	named.Key = r.root.prefix + object.Key
	isOffline := object.Class == store.ClassOffline
	computeFee := func() units.Money {
		price := object.Archive.GetRestorePrice(terms.IsBulk).AddReplication(r.root.requester.getReplicationPrice())
		return price.ComputeFee(1, object.Size, terms.Days, isOffline)
	}
	if copier := r.root.getCopyingRestorer(); copier != nil && isOffline {
		if err = r.prepareCopies(ctx, copier); err != nil {
			return err
		}
		err = r.payForRequest(ctx, computeFee(),
			func() error { return copier.StartRestoredCopy(ctx, named, r.root.formatRestoredCopyName(object)) })
	} else if restorer, isInPlace := r.root.client.(InPlaceRestorer); isInPlace {
		var expiry time.Time
		if !isOffline {
			expiry, err = restorer.ReadRestoreExpiry(ctx, named)
		}
		// A request may also shorten the lifetime of a copy, which another user may rely on.
		if isOffline || !expiry.IsZero() && time.Until(expiry) < terms.HoldTime {
			err = r.payForRequest(ctx, computeFee(), func() error { return restorer.RestoreInPlace(ctx, named, terms) })
		}
	}
	if isConflict(err) {
		return nil
	}
	return r.nameMissingPermission(err)
}

// prepareCopies reads the price of a copy. It returns store.ErrUnavailable unless the job can create and delete one.
func (r *objectRestorer) prepareCopies(ctx context.Context, restorer CopyingRestorer) error {
	if r.canDeleteCopies.Load() {
		return nil
	}
	_, err := shareCall(ctx, &r.deletionProbes, func() (struct{}, error) {
		// The name is outside the prefix of the copies, so that a probe which remains fails no cleanup.
		name := r.root.getMetadataPrefix() + store.RestoredCopyPrefix + "probe-" + r.root.restoringJobID
		_, err := r.root.client.PutObject(ctx, Target{Name: name}, nil)
		if err == nil {
			err = ignoreNotFound(r.root.client.DeleteObject(ctx, name, ""))
		}
		if err == nil {
			err = restorer.DeletePreviousVersions(ctx, name)
		}
		if err == nil {
			r.root.readReplicationPrice(ctx)
			r.canDeleteCopies.Store(true)
		}
		return struct{}{}, err
	})
	if store.IsObjectError(err) { // It is not wrapped, because it concerns every key.
		return fmt.Errorf("%w: an immutability policy or a legal hold would keep the restored copies in the source, "+
			"where they are billed; rehydrate the blobs with Azure's tools instead: %s", store.ErrUnavailable, err.Error())
	}
	return r.nameMissingPermission(err)
}

// payForRequest pays fee once for all attempts of send, unless the provider refuses the request.
func (r *objectRestorer) payForRequest(ctx context.Context, fee units.Money, send func() error) error {
	if r.holdFee == nil {
		return send()
	}
	settle, err := r.holdFee(ctx, fee)
	if err != nil {
		return err
	}
	if err = send(); IsRefusal(err) || isConflict(err) {
		fee = 0
	}
	settle(fee)
	return err
}

func (r *objectRestorer) nameMissingPermission(err error) error {
	if errors.Is(err, ErrDenied) {
		return r.restorePermissions.describeDenial(OperationRestore, err)
	}
	return err
}

// DeleteRestoredCopies implements store.Restorer.
func (r *objectRestorer) DeleteRestoredCopies(ctx context.Context) error {
	restorer := r.root.getCopyingRestorer()
	if restorer == nil {
		return nil
	}
	prefix := r.root.getRestoredCopyPrefix()
	deletions := pipeline.Map(r.root.streamObjects(ListRequest{Prefix: prefix}), copyDeletionConcurrency,
		func(ctx context.Context, restored store.Object) (_ struct{}, err error) {
			if err = r.root.client.DeleteObject(ctx, restored.Key, ""); errors.Is(err, store.ErrNotFound) {
				err = nil
			}
			return struct{}{}, err
		})
	err := deletions(ctx, func(struct{}) error { return nil })
	if err == nil {
		err = restorer.DeletePreviousVersions(ctx, prefix)
	}
	if err != nil {
		return fmt.Errorf("delete the source's restored copies %q: %w", prefix+"*", r.nameMissingPermission(err))
	}
	return nil
}
