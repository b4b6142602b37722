package destination

import (
	"cmp"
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
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// lookupConcurrency bounds the objects that are looked up or hashed at a time.
	lookupConcurrency = 64
)

// An objectCheck compares a destination's objects with their receipts, to find those that another program has deleted
// or changed since the job verified or listed them.
//
// A receipt without its object need not be a loss: its key may be deferred, or belong to another source. It is one if
// isRequired says so, or if a tally has fewer intact objects than the job has counted.
type objectCheck struct {
	*finisher
	// slice is nil if the receipts are those of the recorded unchanged keys.
	slice *scan.Slice
	// isDeferred is nil if every receipt is of an unchanged key of the pass.
	isDeferred func(key string) bool
	// isFailed is nil unless the pass has failed objects.
	isFailed     func(key string) bool
	receiptCount int64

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

func newObjectCheck(f *finisher, slice *scan.Slice) *objectCheck {
	c := &objectCheck{finisher: f, slice: slice}
	c.all.setLostKey(f.state.GetAll().GetLostKey())
	c.expected.setLostKey(f.state.GetExpected().GetLostKey())
	return c
}

func (t *receiptTally) setLostKey(key []byte) {
	if len(key) > 0 {
		t.lostKey.Store(new(string(key)))
	}
}

func (t *receiptTally) encode() *wire.ObjectTally {
	return &wire.ObjectTally{IntactCount: t.intactCount.Load(), LostKey: []byte(*cmp.Or(t.lostKey.Load(), new("")))}
}

// hasFileList means that only the receipts of the job itself and of the recorded unchanged keys are known to be selected.
func (f *finisher) hasFileList() bool { return f.policy.IsSelected == nil }

func (f *finisher) comparesObjects() bool {
	return (!f.task.GetCheckOnly() || f.task.GetHasFailures()) && !f.policy.DeliversOnce &&
		f.task.GetTotal().GetObjects() > 0
}

// buildObjectStep returns the step that compares the selected receipts with their objects. It fails with class
// outcome.ObjectsDeleted if the destination has lost an object of the pass.
func (f *finisher) buildObjectStep() *scan.Step {
	var deliveries receipt.Deliveries
	return &scan.Step{
		Open: func(ctx context.Context) (scan.Space, error) {
			if !f.comparesObjects() {
				return nil, nil
			}
			matcher, err := selection.Compile(f.config.Assignment.GetSpec().GetSelection())
			if err != nil {
				return nil, err
			}
			table, err := f.openRangeTable(ctx)
			if err != nil {
				return nil, err
			}
			jobID := ""
			if f.hasFileList() {
				jobID = f.config.JobID
			}
			deliveries = table.SelectDeliveries(jobID, matcher.FindCandidate)
			return deliveries, nil
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error { return f.compareDeliveries(ctx, deliveries, slice) },
	}
}

func (f *finisher) compareDeliveries(ctx context.Context, deliveries receipt.Deliveries, slice *scan.Slice) error {
	isDeferred, err := f.snapshot.isDeferred.Load(f.state.SnapshotId,
		func() (func(string) bool, error) { return f.readDeferredKeys(ctx) })
	var isFailed func(key string) bool
	if err == nil && f.task.GetHasFailures() {
		isFailed, err = f.snapshot.isFailed.Load(f.state.SnapshotId,
			func() (func(string) bool, error) { return f.readFailedKeys(ctx) })
	}
	if err != nil {
		return err
	}
	return slice.RetryIfUnordered(func() error {
		c := newObjectCheck(f, slice)
		c.isDeferred, c.isFailed = isDeferred, isFailed
		err := c.compareObjects(ctx, deliveries.Iterate(ctx, slice.Keys))
		slice.Found.Finish = &wire.FinishState{
			All: c.all.encode(), Expected: c.expected.encode(),
			HasOtherSource: c.hasOtherSource, ComparedReceiptCount: c.receiptCount,
		}
		return err
	})
}

// buildUnchangedStep returns the step that compares the recorded unchanged keys. Its keys are the names of their files.
func (f *finisher) buildUnchangedStep() *scan.Step {
	var names scan.Names
	return &scan.Step{
		Open: func(ctx context.Context) (_ scan.Space, err error) {
			if !f.comparesObjects() ||
				!f.hasFileList() && !f.state.HasOtherSource && len(f.state.GetExpected().GetLostKey()) == 0 {
				return nil, nil
			}
			names, err = f.listExpectations(ctx)
			return names, err
		},
		Scan: func(ctx context.Context, slice *scan.Slice) error {
			table, err := f.openRangeTable(ctx)
			if err != nil {
				return err
			}
			return slice.RetryIfUnordered(func() error {
				c := newObjectCheck(f, nil)
				err := c.compareObjects(ctx, f.iterateUnchangedReceipts(ctx, table, names, slice))
				// The job's total includes the unchanged keys with another source's receipt.
				slice.Found.Finish = &wire.FinishState{Expected: &wire.ObjectTally{IntactCount: c.receiptCount}}
				return err
			})
		},
	}
}

func describeLoss(key string) error {
	return outcome.WithClass(outcome.ObjectsDeleted, fmt.Errorf(
		"%q was deleted or changed after it was verified; if the recipient takes objects away, use --deliver-once", key))
}

func (c *objectCheck) compareObjects(ctx context.Context, receipts iter.Seq2[receipt.Receipt, error]) error {
	target, err := c.config.GetStore() // The fence of c.target hides the store's optional interfaces.
	if err != nil {
		return err
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupConcurrency + 1)
	selectedCount := 0
	visit := func(stored *receipt.Receipt, state listingState) (isLast bool) {
		c.receiptCount++
		if state != unselected {
			// The listing starts after the first selected key, so the second one waits for it.
			if selectedCount++; selectedCount == 2 && c.slice != nil {
				c.slice.RecordSeek()
			}
			c.checkReceipt(ctx, stored, state, lookups)
		}
		return c.slice != nil && c.slice.EndsAfter(stored.Key, 1)
	}
	total := c.task.GetTotal().GetObjects()
	join := listingJoin{
		target: target, isSelected: c.policy.IsSelected,
		receiptCount: min(total, cmp.Or(c.scan.GetSliceKeyCount(), total)),
	}
	lookups.Go(func() error {
		if c.slice == nil { // The keys of sentinels do not ascend.
			return join.visitInOneListing(ctx, receipts, "", visit)
		}
		return join.visitReceipts(ctx, receipts, c.slice.Keys.LastKey, visit)
	})
	return lookups.Wait()
}

// checkReceipt starts a lookup unless the listing decides the state of the object.
func (c *objectCheck) checkReceipt(
	ctx context.Context, stored *receipt.Receipt, state listingState, lookups *errgroup.Group,
) {
	if state == listedIntact {
		c.countIntact(stored)
		return
	}
	c.hasOtherSource = c.hasOtherSource || !stored.IsCopyFrom(c.policy.SourceID)
	// One confirmed loss suffices to trust the listing, which spares an emptied destination a lookup of every key.
	// A listing omits a directory that has entries.
	isMissing := state == notListed && stored.Kind != store.KindDirectory
	if !isMissing || c.all.lostKey.Load() == nil || c.isRequired(stored) ||
		c.expected.lostKey.Load() == nil && c.isExpected(stored) {
		copied := *stored
		lookups.Go(func() error { return c.lookUpObject(ctx, &copied) })
	}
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
	comparer := receiptUpdater{target: c.target}
	if isIntact, err := comparer.hasRecordedContent(ctx, object, stored); isIntact || err != nil {
		return isIntact, err
	}
	current, err := c.target.Stat(ctx, stored.Key)
	if err != nil || current.Version == object.Version {
		return false, err
	}
	return comparer.hasRecordedContent(ctx, current, stored)
}
