package decision

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestListingCountsWhatEarlierPassesOfTheJobHaveDone(t *testing.T) {
	delivered := func(delivery Delivery) Facts {
		return Facts{Copy: CopyUnmodified, Provenance: ProvenanceWritten, Content: ContentRecorded, Delivery: delivery}
	}
	outdated := delivered(SentReplacement)
	outdated.Content = ContentDifferent
	removed := delivered(SentReplacement)
	removed.Source = SourceAbsent
	for name, test := range map[string]struct {
		facts    Facts
		expected *hopcopyv1.ObjectCounts
	}{
		"earlier job":         {delivered(NotDelivered), &hopcopyv1.ObjectCounts{Unchanged: 1, BytesInPlace: 7}},
		"adopted":             {delivered(DeliveredInPlace), &hopcopyv1.ObjectCounts{Adopted: 1, BytesInPlace: 7}},
		"sent":                {delivered(SentNew), &hopcopyv1.ObjectCounts{Copied: 1, BytesCopied: 7}},
		"replaced":            {delivered(SentReplacement), &hopcopyv1.ObjectCounts{Copied: 1, BytesCopied: 7, Replaced: 1}},
		"reused":              {delivered(ReusedNew), &hopcopyv1.ObjectCounts{Reused: 1, BytesReused: 7}},
		"replaced by a reuse": {delivered(ReusedReplacement), &hopcopyv1.ObjectCounts{Reused: 1, BytesReused: 7, Replaced: 1}},
		"sent, then edited":   {outdated, &hopcopyv1.ObjectCounts{Pending: 1}},
		"sent, then removed":  {removed, &hopcopyv1.ObjectCounts{RemovedAtSource: 1}},
		"sent, then removed on both sides": {
			Facts{Source: SourceAbsent, Copy: CopyAbsent, Delivery: SentNew}, &hopcopyv1.ObjectCounts{RemovedAtSource: 1},
		},
		"removed on both sides": {Facts{Source: SourceAbsent, Copy: CopyAbsent}, &hopcopyv1.ObjectCounts{}},
		"deleted": {
			Facts{Source: SourceAbsent, Copy: CopyAbsent, IsDeletedByJob: true}, &hopcopyv1.ObjectCounts{Deleted: 1},
		},
		"deleted, then restored": {Facts{Copy: CopyAbsent, IsDeletedByJob: true}, &hopcopyv1.ObjectCounts{Pending: 1}},
		"withdrawn, then removed": {
			Facts{Source: SourceAbsent, Copy: CopyAbsent, IsWithdrawnByJob: true}, &hopcopyv1.ObjectCounts{RemovedAtSource: 1},
		},
	} {
		counts := &hopcopyv1.ObjectCounts{}
		Decide(test.facts, Options{}).AddToCounts(counts, 7, 1)
		require.True(t, proto.Equal(test.expected, counts), "%s: counts are {%v}, expected {%v}", name, counts, test.expected)
	}
}
