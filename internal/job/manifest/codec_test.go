package manifest

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	_ "github.com/hopcopy/hopcopy/internal/base/rapidseed"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func drawEntry(t *rapid.T) Entry {
	text := rapid.SliceOf(rapid.Byte())
	entry := Entry{
		Object: store.Object{
			Key:     rapid.SampledFrom([]string{"", "a/", "a/b/"}).Draw(t, "prefix") + string(text.Draw(t, "key")),
			Size:    units.Bytes(rapid.Int64Min(0).Draw(t, "size")),
			Version: store.Version(text.Draw(t, "version")),
			Kind:    store.Kind(rapid.IntRange(0, 2).Draw(t, "kind")),
			Mode:    fs.FileMode(rapid.Uint32().Draw(t, "mode")),
		},
		Role:     Role(rapid.IntRange(0, 2).Draw(t, "role")),
		NeedMask: rapid.Uint32().Draw(t, "needMask"),
	}
	if rapid.Bool().Draw(t, "hasModTime") {
		entry.ModTime = time.Unix(rapid.Int64Range(-1e10, 1e11).Draw(t, "seconds"),
			rapid.Int64Range(0, 1e9-1).Draw(t, "nanoseconds"))
	}
	switch entry.Role {
	case RoleWhole:
		entry.Length = entry.Size
	case RoleRange:
		entry.Offset = entry.Size / 2
		entry.Length = entry.Size / 3
	}
	for destinationIndex := range bitmask.IterateIndexes(rapid.Uint32Max(255).Draw(t, "verifiedMask")) {
		entry.MarkVerified(destinationIndex, store.Version(text.Draw(t, "verifiedVersion")),
			checksum.HashObject([]byte(entry.Key)))
	}
	entry.OwnCopyMask = rapid.Uint32().Draw(t, "ownCopyMask") & entry.VerifiedMask
	if rapid.Bool().Draw(t, "hasFailure") {
		entry.SetFailure("denied" + string(text.Draw(t, "cause")))
	}
	if entry.NeedMask&1 != 0 && rapid.Bool().Draw(t, "failsFirstDestination") {
		entry.FailDestinations(1, "rejected", 2)
	}
	entry.MayReplace = entry.NeedMask != 0 && rapid.Bool().Draw(t, "mayReplace")
	return entry
}

func TestSegmentRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := Segment{
			Stage{PublishLast: rapid.Bool().Draw(t, "publishLast")},
			rapid.SliceOf(rapid.Custom(drawEntry)).Draw(t, "entries"),
		}
		actual, err := DecodeSegment(EncodeSegment(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestSegmentOfVersion8IsRead(t *testing.T) {
	entries := []Entry{
		Absence{RemovedMask: 2, RetireMask: 3}.BuildEntry("absent"),
		{Object: store.Object{Key: "existing"}, ExistingMask: 1, ConflictMask: 1},
	}
	writer := recordfile.NewWriter(0)
	writer.WriteFixed([]byte{0, 0, 0, 0}) // The stage.
	previous := newBaseEntry()
	for i, existingFields := range [][]byte{{0}, {1, 0, 1}} {
		writeEntry(writer, previous, &entries[i])
		writeAddedFields(writer, &entries[i])
		writer.WriteFixed(existingFields)
		previous = &entries[i]
	}
	format := recordfile.Format{Magic: segmentFormat.Magic, Version: versionWithoutKeptCopies}
	segment, err := DecodeSegment(format.Encode(writer, len(entries)))
	require.NoError(t, err)
	require.Equal(t, entries, segment.Entries)
}

// FuzzDecodeSegment wraps its input in a valid container, so that mutations pass the checksum.
func FuzzDecodeSegment(f *testing.F) {
	f.Add([]byte("\x00\x00\x01k\x00\x00\x00\x03\x00\x00\x02\x05\x01v\x09"), uint8(1))
	f.Add([]byte("\x01\x00\x01k\x00\x00\x01\x03\x00\x00\x02\x05\x01v\x09\x02\x03"), uint8(1))
	f.Fuzz(func(t *testing.T, body []byte, entryCount uint8) {
		writer := recordfile.NewWriter(0)
		writer.WriteFixed(body)
		segment, err := DecodeSegment(segmentFormat.Encode(writer, int(entryCount)))
		if err != nil {
			require.ErrorIs(t, err, recordfile.ErrCorrupt)
			return
		}
		for _, entry := range segment.Entries {
			require.True(t, entry.Offset >= 0 && entry.Length >= 0 && entry.Length <= entry.Size-entry.Offset)
		}
		decoded, err := DecodeSegment(EncodeSegment(segment))
		require.NoError(t, err)
		require.Equal(t, segment, decoded)
	})
}

func BenchmarkSegmentCodec(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	segment := Segment{Entries: make([]Entry, recordfile.MaxRecords)}
	for i := range segment.Entries {
		segment.Entries[i] = Entry{NeedMask: 3, Object: store.Object{
			Key:  fmt.Sprintf("runs/run42/sample-%05d/lane-%d/tile-%06d.bcl.gz", i/512, i/64%8, i),
			Size: units.Bytes(random.Int64N(1 << 17)),
			Version: store.Version(
				binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint64()),
			),
			Mode:    0o644,
			ModTime: time.Unix(1.8e9+int64(i/100), random.Int64N(1e9)),
		}}
	}
	content := EncodeSegment(segment)
	for name, operation := range map[string]func(){
		"encode": func() { EncodeSegment(segment) },
		"decode": func() { _, _ = DecodeSegment(content) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
			b.ReportMetric(float64(b.N*recordfile.MaxRecords)/b.Elapsed().Seconds(), "entries/s")
			b.ReportMetric(float64(len(content))/recordfile.MaxRecords, "B/entry")
		})
	}
}
