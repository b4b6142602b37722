package transport

import (
	"bufio"
	"bytes"
	"hash/crc32"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFragmentsCoverBodyExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bodySize := rapid.IntRange(1, maxBodyBytes).Draw(t, "bodySize")
		exponent := selectExponent(bodySize, rapid.IntRange(1, bodySize).Draw(t, "preferredBytes"))
		l := layout{bodySize: bodySize, hasCRC: rapid.Bool().Draw(t, "hasCRC"), exponent: exponent}
		l.transferID = rapid.Uint16Max(maxTransferCount-1).Draw(t, "transferID")
		offset := 0
		for index := range l.countFragments() {
			decoded, decodedIndex, err := readFragmentHeader(bytes.NewReader(l.encodeFragmentHeader(index)))
			start, end := decoded.locateFragment(decodedIndex)
			require.True(t, err == nil && decoded == l && start == offset && end > start, "fragment %d", index)
			offset = end
		}
		require.Equal(t, bodySize, offset)
	})
}

func TestCRCTermsOfFragmentsSumToTheCRCOfTheContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := layout{
			bodySize: rapid.IntRange(1, 1<<20).Draw(t, "bodySize"),
			exponent: rapid.IntRange(0, maxFragmentExponent).Draw(t, "exponent"),
		}
		content := randomContent()[:l.bodySize-rapid.IntRange(0, l.bodySize).Draw(t, "suffixSize")]
		var crc uint32
		for index := range l.countFragments() {
			start, end := l.locateFragment(index)
			crc ^= computeCRCTerm(content, start, end)
		}
		require.Equal(t, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)), crc)
	})
}

func TestInvalidFieldsAreRejectedBeforeContentIsRead(t *testing.T) {
	for _, encoded := range [][]byte{
		{byte(frameTypeCount)},
		appendFrame(nil, frameMessage, maxInlineMessageBytes+1),
		appendFrame(nil, frameCredit, 1, math.MaxUint64),
	} {
		_, err := readFrame(bufio.NewReader(bytes.NewReader(encoded)))
		require.ErrorIs(t, err, errProtocol)
	}
	_, _, err := readFragmentHeader(
		bytes.NewReader(layout{isMessage: true, bodySize: MaxMessageBytes + 1}.encodeFragmentHeader(0)),
	)
	require.ErrorIs(t, err, errProtocol)
	_, err = readHello(bytes.NewReader([]byte{protocolVersion + 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0}))
	require.ErrorIs(t, err, errProtocol)
}

func TestFragmentWithoutCreditOrRepeatedIsRejected(t *testing.T) {
	session := &inboundSession{assemblies: map[uint16]*assembly{}, unusedCredit: testChunkBytes}
	_, err := session.claimFragment(layout{bodySize: testChunkBytes}, 0)
	require.NoError(t, err)
	for index, l := range []layout{
		{bodySize: testChunkBytes}, {bodySize: testChunkBytes - 1}, {bodySize: testChunkBytes, transferID: 1},
	} {
		_, err = session.claimFragment(l, index)
		require.ErrorIs(t, err, errProtocol)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(helloMessage{7, 3, 1 << 20}.encode())
	f.Add(layout{bodySize: 1 << 20, transferID: 9, exponent: 1}.encodeFragmentHeader(5))
	f.Add(append([]byte("payload"), encodeChunkSuffix([]byte("header"), 42, 7)...))
	f.Add(append(appendFrame(nil, frameMessage, 2), "hi"...))
	for kind, limits := range fieldLimits {
		f.Add(appendFrame(nil, frameType(kind), limits...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if hello, err := readHello(bytes.NewReader(input)); err == nil {
			require.True(t, bytes.HasPrefix(input, hello.encode()))
		}
		if l, index, err := readFragmentHeader(bytes.NewReader(input)); err == nil {
			require.True(t, bytes.HasPrefix(input, l.encodeFragmentHeader(index)))
			start, end := l.locateFragment(index)
			require.True(t, 0 <= start && start <= end && end <= l.bodySize)
		}
		if payloadSize, header, lane, err := decodeChunkBody(input); err == nil {
			require.Equal(t, input[payloadSize:], encodeChunkSuffix(header, lane, readPayloadCRC(input)))
		}
		if decoded, err := readFrame(bufio.NewReader(bytes.NewReader(input))); err == nil {
			encoded := appendFrame(nil, decoded.kind, decoded.fields[:len(fieldLimits[decoded.kind])]...)
			redecoded, err := readFrame(bufio.NewReader(bytes.NewReader(append(encoded, decoded.message...))))
			require.NoError(t, err)
			require.Equal(t, decoded, redecoded)
		}
	})
}

func TestEveryConnectionIndexHasAFragmentFrame(t *testing.T) {
	for index := range uint64(maxDataConnections + 1) {
		decoded, err := readFrame(bufio.NewReader(bytes.NewReader(appendFrame(nil, frameFragment, index))))
		require.NoError(t, err)
		require.Equal(t, frame{kind: frameFragment, fields: [maxFieldCount]uint64{index}}, decoded)
	}
}
