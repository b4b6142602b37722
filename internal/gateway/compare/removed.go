package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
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

// ListRemoved implements Destination. The masks of its entries are 0 or 1, and DeferMask marks a refused deletion.
func (r *InventoryServer) ListRemoved(
	ctx context.Context, request *wire.ListRemovedRequest,
) (*wire.ListRemovedResponse, error) {
	table, err := r.getTable(ctx)
	if err != nil {
		return nil, err
	}
	if jobID := request.GetDeletingJobId(); jobID != "" {
		return countDeletions(ctx, table.SelectRetirements(jobID))
	}
	sourceHashes := slices.Sorted(slices.Values(request.GetKeyHashes()))
	retired := r.policy.listSkippedRanges(table)
	response := &wire.ListRemovedResponse{}
	var removed []manifest.Entry
	flushRemoved := func() {
		if len(removed) > 0 {
			response.Segments = append(response.Segments, manifest.EncodeSegment(manifest.Segment{Entries: removed}))
			removed = removed[:0]
		}
	}
	for stored, err := range table.Iterate(ctx, string(request.GetStartAfter()), string(request.GetLastKey())) {
		if err != nil {
			return nil, err
		}
		_, isListed := slices.BinarySearch(sourceHashes, hashKey(request.GetSalt(), stored.Key))
		isOwn := stored.IsCopyFrom(r.policy.SourceID)
		isRequested := isOwn || stored.SourceID == "" && request.GetIncludesUnattributed()
		if isListed || !isRequested || !r.policy.coversObject(&stored) || retired.ContainsKey(stored.Key) {
			continue
		}
		entry := buildRemovedEntry(&stored, request.GetIncludesUnattributed())
		isDeleted := r.policy.DeletesRemoved && stored.IsWrittenByJob()
		if isDeleted && isOwn && r.policy.MayBeOriginal(&stored) {
			response.HasKeptOriginals = true
			isDeleted = false
		}
		if isOwn {
			entry.Absence = r.policy.describeRemovedCopy(&stored, isDeleted)
		}
		removed = append(removed, entry)
		if len(removed) < maxAbsentCount {
			continue
		}
		flushRemoved()
		if proto.Size(response) >= maxRemovedBytes {
			response.IsTruncated = true
			break
		}
	}
	flushRemoved()
	if r.policy.DeletesRemoved && r.policy.HasDirectorySource && len(response.Segments) > 0 {
		response.MountNames, err = r.ListSourceMounts(ctx)
	}
	return response, err
}

// describeRemovedCopy returns the masks, 0 or 1, of a copy from this source that the listing lacks.
func (p *Policy) describeRemovedCopy(stored *receipt.Receipt, isDeleted bool) (absence manifest.Absence) {
	if isDeleted || !p.DeletesRemoved {
		absence.RemovedMask = 1
	} else {
		absence.KeptMask = 1
	}
	if isDeleted || stored.State != receipt.StateRemovedAtSource || stored.Flags&receipt.FlagDeleting != 0 {
		absence.RetireMask = 1
	}
	return absence
}

func countDeletions(ctx context.Context, retirements *receipt.Table) (*wire.ListRemovedResponse, error) {
	deleted := &hopcopyv1.Omissions{}
	for stored, err := range retirements.Iterate(ctx, "", "") {
		if err != nil {
			return nil, err
		}
		if stored.State == receipt.StateDeleted {
			deleted.AddRemovedKey(stored.Key)
		}
	}
	return &wire.ListRemovedResponse{Deleted: deleted}, nil
}

func buildRemovedEntry(stored *receipt.Receipt, includesVersion bool) manifest.Entry {
	entry := manifest.Absence{}.BuildEntry(strings.Clone(stored.Key))
	if includesVersion {
		entry.Version = store.Version(strings.Clone(string(stored.SourceVersion)))
	}
	if stored.Flags&(receipt.FlagDeleting|receipt.FlagDeletionRefused) != 0 && !stored.IsBeingWithdrawn() {
		entry.OmitMask, entry.DeferMask = 1, 1
	}
	return entry
}

// A surplus is the keys of one range that have a receipt at one destination, and that the listing may lack.
type surplus struct {
	destination Destination
	mask        uint32
	// The Version of an element of missing or removed is the source version of its receipt.
	missing, removed []manifest.Entry
	// segments holds the encoded keys that follow removed, and request, unless it is nil, asks for the keys after those.
	segments [][]byte
	request  *wire.ListRemovedRequest
	// hasKeptOriginals is the union of that field in the responses.
	hasKeptOriginals bool
	// mountNames is that field of the last response that had keys.
	mountNames []string
}

// fetchRemoved refills removed if it is empty.
func (s *surplus) fetchRemoved(ctx context.Context) error {
	if len(s.removed) == 0 && len(s.segments) == 0 && s.request != nil {
		response, err := s.destination.ListRemoved(ctx, s.request)
		if err != nil {
			return fmt.Errorf("list the objects that the source no longer has: %w", err)
		}
		s.segments = response.GetSegments()
		s.hasKeptOriginals = s.hasKeptOriginals || response.GetHasKeptOriginals()
		if len(s.segments) > 0 {
			s.mountNames = response.GetMountNames()
		}
		if !response.GetIsTruncated() || len(s.segments) == 0 {
			s.request = nil
		}
	}
	if len(s.removed) > 0 || len(s.segments) == 0 {
		return nil
	}
	segment, err := manifest.DecodeSegment(s.segments[0])
	if err != nil {
		return fmt.Errorf("decode the objects that the source no longer has: %w", err)
	}
	s.segments = s.segments[1:]
	s.removed = segment.Entries
	if s.request != nil && len(s.removed) > 0 {
		s.request.StartAfter = []byte(s.removed[len(s.removed)-1].Key)
	}
	return nil
}

func (s *surplus) peekKey(ctx context.Context) (key string, err error) {
	err = s.fetchRemoved(ctx)
	if len(s.missing) > 0 {
		key = s.missing[0].Key
	}
	if len(s.removed) > 0 {
		key = selectLowerKey(key, s.removed[0].Key)
	}
	return key, err
}

// takeKey advances past key, and records what the destination has of it. It returns the source version of its receipt.
func (s *surplus) takeKey(key string, absence *manifest.Absence) (sourceVersion store.Version) {
	if len(s.missing) > 0 && s.missing[0].Key == key {
		absence.MissingMask |= s.mask
		absence.RetireMask |= s.mask
		sourceVersion = s.missing[0].Version
		s.missing = s.missing[1:]
	}
	if len(s.removed) > 0 && s.removed[0].Key == key {
		absence.RemovedMask |= s.mask * s.removed[0].RemovedMask &^ absence.MissingMask
		absence.KeptMask |= s.mask * s.removed[0].KeptMask &^ absence.MissingMask
		absence.RetireMask |= s.mask * s.removed[0].RetireMask
		absence.RefusedMask |= s.mask * s.removed[0].DeferMask
		sourceVersion = s.removed[0].Version
		s.removed = s.removed[1:]
	}
	return sourceVersion
}

// selectLowerKey treats "" as the highest key.
func selectLowerKey(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return min(first, second)
}

// LookupReceipts returns, for each of entries, the receipt that the listing of pass saw or a newer one, or a zero
// Receipt.
func (r *InventoryServer) LookupReceipts(
	ctx context.Context, pass uint32, entries []manifest.Entry,
) ([]receipt.Receipt, error) {
	r.tableMutex.Lock()
	if r.lookupPass != pass {
		r.lookupPass = pass
		r.table = nil
	}
	r.tableMutex.Unlock()
	table, err := r.getTable(ctx)
	if err != nil {
		return nil, err
	}
	keys := make([]string, len(entries))
	for i := range entries {
		keys[i] = entries[i].Key
	}
	return table.LookupKeys(ctx, keys)
}
