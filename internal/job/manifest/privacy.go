package manifest

import (
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// privateMasks accumulates a wire.PrivateMasks.
type privateMasks struct{ group, other uint32 }

func (m *privateMasks) addEntry(entry *Entry) {
	deniedBits := entry.ComputeDeniedBits()
	if deniedBits&store.GroupBits != 0 {
		m.group |= entry.SelectMask(^decision.Omitting)
	}
	if deniedBits&store.OtherBits != 0 {
		m.other |= entry.SelectMask(^decision.Omitting)
	}
}

func (m *privateMasks) saveCheckpoint(checkpoint *wire.ListCheckpoint) {
	if *m != (privateMasks{}) {
		checkpoint.PrivateMasks = &wire.PrivateMasks{Group: m.group, Other: m.other}
	}
}

func (m *privateMasks) restoreCheckpoint(checkpoint *wire.ListCheckpoint) {
	*m = privateMasks{checkpoint.GetPrivateMasks().GetGroup(), checkpoint.GetPrivateMasks().GetOther()}
}
