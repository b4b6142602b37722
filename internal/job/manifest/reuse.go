package manifest

import (
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// MinReusedSize is the size of the smallest object that a destination copies from another of its keys.
const MinReusedSize = units.MiB

// An Origin is a key of a destination with the same content as an entry, or the entry's key at a supplier.
type Origin struct {
	Key string
	// IsSent means that the pass sends the origin, whose key is lower than the entry's.
	IsSent bool
	// SupplierNumber is one more than the index of that supplier, or zero. Key is then empty.
	SupplierNumber int
}

// Reuse records that a destination that needs the content can copy it from origin.
func (e *Entry) Reuse(destinationIndex int, origin Origin) {
	if e.Origins == nil {
		e.Origins = make([]Origin, len(e.Decisions))
	}
	e.Decisions[destinationIndex].Action = decision.Reuse
	e.Origins[destinationIndex] = origin
}

func (e *Entry) hasSentOrigin() bool {
	return slices.ContainsFunc(e.Origins, func(origin Origin) bool { return origin.IsSent })
}

// acceptsReuse reports whether entry can join an open segment of reused entries. Deletions wait only for segments
// without a sent origin, and no segment can wait for itself.
func (o *openSegment) acceptsReuse(entry *Entry) bool {
	if len(o.Entries) > 0 && o.Entries[0].hasSentOrigin() != entry.hasSentOrigin() {
		return false
	}
	return !slices.ContainsFunc(entry.Origins, func(origin Origin) bool {
		_, isFound := SearchEntries(o.Entries, origin.Key)
		return isFound
	})
}

// A sentSpan is the key range in which one segment publishes the large objects that it sends.
type sentSpan struct {
	firstKey, lastKey string
	segmentIndex      uint64
}

// An originLocator finds the segments that send origins. The spans of each stage are in key order.
type originLocator map[Stage][]sentSpan

// addSegment sets the OriginIndexes of the next segment.
func (l originLocator) addSegment(output *Output) {
	span := sentSpan{segmentIndex: output.Index}
	for i := range output.Entries {
		entry := &output.Entries[i]
		for _, origin := range entry.Origins {
			if origin.IsSent {
				output.OriginIndexes = l.appendIndexes(output.OriginIndexes, origin.Key)
			}
		}
		if entry.Size >= MinReusedSize && entry.GetMask(decision.Send) != 0 && entry.Role != RoleRange {
			if span.firstKey == "" {
				span.firstKey = strings.Clone(entry.Key)
			}
			span.lastKey = entry.Key
		}
	}
	if span.firstKey != "" && !output.PublishLast {
		span.lastKey = strings.Clone(span.lastKey)
		l[output.Stage] = append(l[output.Stage], span)
	}
	slices.Sort(output.OriginIndexes)
	output.OriginIndexes = slices.Compact(output.OriginIndexes)
}

func (l originLocator) appendIndexes(indexes []uint64, key string) []uint64 {
	for _, spans := range l {
		i, _ := slices.BinarySearchFunc(spans, key, func(span sentSpan, key string) int {
			return strings.Compare(span.lastKey, key)
		})
		if i < len(spans) && spans[i].firstKey <= key {
			indexes = append(indexes, spans[i].segmentIndex)
		}
	}
	return indexes
}
