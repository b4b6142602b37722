package destination

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// lookupConcurrency bounds the objects that are looked up or hashed at a time.
	lookupConcurrency = 64
	// The listing ends once it has passed minForeignCount keys that are not the job's, plus foreignPerObject for each
	// that is. Direct lookups of the remaining keys then cost less.
	minForeignCount  = 1000
	foreignPerObject = 16
)

// An objectCheck compares a destination's objects with their receipts, to find those that another program has deleted
// or changed since the job verified or listed them.
//
// A receipt without its object need not be a loss: its key may be deferred, or belong to another source. It is one if
// isRequired says so, or if a tally has fewer intact objects than the job has counted.
type objectCheck struct {
	*finisher
	// isDeferred is nil if every receipt is of an unchanged key of the pass.
	isDeferred func(key string) bool
	// isFailed is nil unless the pass has failed objects.
	isFailed func(key string) bool
	// nextObject is nil while no listing runs.
	nextObject func() (store.Object, error, bool)
	// listed is the first listed object that no receipt has passed.
	listed       store.Object
	foreignCount int64
	// isExhausted means that the listing has no further object.
	isExhausted bool

	// hasOtherSource means that a receipt that is of no copy from the job's source may not match its object.
	hasOtherSource bool
	// all has every receipt, and expected those that isExpected selects.
	all, expected receiptTally
}

// A receiptTally summarizes the objects of a set of receipts.
type receiptTally struct {
	intactCount atomic.Int64
	// lostKey is nil until a lookup has confirmed a loss.
	lostKey atomic.Pointer[string]
}

// checkObjects returns an error of class outcome.ObjectsDeleted if the destination has lost an object of the pass.
// With a file list, only the receipts of the job itself and of the recorded unchanged keys are known to be selected.
func (f *finisher) checkObjects(ctx context.Context) error {
	if f.policy.DeliversOnce || f.task.GetTotal().GetObjects() == 0 {
		return nil
	}
	matcher, err := selection.Compile(f.config.Assignment.GetSpec().GetSelection())
	if err != nil {
		return err
	}
	table, err := receipt.OpenTable(ctx, f.target)
	if err != nil {
		return err
	}
	hasFileList := f.policy.IsSelected == nil
	jobID := ""
	if hasFileList {
		jobID = f.config.JobID
	}
	isDeferred, err := f.readDeferredKeys(ctx)
	if err != nil {
		return err
	}
	var isFailed func(key string) bool
	if f.task.GetHasFailures() {
		if isFailed, err = f.readFailedKeys(ctx); err != nil {
			return err
		}
	}
	check, err := f.runObjectCheck(ctx, table.IterateDelivered(ctx, jobID, matcher.FindCandidate), isDeferred, isFailed)
	if err != nil {
		return err
	}
	if check.expected.lostKey.Load() != nil && !hasFileList {
		// The job's total includes the unchanged keys with another source's receipt, which the second check covers.
		for keys, err := range f.iterateExpectations(ctx, false) {
			if err != nil {
				return err
			}
			check.expected.intactCount.Add(int64(len(keys)))
		}
	}
	for _, tally := range []*receiptTally{&check.expected, &check.all} {
		if lostKey := tally.lostKey.Load(); lostKey != nil && !hasFileList &&
			tally.intactCount.Load() < f.task.GetTotal().GetObjects() {
			return describeLoss(*lostKey)
		}
	}
	if hasFileList || check.hasOtherSource {
		_, err = f.runObjectCheck(ctx, f.iterateUnchangedReceipts(ctx, table), nil, nil)
	}
	return err
}

func (f *finisher) runObjectCheck(
	ctx context.Context, receipts iter.Seq2[receipt.Receipt, error], isDeferred, isFailed func(key string) bool,
) (*objectCheck, error) {
	check := &objectCheck{finisher: f, isDeferred: isDeferred, isFailed: isFailed}
	err := check.compareObjects(ctx, receipts)
	if errors.Is(err, store.ErrUnordered) {
		check = &objectCheck{finisher: f, isDeferred: isDeferred, isFailed: isFailed} // The store sorts its later listings.
		err = check.compareObjects(ctx, receipts)
	}
	return check, err
}

func describeLoss(key string) error {
	return outcome.WithClass(outcome.ObjectsDeleted, fmt.Errorf(
		"%q was deleted or changed after it was verified; if the recipient takes objects away, use --deliver-once", key))
}

func (c *objectCheck) compareObjects(ctx context.Context, receipts iter.Seq2[receipt.Receipt, error]) error {
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupConcurrency + 1)
	lookups.Go(func() error {
		stopListing := func() {}
		defer func() { stopListing() }()
		isFirst := true
		for stored, err := range receipts {
			if err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			if c.policy.IsSelected != nil && !c.policy.IsSelected(stored.Key) {
				continue
			}
			if err := c.checkReceipt(ctx, stored, lookups); err != nil {
				return err
			}
			if isFirst {
				isFirst = false
				c.nextObject, stopListing = iter.Pull2(c.target.List(ctx, store.KeyRange{StartAfter: stored.Key}))
			}
		}
		return nil
	})
	return lookups.Wait()
}

// checkReceipt starts a lookup unless the listing decides the state of the object.
func (c *objectCheck) checkReceipt(ctx context.Context, stored receipt.Receipt, lookups *errgroup.Group) error {
	if err := c.advanceListing(stored.Key); err != nil {
		return err
	}
	if c.listed.Key == stored.Key && stored.MatchesObject(c.listed) {
		c.countIntact(&stored)
		return nil
	}
	c.hasOtherSource = c.hasOtherSource || !stored.IsCopyFrom(c.policy.SourceID)
	// One confirmed loss suffices to trust the listing, which spares an emptied destination a lookup of every key.
	// A listing omits a directory that has entries.
	isMissing := c.nextObject != nil && c.listed.Key != stored.Key && stored.Kind != store.KindDirectory
	if !isMissing || c.all.lostKey.Load() == nil || c.isRequired(&stored) ||
		c.expected.lostKey.Load() == nil && c.isExpected(&stored) {
		copied := stored // Only this copy escapes to the heap.
		lookups.Go(func() error { return c.lookUpObject(ctx, &copied) })
	}
	return nil
}

// advanceListing moves to the first object from key on, or ends the listing.
func (c *objectCheck) advanceListing(key string) error {
	for c.nextObject != nil && !c.isExhausted && c.listed.Key < key {
		object, err, exists := c.nextObject()
		if err != nil && !store.IsObjectError(err) && !errors.Is(err, store.ErrNotFound) {
			return err
		}
		c.isExhausted = !exists
		if exists && err == nil {
			c.listed = object
		}
		if c.listed.Key < key {
			c.foreignCount++
		}
		if c.foreignCount > minForeignCount+foreignPerObject*c.task.GetTotal().GetObjects() {
			c.nextObject = nil
		}
	}
	return nil
}

// isRequired reports whether the object of stored was intact in this pass. A pass replaces or retires the receipt of
// each copy from its source that its listing does not find unchanged, unless it defers that key.
// A key that fails keeps its earlier receipt, so after a failure only those of this pass are known to be required.
func (c *objectCheck) isRequired(stored *receipt.Receipt) bool {
	if c.isDeferred == nil {
		return true
	}
	if c.task.GetHasFailures() {
		return stored.JobID == c.config.JobID &&
			(c.pass.GetNumber() == 1 || time.Unix(stored.UnixSeconds, 0).UnixNano() > c.pass.GetStartUnixNanos())
	}
	return (stored.JobID == c.config.JobID || stored.IsCopyFrom(c.policy.SourceID)) && !c.isDeferred(stored.Key)
}

// isExpected reports whether a pass with failed objects has counted the object of stored, as far as its records show.
// An earlier build recorded no failed keys, so unlike isRequired it proves a loss only together with a count.
func (c *objectCheck) isExpected(stored *receipt.Receipt) bool {
	return c.isFailed != nil && (c.isRequired(stored) ||
		(stored.JobID == c.config.JobID || stored.IsCopyFrom(c.policy.SourceID)) &&
			!c.isDeferred(stored.Key) && !c.isFailed(stored.Key))
}

func (c *objectCheck) countIntact(stored *receipt.Receipt) {
	c.all.intactCount.Add(1)
	if c.isExpected(stored) {
		c.expected.intactCount.Add(1)
	}
}

// lookUpObject hashes an object of the job's source that has another version, which a snapshot or a fence also causes.
func (c *objectCheck) lookUpObject(ctx context.Context, stored *receipt.Receipt) error {
	object, err := c.target.Stat(ctx, stored.Key)
	isIntact := err == nil && object.Size == stored.Size
	if err == nil && (stored.SourceID == c.policy.SourceID || c.isDeferred == nil) {
		isIntact, err = c.isIntact(ctx, object, stored)
	}
	switch {
	case errors.Is(err, fs.ErrPermission): // The recipient may close a directory.
		c.countIntact(stored)
	case err != nil && outcome.ClassifyError(err) != outcome.ObjectFailed:
		return err
	case isIntact:
		c.countIntact(stored)
	case c.isRequired(stored):
		return describeLoss(stored.Key)
	default:
		c.all.lostKey.CompareAndSwap(nil, &stored.Key)
		if c.isExpected(stored) {
			c.expected.lostKey.CompareAndSwap(nil, &stored.Key)
		}
	}
	return nil
}

// isIntact compares a differing object again if it has another version by then. A FUSE or network file system may
// answer a lookup from its cache, which the read renews.
func (c *objectCheck) isIntact(ctx context.Context, object store.Object, stored *receipt.Receipt) (bool, error) {
	comparer := retirer{target: c.target}
	if isIntact, err := comparer.hasRecordedContent(ctx, object, stored); isIntact || err != nil {
		return isIntact, err
	}
	current, err := c.target.Stat(ctx, stored.Key)
	if err != nil || current.Version == object.Version {
		return false, err
	}
	return comparer.hasRecordedContent(ctx, current, stored)
}
