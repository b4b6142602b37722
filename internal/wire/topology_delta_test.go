package wire

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func generateTopology(random *rand.Rand, epoch uint64) *Topology {
	topology := &Topology{Epoch: epoch, Pass: random.Uint32N(2), RequireCompression: random.IntN(2) == 0}
	for index := range 6 {
		if random.IntN(3) > 0 {
			topology.Peers = append(topology.Peers, &Peer{Id: fmt.Sprint(index), UncoveredSlots: random.Uint64N(2)})
		}
	}
	for range random.IntN(3) {
		topology.FencedGatewayIds = append(topology.FencedGatewayIds, fmt.Sprint(random.IntN(2)))
		topology.Links = append(topology.Links, &OutgoingLink{Gbps: float64(random.IntN(2))})
	}
	if random.IntN(2) == 0 {
		topology.StoreIdentities = map[uint64]uint64{1: random.Uint64N(2)}
	}
	return topology
}

func TestDecoderRestoresEveryTopologyFromItsEncodedDelta(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder TopologyDecoder
	previous := generateTopology(random, 1)
	restored := previous
	require.NoError(t, decoder.ExpandDelta(&Directive{Topology: restored}))
	for epoch := range uint64(2000) {
		expected := generateTopology(random, epoch+2)
		encoded, err := proto.Marshal(&Directive{TopologyDelta: expected.ComputeDelta(previous)})
		require.NoError(t, err)
		directive := &Directive{}
		require.NoError(t, proto.Unmarshal(encoded, directive))
		require.NoError(t, decoder.ExpandDelta(directive))
		require.True(t, proto.Equal(expected, directive.Topology), "expected %v, got %v", expected, directive.Topology)
		require.True(t, proto.Equal(previous, restored), "the base was modified")
		previous, restored = expected, directive.Topology
	}
}

func TestDecoderRejectsADeltaAfterAGap(t *testing.T) {
	var decoder TopologyDecoder
	delta := (&Topology{Epoch: 3}).ComputeDelta(&Topology{Epoch: 2})
	require.Error(t, decoder.ExpandDelta(&Directive{TopologyDelta: delta}))
	require.NoError(t, decoder.ExpandDelta(&Directive{Topology: &Topology{Epoch: 1}}))
	require.ErrorContains(t, decoder.ExpandDelta(&Directive{TopologyDelta: delta}), "base_epoch 2, expected 1")
}

func TestDeltaOmitsWhatIsUnchanged(t *testing.T) {
	base := &Topology{Epoch: 1, SourceRegion: "source"}
	for index := range 1000 {
		base.Peers = append(base.Peers, &Peer{Id: fmt.Sprintf("peer-%04d", index)})
		base.FencedGatewayIds = append(base.FencedGatewayIds, fmt.Sprint("lost-", index))
	}
	next := proto.CloneOf(base)
	next.Epoch++
	next.FencedGatewayIds = append(next.FencedGatewayIds, next.Peers[0].Id)
	next.Peers = next.Peers[1:]
	require.Less(t, proto.Size(next.ComputeDelta(base)), 40)
}

func TestTopologyFieldsMatchTheirDescriptors(t *testing.T) {
	require.Len(t, listTopologyFields(), new(Topology).ProtoReflect().Descriptor().Fields().Len())
	for _, field := range listTopologyFields() {
		tag := reflect.TypeFor[Topology]().Field(field.index).Tag.Get("protobuf")
		require.Contains(t, tag, fmt.Sprintf(",%d,", field.Number()), field.Name())
	}
}

// A coordinator makes these calls for each gateway in each epoch.
func TestDeltaOfSharedFieldsAllocatesOnlyItsResult(t *testing.T) {
	base := &Topology{DestinationRegions: []string{"a"}, Links: []*OutgoingLink{{}}, Peers: []*Peer{{Id: "1"}}}
	require.LessOrEqual(t, testing.AllocsPerRun(100, func() { base.WithPeers(base.Peers).ComputeDelta(base) }), 3.0)
}
