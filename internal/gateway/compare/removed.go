package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A fingerprint that no source key matches may be of an object that the source no longer has. Only a key range with
// such a fingerprint costs a ListRemoved call. See journal/removed-objects.md.

// maxAbsentCount is the number of keys in one encoded list. At any key length, they fit in a record file.
const maxAbsentCount = 4000

// maxRemovedBytes ends a ListRemovedResponse. Most inventory pages need only one.
const maxRemovedBytes = 2 << 20

// A keyRecord is what one destination's receipt says about a key that the listing may lack. It is zero without one.
type keyRecord struct {
	key           string
	sourceVersion store.Version
	facts         decision.Facts
	// hasUnknownMount and isExcluded are as in flagUnknownMount and flagExcluded.
	hasUnknownMount, isExcluded bool
}

// A recordList collects the elements of one wire.ReceiptedKeys.
type recordList struct {
	entries []manifest.Entry
	flags   []uint32
}

func (l *recordList) addReceipt(policy *Policy, stored *receipt.Receipt, flags receiptFlags, includesVersion bool) {
	if policy.deletesAsExcluded(stored.Key) {
		flags |= flagExcluded
	}
	entry := manifest.BuildKeyEntry(strings.Clone(stored.Key), manifest.RoleAbsent)
	if includesVersion {
		entry.Version = store.Version(strings.Clone(string(stored.SourceVersion)))
	}
	l.entries, l.flags = append(l.entries, entry), append(l.flags, uint32(flags))
}

// flushInto appends the list to encoded unless it is empty, and empties it.
func (l *recordList) flushInto(encoded []*wire.ReceiptedKeys) []*wire.ReceiptedKeys {
	if len(l.entries) > 0 {
		encoded = append(encoded, &wire.ReceiptedKeys{Segment: manifest.EncodeEntries(l.entries), Flags: l.flags})
		*l = recordList{}
	}
	return encoded
}

// decodeRecords gives each key the facts of its flags, and state.
func decodeRecords(encoded *wire.ReceiptedKeys, state decision.Copy) ([]keyRecord, error) {
	segment, err := manifest.DecodeSegment(encoded.GetSegment())
	if err != nil {
		return nil, fmt.Errorf("decode the keys that have receipts: %w", err)
	}
	records := make([]keyRecord, len(segment.Entries))
	for i := range records {
		entry, flags := &segment.Entries[i], getFlags(encoded.Flags, i)
		records[i] = keyRecord{
			entry.Key,
			entry.Version,
			flags.decodeFacts(),
			flags&flagUnknownMount != 0,
			flags&flagExcluded != 0,
		}
		if records[i].facts.Copy = state; flags&flagUnrecorded != 0 {
			records[i].facts = decision.Facts{Copy: decision.CopyUnrecorded, Provenance: decision.ProvenanceNone}
		}
	}
	return records, nil
}

// ListRemoved implements Destination.
func (r *InventoryServer) ListRemoved(
	ctx context.Context, request *wire.ListRemovedRequest,
) (*wire.ListRemovedResponse, error) {
	response := &wire.ListRemovedResponse{}
	var removed recordList
	var mounts MountRecords
	copies := r.attributeAdoptions(r.streamRemoved(request))
	if len(request.GetUnrecordedKeys()) > 0 {
		copies = r.streamRecovered(request.GetUnrecordedKeys())
	}
	for stored, err := range copies.Iterate(ctx) {
		if err != nil {
			return nil, err
		}
		flags := r.policy.encodeFlags(&stored)
		if r.policy.DeletesRemoved && r.policy.HasDirectorySource {
			if mounts, err = r.ListMountRecords(ctx); err != nil {
				return nil, err
			} else if !r.policy.isMountKnown(mounts, &stored.Receipt) {
				flags |= flagUnknownMount
			}
		}
		removed.addReceipt(&r.policy, &stored.Receipt, flags, request.GetIncludesUnattributed())
		if len(removed.entries) < maxAbsentCount {
			continue
		}
		response.Keys = removed.flushInto(response.Keys)
		if proto.Size(response) >= maxRemovedBytes {
			response.IsTruncated = true
			break
		}
	}
	response.Keys, response.MountNames = removed.flushInto(response.Keys), mounts.listMountNames()
	return response, nil
}

// streamRemoved streams the receipts that request asks for.
func (r *InventoryServer) streamRemoved(request *wire.ListRemovedRequest) pipeline.Stream[receipt.JobReceipt] {
	return func(ctx context.Context, emit func(receipt.JobReceipt) error) error {
		table, err := r.GetRangeTable(ctx)
		if err != nil {
			return err
		}
		sourceHashes := slices.Sorted(slices.Values(request.GetKeyHashes()))
		retired := r.policy.listSkippedRanges(table)
		receipts := table.IterateForJob(ctx, r.policy.JobID, string(request.GetStartAfter()), string(request.GetLastKey()))
		for stored, err := range receipts {
			_, isListed := slices.BinarySearch(sourceHashes, hashKey(request.GetSalt(), stored.Key))
			isRequested := stored.IsCopyFrom(r.policy.SourceID) ||
				stored.SourceID == "" && request.GetIncludesUnattributed() && !r.policy.deletesAsExcluded(stored.Key)
			if err == nil && !isListed && isRequested && !stored.State.IsTombstone() && r.policy.CoversKey(stored.Key) &&
				!retired.ContainsKey(stored.Key) {
				err = emit(stored)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// attributeAdoptions marks each excluded, adopted copy among copies as this source's own if a job into another root has
// written that very version. In a bucket, the adopting job has not searched those roots.
func (r *InventoryServer) attributeAdoptions(copies pipeline.Stream[receipt.JobReceipt],
) pipeline.Stream[receipt.JobReceipt] {
	if !r.policy.DeletesExcluded || r.policy.HasDirectoryModes {
		return copies
	}
	return func(ctx context.Context, emit func(receipt.JobReceipt) error) error {
		var batch []receipt.JobReceipt
		var adoptedKeys []string
		flush := func() error {
			others, err := r.findExcludedInOtherRoots(ctx, adoptedKeys)
			for i := 0; i < len(batch) && err == nil; i++ {
				stored := &batch[i]
				if slices.ContainsFunc(others[stored.Key], func(other receipt.Receipt) bool {
					return other.GetProvenance(r.policy.SourceID) == decision.ProvenanceWritten &&
						other.DestinationVersion == stored.DestinationVersion && other.Checksum == stored.Checksum
				}) {
					stored.Flags |= receipt.FlagOwnCopy
				}
				err = emit(*stored)
			}
			batch, adoptedKeys = nil, nil
			return err
		}
		err := copies(ctx, func(stored receipt.JobReceipt) error {
			if stored.State == receipt.StateDelivered && stored.GetProvenance(r.policy.SourceID) == decision.ProvenanceAdopted {
				adoptedKeys = append(adoptedKeys, stored.Key)
			}
			if batch = append(batch, stored); len(batch) == maxAbsentCount {
				return flush()
			}
			return nil
		})
		if err != nil {
			return err
		}
		return flush()
	}
}

// receiptedKeys is the keys of one range that one destination knows, and that the listing may lack.
type receiptedKeys struct {
	destination Destination
	// missing holds those without an object or without a receipt, and removed the others.
	missing, removed []keyRecord
	// encoded holds the keys that follow removed, and request, unless it is nil, asks for the keys after those.
	encoded []*wire.ReceiptedKeys
	request *wire.ListRemovedRequest
	// mountNames is that field of the last response that had keys.
	mountNames []string
}

// fetchRemoved refills removed if it is empty.
func (k *receiptedKeys) fetchRemoved(ctx context.Context) (err error) {
	if len(k.removed) == 0 && len(k.encoded) == 0 && k.request != nil {
		response, err := k.destination.ListRemoved(ctx, k.request)
		if err != nil {
			return fmt.Errorf("list the objects that the source no longer has: %w", err)
		}
		if k.encoded = response.GetKeys(); len(k.encoded) > 0 {
			k.mountNames = response.GetMountNames()
		}
		if !response.GetIsTruncated() || len(k.encoded) == 0 {
			k.request = nil
		}
	}
	if len(k.removed) > 0 || len(k.encoded) == 0 {
		return nil
	}
	// A deletion is conditional on the content of its receipt, so the listing need not look at the object.
	k.removed, err = decodeRecords(k.encoded[0], decision.CopyUnmodified)
	k.encoded = k.encoded[1:]
	if k.request != nil && len(k.removed) > 0 {
		k.request.StartAfter = []byte(k.removed[len(k.removed)-1].key)
	}
	return err
}

func (k *receiptedKeys) peekKey(ctx context.Context) (key string, err error) {
	err = k.fetchRemoved(ctx)
	if len(k.missing) > 0 {
		key = k.missing[0].key
	}
	if len(k.removed) > 0 {
		key = selectLowerKey(key, k.removed[0].key)
	}
	return key, err
}

// takeKey advances past key.
func (k *receiptedKeys) takeKey(key string) (record keyRecord) {
	if len(k.removed) > 0 && k.removed[0].key == key {
		record, k.removed = k.removed[0], k.removed[1:]
	}
	if len(k.missing) > 0 && k.missing[0].key == key {
		record, k.missing = k.missing[0], k.missing[1:]
	}
	return record
}

// selectLowerKey treats "" as the highest key.
func selectLowerKey(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return min(first, second)
}
