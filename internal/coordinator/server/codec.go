package server

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// withStrictCodecs rejects unknown fields and enum values. Connect's codecs accept them, so a job would run without a
// misspelled cap.
var withStrictCodecs = connect.WithOptions(
	connect.WithCodec(codec{"json", protojson.Marshal, protojson.Unmarshal}),
	connect.WithCodec(codec{"json; charset=utf-8", protojson.Marshal, protojson.Unmarshal}),
	connect.WithCodec(codec{"proto", proto.Marshal, proto.Unmarshal}),
)

// codec implements connect.Codec for protobuf messages.
type codec struct {
	name      string
	marshal   func(proto.Message) ([]byte, error)
	unmarshal func([]byte, proto.Message) error
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c codec) Unmarshal(encoded []byte, message any) error {
	root := message.(proto.Message)
	if err := c.unmarshal(encoded, root); err != nil {
		return err
	}
	return protorange.Range(root.ProtoReflect(), rejectUnknownValue)
}

func rejectUnknownValue(path protopath.Values) error {
	last := path.Index(-1)
	switch value := last.Value.Interface().(type) {
	case protoreflect.Message:
		if len(value.GetUnknown()) > 0 {
			number, _, _ := protowire.ConsumeTag(value.GetUnknown())
			return fmt.Errorf("unknown field %d in %s", number, value.Descriptor().FullName())
		}
	case protoreflect.EnumNumber:
		if field := last.Step.FieldDescriptor(); field != nil && field.Enum().Values().ByNumber(value) == nil {
			return fmt.Errorf("unknown value %d of %s", value, field.FullName())
		}
	}
	return nil
}
