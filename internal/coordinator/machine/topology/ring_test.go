package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// A testFleet places its members after each change, as the publisher does.
type testFleet struct {
	members       []Member
	plannedCounts map[string]int32
	joinCount     int
}

func newTestFleet(plannedCounts map[string]int32) *testFleet {
	f := &testFleet{plannedCounts: plannedCounts}
	for region, count := range plannedCounts {
		for range count {
			f.addMember(region)
		}
	}
	f.placeMembers(false)
	return f
}

func (f *testFleet) addMember(region string) {
	f.joinCount++
	f.members = append(f.members, Member{&wire.Peer{Id: fmt.Sprint(f.joinCount), Region: region}, &wire.RingPosition{}})
}

func (f *testFleet) placeMembers(startsPeriod bool) {
	PlaceMembers(f.members, f.plannedCounts, startsPeriod)
}

func (f *testFleet) listPeers(region string) (peers []*wire.Peer) {
	for _, member := range f.members {
		if member.Peer.Region == region {
			peers = append(peers, member.Peer)
		}
	}
	return peers
}

func (f *testFleet) countMaxNeighbors(src, dst string) (maxCount int) {
	for _, sender := range f.listPeers(src) {
		neighbors := slices.DeleteFunc(f.listPeers(dst),
			func(peer *wire.Peer) bool { return !peer.GetSlots().Overlaps(sender.GetSlots()) })
		maxCount = max(maxCount, len(neighbors))
	}
	return maxCount
}

func TestSmallFleetIsAMesh(t *testing.T) {
	for _, member := range newTestFleet(map[string]int32{"a": 8, "b": 5}).members {
		require.Equal(t, wire.AllSlots, member.Peer.GetSlots())
	}
}

func TestNeighborCountDoesNotGrowWithTheFleet(t *testing.T) {
	for count := int32(9); count <= 100; count++ {
		require.LessOrEqual(t, newTestFleet(map[string]int32{"a": count, "b": count}).countMaxNeighbors("a", "b"), 7)
	}
	require.LessOrEqual(t, newTestFleet(map[string]int32{"a": 250, "b": 250}).countMaxNeighbors("a", "b"), 12)
	uneven := newTestFleet(map[string]int32{"a": 1, "b": 60, "c": 60})
	require.Equal(t, 60, uneven.countMaxNeighbors("a", "b"))
	require.LessOrEqual(t, uneven.countMaxNeighbors("b", "c"), 7)
}

func TestActiveMembersCoverTheRingThroughAnyChange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := newTestFleet(map[string]int32{"a": 20})
	for range 3000 {
		switch index := random.IntN(len(f.members)); random.IntN(4) {
		case 0:
			f.addMember("a")
		case 1:
			f.members[index].Peer.Suspected = !f.members[index].Peer.Suspected
		case 2:
			if len(f.members) > 1 {
				f.members = slices.Delete(f.members, index, index+1)
			}
		}
		recentSlots := map[*wire.Peer]wire.SlotMask{}
		for _, member := range f.members {
			recentSlots[member.Peer] = wire.SlotMask(member.Position.PeriodSlots)
		}
		f.placeMembers(random.IntN(10) == 0)
		var coveredSlots wire.SlotMask
		for _, peer := range f.listPeers("a") {
			require.Zero(t, recentSlots[peer]&^peer.GetRecentSlots(), "a slot was forgotten within one period")
			if peer.IsActive() {
				coveredSlots |= peer.GetSlots()
			}
		}
		if slices.ContainsFunc(f.listPeers("a"), (*wire.Peer).IsActive) {
			require.Equal(t, wire.AllSlots, coveredSlots)
		}
	}
}

func TestReplacementsRestoreEveryArc(t *testing.T) {
	f := newTestFleet(map[string]int32{"a": 63})
	survivors := slices.Clone(f.members[16:])
	var expected []wire.SlotMask
	for _, member := range survivors {
		expected = append(expected, member.Peer.GetSlots())
	}
	f.members = f.members[16:]
	f.placeMembers(false)
	for range 16 {
		f.addMember("a")
	}
	f.placeMembers(true)
	f.placeMembers(true)
	f.placeMembers(true)
	for index, member := range survivors {
		require.Equal(t, expected[index], member.Peer.GetRecentSlots())
	}
}
