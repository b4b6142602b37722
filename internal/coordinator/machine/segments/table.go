package segments

import (
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Table indexes the unfinished segments of a Queue, and tracks which of their records have changed.
type Table struct {
	byIndex map[uint64]*segment
	// dirty holds the indexes whose records must be written or deleted.
	dirty map[uint64]struct{}
}

// Change is a record to write. A nil record is deleted.
type Change struct {
	Index  uint64
	Record *wire.SegmentRecord
}

func (t *Table) markChanged(index uint64) { t.dirty[index] = struct{}{} }

// LookupSegment returns an unfinished segment, or nil.
func (t *Table) LookupSegment(index uint64) *wire.Segment {
	if s := t.byIndex[index]; s != nil {
		return s.record.Segment
	}
	return nil
}

// EstimateUndeliveredBytes returns the payload of a segment that no earlier task has delivered.
func (t *Table) EstimateUndeliveredBytes(index uint64) units.Bytes {
	s := t.byIndex[index]
	return units.Bytes(float64(s.computePayloadBytes()) * (1 - s.record.DeliveredFraction))
}

// CountDenseObjects returns the number of objects that an unfinished segment sends, or zero if it is sparse.
func (t *Table) CountDenseObjects(index uint64) int64 { return t.byIndex[index].countDenseObjects() }

// FindDemandMask returns the destinations that lack most of an unfinished segment's payload.
func (t *Table) FindDemandMask(index uint64) uint32 { return t.byIndex[index].findMainMask() }

// CountNewFailures returns how many more failed objects a task has reported than the segment's earlier tasks.
func (t *Table) CountNewFailures(index uint64, failedObjects int64) int64 {
	record := t.byIndex[index].record
	newCount := max(failedObjects-record.FailedObjects, 0)
	record.FailedObjects += newCount
	return newCount
}

// HasRecords reports whether any record of the table may be stored.
func (t *Table) HasRecords() bool { return len(t.byIndex) > 0 || len(t.dirty) > 0 }

// CountChanges returns the length of the next result of TakeChanges.
func (t *Table) CountChanges() int { return len(t.dirty) }

// TakeChanges returns the changes since the last call, in index order.
func (t *Table) TakeChanges() (changes []Change) {
	for _, index := range slices.Sorted(maps.Keys(t.dirty)) {
		change := Change{Index: index}
		if s := t.byIndex[index]; s != nil {
			change.Record = s.record
		}
		changes = append(changes, change)
	}
	if len(changes) > 0 {
		t.dirty = map[uint64]struct{}{}
	}
	return changes
}
