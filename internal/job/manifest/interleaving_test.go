package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// countEntries omits ranges.
func countEntries(outputs []Output) (entryCount int) {
	for _, output := range outputs {
		if !output.hasRole(RoleRange) {
			entryCount += len(output.Entries)
		}
	}
	return entryCount
}

func TestCheckpointNeverSeparatesTwoEntriesOfOneKey(t *testing.T) {
	for name, listing := range map[string]struct {
		keyCount int
		size     units.Bytes
	}{"split objects": {4, 7 * units.MiB}, "full segments": {recordfile.MaxRecords, 0}} {
		t.Run(name, func(t *testing.T) {
			// The odd entry makes a segment fill up at an absence.
			entries := []Entry{newEntry(0, 0, 0)}
			for index := 1; index <= listing.keyCount; index++ {
				object := newEntry(index, listing.size, uint32(min(listing.size, 1)))
				missing := decision.Decision{Action: decision.Retire, Reason: decision.MissingCopy}
				entries = append(entries, BuildKeyEntry(object.Key, RoleAbsent, decision.Decision{}, missing), object)
			}
			outputs := buildOutputs(t, directoryLayout, nil, entries)
			require.NotNil(t, outputs[len(outputs)-1].Checkpoint)
			for i, output := range outputs {
				if output.Checkpoint != nil {
					resumed := buildOutputs(t, directoryLayout, output.Checkpoint, entries)
					require.Equal(t, len(entries), countEntries(outputs[:i+1])+countEntries(resumed))
				}
			}
		})
	}
}
