package wire

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func getTopologyFields() protoreflect.FieldDescriptors {
	return (*Topology)(nil).ProtoReflect().Descriptor().Fields()
}

// ComputeDelta returns the delta that ApplyDelta turns base into x with. The peers of both are sorted by ID.
// The result shares memory with x.
func (x *Topology) ComputeDelta(base *Topology) *TopologyDelta {
	delta := &TopologyDelta{BaseEpoch: base.Epoch, Values: &Topology{}}
	basePeers := base.Peers
	for _, peer := range x.Peers {
		for len(basePeers) > 0 && basePeers[0] != peer && basePeers[0].Id < peer.Id {
			delta.RemovedPeerIds = append(delta.RemovedPeerIds, basePeers[0].Id)
			basePeers = basePeers[1:]
		}
		var previous *Peer
		if len(basePeers) > 0 && basePeers[0].Id == peer.Id {
			previous, basePeers = basePeers[0], basePeers[1:]
		}
		if previous != peer && !proto.Equal(previous, peer) {
			delta.Values.Peers = append(delta.Values.Peers, peer)
		}
	}
	for _, peer := range basePeers {
		delta.RemovedPeerIds = append(delta.RemovedPeerIds, peer.Id)
	}
	fencedCount := len(base.FencedGatewayIds)
	isAppended := slices.Equal(base.FencedGatewayIds, x.FencedGatewayIds[:min(fencedCount, len(x.FencedGatewayIds))])
	if isAppended {
		delta.AddedFencedGatewayIds = x.FencedGatewayIds[fencedCount:]
	}
	for index := range getTopologyFields().Len() {
		field := getTopologyFields().Get(index)
		if field.Name() == "peers" || field.Name() == "fenced_gateway_ids" && isAppended || isFieldEqual(x, base, field) {
			continue
		}
		delta.ReplacedFields = append(delta.ReplacedFields, int32(field.Number()))
		copyField(delta.Values, x, field)
	}
	return delta
}

// isFieldEqual compares the long lists without reflection, and does not read the elements that a and b share.
func isFieldEqual(a, b *Topology, field protoreflect.FieldDescriptor) bool {
	switch field.Name() {
	case "links":
		return AreMessagesEqual(a.Links, b.Links)
	case "routes":
		return AreMessagesEqual(a.Routes, b.Routes)
	case "message_paths":
		return AreMessagesEqual(a.MessagePaths, b.MessagePaths)
	}
	return a.ProtoReflect().Get(field).Equal(b.ProtoReflect().Get(field))
}

// AreMessagesEqual reports whether a and b hold equal messages in the same order.
func AreMessagesEqual[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}

func copyField(target, source *Topology, field protoreflect.FieldDescriptor) {
	if source.ProtoReflect().Has(field) {
		target.ProtoReflect().Set(field, source.ProtoReflect().Get(field))
	}
}

// WithPeers returns a copy of x with other peers. It shares the memory of all other fields.
func (x *Topology) WithPeers(peers []*Peer) *Topology {
	result := &Topology{}
	for index := range getTopologyFields().Len() {
		copyField(result, x, getTopologyFields().Get(index))
	}
	result.Peers = peers
	return result
}

// ComparePeers orders peers by ID.
func ComparePeers(a, b *Peer) int { return strings.Compare(a.Id, b.Id) }

// FindPeer returns the peer with id, or nil. It requires peers that are sorted by ID.
func (x *Topology) FindPeer(id string) *Peer {
	compareID := func(peer *Peer, id string) int { return strings.Compare(peer.Id, id) }
	if index, isFound := slices.BinarySearchFunc(x.GetPeers(), id, compareID); isFound {
		return x.Peers[index]
	}
	return nil
}

// ApplyDelta returns the topology that follows x, which it does not modify. It fails if delta follows another one.
func (x *Topology) ApplyDelta(delta *TopologyDelta) (*Topology, error) {
	if x == nil || x.Epoch != delta.BaseEpoch {
		return nil, fmt.Errorf("the topology delta has base_epoch %d, expected %d", delta.BaseEpoch, x.GetEpoch())
	}
	next := &Topology{}
	for index := range getTopologyFields().Len() {
		if field := getTopologyFields().Get(index); slices.Contains(delta.ReplacedFields, int32(field.Number())) {
			copyField(next, delta.Values, field)
		} else {
			copyField(next, x, field)
		}
	}
	next.FencedGatewayIds = slices.Concat(next.FencedGatewayIds, delta.AddedFencedGatewayIds)
	next.Peers = slices.DeleteFunc(slices.Clone(x.Peers), func(peer *Peer) bool {
		return slices.Contains(delta.RemovedPeerIds, peer.Id) || delta.Values.FindPeer(peer.Id) != nil
	})
	next.Peers = append(next.Peers, delta.Values.GetPeers()...)
	slices.SortFunc(next.Peers, ComparePeers)
	return next, nil
}

// A TopologyDecoder restores the topologies of one control stream. The zero value precedes the first directive.
type TopologyDecoder struct{ last *Topology }

// ExpandDelta replaces the delta of directive, if it has one, by a whole topology. After an error the stream must
// end, and the next one starts with a full copy.
func (d *TopologyDecoder) ExpandDelta(directive *Directive) (err error) {
	if delta := directive.GetTopologyDelta(); delta != nil {
		if directive.Topology, err = d.last.ApplyDelta(delta); err != nil {
			return err
		}
		directive.TopologyDelta = nil
	}
	if directive.GetTopology() != nil {
		d.last = directive.Topology
	}
	return nil
}
