package source

import (
	"bytes"
	"context"
	"sync"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A nestedRootCache holds the nested roots of the last pass that a task has asked for.
type nestedRootCache struct {
	mutex sync.Mutex
	pass  uint32
	roots *compare.NestedRoots
}

func (c *nestedRootCache) getRoots(work store.Metadata, jobID string, pass uint32) *compare.NestedRoots {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.roots == nil || c.pass != pass {
		c.pass = pass
		c.roots = compare.NewNestedRoots(work, jobID, pass)
	}
	return c.roots
}

func (t *Transfer) findOriginals(ctx context.Context, segment manifest.Segment) (compare.Originals, error) {
	nested := t.source.nestedRoots.getRoots(t.stores.work, t.source.config.JobID, t.token.GetPass().GetNumber())
	return t.stores.originals.FindOriginals(ctx, nested, segment)
}

// renewReplacedVersions lets the next round replace each conflicting original that is unedited under a new version, as
// after a fence. It returns those destinations by entry index. No operation may be open.
func (t *Transfer) renewReplacedVersions(ctx context.Context) (map[int]uint32, error) {
	var conflicting manifest.Segment
	var entryIndexes []int
	for i, entry := range t.tracker.entries {
		mask := t.tracker.getConflictMask(i) &^ entry.ReuseMask
		if mask != 0 && len(t.tracker.originals.Guards[i].GetReplacedVersions()) > 0 {
			entry.RestrictWork(mask)
			conflicting.Entries = append(conflicting.Entries, entry)
			entryIndexes = append(entryIndexes, i)
		}
	}
	current, err := t.findOriginals(ctx, conflicting)
	renewedMasks := map[int]uint32{}
	for i, entryIndex := range entryIndexes {
		versions := t.tracker.originals.Guards[entryIndex].GetReplacedVersions()
		for destinationIndex, version := range current.Guards[i].GetReplacedVersions() {
			if !bytes.Equal(versions[destinationIndex], version) {
				versions[destinationIndex] = version
				renewedMasks[entryIndex] |= 1 << destinationIndex
			}
		}
	}
	return renewedMasks, err
}

// listOriginalGuards returns the guard of each entry at entryIndexes, or nil if none has one.
func (t *tracker) listOriginalGuards(entryIndexes []int) (guards []*wire.OriginalGuard) {
	for i, entryIndex := range entryIndexes {
		if guard := t.originals.Guards[entryIndex]; guard != nil {
			if guards == nil {
				guards = make([]*wire.OriginalGuard, len(entryIndexes))
			}
			guards[i] = guard
		}
	}
	return guards
}
