package receipt

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// verifyConcurrency is how many objects a verifier runs ahead of its output, so a large object does not leave readers
	// idle.
	verifyConcurrency = 2048
	// Those objects have at most maxAdmittedBytes, unless they are few, so that a slice ends soon after its time.
	maxAdmittedBytes = units.GiB
	minAdmittedCount = 2
)

// verification is a Result with what is needed to invalidate its receipt.
type verification struct {
	Result
	fileName string
	// isSilent means that the content is altered or lost although the version is not, which comparison cannot detect.
	isSilent bool
	// found is set for an altered object.
	found store.Object
}

// A verifier compares objects with their receipts.
type verifier struct {
	destination store.Store
	// marker may be nil.
	marker      *Marker
	hasher      store.Hasher
	objectSlots chan struct{}
	scope       Scope
	// findSuccessors returns what the other deliveries of the destination's Tree have.
	findSuccessors func(ctx context.Context, outdated []Receipt) ([][]Receipt, error)
	// ancestors are those of the destination's Tree, with the prefixes of the destination's keys in them.
	ancestors []Ancestor
}

// verifyObjects streams the outcome for each receipt of table in slice, in key order.
func (v verifier) verifyObjects(table *Table, slice *scan.Slice) pipeline.Stream[verification] {
	capacity := semaphore.NewWeighted(int64(maxAdmittedBytes))
	getWeight := func(stored *Receipt) int64 {
		if v.scope.SkipsContent {
			return 0
		}
		return int64(min(stored.Size, maxAdmittedBytes/minAdmittedCount))
	}
	receipts := func(ctx context.Context, emit func(locatedReceipt) error) error {
		return visitLiveReceipts(ctx, table, slice, func(located locatedReceipt) error {
			if err := capacity.Acquire(ctx, getWeight(located.Receipt)); err != nil {
				return err
			}
			return emit(located)
		})
	}
	verify := func(ctx context.Context, located locatedReceipt) (verification, error) {
		defer capacity.Release(getWeight(located.Receipt))
		return v.verifyIfSampled(ctx, located)
	}
	batches := pipeline.Batch(pipeline.Map(receipts, verifyConcurrency, verify),
		recordfile.MaxRecords, recordfile.TargetTextBytes, func(verified verification) int { return len(verified.Key) })
	return func(ctx context.Context, emit func(verification) error) error {
		rechecker := rechecker{verifier: v, intents: NewIntentIndex(v.destination)}
		return batches(ctx, func(batch []verification) error {
			if err := rechecker.recheckBatch(ctx, batch); err != nil {
				return err
			}
			if err := v.acceptSuccessors(ctx, batch); err != nil {
				return err
			}
			if err := v.acceptAncestorWrites(ctx, batch); err != nil {
				return err
			}
			v.acceptAncestorDeletions(ctx, batch)
			return pipeline.StreamSlice(batch)(ctx, emit)
		})
	}
}

func (v verifier) verifyIfSampled(ctx context.Context, located locatedReceipt) (verification, error) {
	if !v.scope.drawSelection() {
		return verification{Result: Result{Receipt: *located.Receipt, Status: StatusNotSampled}}, nil
	}
	return v.verifyObject(ctx, located)
}

func (v verifier) verifyObject(ctx context.Context, located locatedReceipt) (verification, error) {
	v.objectSlots <- struct{}{}
	defer func() { <-v.objectSlots }()
	verified := verification{
		Result:   Result{Receipt: *located.Receipt, Status: StatusVerified},
		fileName: located.fileName,
	}
	object, err := v.destination.Stat(ctx, located.Key)
	if err == nil && !v.scope.SkipsContent {
		verified.Cause, err = describeDifference(ctx, v.hasher, object, located.Receipt)
		if isMediumFailure(err) { // A network file system also reports a timeout as EIO.
			verified.Cause, err = describeDifference(ctx, v.hasher, object, located.Receipt)
		}
	} else if err == nil && !located.MatchesObject(object) {
		verified.Cause = "the size or version is not the verified one; the content was not read"
	}
	switch {
	case errors.Is(err, store.ErrNotFound):
		verified.Status = v.classifyAbsence(located.Receipt)
	case store.IsObjectError(err) || errors.Is(err, store.ErrChanged) || errors.Is(err, fs.ErrPermission):
		verified.Status = StatusUnreadable
		verified.Cause = err.Error()
		verified.isSilent = located.MatchesObject(object) && isMediumFailure(err)
	case err != nil:
		return verified, fmt.Errorf("verify %q: %w", located.Key, err)
	case verified.Cause != "":
		verified.Status = StatusAltered
		verified.isSilent = located.MatchesObject(object)
		verified.found = object
	case located.State == StateRemovedAtSource && located.Flags&FlagExcluded == 0:
		verified.Status = StatusRemovedAtSource
	}
	return verified, nil
}

// isMediumFailure reports whether the file system has failed a read because of the stored data, as at a bad block.
func isMediumFailure(err error) bool {
	const corruptStructure = syscall.Errno(117) // EUCLEAN, which only Linux defines.
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.EBADMSG || errno == syscall.ENODATA || errno == corruptStructure
}

func (v verifier) classifyAbsence(stored *Receipt) Status {
	isOfLastSource := v.marker != nil && (stored.SourceID == "" || stored.SourceID == v.marker.SourceID)
	switch {
	case stored.State == StateExcluded:
		return StatusExcluded
	case isOfLastSource && !v.marker.DeliversOnce && !v.marker.IsPartial && stored.State == StateDelivered:
		return StatusMissing // That job has required the object to be in place.
	case stored.Flags&FlagDeliverOnce != 0 || isOfLastSource && v.marker.DeliversOnce:
		return StatusConsumed
	}
	return StatusMissing
}

// describeDifference returns how object differs from its receipt, or "" if it does not.
func describeDifference(
	ctx context.Context, hasher store.Hasher, object store.Object, expected *Receipt,
) (string, error) {
	if object.Kind != expected.Kind {
		return "the file type differs", nil
	}
	if object.Size != expected.Size {
		return fmt.Sprintf("size is %d bytes, expected %d", object.Size, expected.Size), nil
	}
	digest, err := hasher.HashObject(ctx, object)
	if err == nil && digest != expected.Checksum { // No checksum of the provider covers the response to a ranged read.
		digest, err = hasher.HashObject(ctx, object)
	}
	if errors.Is(err, store.ErrDamaged) {
		return store.ErrDamaged.Error(), nil
	}
	if err != nil || digest == expected.Checksum {
		return "", err
	}
	return fmt.Sprintf("BLAKE3 checksum is %x, expected %x", digest[:], expected.Checksum[:]), nil
}
