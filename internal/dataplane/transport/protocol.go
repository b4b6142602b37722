package transport

// The protocol of one hop. Fixed-width integers are big-endian.
//
// A session carries chunks in one direction. The sender dials one control connection (index 0)
// and up to 2,048 data connections. The control connection starts with a mutual TLS 1.3 handshake, after
// which the sender writes a hello. A data connection starts with a join (see join.go), or like the
// control connection if it uses TLS records. An error on any connection ends the whole session.
//
//	hello: version u8 | session ID u32 | connection index u16 | initial credit u32
//
// A sender's session IDs increase, and a new session replaces the previous one.
//
// A data connection carries fragments from the sender. A transfer is one chunk or one large
// message; its body is split into fragments, which may arrive on any data connection in any order.
//
//	fragment:   is message u1 | body size u31 | has CRC u1 | transfer ID u14 | size exponent u4 | index u13 | bytes
//	chunk body: payload | header | lane u32 | header length u16 | payload CRC or zero u32
//
// A fragment has 8 KiB << exponent bytes, its header included. record.go describes its protection.
// The last fragment takes the remainder of the body, up to 1.5 times that size.
//
// The control connection carries frames in both directions: a type byte, then the uvarint
// fields listed with each frameType. A frameFragment is one byte, fragmentFrameBase plus its field, if that fits.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// MaxHeaderBytes is the largest chunk header.
	MaxHeaderBytes = 16 << 10
	// MaxMessageBytes is the largest message.
	MaxMessageBytes = 16 << 20

	protocolVersion   = wire.Version
	fragmentFrameBase = 63
	// maxDataConnections carry 340 Gbps over a round trip of 200 ms with socket buffers of 4 MiB.
	maxDataConnections    = 2048
	maxBodyBytes          = math.MaxInt32
	maxInlineMessageBytes = 4 << 10
	maxTransitTime        = 10 * time.Second
	// maxQuantity bounds byte counts and rates in frames, so that sums of them do not overflow.
	maxQuantity = 1 << 48
	// laneKeyCount keeps a lane at two bytes where a collision only affects load balancing.
	laneKeyCount = 1 << 14

	connectionIndexBytes = 2
	helloBytes           = 11
	chunkTrailerBytes    = 10
	maxSuffixBytes       = MaxHeaderBytes + chunkTrailerBytes
	fragmentHeaderBytes  = 8
	minFragmentBytes     = 8 << 10
	maxFragmentExponent  = 7
	maxFragmentCount     = 1 << 13
)

var errProtocol = errors.New("protocol violation")

type helloMessage struct {
	sessionID       uint32
	connectionIndex uint16
	initialCredit   uint32
}

func (h helloMessage) encode() []byte {
	encoded := binary.BigEndian.AppendUint32([]byte{protocolVersion}, h.sessionID)
	return binary.BigEndian.AppendUint32(append(encoded, encodeConnectionIndex(h.connectionIndex)...), h.initialCredit)
}

func encodeConnectionIndex(index uint16) []byte { return binary.BigEndian.AppendUint16(nil, index) }

func readHello(reader io.Reader) (helloMessage, error) {
	var encoded [helloBytes]byte
	if _, err := io.ReadFull(reader, encoded[:]); err != nil {
		return helloMessage{}, err
	}
	if encoded[0] != protocolVersion {
		return helloMessage{}, fmt.Errorf("%w: version %d, expected %d", errProtocol, encoded[0], protocolVersion)
	}
	return helloMessage{
		binary.BigEndian.Uint32(encoded[1:]), binary.BigEndian.Uint16(encoded[5:]), binary.BigEndian.Uint32(encoded[7:]),
	}, nil
}

// A layout is the part of the fragment header that all fragments of a transfer share.
type layout struct {
	isMessage  bool
	bodySize   int
	hasCRC     bool
	transferID uint16
	exponent   int
}

// selectExponent returns that of the largest fragment within preferredBytes, or of the smallest for which the indexes
// of the body's fragments fit their field.
func selectExponent(bodySize, preferredBytes int) int {
	l := layout{bodySize: bodySize}
	for l.exponent < maxFragmentExponent &&
		(minFragmentBytes<<(l.exponent+1) <= preferredBytes || l.countFragments() > maxFragmentCount) {
		l.exponent++
	}
	return l.exponent
}

func (l layout) getStride() int { return minFragmentBytes<<l.exponent - fragmentHeaderBytes }

func (l layout) countFragments() int { return max(1, (l.bodySize+l.getStride()/2)/l.getStride()) }

// locateFragment returns the range of the body that the fragment at index carries.
func (l layout) locateFragment(index int) (start, end int) {
	start = index * l.getStride()
	if index == l.countFragments()-1 {
		return start, l.bodySize
	}
	return start, start + l.getStride()
}

// countChunkBytes returns the bytes of a chunk's payload and header in the fragment at index.
func (l layout) countChunkBytes(index int) units.Bytes {
	if l.isMessage {
		return 0
	}
	start, end := l.locateFragment(index)
	return units.Bytes(max(min(end, l.bodySize-chunkTrailerBytes)-start, 0))
}

func (l layout) encodeFragmentHeader(index int) []byte {
	word := uint64(l.bodySize)<<32 | uint64(l.transferID)<<17 | uint64(l.exponent)<<13 | uint64(index)
	if l.isMessage {
		word |= 1 << 63
	}
	if l.hasCRC {
		word |= 1 << 31
	}
	return binary.BigEndian.AppendUint64(nil, word)
}

func readFragmentHeader(reader io.Reader) (l layout, index int, err error) {
	var word uint64
	if err := binary.Read(reader, binary.BigEndian, &word); err != nil {
		return layout{}, 0, err
	}
	l = layout{
		word>>63 == 1,
		int(word >> 32 & maxBodyBytes),
		word>>31&1 == 1,
		uint16(word >> 17 % maxTransferCount),
		int(word >> 13 & 15),
	}
	index = int(word % maxFragmentCount)
	if l.exponent > maxFragmentExponent || l.countFragments() > maxFragmentCount || index >= l.countFragments() ||
		l.isMessage && l.bodySize > MaxMessageBytes {
		return layout{}, 0, fmt.Errorf("%w: fragment %d of layout %+v", errProtocol, index, l)
	}
	return l, index, nil
}

// encodeChunkSuffix returns what follows the payload in a chunk body.
func encodeChunkSuffix(header []byte, lane uint32, payloadCRC uint32) []byte {
	suffix := append(make([]byte, 0, len(header)+chunkTrailerBytes), header...)
	suffix = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(suffix, lane), uint16(len(header)))
	return binary.BigEndian.AppendUint32(suffix, payloadCRC)
}

// readPayloadCRC requires a body that decodeChunkBody accepts.
func readPayloadCRC(body []byte) uint32 { return binary.BigEndian.Uint32(body[len(body)-4:]) }

// decodeChunkBody returns the size of the payload that starts body, and a copy of the header.
func decodeChunkBody(body []byte) (payloadSize int, header []byte, lane uint32, err error) {
	trailerOffset := len(body) - chunkTrailerBytes
	if trailerOffset < 0 {
		return 0, nil, 0, fmt.Errorf("%w: chunk body of %d bytes has no trailer", errProtocol, len(body))
	}
	headerSize := int(binary.BigEndian.Uint16(body[trailerOffset+4:]))
	if headerSize > min(trailerOffset, MaxHeaderBytes) {
		return 0, nil, 0, fmt.Errorf("%w: header of %d bytes in a chunk body of %d", errProtocol, headerSize, len(body))
	}
	payloadSize = trailerOffset - headerSize
	return payloadSize, bytes.Clone(body[payloadSize:trailerOffset]), binary.BigEndian.Uint32(body[trailerOffset:]), nil
}

type frameType uint8

const (
	// Either direction.

	frameHeartbeat frameType = iota // 1 if the process is CPU-saturated, else 0
	frameMessage                    // length, followed by that many bytes

	// Sender to receiver.

	frameOpenLane  // lane, largest chunk body, planned bytes per second, transit time in nanoseconds; may repeat
	frameCloseLane // lane, unused credit returned; also answers credit for a closed lane
	frameReturn    // lane, unused credit returned; answers frameReclaim
	frameAbort     // lane, body size, transfer ID, number of fragments sent

	// Receiver to sender.

	framePoolSize  // bytes; the first frame
	frameCredit    // lane, bytes
	frameReclaim   // lane, bytes: return up to this much unused credit, keeping one chunk
	frameRecall    // lane: dispatch what its credit allows, then close it
	frameFragment  // connection index: its oldest unreported fragment arrived
	frameProgress  // connection index: bytes arrived, but no whole fragment
	frameConfirm   // transfer ID: the whole body arrived, or all that preceded its frameAbort
	frameRelease   // bytes, lane modulo laneKeyCount: the receiver has finished a chunk
	frameRateLimit // bytes per second of chunks that the receiver's ingress has room for
	frameTypeCount // not a frame
	maxFieldCount  = 4
)

// fieldLimits holds the largest valid value of each field of each frame type.
var fieldLimits = [frameTypeCount][]uint64{
	frameHeartbeat: {1},
	frameMessage:   {maxInlineMessageBytes},
	frameOpenLane:  {math.MaxUint32, maxQuantity, maxQuantity, uint64(maxTransitTime)},
	frameCloseLane: {math.MaxUint32, maxQuantity},
	frameReturn:    {math.MaxUint32, maxQuantity},
	frameAbort:     {math.MaxUint32, maxBodyBytes, maxTransferCount - 1, maxFragmentCount},
	framePoolSize:  {maxQuantity},
	frameCredit:    {math.MaxUint32, maxQuantity},
	frameReclaim:   {math.MaxUint32, maxQuantity},
	frameRecall:    {math.MaxUint32},
	frameFragment:  {maxDataConnections},
	frameProgress:  {maxDataConnections},
	frameRelease:   {maxQuantity, laneKeyCount - 1},
	frameRateLimit: {maxQuantity},
	frameConfirm:   {math.MaxUint16},
}

type frame struct {
	kind    frameType
	fields  [maxFieldCount]uint64
	message []byte
}

// getLane requires a frame whose first field is a lane.
func (f frame) getLane() uint32 { return uint32(f.fields[0]) }

func appendFrame(encoded []byte, kind frameType, fields ...uint64) []byte {
	if kind == frameFragment && fields[0] <= math.MaxUint8-fragmentFrameBase {
		return append(encoded, fragmentFrameBase+byte(fields[0]))
	}
	encoded = append(encoded, byte(kind))
	for _, field := range fields {
		encoded = binary.AppendUvarint(encoded, field)
	}
	return encoded
}

func readFrame(reader *bufio.Reader) (frame, error) {
	typeByte, err := reader.ReadByte()
	if err != nil {
		return frame{}, err
	}
	if typeByte >= fragmentFrameBase {
		return frame{kind: frameFragment, fields: [maxFieldCount]uint64{uint64(typeByte - fragmentFrameBase)}}, nil
	}
	f := frame{kind: frameType(typeByte)}
	if f.kind >= frameTypeCount {
		return frame{}, fmt.Errorf("%w: unknown frame type %d", errProtocol, f.kind)
	}
	for i, limit := range fieldLimits[f.kind] {
		if f.fields[i], err = binary.ReadUvarint(reader); err != nil {
			return frame{}, err
		}
		if f.fields[i] > limit {
			return frame{}, fmt.Errorf("%w: field %d of frame type %d is %d, limit %d",
				errProtocol, i, f.kind, f.fields[i], limit)
		}
	}
	if f.kind == frameMessage {
		f.message = make([]byte, f.fields[0])
		_, err = io.ReadFull(reader, f.message)
	}
	return f, err
}
