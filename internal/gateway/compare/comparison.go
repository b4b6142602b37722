package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An inspectedCopy is one destination's reply about one entry. It is nil if the key is absent.
type inspectedCopy struct {
	*wire.InspectedObject
	destinationIndex int
}

// A comparison decides on one entry from its inspected copies. It reads the source object at most once.
type comparison struct {
	*Reconciler
	stage  stage
	entry  *manifest.Entry
	copies []inspectedCopy

	getChecksum   func() (checksum.Digest, error)
	getAttributes func() (store.Attributes, error)
	// readDigest is zero until hasChecksum has read the source object.
	readDigest checksum.Digest
	// hasReceiptChecksum is as in manifest.Entry, for the result of getChecksum.
	hasReceiptChecksum bool
}

// decideCopies fails only the destinations whose comparison needs a source object that cannot be read.
func (c *comparison) decideCopies(ctx context.Context) error {
	entry := c.entry
	c.getChecksum = sync.OnceValues(func() (checksum.Digest, error) { return c.resolveChecksum(ctx) })
	c.getAttributes = sync.OnceValues(func() (store.Attributes, error) {
		attributes, err := c.hasher.objects.ReadRange(ctx, entry.Object, 0, nil)
		attributes.RestoreModTime(&entry.Object)
		return attributes, err
	})
	for _, inspected := range c.copies {
		index := inspected.destinationIndex
		if entry.Role == manifest.RoleRange { // Its completion decides on the key.
			if inspected.GetHasSourceVersion() {
				entry.Decisions[index] = decision.Decision{Action: decision.Omit}
			}
			continue
		}
		facts, err := c.collectFacts(ctx, inspected)
		switch {
		case isObjectFailure(err):
			entry.FailDestinations(1<<index, decision.SourceFailure, describeFailure(err))
			continue
		case err != nil:
			return fmt.Errorf("hash source object %q: %w", entry.Key, err)
		}
		entry.Decisions[index] = decision.Decide(facts, c.options)
		if decision.Recording.Contains(entry.Decisions[index].Action) {
			entry.Checksum, _ = c.getChecksum() // The comparison has computed it.
			entry.HasReceiptChecksum = c.hasReceiptChecksum
			entry.Decisions[index].AttributesHash = inspected.GetAttributesHash()
			entry.Decisions[index].IsReverified = inspected.GetHasRefinedSource() && !facts.HasOtherMode &&
				facts.Provenance != decision.ProvenanceForeign
		}
	}
	return nil
}

func (c *comparison) collectFacts(ctx context.Context, inspected inspectedCopy) (facts decision.Facts, err error) {
	facts = DecodeFacts(inspected.InspectedObject)
	facts.IsFromCopy = c.entry.IsFromCopy
	facts.Content, err = c.compareContent(ctx, inspected)
	if c.entry.Class == store.ClassOffline && c.stage == duringListing || errors.Is(err, bucket.ErrArchived) {
		facts.Source = decision.SourceArchived
	}
	if errors.Is(err, bucket.ErrArchived) {
		return facts, nil
	}
	if facts.Content == decision.ContentDifferent && inspected.GetHasSameSource() {
		facts.Copy = decision.CopyUnrecorded // Only an edit of the copy's attributes explains the difference.
	}
	if err != nil || facts.Content != decision.ContentEqual {
		return facts, err
	}
	isRecorded := inspected.HasSourceVersion && !inspected.NeedsReceipt
	if facts.HasOtherMode && c.entry.Mode == 0 { // The time of a bucket's object may be in its attributes.
		if _, err = c.getAttributes(); isObjectFailure(err) && isRecorded {
			facts.HasOtherMode, err = false, nil
		}
	}
	if isRecorded && c.stage == duringListing {
		facts.Content = decision.ContentRecorded
	}
	if inspected.IsWrittenIfEqual {
		facts.Copy, facts.Provenance = decision.CopyUnmodified, decision.ProvenanceWritten
	}
	return facts, err
}

// compareBytes reports whether the copy is known to have the bytes of the source object.
func (c *comparison) compareBytes(ctx context.Context, inspected inspectedCopy) (bool, error) {
	switch {
	case inspected.GetArchivedChecksum() != nil:
		return c.hasChecksum(ctx, inspected.ArchivedChecksum)
	case len(inspected.GetChecksum()) == 0 && !inspected.GetIsArchivedCopy():
		return false, nil
	}
	digest, err := c.getChecksum()
	if err == nil && inspected.ArchivedCrc != "" {
		return store.HasCRC(ctx, c.hasher.objects, c.entry.Object, inspected.ArchivedCrc)
	}
	return inspected.IsArchivedCopy || slices.Equal(inspected.Checksum, digest[:]), err
}

func (c *comparison) compareContent(ctx context.Context, inspected inspectedCopy) (decision.Content, error) {
	isEqual, err := c.compareBytes(ctx, inspected)
	if err != nil {
		return decision.ContentUnknown, err
	} else if !isEqual {
		return decision.ContentDifferent, nil
	}
	isFromReceipt := inspected.HasSourceVersion || decision.Copy(inspected.Copy) == decision.CopyConsumed
	if inspected.AttributesHash != 0 && !isFromReceipt {
		attributes, err := c.getAttributes()
		if err != nil {
			return decision.ContentUnknown, err
		}
		isEqual = attributes == nil || hasEqualAttributes(inspected.InspectedObject, c.hasher.objects, attributes)
	}
	if !isEqual {
		return decision.ContentDifferent, nil
	}
	return decision.ContentEqual, nil
}

// resolveChecksum reads the source object only if neither a receipt of its version nor the entry has its checksum.
func (c *comparison) resolveChecksum(ctx context.Context) (checksum.Digest, error) {
	known := c.entry.Checksum
	isKnown := known != checksum.Digest{}
	for _, inspected := range c.copies {
		if recorded := inspected.GetChecksum(); inspected.GetHasSourceVersion() && len(recorded) > 0 &&
			(!isKnown || known == checksum.Digest(recorded)) {
			c.hasReceiptChecksum = !isKnown || c.entry.HasReceiptChecksum
			return checksum.Digest(recorded), nil
		}
	}
	if isKnown && c.stage != duringTransfer {
		c.hasReceiptChecksum = c.entry.HasReceiptChecksum
		return known, nil
	}
	digest := c.readDigest
	var err error
	if digest == (checksum.Digest{}) {
		digest, err = c.hasher.hashObject(ctx, c.entry.Object)
	}
	if err == nil && isKnown && known != digest {
		err = store.ErrChanged // Another destination was recorded with different content for this version.
	}
	return digest, err
}
