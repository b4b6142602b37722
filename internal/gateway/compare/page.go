package compare

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxPageExtraBytes ends a page by the size of what it holds beyond its fingerprints, which the key limit bounds.
	// Their sum stays below the limit of a reply.
	maxPageExtraBytes = 8 << 20
	// directoryModeBytes bounds the encoding of one element of DirectoryModes.
	directoryModeBytes = 16
)

// A pageBuilder joins a destination's objects with its receipts, and sends the pages of its inventory.
type pageBuilder struct {
	*InventoryServer
	scan        *inventoryScan
	request     *wire.ListInventoryRequest
	nextReceipt func() (receipt.JobReceipt, error, bool)
	// current is the first receipt that no object has passed. Its key is empty after the last one.
	current receipt.JobReceipt
	// skipped holds the ranges that concern the job only if its source has a key there.
	skipped receipt.KeyRanges
	// hiddenKeys is nil unless the destination hides keys.
	hiddenKeys *hiddenKeyFinder

	// hasUnfinishedWriter is nil until seeksUnrecorded has needed it.
	hasUnfinishedWriter *bool

	page        *wire.ListInventoryResponse
	keyCount    uint32
	previousKey string
	missing     recordList
	// missingBytes is the text in missing, and listBytes the size of the page's MissingObjects and DelegatedPrefixes.
	missingBytes, listBytes int
}

func (b *pageBuilder) advanceReceipt() (err error) {
	b.current, err, _ = b.nextReceipt()
	if b.policy.ObserveReceipt != nil && !b.current.State.IsTombstone() {
		b.policy.ObserveReceipt(&b.current.Receipt)
	}
	return err
}

func (b *pageBuilder) addObject(ctx context.Context, object *store.Object) error {
	if err := b.addOrphans(ctx, object); err != nil {
		return err
	}
	if err := b.checkNestedOwner(ctx, object); err != nil {
		return err
	}
	if b.current.MatchesObject(*object) {
		b.addFingerprint(object, getCurrentSourceVersion(&b.current.Receipt), b.policy.encodeFlags(&b.current))
	} else {
		if err := b.checkNestedFilter(ctx, object.Key); err != nil {
			return err
		}
		b.addFingerprint(object, "", 0)
	}
	if err := b.addUnrecorded(ctx, object); err != nil {
		return err
	}
	if b.current.Key == object.Key {
		if err := b.advanceReceipt(); err != nil {
			return err
		}
	}
	addDirectoryModes(b.page, b.request.Salt, object, b.previousKey)
	b.previousKey = strings.TrimSuffix(object.Key, "/") // The ParentModes of a directory lack its own mode.
	b.keyCount++
	return b.finishPageIfDue(ctx, object.Key)
}

// getCurrentSourceVersion returns "" for a receipt that is retired or being withdrawn. It needs a successor if the
// listing has its key again.
func getCurrentSourceVersion(stored *receipt.Receipt) store.Version {
	if stored.State != receipt.StateDelivered || stored.IsBeingWithdrawn() {
		return ""
	}
	return stored.SourceVersion
}

// checkOwnersAbove checks the job records that a scan from startAfter does not list: those of the directories in which it
// starts, and of the directories above the job's.
func (b *pageBuilder) checkOwnersAbove(ctx context.Context, startAfter string) error {
	// The value is true if the directory contains one of the job's.
	isAbove := map[string]bool{}
	for end, character := range []byte(startAfter) {
		if character == '/' && startAfter[:end+1]+store.MetadataDirectory <= startAfter {
			isAbove[startAfter[:end+1]] = false
		}
	}
	for _, directory := range b.policy.Directories {
		for prefix := manifest.GetParentPrefix(directory); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
			isAbove[prefix] = true
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(isAbove)) {
		delegatedCount := len(b.page.DelegatedPrefixes)
		if err := b.checkJobRecords(ctx, prefix); err != nil {
			return err
		} else if isAbove[prefix] && len(b.page.DelegatedPrefixes) > delegatedCount {
			return fmt.Errorf("%w: it writes to %q, which contains a directory of this job", receipt.ErrOwned, prefix)
		}
	}
	return nil
}

// checkJobRecords checks the marker and the owner record of the subdirectory at prefix.
func (b *pageBuilder) checkJobRecords(ctx context.Context, prefix string) error {
	if filterErr := b.checkNestedFilter(ctx, prefix+receipt.MarkerPath); filterErr != nil {
		if copied, err := b.LookupReceipts(ctx, []string{prefix + receipt.MarkerPath}); err != nil || copied[0].Key == "" {
			return cmp.Or(err, filterErr)
		}
	}
	object, err := b.destination.Stat(ctx, prefix+receipt.OwnerPath)
	if isObjectFailure(err) {
		return nil
	} else if err != nil {
		return err
	}
	return b.checkNestedOwner(ctx, &object)
}

// checkNestedFilter applies Policy.CheckNestedFilter if key, which was not copied as data, is a nested job record.
func (b *pageBuilder) checkNestedFilter(ctx context.Context, key string) error {
	if subdirectory, isRecord := receipt.CutJobRecord(key); isRecord && b.policy.CheckNestedFilter != nil {
		return b.policy.CheckNestedFilter(ctx, subdirectory)
	}
	return nil
}

func (b *pageBuilder) checkNestedOwner(ctx context.Context, object *store.Object) error {
	owner, err := receipt.ReadNestedOwner(ctx, b.destination, *object)
	if owner == nil || b.policy.CheckNestedOwner == nil {
		return err
	}
	if isDelegated, err := b.policy.CheckNestedOwner(ctx, owner, object.Key); !isDelegated || err != nil {
		return err
	}
	b.page.DelegatedPrefixes = append(b.page.DelegatedPrefixes, []byte(strings.TrimSuffix(object.Key, receipt.OwnerPath)))
	b.listBytes += len(object.Key)
	return nil
}

// addOrphans adds the receipts that precede next, which has an empty key at the end of the listing.
func (b *pageBuilder) addOrphans(ctx context.Context, next *store.Object) error {
	for b.current.Key != "" && (next.Key == "" || b.current.Key < next.Key) {
		if isAdded, err := b.addHiddenObject(ctx); err != nil {
			return err
		} else if isAdded {
			continue
		}
		orphan := b.current
		if err := b.advanceReceipt(); err != nil {
			return err
		}
		// A directory store does not list a directory that is no longer empty, but no file can replace it.
		isParent := orphan.Kind == store.KindDirectory && next.ParentModes != "" &&
			strings.HasPrefix(next.Key, orphan.Key)
		isRelevant := !orphan.State.IsTombstone() || b.policy.countsWithoutObject(&orphan.Receipt) || b.isJobOutcome(&orphan)
		if !isParent && isRelevant && b.addOrphan(&orphan) {
			b.keyCount++
		}
		if orphan.State == receipt.StateDelivered && b.policy.countsWithoutObject(&orphan.Receipt) {
			if err := b.addConsumedDirectories(ctx, orphan.Key, next); err != nil {
				return err
			}
		}
		if err := b.finishPageIfDue(ctx, orphan.Key); err != nil {
			return err
		}
	}
	return nil
}

// addHiddenObject adds the object of the current receipt, if the listing has omitted it although it exists.
func (b *pageBuilder) addHiddenObject(ctx context.Context) (isAdded bool, _ error) {
	if b.hiddenKeys == nil || b.current.State.IsTombstone() {
		return false, nil
	}
	object, isFound, err := b.hiddenKeys.findObject(ctx, b.current.Key)
	if !isFound {
		return false, ignoreObjectFailure(err)
	}
	return true, b.addObject(ctx, &object)
}

// isJobOutcome reports whether stored has no object because of this job, or has lost the one that this job delivered.
// The job's later passes keep such a key, so that the newest manifest has all of its outcomes.
func (b *pageBuilder) isJobOutcome(stored *receipt.JobReceipt) bool {
	return stored.IsRetiredByJob && b.policy.encodeJobFlags(stored) != flagRetiredByJob && b.policy.CoversKey(stored.Key)
}

// addOrphan reports whether the page describes the receipt.
func (b *pageBuilder) addOrphan(stored *receipt.JobReceipt) bool {
	orphan := &stored.Receipt
	isDelivered := b.policy.countsWithoutObject(orphan)
	if isDelivered {
		flags := b.policy.encodeFlags(stored)&^flagNeedsReceipt | flagConsumed
		b.addFingerprint(new(describeCopy(orphan)), getCurrentSourceVersion(orphan), flags)
	} else {
		b.page.HasOrphanReceipts = true
	}
	if b.policy.SelectMissingState(orphan) == orphan.State && !b.isJobOutcome(stored) {
		return isDelivered
	}
	b.addMissing(orphan, b.policy.encodeJobFlags(stored), !orphan.State.IsTombstone() || isDelivered)
	return true
}

func (b *pageBuilder) addMissing(stored *receipt.Receipt, flags receiptFlags, includesVersion bool) {
	b.missing.addReceipt(&b.policy, stored, flags, includesVersion)
	b.missingBytes += len(stored.Key) + len(stored.SourceVersion)
	if len(b.missing.entries) == maxAbsentCount {
		b.flushMissing()
	}
}

func (b *pageBuilder) addFingerprint(object *store.Object, sourceVersion store.Version, flags receiptFlags) {
	if flags != 0 {
		omittedCount := len(b.page.Fingerprints)/fingerprintSize - len(b.page.FingerprintFlags)
		b.page.FingerprintFlags = append(append(b.page.FingerprintFlags, make([]uint32, omittedCount)...), uint32(flags))
	}
	b.page.Fingerprints = appendFingerprint(b.page.Fingerprints, computeFingerprint(b.request.Salt, object, sourceVersion))
	if len(b.scan.firstSizes) < firstPageLimit {
		b.scan.firstSizes = append(b.scan.firstSizes, object.Size)
	}
}

func (b *pageBuilder) flushMissing() {
	if len(b.missing.entries) > 0 {
		b.page.MissingObjects = b.missing.flushInto(b.page.MissingObjects)
		b.listBytes += proto.Size(b.page.MissingObjects[len(b.page.MissingObjects)-1])
		b.missingBytes = 0
	}
}

func (b *pageBuilder) isPageFull() bool {
	return b.keyCount >= b.request.Limit ||
		b.missingBytes+b.listBytes+directoryModeBytes*len(b.page.DirectoryModes) >= maxPageExtraBytes
}

// finishPageIfDue ends the page at key if it is full, or has entered a skipped range, beyond which the source may seek.
func (b *pageBuilder) finishPageIfDue(ctx context.Context, key string) error {
	b.skipped = b.skipped.SkipBefore(key)
	hasEnteredRange := b.skipped.ContainsKey(key) && b.skipped[0].First > string(b.request.StartAfter)
	if !b.isPageFull() && !hasEnteredRange {
		return nil
	}
	b.page.LastKey = []byte(key)
	b.page.NextReceiptKey = []byte(b.skipped.FindNextOutside(b.current.Key))
	if seeks, err := b.seeksUnrecorded(ctx); err != nil {
		return err
	} else if seeks {
		b.page.NextReceiptKey = []byte(key + "\x00")
	}
	return b.finishPage(ctx)
}

func (b *pageBuilder) finishPage(ctx context.Context) error {
	b.flushMissing()
	page := b.page
	page.HidesKeys = b.hiddenKeys != nil
	b.request = buildNextRequest(b.request, page)
	b.page = &wire.ListInventoryResponse{NewestRunStart: page.NewestRunStart}
	for _, prefix := range page.DelegatedPrefixes {
		if bytes.HasPrefix(page.LastKey, prefix) {
			b.page.DelegatedPrefixes = append(b.page.DelegatedPrefixes, prefix)
		}
	}
	b.keyCount = 0
	b.listBytes = 0
	b.previousKey = ""
	return sendPage(ctx, b.scan.pages, pageResult{page: page})
}
