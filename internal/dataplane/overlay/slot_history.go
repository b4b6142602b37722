package overlay

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// topologySkew is how long after this gateway another may still use an earlier topology.
const topologySkew = 3 * time.Second

// A slotRelease records when a peer gave up slots.
type slotRelease struct {
	slots wire.SlotMask
	time  time.Time
}

// A slotHistory holds the last release of each slot by each peer. It limits a status query to the peers that a chunk
// can have reached.
type slotHistory map[gatewayKey][]slotRelease

func (h slotHistory) recordChanges(previous, next *view, now time.Time) {
	for key, peer := range previous.peers {
		if next.peers[key] == nil {
			delete(h, key)
		} else if released := peer.GetSlots() &^ next.peers[key].GetSlots(); released != 0 {
			for index := range h[key] {
				h[key][index].slots &^= released
			}
			h[key] = append(slices.DeleteFunc(h[key], func(r slotRelease) bool { return r.slots == 0 }),
				slotRelease{released, now})
		}
	}
}

// hasCovered reports whether a peer of v has had one of slots at any time since startTime.
func (h slotHistory) hasCovered(v *view, key gatewayKey, slots wire.SlotMask, startTime time.Time) bool {
	return v.peers[key].GetSlots().Overlaps(slots) || slices.ContainsFunc(h[key], func(r slotRelease) bool {
		return r.slots.Overlaps(slots) && r.time.Add(topologySkew).After(startTime)
	})
}
