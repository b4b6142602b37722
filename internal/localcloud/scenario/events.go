package scenario

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Each event is a JSON array of its fields.

// Interval is a time range.
type Interval struct{ Start, End float64 }

// Slot is one unit of a region's quota. A new VM takes the lowest free Index.
type Slot struct{ Region, Index int }

// LinkFault scales a link's rate by Factor, which is zero for a cut. The smallest overlapping factor applies.
type LinkFault struct {
	Interval
	Src, Dst int
	Factor   float64
}

// Freeze suspends the VM in a slot.
type Freeze struct {
	Interval
	Slot
}

// Refusal makes a region refuse requests for VMs.
type Refusal struct {
	Interval
	Region int
}

// RegionOutage stops all work in a region: no byte enters or leaves it.
type RegionOutage struct {
	Interval
	Region int
}

// SlotReset kills the VM in a slot, and sets the delays of the slot's next VMs. Every slot has one at time zero.
type SlotReset struct {
	Time float64
	Slot
	// BootTimes has one element for each request, and its last one repeats. A nil element never boots.
	BootTimes []*float64
	StopTime  float64
}

// Contains reports whether time is in the interval.
func (i Interval) Contains(time float64) bool { return i.Start <= time && time < i.End }

func decodeFields(content []byte, fields []any) error {
	expectedCount := len(fields)
	if err := json.Unmarshal(content, &fields); err != nil {
		return err
	}
	if len(fields) != expectedCount {
		return fmt.Errorf("event %s has %d fields, expected %d", content, len(fields), expectedCount)
	}
	return nil
}

func (i *Interval) listFields() []any { return []any{&i.Start, &i.End} }

// MarshalJSON implements json.Marshaler.
func (i *Interval) MarshalJSON() ([]byte, error) { return json.Marshal(i.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (i *Interval) UnmarshalJSON(content []byte) error { return decodeFields(content, i.listFields()) }

func (f *LinkFault) listFields() []any { return []any{&f.Start, &f.End, &f.Src, &f.Dst, &f.Factor} }

// MarshalJSON implements json.Marshaler.
func (f *LinkFault) MarshalJSON() ([]byte, error) { return json.Marshal(f.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (f *LinkFault) UnmarshalJSON(content []byte) error { return decodeFields(content, f.listFields()) }

func (f *Freeze) listFields() []any { return []any{&f.Start, &f.End, &f.Region, &f.Index} }

// MarshalJSON implements json.Marshaler.
func (f *Freeze) MarshalJSON() ([]byte, error) { return json.Marshal(f.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (f *Freeze) UnmarshalJSON(content []byte) error { return decodeFields(content, f.listFields()) }

func (r *Refusal) listFields() []any { return []any{&r.Start, &r.End, &r.Region} }

// MarshalJSON implements json.Marshaler.
func (r *Refusal) MarshalJSON() ([]byte, error) { return json.Marshal(r.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Refusal) UnmarshalJSON(content []byte) error { return decodeFields(content, r.listFields()) }

func (o *RegionOutage) listFields() []any { return []any{&o.Start, &o.End, &o.Region} }

// MarshalJSON implements json.Marshaler.
func (o *RegionOutage) MarshalJSON() ([]byte, error) { return json.Marshal(o.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (o *RegionOutage) UnmarshalJSON(content []byte) error {
	return decodeFields(content, o.listFields())
}

func (r *SlotReset) listFields() []any {
	return []any{&r.Time, &r.Region, &r.Index, &r.BootTimes, &r.StopTime}
}

// MarshalJSON implements json.Marshaler.
func (r *SlotReset) MarshalJSON() ([]byte, error) { return json.Marshal(r.listFields()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *SlotReset) UnmarshalJSON(content []byte) error { return decodeFields(content, r.listFields()) }

// GetBootTime returns the boot time of a request, which may be infinite.
func (r *SlotReset) GetBootTime(requestIndex int) float64 {
	if seconds := r.BootTimes[min(requestIndex, len(r.BootTimes)-1)]; seconds != nil {
		return *seconds
	}
	return math.Inf(1)
}

// GroupResets returns each slot's resets in time order.
func (s *Scenario) GroupResets() map[Slot][]*SlotReset {
	resets := map[Slot][]*SlotReset{}
	for index := range s.SlotResets {
		reset := &s.SlotResets[index]
		resets[reset.Slot] = append(resets[reset.Slot], reset)
	}
	for _, group := range resets {
		slices.SortStableFunc(group, func(a, b *SlotReset) int { return cmp.Compare(a.Time, b.Time) })
	}
	return resets
}
