package chunk

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
)

// emptyReplyID is implied by a reply that is only a tag, such as the acknowledgement of a part.
// It need not be random, because its AES key only ever seals the empty message.
var emptyReplyID ID

// SealCall seals a request that is valid only for the destination at destinationIndex.
func (k *Key) SealCall(destinationIndex int, request proto.Message) ([]byte, ID, error) {
	return k.sealMessage(binding{purpose: purposeCall, destinationIndex: destinationIndex}, request)
}

// OpenCall decodes the result of SealCall into request.
func (k *Key) OpenCall(destinationIndex int, sealed []byte, request proto.Message) (ID, error) {
	return k.openMessage(binding{purpose: purposeCall, destinationIndex: destinationIndex}, sealed, request)
}

// SealReply seals a reply that is valid only as that destination's answer to the call or chunk requestID.
func (k *Key) SealReply(destinationIndex int, requestID ID, reply proto.Message) ([]byte, error) {
	context := binding{purposeReply, destinationIndex, requestID}
	if proto.Size(reply) == 0 {
		return k.deriveCipher(context, emptyReplyID).Seal(nil, zeroNonce[:], nil, nil), nil
	}
	sealed, _, err := k.sealMessage(context, reply)
	return sealed, err
}

// OpenReply decodes the result of SealReply into reply.
func (k *Key) OpenReply(destinationIndex int, requestID ID, sealed []byte, reply proto.Message) error {
	context := binding{purposeReply, destinationIndex, requestID}
	if len(sealed) == tagSize {
		proto.Reset(reply)
		_, err := appendPlaintext(k.deriveCipher(context, emptyReplyID), nil, nil, sealed)
		return err
	}
	_, err := k.openMessage(context, sealed, reply)
	return err
}

func (k *Key) sealMessage(context binding, message proto.Message) ([]byte, ID, error) {
	sealed := make([]byte, prefixSize, prefixSize+proto.Size(message)+tagSize)
	sealed, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(sealed, message)
	if err != nil {
		return nil, ID{}, fmt.Errorf("encode %s: %w", proto.MessageName(message), err)
	}
	sealed = append(sealed, make([]byte, tagSize)...)
	encryptInPlace(k.writePrefix(context, sealed), sealed[:prefixSize], sealed[prefixSize:])
	return sealed, readID(sealed), nil
}

func (k *Key) openMessage(context binding, sealed []byte, message proto.Message) (ID, error) {
	if err := checkEnvelope(sealed, prefixSize); err != nil {
		return ID{}, err
	}
	id := readID(sealed)
	memory := buffer.Get(len(sealed))
	defer memory.Release() // Unmarshal copies each field.
	plaintext, err := appendPlaintext(k.deriveCipher(context, id), memory.Bytes()[:0],
		sealed[:prefixSize], sealed[prefixSize:])
	if err != nil {
		return ID{}, err
	}
	if err := proto.Unmarshal(plaintext, message); err != nil {
		return ID{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return id, nil
}
