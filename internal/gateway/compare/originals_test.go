package compare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var swappedSpec = &hopcopyv1.JobSpec{
	Source: &hopcopyv1.Location{Url: "/copy"}, Destinations: []*hopcopyv1.Location{{Url: "/origin"}},
}

// putCopy stores key in destination 0, and its copy in the source. It returns the copy's entry and receipt.
func (f *fixture) putCopy(key string) (manifest.Entry, receipt.Receipt) {
	original := f.destinations[0].PutObject(key, "old")
	copied := f.source.PutObject(key, "old")
	return manifest.Entry{Object: copied, NeedMask: 1, MayReplace: true}, receipt.Receipt{
		Key: key, Size: copied.Size, Checksum: checksum.HashObject([]byte("old")),
		SourceVersion: original.Version, DestinationVersion: copied.Version,
		SourceID: receipt.ComputeSourceID(swappedSpec.Destinations[0]),
	}
}

func (f *fixture) writeReceiptFile(target store.Metadata, segmentIndex uint64, receipts ...receipt.Receipt) {
	id := receipt.FileID{JobID: "job", Pass: &wire.Pass{Number: 1}, SegmentIndex: segmentIndex}
	require.NoError(f.t, receipt.WriteFile(f.t.Context(), target, id, receipts))
}

func (f *fixture) newOriginalFinder() *OriginalFinder {
	getAncestorStore := func(string) (store.Store, error) { return nil, store.ErrUnavailable }
	return NewOriginalFinder(swappedSpec, f.source, getAncestorStore, f.config.Destinations)
}

func (f *fixture) newNestedRoots() *NestedRoots { return NewNestedRoots(f.config.Work, "job", 1) }

func (f *fixture) findOriginalMasks(entries ...manifest.Entry) []uint32 {
	segment := manifest.Segment{Entries: entries}
	found, err := f.newOriginalFinder().FindOriginals(f.t.Context(), f.newNestedRoots(), segment)
	require.NoError(f.t, err)
	masks := make([]uint32, len(entries))
	for i := range entries {
		masks[i] = found.Guards[i].GetCopiedBackMask()
	}
	return masks
}

func TestOriginalOfASourceOutsideTheSampleIsFound(t *testing.T) {
	f := newFixture(t)
	foreignEntry, foreignReceipt := f.putCopy("foreign")
	foreignReceipt.SourceID = "other"
	f.writeReceiptFile(f.source, 0, foreignReceipt)
	entry, stored := f.putCopy("key")
	f.writeReceiptFile(f.source, 1, stored)
	require.Equal(t, []uint32{0, 1}, f.findOriginalMasks(foreignEntry, entry))
}

func TestOriginWithACopiedBackReceiptIsNotACopy(t *testing.T) {
	f := newFixture(t)
	_, copiedBack := f.putCopy("copied-back")
	copiedBack.Flags = receipt.FlagCopiedBack
	_, delivered := f.putCopy("delivered")
	f.writeReceiptFile(f.source, 0, copiedBack, delivered)
	entry, _ := f.putCopy("new")
	require.Equal(t, []uint32{0}, f.findOriginalMasks(entry))
}

func TestVersionIdentifiesTheOriginOfAnUnattributedCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isNewer, isDelivered, hasOtherVersion bool
		expectedMask                          uint32
	}{
		"original":                         {expectedMask: 1},
		"later copy with the same version": {isNewer: true},
		"delivered copy":                   {isDelivered: true},
		"other version":                    {hasOtherVersion: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			entry, stored := f.putCopy("key")
			stored.SourceID = ""
			f.writeReceiptFile(f.source, 0, stored)
			if test.isNewer {
				entry.ModTime = entry.ModTime.Add(-time.Hour)
			}
			if test.isDelivered {
				f.writeReceiptFile(f.destinations[0].Store, 0, stored)
			}
			if test.hasOtherVersion {
				f.destinations[0].PutObject("key", "old")
			}
			require.Equal(t, []uint32{test.expectedMask}, f.findOriginalMasks(entry))
		})
	}
}

func TestCopyOfAnUnfinishedJobWithoutReceiptsDoesNotReplaceItsOriginal(t *testing.T) {
	f := newFixture(t)
	entry, _ := f.putCopy("key")
	f.destinations[0].PutObject("key", "edited")
	require.NoError(t, receipt.WriteOwner(t.Context(), f.source.WriteMetadata, receipt.Owner{}))
	entry.ExistingMask = 1
	entries := []manifest.Entry{entry}
	require.NoError(t, f.newOriginalFinder().protectOriginals(t.Context(), f.newNestedRoots(), entries))
	require.Contains(t, entries[0].Failure, "--existing revert")
}

func TestCorruptCopyDoesNotReplaceItsOriginal(t *testing.T) {
	for name, isInvalidated := range map[string]bool{"undetected": false, "found by verify": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			entry, stored := f.putCopy("key")
			f.source.CorruptObject("key", "bad")
			if isInvalidated {
				stored.DestinationVersion = ""
			}
			f.writeReceiptFile(f.source, 0, stored)
			entry.ExistingMask = 1
			entries := []manifest.Entry{entry}
			require.NoError(t, f.newOriginalFinder().protectOriginals(t.Context(), f.newNestedRoots(), entries))
			require.Contains(t, entries[0].Failure, "--existing revert")
		})
	}
}
