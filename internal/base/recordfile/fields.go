package recordfile

import (
	"fmt"
	"math"
	"unsafe"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
)

// Writer appends the fields of records.
type Writer struct {
	body []byte
	// deltaBytes is as in Reader.
	deltaBytes int
}

// NewWriter returns a writer with an initial capacity in bytes.
func NewWriter(capacity int) *Writer { return &Writer{body: bodyBuffers.TakeBuffer(capacity)} }

// WriteUint appends a varint.
func (w *Writer) WriteUint(value uint64) {
	for ; value >= 0x80; value >>= 7 {
		w.body = append(w.body, byte(value)|0x80)
	}
	w.body = append(w.body, byte(value)) // Unlike binary.AppendUvarint, this stores only the length of w.body.
}

// WriteInt appends a zigzag varint.
func (w *Writer) WriteInt(value int64) { w.WriteUint(uint64(value<<1) ^ uint64(value>>63)) }

// WriteFixed appends value without a length.
func (w *Writer) WriteFixed(value []byte) { w.body = append(w.body, value...) }

// WriteText appends the length and the bytes of value.
func (w *Writer) WriteText(value string) {
	if w.WriteUint(uint64(len(value))); value != "" {
		w.body = append(w.body, value...)
	}
}

// WriteDelta appends the length of the prefix that value shares with previous, and the remaining suffix.
func (w *Writer) WriteDelta(previous, value string) {
	prefixLength := len(value)
	if value != previous {
		prefixLength = varfield.CountSharedBytes(previous, value)
	}
	w.WriteUint(uint64(prefixLength))
	w.WriteText(value[prefixLength:])
	w.deltaBytes += len(value)
}

// Reader reads the fields that a Writer wrote. After an error it returns zero values, and Finish reports the error.
type Reader struct {
	decoder varfield.Decoder
	// text is the input, so that strings are slices of one allocation.
	text string
	// deltaBytes is the total length of the strings that ReadDelta has allocated.
	deltaBytes int
	err        error
}

// newReader takes ownership of body, which nothing may modify afterwards.
func newReader(body []byte) *Reader {
	return &Reader{decoder: *varfield.NewDecoder(body), text: unsafe.String(unsafe.SliceData(body), len(body))}
}

func (r *Reader) getOffset() int { return len(r.text) - r.decoder.CountUnreadBytes() }

// Reject records that the file is invalid, unless there is an earlier error.
func (r *Reader) Reject(format string, arguments ...any) {
	r.rejectField(r.getOffset(), format, arguments...)
}

func (r *Reader) rejectField(offset int, format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: offset %d: %s", ErrCorrupt, offset, fmt.Sprintf(format, arguments...))
	}
	r.decoder.RejectInput()
}

// ReadUint reads a varint of at most limit.
func (r *Reader) ReadUint(limit uint64) uint64 {
	if value, isRead := r.decoder.ReadShortInteger(limit); isRead {
		return value
	}
	offset := r.getOffset()
	value := r.decoder.ReadInteger(limit)
	if r.decoder.HasFailed() {
		r.rejectField(offset, "expected an integer of at most %d", limit)
	}
	return value
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	value := r.ReadUint(math.MaxUint64)
	return int64(value>>1) ^ -int64(value&1)
}

// ReadFixed fills value.
func (r *Reader) ReadFixed(value []byte) { copy(value, r.readBytes(len(value))) }

// ReadText reads a string that WriteText wrote.
func (r *Reader) ReadText() string { return r.readBytes(int(r.ReadUint(maxBodyBytes))) }

// ReadDelta reads a string that WriteDelta wrote with the same previous value.
func (r *Reader) ReadDelta(previous string) string {
	prefix := previous[:r.ReadUint(uint64(len(previous)))]
	suffix := r.ReadText()
	r.deltaBytes += len(prefix) + len(suffix)
	if r.deltaBytes > maxBodyBytes {
		r.Reject("strings expand to more than %d bytes", maxBodyBytes)
		return ""
	}
	if prefix == "" {
		return suffix
	}
	return r.decoder.JoinStrings(prefix, suffix)
}

// Finish returns the first error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if unreadBytes := r.decoder.CountUnreadBytes(); unreadBytes > 0 {
		r.Reject("%d bytes follow the last record", unreadBytes)
	}
	return r.err
}

func (r *Reader) readBytes(length int) string {
	if length == 0 {
		return ""
	}
	offset := r.getOffset()
	field := r.decoder.ReadBytes(uint64(length))
	if r.decoder.HasFailed() {
		r.rejectField(offset, "field of %d bytes is truncated", length)
	}
	return r.text[offset : offset+len(field)]
}
