// Package varfield encodes and decodes the variable-length fields of binary formats.
// An integer is a varint, and a string is a length followed by bytes.
package varfield

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"unsafe"
)

// AppendString appends the length and the bytes of text.
func AppendString(output []byte, text string) []byte {
	return append(binary.AppendUvarint(output, uint64(len(text))), text...)
}

// AppendDelta appends the length of the prefix that text shares with previous, and the remaining suffix.
func AppendDelta(output []byte, previous, text string) []byte {
	prefixLength := CountSharedBytes(previous, text)
	return AppendString(binary.AppendUvarint(output, uint64(prefixLength)), text[prefixLength:])
}

// CountSharedBytes returns the length of the longest common prefix of two strings.
func CountSharedBytes(first, second string) (count int) {
	const wordBytes = 8
	limit := min(len(first), len(second))
	for ; count+wordBytes <= limit; count += wordBytes {
		difference := binary.LittleEndian.Uint64([]byte(first[count:count+wordBytes])) ^
			binary.LittleEndian.Uint64([]byte(second[count:count+wordBytes]))
		if difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && first[count] == second[count] {
		count++
	}
	return count
}

// A Decoder consumes its input. A malformed field, and every field after it, reads as its zero value.
type Decoder struct {
	input []byte
	// offset advances instead of input, whose assignment would need a write barrier.
	offset    int
	hasFailed bool
	// arena holds the most recent strings, so that they share one allocation.
	arena strings.Builder
}

// arenaBytes bounds the memory that a short string keeps allocated.
const arenaBytes = 4 << 10

// NewDecoder returns a decoder of input, which it does not copy.
func NewDecoder(input []byte) *Decoder { return &Decoder{input: input} }

// IsConsumed reports whether all fields were valid and no byte remains.
func (d *Decoder) IsConsumed() bool { return !d.hasFailed && d.CountUnreadBytes() == 0 }

// HasFailed reports whether a field was malformed.
func (d *Decoder) HasFailed() bool { return d.hasFailed }

// CountUnreadBytes returns the length of the remaining input.
func (d *Decoder) CountUnreadBytes() int { return len(d.input) - d.offset }

// RejectInput marks the input as malformed.
func (d *Decoder) RejectInput() {
	d.offset = len(d.input)
	d.hasFailed = true
}

// ReadShortInteger is ReadInteger for a valid varint of one byte, and can be inlined. It consumes no other field.
func (d *Decoder) ReadShortInteger(limit uint64) (value uint64, isRead bool) {
	if d.offset < len(d.input) && uint64(d.input[d.offset]) <= min(limit, 0x7f) {
		d.offset++
		return uint64(d.input[d.offset-1]), true
	}
	return 0, false
}

// ReadInteger reads a varint of at most limit.
func (d *Decoder) ReadInteger(limit uint64) uint64 {
	if value, isRead := d.ReadShortInteger(limit); isRead {
		return value
	}
	value, length := binary.Uvarint(d.input[d.offset:])
	if length <= 0 || value > limit {
		d.RejectInput()
		return 0
	}
	d.offset += length
	return value
}

// ReadCount reads a number of elements, which must not exceed the number of remaining bytes.
func (d *Decoder) ReadCount() uint64 { return d.ReadInteger(uint64(d.CountUnreadBytes())) }

// ReadBytes returns the next length bytes. They alias the input.
func (d *Decoder) ReadBytes(length uint64) []byte {
	if length > uint64(d.CountUnreadBytes()) {
		d.RejectInput()
		return nil
	}
	field := d.input[d.offset:][:length:length]
	d.offset += int(length)
	return field
}

// ReadString reads a string that AppendString wrote.
func (d *Decoder) ReadString() string { return d.readSuffix("") }

// ReadDelta reads a string that AppendDelta wrote with the same previous value.
func (d *Decoder) ReadDelta(previous string) string {
	return d.readSuffix(previous[:d.ReadInteger(uint64(len(previous)))])
}

// readSuffix returns prefix followed by the next string.
func (d *Decoder) readSuffix(prefix string) string {
	suffix := d.ReadBytes(d.ReadInteger(math.MaxUint64))
	return d.JoinStrings(prefix, unsafe.String(unsafe.SliceData(suffix), len(suffix)))
}

// JoinStrings returns prefix + suffix in memory that it shares with other results, and never with suffix.
func (d *Decoder) JoinStrings(prefix, suffix string) string {
	if suffix == "" {
		return prefix
	}
	length := len(prefix) + len(suffix)
	if d.arena.Cap()-d.arena.Len() < length {
		d.arena.Reset()
		d.arena.Grow(max(length, min(length+d.CountUnreadBytes(), arenaBytes)))
	}
	d.arena.WriteString(prefix)
	d.arena.WriteString(suffix)
	return d.arena.String()[d.arena.Len()-length:]
}
