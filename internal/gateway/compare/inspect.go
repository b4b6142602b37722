package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// inspection collects what the destination holds of one source entry.
type inspection struct {
	entry *manifest.Entry
	// published is zero unless the destination has an object of the entry's key, size and kind.
	published store.Object
	// otherSentinel is a sentinel of another size or kind, which a job that keeps existing objects may still withdraw.
	otherSentinel store.Object
	isMissing     bool
	result        *wire.InspectedObject
}

// InspectObjects returns the checksums of published objects, from valid receipts or by hashing them in place.
// If the request has a layout, it also returns the staged parts.
func (r *InventoryServer) InspectObjects(
	ctx context.Context, request *wire.InspectObjectsRequest,
) (*wire.InspectObjectsResponse, error) {
	segment, err := manifest.DecodeSegment(request.GetSegment())
	if err != nil {
		return nil, fmt.Errorf("decode the objects to inspect: %w", err)
	}
	if request.GetCheckOnly() {
		return r.checkObjects(ctx, segment.Entries)
	}
	if request.GetHistoryOnly() {
		return r.inspectHistories(ctx, segment.Entries)
	}
	results := make([]*wire.InspectedObject, len(segment.Entries))
	inspections := make([]inspection, len(segment.Entries))
	err = r.hasher.visitObjects(ctx, len(inspections), func(ctx context.Context, i int) error {
		results[i] = &wire.InspectedObject{Index: uint32(i)}
		inspections[i] = inspection{entry: &segment.Entries[i], result: results[i]}
		return ignoreObjectFailure(r.locateContent(ctx, &inspections[i], request.Layout))
	})
	if err != nil {
		return nil, err
	}
	if request.Layout != nil {
		r.discardTable() // The job has written receipts since the table was opened.
	}
	published := slices.DeleteFunc(inspections, func(i inspection) bool {
		return i.published.Key == "" && i.otherSentinel.Key == "" && (!i.isMissing || !r.policy.DeliversOnce)
	})
	if err := r.resolveChecksums(ctx, published, request.Layout != nil); err != nil {
		return nil, err
	}
	return &wire.InspectObjectsResponse{Objects: slices.DeleteFunc(results, func(o *wire.InspectedObject) bool {
		return !o.Exists && len(o.Checksum) == 0 && len(o.StagedExtents) == 0
	})}, nil
}

// locateContent lists parts before it stats the key, so an upload that completes in between is seen at least once.
func (r *InventoryServer) locateContent(ctx context.Context, inspected *inspection, partLayout *wire.PartLayout) error {
	source := inspected.entry.Object
	layout := manifest.DecodeLayout(partLayout)
	if partLayout != nil && layout.IsMultipart(source.Size) {
		parts, err := r.listParts(ctx, store.Upload{Source: source, PartSize: layout.PartSize(source.Size)})
		if err != nil {
			return fmt.Errorf("list the staged parts of %q: %w", source.Key, err)
		}
		inspected.result.StagedExtents = mergeParts(parts, inspected.entry)
	}
	object, err := r.destination.Stat(ctx, source.Key)
	inspected.result.Exists = err == nil && partLayout == nil
	inspected.isMissing = errors.Is(err, store.ErrNotFound)
	if err == nil && object.Size == source.Size && object.Kind == source.Kind {
		inspected.published = object
	} else if inspected.result.Exists && r.policy.KeepsExisting && r.policy.isSentinel(source.Key) {
		inspected.otherSentinel = object
	}
	return err
}

// mergeParts joins adjacent parts. For a range entry it omits the parts of other ranges.
func mergeParts(parts []store.Part, entry *manifest.Entry) []*wire.StagedExtent {
	var extents []*wire.StagedExtent
	end := units.Bytes(-1)
	for _, part := range parts {
		if entry.Role == manifest.RoleRange && (part.Offset < entry.Offset || part.Offset >= entry.Offset+entry.Length) {
			continue
		}
		if part.Offset != end {
			extents = append(extents, &wire.StagedExtent{Offset: int64(part.Offset)})
		}
		extents[len(extents)-1].Length += int64(part.Length)
		end = part.Offset + part.Length
	}
	return extents
}

func (r *InventoryServer) resolveChecksums(ctx context.Context, inspections []inspection, isTransfer bool) error {
	if len(inspections) == 0 {
		return nil
	}
	table, err := r.getTable(ctx)
	if err != nil {
		return err
	}
	keys := make([]string, len(inspections))
	for i := range inspections {
		keys[i] = inspections[i].entry.Key
	}
	receipts, err := table.LookupKeys(ctx, keys)
	if err != nil {
		return err
	}
	return r.hasher.visitObjects(ctx, len(inspections), func(ctx context.Context, i int) error {
		err := r.resolveChecksum(ctx, &inspections[i], &receipts[i], isTransfer)
		if isObjectFailure(err) && !inspections[i].isMissing {
			err = r.resolveIfMissing(ctx, &inspections[i], &receipts[i], isTransfer)
		}
		return ignoreObjectFailure(err)
	})
}

// resolveIfMissing repeats the inspection of an object whose read has failed, if it was removed after its lookup.
func (r *InventoryServer) resolveIfMissing(
	ctx context.Context, inspected *inspection, stored *receipt.Receipt, isTransfer bool,
) error {
	if _, err := r.destination.Stat(ctx, inspected.entry.Key); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	inspected.isMissing = true
	inspected.result.Exists = false
	return r.resolveChecksum(ctx, inspected, stored, isTransfer)
}

// isSentinelAwaited reports whether the consumed object of stored is a sentinel of which source is a new version, and
// whose directory has files. A job may have delivered those while the source lacked the sentinel.
func (r *InventoryServer) isSentinelAwaited(ctx context.Context, stored *receipt.Receipt, source *store.Object,
) (bool, error) {
	if !r.policy.isSentinel(stored.Key) || getCurrentSourceVersion(stored) == source.Version {
		return false, nil
	}
	prefix := manifest.GetParentPrefix(stored.Key)
	for object, err := range r.destination.List(ctx, prefix) {
		switch {
		case isObjectFailure(err):
		case err != nil || !strings.HasPrefix(object.Key, prefix):
			return false, err
		case object.Kind != store.KindDirectory:
			return true, nil
		}
	}
	return false, ctx.Err()
}

func (r *InventoryServer) resolveChecksum(
	ctx context.Context, inspected *inspection, stored *receipt.Receipt, isTransfer bool,
) (err error) {
	if inspected.otherSentinel.Key != "" {
		inspected.result.IsOwnCopy = stored.MatchesObject(inspected.otherSentinel) &&
			stored.IsCopyFrom(r.policy.SourceID) && stored.IsWrittenByJob()
		return nil
	}
	if inspected.isMissing {
		if !r.policy.countsWithoutObject(stored) || stored.Size != inspected.entry.Size ||
			stored.Kind != inspected.entry.Kind {
			return nil
		}
		if isAwaited, err := r.isSentinelAwaited(ctx, stored, &inspected.entry.Object); isAwaited || err != nil {
			return err
		}
		inspected.published = describeCopy(stored)
	}
	digest := stored.Checksum
	switch {
	case stored.MatchesObject(inspected.published):
		recorded := getCurrentSourceVersion(stored)
		inspected.result.NeedsReceipt = inspected.entry.Version.Extends(recorded)
		inspected.result.HasSourceVersion = inspected.result.NeedsReceipt || recorded == inspected.entry.Version
		inspected.result.NeedsReceipt = inspected.result.NeedsReceipt || r.policy.needsModeCheck(stored)
		if isTransfer && !inspected.result.HasSourceVersion {
			return nil // The listing has compared this copy. Its checksum would make the source hash the whole object again.
		}
	case inspected.entry.Role == manifest.RoleRange:
		// While a range is open, the published object is an older version. Each range would hash all of it again.
		return nil
	default:
		if digest, err = r.hashPublished(ctx, inspected); errors.Is(err, bucket.ErrArchived) {
			return r.recognizeCopy(ctx, inspected, stored)
		} else if err != nil {
			return err
		}
	}
	if err := r.hashAttributes(ctx, inspected, stored); err != nil {
		return err
	}
	needsDirectoryUpdate, err := r.needsDirectoryUpdate(ctx, inspected.published.ParentModes, inspected.entry.ParentModes)
	if err != nil {
		return err
	}
	inspected.result.HasOtherModeOrTime = !inspected.published.HasModeAndTimeOf(inspected.entry.Object) ||
		needsDirectoryUpdate
	if !isTransfer || r.policy.KeepsExisting {
		if inspected.result.IsOwnCopy, err = r.isOwnCopy(ctx, inspected, stored, digest); err != nil {
			return err
		}
	}
	if r.policy.KeepsExisting && !inspected.result.IsOwnCopy {
		inspected.result.HasOtherModeOrTime = false // Another program's object keeps its mode and time too.
	}
	inspected.result.Checksum = digest[:]
	inspected.result.Version = []byte(inspected.published.Version)
	return nil
}

// recognizeCopy describes an archived object.
func (r *InventoryServer) recognizeCopy(ctx context.Context, inspected *inspection, stored *receipt.Receipt,
) (err error) {
	recognizer, canArchive := r.destination.(store.CopyRecognizer)
	if !canArchive {
		return nil
	}
	result := inspected.result
	result.Version = []byte(inspected.published.Version)
	result.IsArchivedCopy, err = recognizer.IsCopyOf(ctx, inspected.published, inspected.entry.Object)
	if err != nil || !result.IsArchivedCopy {
		return err
	}
	result.IsOwnCopy = stored.Key != "" && !stored.State.IsTombstone() && stored.IsCopyFrom(r.policy.SourceID) &&
		stored.IsWrittenByJob() && getCurrentSourceVersion(stored) == inspected.entry.Version
	if !result.IsOwnCopy {
		result.IsOwnCopy, err = recognizer.IsOwnCopyOf(ctx, inspected.published, inspected.entry.Object)
	}
	return err
}

// hashAttributes describes a copy without a receipt of the source version, unless either is a file, which has none.
func (r *InventoryServer) hashAttributes(ctx context.Context, inspected *inspection, stored *receipt.Receipt) error {
	_, hasProvider := r.destination.(store.ProviderChecker)
	if !hasProvider || inspected.entry.Mode != 0 || inspected.result.HasSourceVersion || inspected.isMissing {
		return nil
	}
	// Some servers do not keep the attributes of a directory marker, so a difference is no sign of another writer.
	if stored.Key == "" && strings.HasSuffix(inspected.entry.Key, "/") {
		return nil
	}
	attributes, err := r.destination.ReadRange(ctx, inspected.published, 0, nil)
	inspected.result.AttributesHash = attributes.ComputeHash()
	if stored.Key == "" {
		inspected.result.OptionalAttributes = selectOptionalAttributes(attributes)
	}
	return err
}

// hashPublished updates inspected.published to the version that it hashes. An object that is visible may still
// change its version, as its writer removes its staging names. Reporting it as absent would copy it again.
func (r *InventoryServer) hashPublished(ctx context.Context, inspected *inspection) (checksum.Digest, error) {
	const maxAttemptCount = 6
	for attemptCount := 1; ; attemptCount++ {
		digest, err := r.hasher.hashObject(ctx, inspected.published)
		if !errors.Is(err, store.ErrChanged) || attemptCount == maxAttemptCount {
			return digest, err
		}
		current, statErr := r.destination.Stat(ctx, inspected.entry.Key)
		if statErr != nil || current.Size != inspected.published.Size || current.Kind != inspected.published.Kind {
			return digest, cmp.Or(statErr, err)
		}
		inspected.published = current
	}
}

// getTable returns the cached receipt table. A stale table is safe: a missing receipt only causes a hash in place.
func (r *InventoryServer) getTable(ctx context.Context) (table *receipt.Table, err error) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	if r.table == nil {
		r.table, err = receipt.OpenTable(ctx, r.destination)
	}
	return r.table, err
}

func (r *InventoryServer) discardTable() {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	r.table = nil
}
