package overlay

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A signer keeps a relay from forging the messages that it carries between source and destination gateways.
// Its key is nil on a gateway without the job key, which signs nothing and accepts everything.
type signer struct{ key []byte }

func newSigner(jobKey []byte) signer {
	if len(jobKey) == 0 {
		return signer{}
	}
	return signer{computeHMAC(jobKey, []byte("hopcopy overlay message v1"))}
}

func computeHMAC(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

func (s signer) computeTag(message *wire.OverlayMessage) uint64 {
	if s.key == nil {
		return 0
	}
	signed := &wire.OverlayMessage{Sender: message.GetSender(), Target: message.GetTarget(), Body: message.GetBody()}
	// A message that cannot be encoded cannot be sent or received either.
	memory := buffer.Get(proto.Size(signed))
	defer memory.Release()
	data, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(memory.Bytes()[:0], signed)
	return binary.LittleEndian.Uint64(computeHMAC(s.key, data))
}

func (s signer) isAuthentic(message *wire.OverlayMessage) bool {
	return s.key == nil || message.GetTag() == s.computeTag(message)
}
