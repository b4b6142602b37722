package machine

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestDominantObjectsGoToABucketFirst(t *testing.T) {
	for url, expected := range map[string][]uint64{"s3://copy": {1, 0, 2, 4, 3, 5, 9, 7, 6, 8}, "/copy": {9, 7, 6, 8, 4, 3, 5, 1, 0, 2}} {
		j := newJob(&Machine{}, &hopcopyv1.JobRecord{Job: &hopcopyv1.Job{Spec: &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: url}}}}})
		j.progress.Pass = newPassProgress(1)
		j.progress.Pass.Destinations[0].Needed.Bytes = 1000
		for _, size := range []int64{600, 380, 10} {
			addSegments(j.segments, 2, 0, size/2)
			j.segments.addSegment(&hopcopyv1.Segment{Index: uint64(len(j.segments.byIndex)), DependencyCount: 2, Listed: &hopcopyv1.Volume{Bytes: size}})
		}
		addSegments(j.segments, 1, 1, 10)
		var indexes []uint64
		for !j.segments.isFinished(true) {
			s := cmp.Or(j.findDominantSegment(), j.segments.findNext(true))
			j.segments.leaseSegment(s)
			j.segments.finishSegment(s, "")
			indexes = append(indexes, s.record.Segment.Index)
		}
		require.Equal(t, expected, indexes, url)
	}
}
