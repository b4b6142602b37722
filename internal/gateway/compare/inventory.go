package compare

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

type pageResult struct {
	page *wire.ListInventoryResponse
	err  error
}

// sendPage blocks until the consumer takes result or ctx ends.
func sendPage(ctx context.Context, pages chan<- pageResult, result pageResult) error {
	select {
	case pages <- result:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// receivePage is the counterpart of sendPage.
func receivePage(ctx context.Context, pages <-chan pageResult) (*wire.ListInventoryResponse, error) {
	select {
	case result := <-pages:
		return result.page, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inventoryReader is the source's view of one destination's inventory. It stays one page ahead of the comparison, and
// skips the long gaps in which the source has no key and the job can retire no receipt.
type inventoryReader struct {
	*Config
	destination Destination
	calls       *sync.WaitGroup
	// request is in flight, and pages receives its result.
	request *wire.ListInventoryRequest
	pages   chan pageResult
	policy  seekPolicy

	// previousKey is the key of the last call of matchObject.
	previousKey string
	// lastUpdatableKey is the last unchanged object whose update would set the modes of its directories.
	lastUpdatableKey string
	// lastExposedKey is the last object for which isFirstExposed was true.
	lastExposedKey string
	// pageStart precedes the keys of page. The job has no use for those between it and the previous page.
	pageStart string
	page      *wire.ListInventoryResponse
	// offset follows the last matched fingerprint. Both sides are in key order, so the next match is usually there.
	offset int
	// offsets maps identities to offsets in the page. It is built on the first miss.
	offsets map[uint32]uint32
	// hasSkipped means that a match in the current range was not at offset. endsAtMatch means that the last key matched.
	hasSkipped, endsAtMatch bool
	// missing holds the decoded keys of page.MissingObjects that no range has taken, and nextMissingIndex the next to
	// decode.
	missing          []keyRecord
	nextMissingIndex int
}

func (r *inventoryReader) requestPage(ctx context.Context, request *wire.ListInventoryRequest) {
	r.request, request.LastKey = request, []byte(r.Cursor.GetLastKey())
	r.calls.Go(func() {
		page, err := r.destination.ListInventory(ctx, request)
		if length := len(page.GetFingerprints()); length%fingerprintSize != 0 {
			err = fmt.Errorf("inventory page has %d bytes, expected a multiple of %d", length, fingerprintSize)
		}
		r.pages <- pageResult{page, err}
	})
}

// findRetirableKey returns a lower bound on the keys after the page whose receipts the job may retire, or "" for none.
func (r *inventoryReader) findRetirableKey() string {
	if !r.RetiresReceipts || len(r.page.NextReceiptKey) == 0 {
		return ""
	}
	candidate, _ := selectRetirable(&r.matcher, r.options).FindCandidate(string(r.page.NextReceiptKey))
	return candidate
}

// advancePage makes the page cover the keys that follow key, and requests the next one.
// nextKey is the source's next key, or "" at its end.
func (r *inventoryReader) advancePage(ctx context.Context, key, nextKey string) (err error) {
	if r.page != nil && !r.endsAt(key) {
		return nil
	}
	r.pageStart, r.offset, r.nextMissingIndex = string(r.request.GetStartAfter()), 0, 0
	clear(r.offsets)
	if r.page, err = receivePage(ctx, r.pages); err != nil || len(r.page.GetLastKey()) == 0 {
		return err
	}
	request := buildNextRequest(r.request, r.page)
	switch neededKey := selectLowerKey(nextKey, r.findRetirableKey()); {
	case neededKey == "":
		return nil
	case split.FindPredecessor(neededKey) <= string(r.page.LastKey):
		r.policy.endGap()
	case r.policy.addUseless(int(r.request.Limit)):
		request = BuildFirstRequest(r.Salt, []byte(split.FindPredecessor(neededKey)))
	}
	r.requestPage(ctx, request)
	return nil
}

// endsAt reports whether another page starts after key.
func (r *inventoryReader) endsAt(key string) bool {
	return key != "" && key == string(r.page.GetLastKey())
}

// finishRange reports whether the range that ends at lastKey, or "" for no bound, may have an unmatched fingerprint.
func (r *inventoryReader) finishRange(lastKey string) bool {
	hasRemainder := r.offset < len(r.page.Fingerprints) && (!r.endsAtMatch || r.previousKey != lastKey)
	mayHaveUnmatched := (r.hasSkipped || hasRemainder) && r.page.NewestRunStart != 0
	r.hasSkipped = false
	return mayHaveUnmatched
}

// takeMissing returns the page's missing objects up to lastKey, or all if that is "".
func (r *inventoryReader) takeMissing(lastKey string) (taken []keyRecord, err error) {
	for {
		for ; len(r.missing) > 0; r.missing = r.missing[1:] {
			if lastKey != "" && r.missing[0].key > lastKey {
				return taken, nil
			}
			taken = append(taken, r.missing[0])
		}
		if r.nextMissingIndex >= len(r.page.MissingObjects) {
			return taken, nil
		}
		if r.missing, err = decodeRecords(r.page.MissingObjects[r.nextMissingIndex], decision.CopyAbsent); err != nil {
			return nil, err
		}
		r.nextMissingIndex++
	}
}

// matchObject returns the destination's facts of a source object that the page covers. The keys of successive calls
// ascend. isUnrecorded means that it probably has an object of the same key and size, without a valid receipt.
func (r *inventoryReader) matchObject(object *store.Object, source fingerprint,
) (facts decision.Facts, isUnrecorded bool, _ error) {
	r.previousKey = object.Key
	for _, prefix := range r.page.DelegatedPrefixes {
		if strings.HasPrefix(object.Key, string(prefix)) {
			return facts, false, fmt.Errorf("%w: it writes to %q, where the source has %q", receipt.ErrOwned, prefix, object.Key)
		}
	}
	if r.endsAtMatch = r.seekIdentity(source.identity); !r.endsAtMatch {
		// The destination does not list a directory that still holds older objects.
		mayBeUnlisted := object.Kind == store.KindDirectory && len(r.page.Fingerprints) > 0
		if !mayBeUnlisted && !r.page.HasOtherRoots && !r.mayHaveKey(source.identity) {
			facts.Copy = decision.CopyAbsent
		}
		if !r.page.HasOrphanReceipts {
			facts.Provenance = decision.ProvenanceNone
		}
		return facts, false, nil
	}
	stored := decodeFingerprint(r.page.Fingerprints[r.offset:])
	flags := getFlags(r.page.FingerprintFlags, r.offset/fingerprintSize)
	r.offset += fingerprintSize
	if stored.provenance != 0 {
		facts.Provenance = flags.decodeFacts().Provenance
	}
	if flags&flagConsumed != 0 && (r.page.HasOtherRoots || precedesNestedMetadata(object.Key)) {
		return facts, false, nil // Only an inspection finds a deletion by a job of another root.
	}
	// A directory's version covers neither its mode nor its time, which only an inspection compares.
	if stored == source && stored.provenance != 0 && object.Kind != store.KindDirectory && flags&flagNeedsReceipt == 0 {
		// Another source's receipt needs a successor, with the checksum that an inspection returns.
		if recorded := flags.decodeFacts(); recorded.Provenance != decision.ProvenanceForeign {
			facts = recorded
			facts.Content = decision.ContentRecorded
		}
	}
	return facts, stored == fingerprint{identity: source.identity}, nil
}

// seekIdentity moves offset to a fingerprint with the given identity, unless the next one has the same key hash.
func (r *inventoryReader) seekIdentity(identity uint32) bool {
	encoded := r.page.Fingerprints
	if r.offset < len(encoded) && decodeFingerprint(encoded[r.offset:]).identity>>sizeHashBits == identity>>sizeHashBits {
		return true
	}
	if len(r.offsets) == 0 {
		for offset := 0; offset < len(encoded); offset += fingerprintSize {
			r.offsets[decodeFingerprint(encoded[offset:]).identity] = uint32(offset)
		}
	}
	offset, found := r.offsets[identity]
	if found {
		r.offset = int(offset)
		r.hasSkipped = true
	}
	return found
}

// mayHaveKey reports whether the destination may have an object of the key that identity hashes.
// It follows a call of seekIdentity that returned false.
func (r *inventoryReader) mayHaveKey(identity uint32) bool {
	for sizeHash := uint32(0); sizeHash < 1<<sizeHashBits && len(r.offsets) > 0; sizeHash++ {
		if _, found := r.offsets[identity^sizeHash]; found {
			return true
		}
	}
	return false
}
