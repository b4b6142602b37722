package transport

// After its hello or join, a data connection uses one of two record layers. journal/hop-encryption.md compares them.
//
// With TLS records, each fragment is its header followed by its bytes.
//
// By default, the connection uses AES-128-GCM with the key of its join:
//
//	fragment: encrypted header (8) | header tag (12) | content tag (12) | content
//	content:  encrypted head | opaque bytes | encrypted tail
//
// The opaque bytes are payload that is already encrypted end to end. Their CRC-32 is in the chunk's encrypted trailer, so
// each hop detects corruption. An alteration that preserves the CRC is detected by the destination, which opens the
// payload. The nonce counts the tags, so no fragment can be replayed, reordered or dropped.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"github.com/hopcopy/hopcopy/internal/buffer"
)

const (
	tagBytes = 12
	// sealedHeaderBytes is the offset of the content tag, and preambleBytes that of the content.
	sealedHeaderBytes = fragmentHeaderBytes + tagBytes
	preambleBytes     = sealedHeaderBytes + tagBytes
	// encryptedPrefixBytes is the part of a chunk's payload that every hop encrypts. It hides the payload's clear fields.
	encryptedPrefixBytes = 64
	// encryptedSuffixBytes covers the header and the trailer of any chunk.
	encryptedSuffixBytes = MaxHeaderBytes + chunkTrailerBytes
)

// A recordLayer protects the fragments of one end of a data connection. It is not safe for concurrent use.
type recordLayer interface {
	writeFragment(t *transfer, index int) error
	readHeader() (l layout, index int, err error)
	// readContent fills the range of body that the last header names. After an error, that range is unspecified.
	readContent(l layout, index int, body []byte) error
}

// A bufferWriter writes several buffers with one system call.
type bufferWriter interface {
	WriteBuffers(buffers net.Buffers) error
}

// opaqueRecords is the default recordLayer.
type opaqueRecords struct {
	reader   io.Reader
	writer   bufferWriter
	aead     cipher.AEAD
	nonce    [12]byte
	preamble [preambleBytes]byte
}

func newOpaqueRecords(key []byte, reader io.Reader, writer bufferWriter) (*opaqueRecords, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithTagSize(block, tagBytes)
	return &opaqueRecords{reader: reader, writer: writer, aead: aead}, err
}

func (r *opaqueRecords) advanceNonce() []byte {
	binary.BigEndian.PutUint64(r.nonce[:], binary.BigEndian.Uint64(r.nonce[:])+1)
	return r.nonce[:]
}

// locateOpaqueBytes returns the part of the body's range from start to end that a hop does not encrypt.
func (l layout) locateOpaqueBytes(start, end int) (opaqueStart, opaqueEnd int) {
	opaqueStart, opaqueEnd = max(start, encryptedPrefixBytes), min(end, l.bodySize-encryptedSuffixBytes)
	if l.isMessage || opaqueStart >= opaqueEnd {
		return start, start
	}
	return opaqueStart, opaqueEnd
}

func (r *opaqueRecords) writeFragment(t *transfer, index int) error {
	start, end := t.locateFragment(index)
	opaqueStart, opaqueEnd := t.locateOpaqueBytes(start, end)
	opaque, _ := t.sliceBody(opaqueStart, opaqueEnd)
	headSize := opaqueStart - start
	storage := buffer.Get(headSize + end - opaqueEnd + tagBytes)
	defer storage.Release()
	encrypted := t.appendBody(t.appendBody(storage.Bytes()[:0], start, opaqueStart), opaqueEnd, end)
	r.aead.Seal(r.preamble[:0], r.advanceNonce(), t.encodeFragmentHeader(index), nil)
	copy(r.preamble[sealedHeaderBytes:], r.aead.Seal(encrypted[:0], r.advanceNonce(), encrypted, nil)[len(encrypted):])
	return r.writer.WriteBuffers(net.Buffers{r.preamble[:], encrypted[:headSize], opaque, encrypted[headSize:]})
}

func (r *opaqueRecords) readHeader() (layout, int, error) {
	if _, err := io.ReadFull(r.reader, r.preamble[:]); err != nil {
		return layout{}, 0, err
	}
	header, err := r.aead.Open(r.preamble[:0], r.advanceNonce(), r.preamble[:sealedHeaderBytes], nil)
	if err != nil {
		return layout{}, 0, fmt.Errorf("fragment header: %w", err)
	}
	return readFragmentHeader(bytes.NewReader(header))
}

func (r *opaqueRecords) readContent(l layout, index int, body []byte) error {
	start, end := l.locateFragment(index)
	if _, err := io.ReadFull(r.reader, body[start:end]); err != nil {
		return err
	}
	opaqueStart, opaqueEnd := l.locateOpaqueBytes(start, end)
	head, tail := body[start:opaqueStart], body[opaqueEnd:end]
	storage := buffer.Get(len(head) + len(tail) + tagBytes)
	defer storage.Release()
	sealed := append(append(append(storage.Bytes()[:0], head...), tail...), r.preamble[sealedHeaderBytes:]...)
	decrypted, err := r.aead.Open(sealed[:0], r.advanceNonce(), sealed, nil)
	if err != nil {
		return fmt.Errorf("fragment %d of transfer %d: %w", index, l.transferID, err)
	}
	copy(tail, decrypted[copy(head, decrypted):])
	return nil
}
