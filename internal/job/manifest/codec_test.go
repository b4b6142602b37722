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
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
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
		Role:       Role(rapid.IntRange(0, int(RoleAbsent)).Draw(t, "role")),
		IsFromCopy: rapid.Bool().Draw(t, "isFromCopy"),
	}
	entry.Class = store.StorageClass(rapid.IntRange(0, int(store.ClassOffline)).Draw(t, "class"))
	entry.ParentModes = store.DirectoryModes(text.Draw(t, "parentModes"))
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
	case RoleAbsent:
		entry.KeptDepth = rapid.Uint16().Draw(t, "keptDepth")
	}
	for range rapid.IntRange(0, MaxDestinationCount).Draw(t, "destinationCount") {
		entry.Decisions = append(entry.Decisions, decision.Decision{
			Action:    decision.Action(rapid.IntRange(0, int(decision.MaxAction)).Draw(t, "action")),
			Reason:    decision.Reason(rapid.IntRange(0, int(decision.MaxReason)).Draw(t, "reason")),
			IsNew:     rapid.Bool().Draw(t, "isNew"),
			KeepsMode: rapid.Bool().Draw(t, "keepsMode"), ReliesOnReceipt: rapid.Bool().Draw(t, "reliesOnReceipt"),
			Version: store.Version(text.Draw(t, "copyVersion")),
			Cause:   string(text.Draw(t, "cause")),
		})
	}
	for index := range bitmask.IterateIndexes(entry.GetMask(decision.Reuse)) {
		entry.Reuse(index, Origin{Key: string(text.Draw(t, "origin")), IsSent: rapid.Bool().Draw(t, "isSent")})
	}
	if rapid.Bool().Draw(t, "hasChecksum") {
		entry.Checksum = checksum.HashObject([]byte(entry.Key))
	}
	for range rapid.IntRange(0, 2).Draw(t, "listedDigestCount") {
		entry.ListedDigests = append(entry.ListedDigests, keylist.Digest(text.Draw(t, "listedDigest")))
	}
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

// FuzzDecodeSegment wraps its input in a valid container, so that mutations pass the checksum.
func FuzzDecodeSegment(f *testing.F) {
	// Each seed has a stage and one entry: a whole object to send, and a range to send.
	f.Add([]byte("\x00\x00\x00\x00\x01\x00\x01k\x00\x00\x00\x00\x00\x00\x00\x04\x01\x02\x05\x01v\x09"), uint8(1))
	f.Add([]byte("\x01\x00\x00\x00\x01\x00\x01k\x00\x00\x00\x00\x00\x01\x00\x04\x01\x02\x05\x01v\x09\x02\x03"), uint8(1))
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
		segment.Entries[i] = Entry{Decisions: buildDecisions(3), Object: store.Object{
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
