package wire

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Add adds the state of a shard to s, as scan.proto specifies.
func (s *ScanState) Add(added *ScanState) {
	addFields(s.ProtoReflect(), proto.CloneOf(added).ProtoReflect())
}

func addFields(total, added protoreflect.Message) {
	for field, value := range added.Range {
		switch {
		case field.IsList():
			list := total.Mutable(field).List()
			for index := range value.List().Len() {
				list.Append(value.List().Get(index))
			}
		case field.Kind() == protoreflect.MessageKind:
			addFields(total.Mutable(field).Message(), value.Message())
		case field.Kind() == protoreflect.Int64Kind:
			total.Set(field, protoreflect.ValueOfInt64(total.Get(field).Int()+value.Int()))
		case !total.Has(field):
			total.Set(field, value)
		}
	}
}

// GetWriterID identifies a task among those of all passes, whose IDs start again after a loss of state.
func (t *Task) GetWriterID() uint64 { return uint64(t.GetPass().GetNumber())<<40 | t.GetId() }
