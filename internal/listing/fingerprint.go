package listing

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/store"
)

const fingerprintSize = 12

// fingerprint summarizes an object for comparison.
type fingerprint struct {
	// identity hashes key, size and kind. A collision costs one needless inspection.
	identity uint32
	// provenance also hashes the source version, and is zero if that is unknown.
	// A collision, of probability 2^-63 per changed object, leaves that object for the next job.
	provenance uint64
}

// computeFingerprint returns the fingerprint of a source object or of its copy. sourceVersion is empty if unknown.
func computeFingerprint(salt uint64, object *store.Object, sourceVersion store.Version) fingerprint {
	var header [13]byte
	binary.LittleEndian.PutUint64(header[:], uint64(object.Size))
	binary.LittleEndian.PutUint32(header[8:], uint32(len(object.Key)))
	header[12] = byte(object.Kind)

	var hash xxhash.Digest
	hash.ResetWithSeed(salt)
	_, _ = hash.Write(header[:])
	_, _ = hash.WriteString(object.Key)
	result := fingerprint{identity: uint32(hash.Sum64())}
	if sourceVersion != "" {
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
