package bucket

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// clockTolerance covers the skew between the gateways' clocks, and a provider's rounding of modification times.
const clockTolerance = 2 * time.Second

// SetClaimTime implements store.ClaimTimeSetter.
func (w *writer) SetClaimTime(claimTime time.Time) { w.claimTime = claimTime }

// mayBeDuplicate reports, without reading its content, whether existing may be the result of another request for p.
// attributes are those that p writes. An equal object of another program must not count as the write of a publication
// that keeps existing objects, because --delete could then remove it. Its provenance decides, if it can have one.
func (w *writer) mayBeDuplicate(ctx context.Context, p *publication, existing store.Object, attributes store.Attributes,
) (bool, error) {
	if existing.Size != p.source.Size {
		return false, nil
	}
	hasProvenance := attributes[provenanceAttribute] != "" && !w.root.mayDropAttributes(p.source)
	if p.keepsExisting && hasProvenance && existing.Version != p.replaceableVersion {
		return w.reader.IsOwnCopyOf(ctx, existing, p.source)
	}
	return w.isWrittenAfterClaim(ctx, existing), nil
}

// isWrittenAfterClaim is false for the objects of earlier jobs, so that replacing them needs no read of their content.
func (w *writer) isWrittenAfterClaim(ctx context.Context, existing store.Object) bool {
	startTime := w.claimTime
	if startTime.IsZero() {
		startTime = w.openTime
	}
	startTime = startTime.Add(-clockTolerance)
	return existing.ModTime.After(startTime) ||
		existing.ModTime.After(startTime.Add(-w.root.clockLag.measureLag(ctx, w.root.client)))
}

// isEqualCopy returns false for an object that cannot be read, such as an archived one.
func (w *writer) isEqualCopy(
	ctx context.Context, existing, source store.Object, digest checksum.Digest, attributes store.Attributes,
) (bool, error) {
	if actual, err := store.HashObject(ctx, w.reader, existing); err != nil || actual != digest {
		return false, ignoreObjectError(err)
	}
	if source.Mode != 0 || w.root.mayDropAttributes(source) {
		return true, nil // A file has no attributes to compare.
	}
	expected := store.Attributes{}
	maps.Copy(expected, attributes)
	actual, err := w.reader.ReadRange(ctx, existing, 0, nil)
	return err == nil && actual.ComputeHash() == HideAddedAttributes(expected).ComputeHash(), ignoreObjectError(err)
}

func ignoreObjectError(err error) error {
	if store.IsObjectError(err) && !isConflict(err) {
		return nil
	}
	return err
}

// isConflict reports whether a request has failed because its object was replaced or deleted.
func isConflict(err error) bool {
	return errors.Is(err, store.ErrChanged) || errors.Is(err, store.ErrNotFound)
}
