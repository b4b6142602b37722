// Package chunk encodes, compresses and seals what source and destination gateways exchange through relays.
//
// Every sealed message has the layout
//
//	version (1) | ID (16) | clear fields | AES-256-GCM ciphertext | tag (16)
//
// The ID is random, and the message's AES key is derived from the job key, the message's purpose and the ID.
// No AES key seals two messages, so gateways share no nonce state and GCM's per-key limits do not bound a job.
// All bytes before the ciphertext are authenticated. Only chunks have clear fields; see seal.go.
package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
)

// KeySize is the length of a job key in bytes.
const KeySize = 32

const (
	formatVersion = 2
	idSize        = 16
	prefixSize    = 1 + idSize
	tagSize       = 16
)

// ErrInvalid means that a message is malformed, altered, or sealed for another job, purpose or recipient.
var ErrInvalid = errors.New("invalid sealed message")

// ID identifies one sealing of a chunk or a call. Sealing the same content again gives another ID.
type ID [idSize]byte

// Key is the secret that the source and destination gateways of one job share.
type Key struct{ secret [KeySize]byte }

// NewKey returns the key for a secret of KeySize random bytes.
func NewKey(secret []byte) (*Key, error) {
	if len(secret) != KeySize {
		return nil, fmt.Errorf("job key has %d bytes, expected %d", len(secret), KeySize)
	}
	return &Key{secret: [KeySize]byte(secret)}, nil
}

type purpose uint8

const (
	purposeChunk purpose = iota + 1
	purposeCall
	purposeReply
)

// A binding is the context in which a message is valid. Both sides know it, so it is not transmitted.
type binding struct {
	purpose          purpose
	destinationIndex int
	requestID        ID
}

// zeroNonce is safe because each derived key seals one message.
var zeroNonce [12]byte

func (k *Key) deriveCipher(context binding, id ID) cipher.AEAD {
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write([]byte{byte(context.purpose), byte(context.destinationIndex)})
	mac.Write(context.requestID[:])
	mac.Write(id[:])
	block, err := aes.NewCipher(mac.Sum(nil))
	if err != nil {
		panic(err) // A SHA-256 sum is a valid AES key.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // AES has the block size that GCM requires.
	}
	return aead
}

// sealInPlace fills the prefix and the tag of message, and encrypts the bytes between headerSize and the tag.
func (k *Key) sealInPlace(context binding, message []byte, headerSize int) ID {
	var id ID
	rand.Read(id[:])
	message[0] = formatVersion
	copy(message[1:], id[:])
	plaintext := message[headerSize : len(message)-tagSize]
	k.deriveCipher(context, id).Seal(plaintext[:0], zeroNonce[:], plaintext, message[:headerSize])
	return id
}

// decrypt appends the plaintext of message to output. It does not modify message.
func (k *Key) decrypt(context binding, output, message []byte, headerSize int) ([]byte, ID, error) {
	if err := checkEnvelope(message, headerSize); err != nil {
		return nil, ID{}, err
	}
	id := ID(message[1:prefixSize])
	plaintext, err := k.deriveCipher(context, id).Open(output, zeroNonce[:], message[headerSize:], message[:headerSize])
	if err != nil {
		return nil, ID{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return plaintext, id, nil
}

func checkEnvelope(message []byte, headerSize int) error {
	if len(message) < headerSize+tagSize {
		return fmt.Errorf("%w: %d bytes, expected at least %d", ErrInvalid, len(message), headerSize+tagSize)
	}
	if message[0] != formatVersion {
		return fmt.Errorf("%w: format version %d, expected %d", ErrInvalid, message[0], formatVersion)
	}
	return nil
}
