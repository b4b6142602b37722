package compare

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	fingerprintSize = 12
	sizeHashBits    = 4
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// fingerprint summarizes an object for comparison.
type fingerprint struct {
	// identity hashes size and kind in its low sizeHashBits bits, and the key in the others.
	// A collision costs one needless inspection or intent.
	identity uint32
	// provenance also hashes the source version, and is zero if that is unknown.
	// A collision, of probability 2^-63 per changed object, leaves that object for the next job.
	provenance uint64
}

// computeFingerprint returns the fingerprint of a source object or of its copy. sourceVersion is empty if unknown.
func computeFingerprint(salt uint64, object *store.Object, sourceVersion store.Version) fingerprint {
	var field [8]byte
	var hash xxhash.Digest
	hash.ResetWithSeed(salt)
	_, _ = hash.Write(binary.LittleEndian.AppendUint32(field[:0], uint32(len(object.Key))))
	_, _ = hash.WriteString(object.Key)
	sizeAndKind := uint64(object.Size)<<2 | uint64(object.Kind)
	result := fingerprint{
		identity: uint32(hash.Sum64()<<sizeHashBits | sizeAndKind*fibonacciMultiplier>>(64-sizeHashBits)),
	}
	if sourceVersion != "" {
		_, _ = hash.Write(binary.LittleEndian.AppendUint64(field[:0], sizeAndKind))
		_, _ = hash.WriteString(string(sourceVersion))
		result.provenance = hash.Sum64() | 1
	}
	return result
}

func appendFingerprint(encoded []byte, value fingerprint) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(encoded, value.identity), value.provenance)
}

func decodeFingerprint(encoded []byte) fingerprint {
	return fingerprint{binary.LittleEndian.Uint32(encoded), binary.LittleEndian.Uint64(encoded[4:])}
}
