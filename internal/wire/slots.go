package wire

import "cmp"

// SlotCount is the number of slots on a job's ring.
const SlotCount = 64

// A SlotMask is a set of slots. The active gateways of each region together cover all slots, and two gateways are
// neighbors if they share one. See journal/peer-selection.md.
type SlotMask uint64

// AllSlots is the mask of every gateway of a small fleet.
const AllSlots = ^SlotMask(0)

// Overlaps reports whether m and other share a slot.
func (m SlotMask) Overlaps(other SlotMask) bool { return m&other != 0 }

// Restrict returns the slots that m shares with other, or m if there is none.
func (m SlotMask) Restrict(other SlotMask) SlotMask { return cmp.Or(m&other, m) }

// GetSlots returns the slots for which the gateway gets new chunks. A nil peer has all slots.
func (x *Peer) GetSlots() SlotMask { return ^SlotMask(x.GetUncoveredSlots()) }

// GetRecentSlots also returns the slots that the gateway has lately given up.
func (x *Peer) GetRecentSlots() SlotMask { return x.GetSlots() | SlotMask(x.GetFormerSlots()) }

// IsActive reports whether the gateway gets new chunks and calls.
func (x *Peer) IsActive() bool { return x != nil && !x.Draining && !x.Suspected }
