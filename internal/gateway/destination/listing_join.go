package destination

import (
	"context"
	"errors"
	"iter"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// A listing ends once it has passed minForeignCount keys that are not the job's, plus foreignPerObject for each
	// that is. Direct lookups of the remaining keys then cost less.
	minForeignCount  = 1000
	foreignPerObject = 16
	// A bucket has listingCount listings at a time, each of up to maxPagesPerListing pages. A foreign key among the keys of
	// one costs it another page.
	listingCount       = 48
	maxPagesPerListing = 4
	keysPerPage        = 1000
)

// A listingState is what the listing of a destination shows of a receipt's object.
type listingState uint8

const (
	// undecided means that the object has another version, or that no listing has covered its key.
	undecided listingState = iota
	listedIntact
	notListed
	unselected
)

// A listingJoin looks for the objects of receipts, whose keys ascend, in listings of target.
type listingJoin struct {
	target store.Store
	// isSelected may be nil.
	isSelected func(key string) bool
	// receiptCount is about how many receipts of the job's keys there are at most.
	receiptCount int64
}

// A visitFunc gets each receipt in order, until it returns true.
type visitFunc func(stored *receipt.Receipt, state listingState) (isLast bool)

// visitReceipts lists no key after lastKey, unless that is empty. Where a listing can start at any key, the receipts
// give the bounds of all pages in advance, so that none waits for another.
func (j listingJoin) visitReceipts(
	ctx context.Context, receipts iter.Seq2[receipt.Receipt, error], lastKey string, visit visitFunc,
) error {
	if seeker, isSeeker := j.target.(store.ListingSeeker); !isSeeker || !seeker.CanSeek() {
		return j.visitInOneListing(ctx, receipts, lastKey, visit)
	}
	type listedBatch struct {
		receipts []receipt.Receipt
		states   []listingState
	}
	// The first key of a batch is looked up, so its last page also shows the key that ends the listing.
	j.receiptCount = keysPerPage * min(1+j.receiptCount/(keysPerPage*listingCount), maxPagesPerListing)
	batches := pipeline.Batch(pipeline.StreamIterator(receipts), int(j.receiptCount), math.MaxInt,
		func(receipt.Receipt) int { return 0 })
	list := func(ctx context.Context, batch []receipt.Receipt) (listedBatch, error) {
		states := make([]listingState, 0, len(batch))
		err := j.visitInOneListing(ctx, pipeline.StreamSlice(batch).Iterate(ctx), batch[len(batch)-1].Key,
			func(_ *receipt.Receipt, state listingState) bool {
				states = append(states, state)
				return false
			})
		return listedBatch{batch, states}, err
	}
	for batch, err := range pipeline.Map(batches, listingCount, list).Iterate(ctx) {
		if err != nil {
			return err
		}
		for i := range batch.receipts {
			if ctx.Err() != nil || visit(&batch.receipts[i], batch.states[i]) {
				return ctx.Err()
			}
		}
	}
	return nil
}

// visitInOneListing starts its listing after the first selected key.
func (j listingJoin) visitInOneListing(
	ctx context.Context, receipts iter.Seq2[receipt.Receipt, error], lastKey string, visit visitFunc,
) error {
	cursor := listingCursor{maxForeignCount: minForeignCount + foreignPerObject*j.receiptCount}
	var stopListing func()
	defer func() {
		if stopListing != nil {
			stopListing()
		}
	}()
	var stored receipt.Receipt // Only this variable escapes to the heap.
	var err error
	for stored, err = range receipts {
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		state := undecided
		switch {
		case j.isSelected != nil && !j.isSelected(stored.Key):
			state = unselected
		case stopListing == nil:
			cursor.nextObject, stopListing = iter.Pull2(
				j.target.List(ctx, store.KeyRange{StartAfter: stored.Key, LastKey: lastKey}),
			)
		default:
			if state, err = cursor.findObject(&stored); err != nil {
				return err
			}
		}
		if visit(&stored, state) {
			break
		}
	}
	return nil
}

// A listingCursor is a position in one listing.
type listingCursor struct {
	// nextObject is nil once the listing has been abandoned.
	nextObject func() (store.Object, error, bool)
	// listed is the first listed object that no receipt has passed.
	listed                        store.Object
	foreignCount, maxForeignCount int64
	// isExhausted means that the listing has no further object.
	isExhausted bool
}

// findObject moves to the first object from the key of stored on, or abandons the listing.
func (c *listingCursor) findObject(stored *receipt.Receipt) (listingState, error) {
	for c.nextObject != nil && !c.isExhausted && c.listed.Key < stored.Key {
		object, err, exists := c.nextObject()
		if err != nil && !store.IsObjectError(err) && !errors.Is(err, store.ErrNotFound) {
			return undecided, err
		}
		c.isExhausted = !exists
		if exists && err == nil {
			c.listed = object
		}
		if c.listed.Key < stored.Key {
			c.foreignCount++
		}
		if c.foreignCount > c.maxForeignCount {
			c.nextObject = nil
		}
	}
	switch {
	case stored.MatchesObject(c.listed):
		return listedIntact, nil
	case c.nextObject != nil && c.listed.Key != stored.Key:
		return notListed, nil
	}
	return undecided, nil
}
