package transport

// After its hello or join, a data connection uses one of two record layers. journal/hop-encryption.md compares them.
//
// With TLS records, each fragment is its header followed by its bytes.
//
// By default, the connection uses the two AES-128 keys of its join:
//
//	fragment: encrypted header (8) | header tag (4) | content tag (12, unless all content is opaque) | content
//	content:  encrypted head | opaque bytes | encrypted tail
//
// The first key encrypts the header in counter mode. The header tag starts the encryption of one block: the header, and the
// fragment's sequence number on this connection. No fragment can therefore be replayed, reordered or dropped. The second key
// seals the head and the tail with AES-GCM, which authenticates the header again. A short header tag suffices, because one
// wrong guess ends the session, and a right one only misplaces opaque bytes.
//
// The opaque bytes are payload that is already encrypted end to end. Their CRC-32C is in the chunk's encrypted trailer, so
// each hop detects corruption. An alteration that preserves the CRC is detected by the destination, which opens the
// payload.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"github.com/hopcopy/hopcopy/internal/buffer"
)

const (
	// keyBytes covers the header key and the content key.
	keyBytes       = 32
	tagBytes       = 12
	headerTagBytes = 4
	// encryptedPrefixBytes is the part of a chunk's payload that every hop encrypts. It hides the payload's clear fields.
	encryptedPrefixBytes = 64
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
	reader        io.Reader
	writer        bufferWriter
	headerCipher  cipher.Block
	contentCipher cipher.AEAD
	// sequence is the number of the current fragment, and starts nonce.
	sequence     uint64
	nonce        [12]byte
	header       [fragmentHeaderBytes]byte
	sealedHeader [fragmentHeaderBytes + headerTagBytes]byte
	block        [aes.BlockSize]byte
	tag          [tagBytes]byte
}

func newOpaqueRecords(key []byte, reader io.Reader, writer bufferWriter) (*opaqueRecords, error) {
	headerCipher, err := aes.NewCipher(key[:keyBytes/2])
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key[keyBytes/2:])
	if err != nil {
		return nil, err
	}
	contentCipher, err := cipher.NewGCMWithTagSize(block, tagBytes)
	return &opaqueRecords{reader: reader, writer: writer, headerCipher: headerCipher, contentCipher: contentCipher}, err
}

func (r *opaqueRecords) advanceSequence() {
	r.sequence++
	binary.BigEndian.PutUint64(r.nonce[:], r.sequence)
}

// applyKeystream encrypts or decrypts the current header. No header tag uses the complement of a sequence number.
func (r *opaqueRecords) applyKeystream(output, input []byte) {
	subtle.XORBytes(output, input[:fragmentHeaderBytes], r.encryptBlock([fragmentHeaderBytes]byte{}, ^r.sequence))
}

func (r *opaqueRecords) computeHeaderTag() []byte {
	return r.encryptBlock(r.header, r.sequence)[:headerTagBytes]
}

// encryptBlock returns a result that is valid until the next call.
func (r *opaqueRecords) encryptBlock(prefix [fragmentHeaderBytes]byte, counter uint64) []byte {
	r.headerCipher.Encrypt(r.block[:], binary.BigEndian.AppendUint64(append(r.block[:0], prefix[:]...), counter))
	return r.block[:]
}

// locateOpaqueBytes returns the part of the body's range from start to end that a hop does not encrypt.
func (l layout) locateOpaqueBytes(start, end int) (opaqueStart, opaqueEnd int) {
	opaqueStart, opaqueEnd = max(start, encryptedPrefixBytes), min(end, l.bodySize-maxSuffixBytes)
	if l.isMessage || opaqueStart >= opaqueEnd {
		return start, start
	}
	return opaqueStart, opaqueEnd
}

func (r *opaqueRecords) writeFragment(t *transfer, index int) error {
	r.advanceSequence()
	copy(r.header[:], t.encodeFragmentHeader(index))
	r.applyKeystream(r.sealedHeader[:], r.header[:])
	copy(r.sealedHeader[fragmentHeaderBytes:], r.computeHeaderTag())
	start, end := t.locateFragment(index)
	opaqueStart, opaqueEnd := t.locateOpaqueBytes(start, end)
	opaque, _ := t.sliceBody(opaqueStart, opaqueEnd)
	if len(opaque) == end-start {
		return r.writer.WriteBuffers(net.Buffers{r.sealedHeader[:], opaque})
	}
	headSize := opaqueStart - start
	storage := buffer.Get(headSize + end - opaqueEnd + tagBytes)
	defer storage.Release()
	encrypted := t.appendBody(t.appendBody(storage.Bytes()[:0], start, opaqueStart), opaqueEnd, end)
	tag := r.contentCipher.Seal(encrypted[:0], r.nonce[:], encrypted, r.header[:])[len(encrypted):]
	return r.writer.WriteBuffers(net.Buffers{r.sealedHeader[:], tag, encrypted[:headSize], opaque, encrypted[headSize:]})
}

func (r *opaqueRecords) readHeader() (layout, int, error) {
	if _, err := io.ReadFull(r.reader, r.sealedHeader[:]); err != nil {
		return layout{}, 0, err
	}
	r.advanceSequence()
	r.applyKeystream(r.header[:], r.sealedHeader[:])
	if subtle.ConstantTimeCompare(r.sealedHeader[fragmentHeaderBytes:], r.computeHeaderTag()) != 1 {
		return layout{}, 0, fmt.Errorf("fragment header %d: authentication failed", r.sequence)
	}
	return readFragmentHeader(bytes.NewReader(r.header[:]))
}

func (r *opaqueRecords) readContent(l layout, index int, body []byte) error {
	start, end := l.locateFragment(index)
	opaqueStart, opaqueEnd := l.locateOpaqueBytes(start, end)
	head, tail := body[start:opaqueStart], body[opaqueEnd:end]
	hasTag := len(head)+len(tail) > 0
	if hasTag {
		if _, err := io.ReadFull(r.reader, r.tag[:]); err != nil {
			return err
		}
	}
	if _, err := io.ReadFull(r.reader, body[start:end]); err != nil || !hasTag {
		return err
	}
	storage := buffer.Get(len(head) + len(tail) + tagBytes)
	defer storage.Release()
	sealed := append(append(append(storage.Bytes()[:0], head...), tail...), r.tag[:]...)
	decrypted, err := r.contentCipher.Open(sealed[:0], r.nonce[:], sealed, r.header[:])
	if err != nil {
		return fmt.Errorf("fragment %d of transfer %d: %w", index, l.transferID, err)
	}
	copy(tail, decrypted[copy(head, decrypted):])
	return nil
}
