package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An inspection collects the facts of one key at the destination.
type inspection struct {
	*InventoryServer
	entry  *manifest.Entry
	result *wire.InspectedObject
	// object is the object in place, or the one that was consumed. stored is the receipt of its key, or zero.
	object store.Object
	stored receipt.Receipt
	copy   decision.Copy
	// provenance is that of stored, or of other evidence of who wrote object.
	provenance decision.Provenance
	// digest is zero until a record or a read has shown the checksum of object. readErr is the error of that read.
	digest  checksum.Digest
	readErr error
	// needsEvidence means that the receipt leaves open whether a job from this source wrote object.
	needsEvidence bool
	// hasEditedAttributes means that object has the bytes of a record, but not its attributes.
	hasEditedAttributes bool
	// hasOtherReceipt means that stored is from a root above or below the destination.
	hasOtherReceipt bool
}

// InspectObjects describes the objects under the requested keys, from their receipts or by hashing them in place.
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
	} else if request.GetFindsConflicts() {
		return r.findConflicts(ctx, segment.Entries)
	}
	results, err := r.InspectEntries(ctx, segment.Entries, request)
	return &wire.InspectObjectsResponse{Objects: slices.DeleteFunc(results, func(o *wire.InspectedObject) bool {
		return decision.Copy(o.Copy) == decision.CopyAbsent && len(o.StagedExtents) == 0
	})}, err
}

// InspectEntries is InspectObjects for decoded entries. It returns one result for each.
func (r *InventoryServer) InspectEntries(ctx context.Context, entries []manifest.Entry,
	request *wire.InspectObjectsRequest,
) ([]*wire.InspectedObject, error) {
	results := make([]*wire.InspectedObject, len(entries))
	all := make([]*inspection, len(entries))
	for i := range entries {
		results[i] = &wire.InspectedObject{Index: uint32(i)}
		all[i] = &inspection{InventoryServer: r, entry: &entries[i], result: results[i]}
	}
	err := r.visitInspections(ctx, all,
		func(i *inspection, ctx context.Context) error { return i.locateContent(ctx, request) })
	if request.GetLayout() != nil {
		r.discardTable() // The job has written receipts since the table was opened.
	}
	found := slices.DeleteFunc(slices.Clone(all), func(i *inspection) bool {
		return i.copy == decision.CopyUnknown || i.copy == decision.CopyAbsent && !r.policy.DeliversOnce
	})
	if err == nil {
		err = r.applyReceipts(ctx, found)
	}
	if err == nil && request.GetLayout() == nil {
		err = r.applyOtherConsumptions(ctx, found)
	}
	if err == nil {
		err = r.applyDeletions(ctx, found)
	}
	if err == nil {
		err = r.applyEvidence(ctx, found, request)
	}
	if err == nil {
		err = r.visitInspections(ctx, found, (*inspection).describeContent)
	}
	if err != nil {
		return nil, err
	}
	for _, i := range all {
		i.result.Copy, i.result.Provenance = uint32(i.copy), uint32(i.provenance)
		i.result.Version = []byte(i.object.Version)
	}
	return results, nil
}

// visitInspections ignores an error that concerns only one object, whose facts then stay as they were.
func (r *InventoryServer) visitInspections(ctx context.Context, inspections []*inspection,
	visit func(*inspection, context.Context) error,
) error {
	return r.hasher.visitObjects(ctx, len(inspections), func(ctx context.Context, index int) error {
		return ignoreObjectFailure(visit(inspections[index], ctx))
	})
}

func listKeys(inspections []*inspection) []string {
	keys := make([]string, len(inspections))
	for index, i := range inspections {
		keys[index] = i.entry.Key
	}
	return keys
}

// locateContent lists parts before it stats the key, so an upload that completes in between is seen at least once.
// A key whose lookup fails counts as absent, so that its write is conditional on that, or fails by name.
func (i *inspection) locateContent(ctx context.Context, request *wire.InspectObjectsRequest) error {
	partLayout := request.GetLayout()
	i.copy = decision.CopyAbsent
	source := i.entry.Object
	layout := manifest.DecodeLayout(partLayout)
	if partLayout != nil && layout.IsMultipart(source.Size) {
		parts, err := i.listParts(ctx, store.Upload{Source: source, PartSize: layout.PartSize(source.Size)})
		if err != nil {
			return fmt.Errorf("list the staged parts of %q: %w", source.Key, err)
		}
		i.result.StagedExtents = mergeParts(parts, i.entry)
	}
	object, err := i.destination.Stat(ctx, source.Key)
	switch {
	case errors.Is(err, store.ErrNotFound):
	case err != nil && partLayout != nil:
		i.copy = decision.CopyUnknown
	case err != nil:
	case partLayout != nil && object.Version == i.entry.Decisions[0].Version &&
		!IsModifiedSince(object, request.GetPassStartUnixNanos()):
		i.copy = decision.CopyUnknown // The decision still holds, and another comparison would read both objects again.
	default:
		i.object, i.copy = object, decision.CopyUnrecorded
	}
	return err
}

// IsModifiedSince reports whether a bucket's object may have been edited from unixNanos on, unless that is zero.
func IsModifiedSince(object store.Object, unixNanos int64) bool {
	return object.Mode == 0 && unixNanos != 0 && object.ModTime.Unix() >= time.Unix(0, unixNanos).Unix()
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

func (r *InventoryServer) applyReceipts(ctx context.Context, inspections []*inspection) error {
	if len(inspections) == 0 {
		return nil
	}
	receipts, err := r.LookupReceipts(ctx, listKeys(inspections))
	if err != nil {
		return err
	}
	for index, i := range inspections {
		i.stored = receipts[index]
	}
	return r.visitInspections(ctx, inspections, (*inspection).applyReceipt)
}

func (i *inspection) applyReceipt(ctx context.Context) error {
	if i.copy == decision.CopyAbsent {
		return i.applyConsumption(ctx)
	}
	i.provenance = decision.ProvenanceNone
	if !i.stored.State.IsTombstone() {
		i.provenance = i.stored.GetProvenance(i.policy.SourceID)
	}
	if i.stored.MatchesObject(i.object) && i.hasContentOf(ctx, &i.stored) {
		i.copy, i.digest = decision.CopyUnmodified, i.stored.Checksum
		// The job that adopted a sentinel has not searched other roots in a bucket.
		i.needsEvidence = i.stored.State.IsTombstone() || !i.provenance.IsWritten() && i.policy.isSentinel(i.entry.Key)
		i.compareSourceVersion()
		return nil
	}
	// While a range is open, the object in place is an older version. Each range would hash all of it again.
	isOwnerRelevant := i.policy.Existing == decision.UpdateExisting || i.policy.isSentinel(i.entry.Key)
	if i.entry.Role == manifest.RoleRange || !i.hasSizeOfSource() && !isOwnerRelevant {
		return nil
	}
	if i.hasSizeOfSource() {
		_, _ = i.hashObject(ctx) // It sets readErr.
	}
	isRecorded := i.hasContentOf(ctx, &i.stored)
	isCorrupt := !isRecorded && i.isCorruptCopyOf(ctx, &i.stored)
	switch {
	case ignoreObjectFailure(i.readErr) != nil:
		return i.readErr
	case isRecorded:
		i.copy = decision.CopyUnmodified
		i.result.HasSameSource = i.stored.SourceVersion == i.entry.Version && i.stored.AttributesHash == 0
	case isCorrupt:
		i.copy = decision.CopyCorrupt
	case i.readErr != nil:
		i.copy = decision.CopyUnreadable
		if _, err := i.destination.Stat(ctx, i.entry.Key); errors.Is(err, store.ErrNotFound) {
			i.object, i.copy, i.readErr = store.Object{}, decision.CopyAbsent, nil
			return i.applyConsumption(ctx)
		}
	}
	i.needsEvidence = i.copy != decision.CopyCorrupt && (!isRecorded || !i.provenance.IsWritten())
	return nil
}

// applyConsumption decides whether the receipt of an absent object proves its delivery.
func (i *inspection) applyConsumption(ctx context.Context) error {
	if !i.policy.countsWithoutObject(&i.stored) {
		return nil
	}
	if isAwaited, err := i.isSentinelAwaited(ctx); isAwaited || err != nil {
		return err
	}
	i.object, i.copy, i.digest = describeCopy(&i.stored), decision.CopyConsumed, i.stored.Checksum
	i.provenance = i.stored.GetProvenance(i.policy.SourceID)
	i.compareSourceVersion()
	return nil
}

// isSentinelAwaited reports whether the consumed object is a sentinel of which the source has a new version, and whose
// directory has files. A job may have delivered those while the source lacked the sentinel.
func (i *inspection) isSentinelAwaited(ctx context.Context) (bool, error) {
	if !i.policy.isSentinel(i.entry.Key) || getCurrentSourceVersion(&i.stored) == i.entry.Version {
		return false, nil
	}
	prefix := manifest.GetParentPrefix(i.entry.Key)
	for object, err := range i.destination.List(ctx, store.KeyRange{StartAfter: prefix}) {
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

// compareSourceVersion requires that stored describes object.
func (i *inspection) compareSourceVersion() {
	recorded := getCurrentSourceVersion(&i.stored)
	i.result.HasSourceVersion = i.hasSizeOfSource() && isSameVersion(i.entry.Version, recorded)
	i.result.HasRefinedSource = i.entry.Version.Refines(recorded)
	i.result.Delivery = uint32(i.stored.GetDelivery(i.policy.JobID))
	i.result.NeedsReceipt = recorded != i.entry.Version || i.policy.needsModeCheck(&i.stored)
}

// isSameVersion reports whether recorded, which may lack the revision, names the source version listed.
func isSameVersion(listed, recorded store.Version) bool {
	return recorded != "" && listed == recorded || listed.Extends(recorded)
}

func (i *inspection) hasSizeOfSource() bool {
	return i.object.Size == i.entry.Size && i.object.Kind == i.entry.Kind
}

// hasContentOf includes the attributes. It hashes the object only if record, which may be zero, has its size and kind,
// but another version.
func (i *inspection) hasContentOf(ctx context.Context, record *receipt.Receipt) bool {
	if record.Key == "" || record.Size != i.object.Size || record.Kind != i.object.Kind {
		return false
	}
	if !record.MatchesObject(i.object) {
		if digest, err := i.hashObject(ctx); err != nil || digest != record.Checksum {
			return false
		}
	}
	if record.AttributesHash == 0 && i.entry.Mode == 0 && isSameVersion(i.entry.Version, record.SourceVersion) {
		return true // The source object still has the attributes to compare with.
	}
	isEdited, err := record.HasEditedAttributes(ctx, i.destination, i.object)
	i.readErr = cmp.Or(err, i.readErr)
	i.hasEditedAttributes = i.hasEditedAttributes || isEdited
	return !isEdited && err == nil
}

// isCorruptCopyOf also compares the attributes, because another program's write may have the same version.
func (i *inspection) isCorruptCopyOf(ctx context.Context, record *receipt.Receipt) bool {
	if record.CorruptVersion != i.object.Version {
		return false
	}
	isEdited, err := record.HasEditedAttributes(ctx, i.destination, i.object)
	i.readErr = cmp.Or(ignoreObjectFailure(err), i.readErr)
	return !isEdited
}

// hashObject reads the object at most once, and updates it to the version that it has read. An object that is visible
// may still change its version, as its writer removes its staging names.
func (i *inspection) hashObject(ctx context.Context) (checksum.Digest, error) {
	const maxAttemptCount = 6
	for attemptCount := 1; i.digest == (checksum.Digest{}) && i.readErr == nil; attemptCount++ {
		i.digest, i.readErr = i.hasher.hashObject(ctx, i.object)
		if errors.Is(i.readErr, store.ErrChanged) && attemptCount < maxAttemptCount {
			current, err := i.destination.Stat(ctx, i.entry.Key)
			if err == nil && current.Size == i.object.Size && current.Kind == i.object.Kind {
				i.object, i.readErr = current, nil
			}
		}
	}
	return i.digest, i.readErr
}

// describeContent gives the source what it needs to compare an object of its own size and kind.
func (i *inspection) describeContent(ctx context.Context) (err error) {
	switch {
	case i.copy == decision.CopyAbsent || !i.hasSizeOfSource():
		return nil
	case errors.Is(i.readErr, bucket.ErrArchived):
		return i.describeArchivedObject(ctx)
	case i.digest == checksum.Digest{}:
		return nil
	case i.hasEditedAttributes && i.entry.Mode != 0 && i.provenance > decision.ProvenanceForeign:
		return nil // A file has no attributes that would differ, and an adoption would let the next job overwrite the edit.
	}
	if err := i.hashAttributes(ctx); err != nil {
		return err
	}
	source := i.entry.Object
	if i.entry.IsFromCopy {
		RestrictModes(&source, i.object)
	}
	needsUpdate, err := i.needsDirectoryUpdate(ctx, i.object.ParentModes, source.ParentModes)
	if err != nil {
		return err
	}
	i.result.HasOtherMode = needsUpdate || !i.object.HasModeAndTimeOf(source)
	i.result.Checksum = i.digest[:]
	return nil
}

// HasUndeliveredVersion reports whether destination has the key of object, a source object, with the same version and
// without a delivery from the job's source.
func HasUndeliveredVersion(ctx context.Context, destination Destination, object store.Object) (bool, error) {
	entries := []manifest.Entry{manifest.BuildKeyEntry(object.Key, manifest.RoleWhole, decision.Decision{})}
	response, err := destination.InspectObjects(ctx, &wire.InspectObjectsRequest{Segment: manifest.EncodeEntries(entries)})
	return slices.ContainsFunc(response.GetObjects(), func(inspected *wire.InspectedObject) bool {
		facts := DecodeFacts(inspected)
		isDelivered := facts.Provenance == decision.ProvenanceAdopted || facts.Provenance.IsWritten()
		return isSameVersion(object.Version, facts.Version) && !isDelivered
	}), err
}

// DecodeFacts returns the destination's facts of an inspected key. A key that the reply omits is absent.
func DecodeFacts(inspected *wire.InspectedObject) decision.Facts {
	if inspected == nil {
		return decision.Facts{Copy: decision.CopyAbsent}
	}
	return decision.Facts{
		Copy: decision.Copy(inspected.Copy), Provenance: decision.Provenance(inspected.Provenance),
		Version: store.Version(inspected.Version), HasOtherMode: inspected.HasOtherMode,
		Delivery: decision.Delivery(min(inspected.Delivery, uint32(decision.MaxDelivery))),
	}
}
