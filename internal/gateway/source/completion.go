package source

// The last segments of a job are small. Their uploads are completed by the call that writes their receipts,
// which ends the job one round trip earlier. See journal/ramp-and-tail.md.

import (
	"cmp"
	"context"
	"math/bits"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxDeferringChunkCount is the size of the largest segment whose completions wait for all of its chunks.
const maxDeferringChunkCount = 16

// startCompletion publishes an upload whose parts one destination has acknowledged, or defers that to the end of the
// round.
func (u *upload) startCompletion(ctx context.Context, destinationIndex int) {
	s := u.sender
	s.operations.Go(func() {
		if err := cmp.Or(
			u.pinChecksum(),
			u.readAttributes(ctx, destinationIndex),
			u.findMD5(ctx, destinationIndex),
		); err != nil {
			s.tracker.recordError(u.entryIndex, 1<<destinationIndex, err)
		} else {
			s.completer.addUpload(ctx, destinationIndex, u)
		}
	})
}

// readAttributes makes its own request, because other gateways may have read all parts.
func (u *upload) readAttributes(ctx context.Context, destinationIndex int) error {
	s := u.sender
	_, hasAttributes := s.stores.source.(store.ProviderChecker)
	_, isDirectory := storeurl.GetDirectory(s.source.destinations[destinationIndex].url)
	if !hasAttributes || !isDirectory && s.tracker.attributeHashes[u.entryIndex].Load() != 0 {
		return nil
	}
	attributes, err := s.stores.source.ReadRange(ctx, u.Source, 0, nil)
	if err == nil {
		u.attributes.Store(&attributes)
		s.tracker.recordAttributes(u.entryIndex, attributes)
	}
	return err
}

// findMD5 prefers the user's checksum list, which the content has passed, to what the source states.
func (u *upload) findMD5(ctx context.Context, destinationIndex int) (err error) {
	s := u.sender
	if !storeurl.GetFeatures(s.source.destinations[destinationIndex].url).StoresMD5 || u.md5.Load() != nil {
		return nil
	}
	sum := []byte(s.tracker.entries[u.entryIndex].ListedMD5)
	if reporter, isSupported := s.stores.source.(store.MD5Reporter); isSupported && len(sum) == 0 {
		sum, err = reporter.ReadMD5(ctx, u.Source)
	}
	if len(sum) > 0 {
		u.md5.Store(&sum)
	}
	return err
}

// encodeReference includes the pinned checksum, so that a destination publishes no other content.
func (u *upload) encodeReference() *wire.UploadReference {
	published := u.Upload
	if attributes := u.attributes.Load(); attributes != nil {
		attributes.RestoreModTime(&published.Source)
	}
	if sum := u.md5.Load(); sum != nil {
		published.MD5 = *sum
	}
	reference := chunk.EncodeUpload(published)
	tracker := u.sender.tracker
	reference.AttributesHash = tracker.attributeHashes[u.entryIndex].Load()
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if pinned := tracker.entries[u.entryIndex].Checksum; pinned != (checksum.Digest{}) {
		reference.Checksum = pinned[:]
	}
	return reference
}

// A completer publishes the uploads of one task whose parts a destination has acknowledged.
type completer struct {
	destinations []*destinationClient
	tracker      *tracker
	receipts     *receiptBuilder
	isDeferring  bool

	// mutex guards deferredUploads while operations are open. Both slices are indexed by destination.
	mutex           sync.Mutex
	deferredUploads [][]*upload
	hasReceipts     []bool
}

func newCompleter(
	destinations []*destinationClient,
	t *tracker,
	receipts *receiptBuilder,
	isDeferring bool,
) *completer {
	return &completer{
		destinations: destinations, tracker: t, receipts: receipts, isDeferring: isDeferring,
		deferredUploads: make([][]*upload, len(destinations)), hasReceipts: make([]bool, len(destinations)),
	}
}

// addUpload completes u at one destination, or leaves that to completeDeferredUploads. It is safe for concurrent use.
func (c *completer) addUpload(ctx context.Context, destinationIndex int, u *upload) {
	if !c.isDeferring {
		c.completeUploads(ctx, destinationIndex, []*upload{u}, false)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deferredUploads[destinationIndex] = append(c.deferredUploads[destinationIndex], u)
}

// hasWrittenReceipts reports whether a completion since forgetReceipts has written all of a destination's receipts.
func (c *completer) hasWrittenReceipts(destinationIndex int) bool {
	return c.hasReceipts[destinationIndex]
}

func (c *completer) forgetReceipts() { clear(c.hasReceipts) }

// completeDeferredUploads ends a round. No other operation may be open.
func (c *completer) completeDeferredUploads(ctx context.Context, mayWriteReceipts bool) {
	isLastStep := mayWriteReceipts && c.lacksOnlyDeferredUploads()
	var calls sync.WaitGroup
	for index, uploads := range c.deferredUploads {
		if len(uploads) > 0 {
			calls.Go(func() { c.completeUploads(ctx, index, uploads, isLastStep) })
		}
	}
	calls.Wait()
	clear(c.deferredUploads)
}

func (c *completer) lacksOnlyDeferredUploads() bool {
	remainingCount := 0
	for i := range c.tracker.entries {
		remainingCount += bits.OnesCount32(c.tracker.entries[i].SelectMask(decision.Publishing | 1<<decision.SetMode))
	}
	for index, uploads := range c.deferredUploads {
		for _, u := range uploads {
			if c.tracker.getPendingMask(u.entryIndex)&(1<<index) == 0 {
				return false // A reload for another destination failed the entry.
			}
			remainingCount--
		}
	}
	return remainingCount == 0
}

// completeUploads publishes uploads at one destination. With includesReceipts, the same call writes the segment's
// receipts.
func (c *completer) completeUploads(
	ctx context.Context, destinationIndex int, uploads []*upload, includesReceipts bool,
) {
	destination := c.destinations[destinationIndex]
	request := &wire.CompleteUploadsRequest{}
	for _, u := range uploads {
		reference := u.encodeReference()
		mayReplace, conditions := c.tracker.describeConditions(u.entryIndex)
		if conditions != nil {
			reference.Condition = conditions[0]
		}
		request.Uploads = append(request.Uploads, reference)
		request.MayReplace = request.MayReplace || mayReplace
	}
	if includesReceipts {
		request.Receipts = c.receipts.buildRequest(destinationIndex, c.receipts.listReceipts(destinationIndex))
	}
	isWritten := includesReceipts
	isAccepted := true
	for i, result := range destination.completeUploads(ctx, request) {
		isWritten = isWritten && result.err == nil
		isAccepted = uploads[i].recordCompletion(destination, result) && isAccepted
	}
	if isWritten && isAccepted {
		c.hasReceipts[destinationIndex] = true
	} else if isWritten {
		// The destinations disagree on a checksum. Without its upload, a receipt keeps its empty version, which matches
		// no object.
		if err := destination.writeReceipts(ctx, request.Receipts); err != nil {
			c.tracker.abortTransfer(err)
		}
	}
}
