package segments

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// A table leaves the records of its last unpackedCount segments decoded, so a job of up to about 80 TB packs none.
// A decoded record takes about 750 bytes, and a packed one 80. See journal/second-target-in-the-simulator.md.
const unpackedCount = 1 << 15

// storedRecord holds a segment's record, either decoded or packed.
type storedRecord struct {
	decoded *wire.SegmentRecord
	packed  []byte
}

// loadRecord returns the record, which may be modified until the next segment is added to the table.
func (r *storedRecord) loadRecord() *wire.SegmentRecord {
	if r.decoded == nil {
		r.decoded, r.packed = r.readRecord(), nil
	}
	return r.decoded
}

// readRecord returns the record for reading, and leaves it packed if it is.
func (r *storedRecord) readRecord() *wire.SegmentRecord {
	if r.decoded != nil {
		return r.decoded
	}
	record := &wire.SegmentRecord{}
	if err := proto.Unmarshal(r.packed, record); err != nil {
		panic(fmt.Sprintf("decode a packed segment record: %v", err))
	}
	return record
}

func (r *storedRecord) packRecord() {
	if r.decoded == nil {
		return
	}
	packed, err := proto.Marshal(r.decoded)
	if err != nil {
		panic(fmt.Sprintf("encode a segment record: %v", err)) // Every string is valid UTF-8.
	}
	r.decoded, r.packed = nil, packed
}

// addSegment indexes s, and packs the record of the segment that was added unpackedCount segments before it.
func (t *Table) addSegment(s *segment) {
	if len(t.recentIndexes) == unpackedCount {
		if oldest := t.byIndex[t.recentIndexes[0]]; oldest != nil {
			oldest.packRecord()
		}
		t.recentIndexes = t.recentIndexes[1:]
	}
	index := s.loadRecord().Segment.Index
	t.byIndex[index], t.recentIndexes = s, append(t.recentIndexes, index)
}
