package wire

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A topologyField is a field of the Topology struct. Access by index costs a tenth of access through protoreflect.
type topologyField struct {
	protoreflect.FieldDescriptor
	index int
}

// listTopologyFields relies on the generator, which declares the exported fields in the order of the descriptor.
var listTopologyFields = sync.OnceValue(func() (fields []topologyField) {
	descriptors := (*Topology)(nil).ProtoReflect().Descriptor().Fields()
	for field := range reflect.TypeFor[Topology]().Fields() {
		if field.IsExported() {
			fields = append(fields, topologyField{descriptors.Get(len(fields)), field.Index[0]})
		}
	}
	return fields
})

func (f topologyField) getValue(x *Topology) reflect.Value {
	return reflect.ValueOf(x).Elem().Field(f.index)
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
		if len(basePeers) > 0 && (basePeers[0] == peer || basePeers[0].Id == peer.Id) {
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
	for _, field := range listTopologyFields() {
		if field.Name() == "peers" || field.Name() == "fenced_gateway_ids" && isAppended || isFieldEqual(x, base, field) {
			continue
		}
		delta.ReplacedFields = append(delta.ReplacedFields, int32(field.Number()))
		copyField(delta.Values, x, field)
	}
	return delta
}

// isFieldEqual compares the long lists without reflection, and does not read the elements that a and b share.
func isFieldEqual(a, b *Topology, field topologyField) bool {
	switch first, second := field.getValue(a), field.getValue(b); {
	case first.Kind() != reflect.Slice && first.Kind() != reflect.Map:
		if first.Equal(second) {
			return true
		}
	case first.Len() != second.Len():
		return false
	case first.Len() == 0 || first.UnsafePointer() == second.UnsafePointer():
		return true
	}
	switch field.Name() {
	case "links":
		return AreMessagesEqual(a.Links, b.Links)
	case "routes":
		return AreMessagesEqual(a.Routes, b.Routes)
	case "message_paths":
		return AreMessagesEqual(a.MessagePaths, b.MessagePaths)
	}
	return a.ProtoReflect().Get(field.FieldDescriptor).Equal(b.ProtoReflect().Get(field.FieldDescriptor))
}

// AreMessagesEqual reports whether a and b hold equal messages in the same order.
func AreMessagesEqual[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(x, y M) bool { return proto.Equal(x, y) })
}

func copyField(target, source *Topology, field topologyField) {
	if source != nil {
		field.getValue(target).Set(field.getValue(source))
	}
}

// WithPeers returns a copy of x with other peers. It shares the memory of all other fields.
func (x *Topology) WithPeers(peers []*Peer) *Topology {
	result := &Topology{}
	for _, field := range listTopologyFields() {
		copyField(result, x, field)
	}
	result.Peers = peers
	return result
}

// ComparePeers orders peers by ID.
func ComparePeers(a, b *Peer) int { return strings.Compare(a.Id, b.Id) }

// FindPeer returns the peer with id, or nil. It requires peers that are sorted by ID.
func (x *Topology) FindPeer(id string) *Peer {
	if index, isFound := searchPeers(x.GetPeers(), id); isFound {
		return x.Peers[index]
	}
	return nil
}

func searchPeers(peers []*Peer, id string) (index int, isFound bool) {
	return slices.BinarySearchFunc(peers, id, func(peer *Peer, id string) int { return strings.Compare(peer.Id, id) })
}

// ApplyDelta returns the topology that follows x, which it does not modify. It fails if delta follows another one.
func (x *Topology) ApplyDelta(delta *TopologyDelta) (*Topology, error) {
	if x == nil || x.Epoch != delta.BaseEpoch {
		return nil, fmt.Errorf("the topology delta has base_epoch %d, expected %d", delta.BaseEpoch, x.GetEpoch())
	}
	next := &Topology{}
	for _, field := range listTopologyFields() {
		if slices.Contains(delta.ReplacedFields, int32(field.Number())) {
			copyField(next, delta.Values, field)
		} else {
			copyField(next, x, field)
		}
	}
	next.FencedGatewayIds = append(slices.Clip(next.FencedGatewayIds), delta.AddedFencedGatewayIds...)
	next.Peers = slices.Clone(x.Peers)
	for _, id := range delta.RemovedPeerIds {
		if index, isFound := searchPeers(next.Peers, id); isFound {
			next.Peers = slices.Delete(next.Peers, index, index+1)
		}
	}
	for _, peer := range delta.Values.GetPeers() {
		if index, isFound := searchPeers(next.Peers, peer.Id); isFound {
			next.Peers[index] = peer
		} else {
			next.Peers = slices.Insert(next.Peers, index, peer)
		}
	}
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
