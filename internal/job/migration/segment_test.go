package migration

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// readReleasedSegment returns a segment for two destinations that the EncodeSegment of release has written.
func readReleasedSegment(t *testing.T, release string) []byte {
	content, err := os.ReadFile("testdata/" + release + ".segment")
	require.NoError(t, err)
	return content
}

func buildEntry(key string, role manifest.Role, decisions ...decision.Decision) manifest.Entry {
	entry := manifest.BuildKeyEntry(key, role, decisions...)
	entry.Object = store.Object{Key: key, Size: 9, Version: "v1", Mode: 0o640, ModTime: time.Unix(1_700_000_000, 5)}
	return entry
}

func TestSegmentOfEachReleaseIsRead(t *testing.T) {
	const whole, absent = manifest.RoleWhole, manifest.RoleAbsent
	var (
		omitted  = decision.Decision{Action: decision.Omit}
		kept     = decision.Decision{Action: decision.Keep}
		created  = decision.Decision{Action: decision.Send, IsNew: true}
		replaced = decision.Decision{Action: decision.Send}
		failed   = decision.Decision{Action: decision.Fail, Reason: decision.SourceFailure, Cause: "unreadable"}
		removed  = decision.Decision{Action: decision.Retire, Reason: decision.RemovedAtSource}
	)
	adopted := buildEntry("adopted", whole, kept, decision.Decision{Action: decision.Adopt, Reason: decision.FoundInPlace})
	adopted.Checksum[0] = 1
	ranged := buildEntry("range", manifest.RoleRange, created, created)
	ranged.Offset, ranged.Length = 2, 3
	first := []manifest.Entry{
		adopted, buildEntry("failed", whole, failed, failed), buildEntry("new", whole, created, kept), ranged,
		buildEntry("replaced", whole, replaced, replaced),
	}
	buildSecond := func(causeSuffix string) []manifest.Entry {
		reused := buildEntry("second/reused", whole, created, created)
		reused.Checksum[0] = 1
		vanished := decision.Decision{Action: decision.Fail, Reason: decision.Vanished, Cause: vanishedPrefix + causeSuffix}
		return []manifest.Entry{
			buildEntry("second/deferred", whole, decision.Decision{Action: decision.Defer}, omitted),
			buildEntry("second/hashed", whole,
				decision.Decision{Action: decision.Inspect}, decision.Decision{Action: decision.Check}),
			buildEntry("second/removed", absent,
				removed, decision.Decision{Action: decision.Retire, Reason: decision.MissingCopy}),
			reused,
			buildEntry("second/vanished", whole, vanished, vanished),
			buildEntry("second/withdrawn", absent, decision.Decision{Action: decision.Withdraw}, omitted),
		}
	}
	third := []manifest.Entry{
		buildEntry("third/conflict", whole, decision.Decision{Action: decision.Fail, Reason: decision.OtherContent}, kept),
		buildEntry("third/kept", absent, removed, decision.Decision{Action: decision.Keep, Reason: decision.RemovedAtSource}),
		buildEntry("third/rejected", whole,
			created, decision.Decision{Action: decision.Fail, Reason: decision.OtherContent, Cause: "rejected"}),
	}
	stage := manifest.Stage{PublishLast: true, Depth: 2}
	for release, expected := range map[string]manifest.Segment{
		"c4617ce":  {Stage: manifest.Stage{PublishLast: true}, Entries: first},
		"36b45491": {Stage: stage, Entries: slices.Concat(first, buildSecond(", and was never copied"))},
		"b480bf6a": {Stage: stage, Entries: slices.Concat(first, buildSecond(", and before a copy had a receipt"), third)},
	} {
		t.Run(release, func(t *testing.T) {
			content := readReleasedSegment(t, release)
			actual, err := OpenManifest(nil, "job", 2).Decode(content)
			require.NoError(t, err)
			require.Equal(t, expected, actual)

			_, err = manifest.DecodeSegment(content)
			require.ErrorIs(t, err, recordfile.ErrVersion, "the decoder of a task")
		})
	}
}

func TestSegmentVersionsThatNoReleaseWroteAreRefused(t *testing.T) {
	for _, version := range []byte{5, 7, 8} {
		writer := recordfile.NewWriter(0)
		writer.WriteFixed([]byte{0, 0, 0, 0}) // The stage.
		content := recordfile.Format{Magic: releasedSegmentFormat.Magic, Version: version}.Encode(writer, 0)
		_, err := OpenManifest(nil, "job", 2).Decode(content)
		require.ErrorIs(t, err, recordfile.ErrVersion, "version %d", version)
	}
}
