package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestDemandsCountTheRecordOfEachMountOnce(t *testing.T) {
	countWrites := func(sourceURL string) (writeCount int64) {
		f := newFixture(t)
		onlyProc := &hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: "/proc/*"}}}
		spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: sourceURL}, Selection: onlyProc}
		require.NoError(t, f.config.ApplySelection(spec))
		f.source.PutObject("proc/first", "x")
		f.source.PutObject("proc/second", "x")
		f.listJob()
		for _, batch := range f.batches {
			for _, segment := range batch.Segments {
				for _, demand := range segment.Demands {
					writeCount += demand.WriteRequests
				}
			}
		}
		return writeCount
	}
	// Below "/", the keys of the fake source are on the mount /proc. The job has a record of its own.
	require.Equal(t, countWrites("s3://bucket")+2, countWrites("/"))
}
