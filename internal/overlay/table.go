package overlay

import (
	"maps"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// An openTable assigns consecutive IDs to a source gateway's deliveries or calls, and holds
// those that are not settled.
type openTable[T any] struct {
	entries map[uint64]T
	nextID  uint64
	// watermark is the lowest open ID, or nextID if none is open.
	watermark uint64
}

func (t *openTable[T]) addEntry(entry T) uint64 {
	if t.entries == nil {
		t.entries = map[uint64]T{}
	}
	t.entries[t.nextID] = entry
	t.nextID++
	return t.nextID - 1
}

func (t *openTable[T]) settleEntry(id uint64) {
	delete(t.entries, id)
	for ; t.watermark < t.nextID; t.watermark++ {
		if _, isOpen := t.entries[t.watermark]; isOpen {
			return
		}
	}
}

func (t *openTable[T]) buildSettledSet() *hopcopyv1.SettledSet {
	return &hopcopyv1.SettledSet{NextId: t.nextID, OpenIds: slices.Sorted(maps.Keys(t.entries))}
}

// A recordTable is the counterpart of an openTable at another gateway. It holds a record per
// chunk or call received, until it learns that the ID is settled.
type recordTable[T any] struct {
	records   map[uint64]*T
	watermark uint64
	settled   *hopcopyv1.SettledSet
	// onRemove, if set, is called with each removed record.
	onRemove func(*T)
}

func (t *recordTable[T]) isSettled(id uint64) bool {
	_, isOpen := slices.BinarySearch(t.settled.GetOpenIds(), id)
	return id < t.watermark || id < t.settled.GetNextId() && !isOpen
}

// ensureRecord returns the record of id, which it creates if necessary, or nil if id is settled.
func (t *recordTable[T]) ensureRecord(id uint64) *T {
	if t.records == nil {
		t.records = map[uint64]*T{}
	}
	if t.records[id] == nil && !t.isSettled(id) {
		t.records[id] = new(T)
	}
	return t.records[id]
}

// advanceWatermark removes the records below watermark, and reports whether watermark is new.
func (t *recordTable[T]) advanceWatermark(watermark uint64) bool {
	if watermark <= t.watermark {
		return false
	}
	t.watermark = watermark
	t.removeSettledRecords()
	return true
}

func (t *recordTable[T]) applySettledSet(settled *hopcopyv1.SettledSet) {
	if settled.GetNextId() >= t.settled.GetNextId() {
		t.settled = settled
		t.removeSettledRecords()
	}
}

func (t *recordTable[T]) removeSettledRecords() {
	for id := range t.records {
		if t.isSettled(id) {
			t.removeRecord(id)
		}
	}
}

func (t *recordTable[T]) removeRecord(id uint64) {
	if record := t.records[id]; record != nil && t.onRemove != nil {
		t.onRemove(record)
	}
	delete(t.records, id)
}
