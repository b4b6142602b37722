package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestJobWithoutAManifestIsReportedFromTheSendersRecord(t *testing.T) {
	work, digest := fakestore.New(), checksum.HashObject([]byte("content"))
	job := &hopcopyv1.Job{Id: "job-1", Spec: &hopcopyv1.JobSpec{
		Destinations: []*hopcopyv1.Location{{Url: "/a", Partner: "ghent"}, {Url: "/b", Partner: "seoul"}},
	}}
	objects, err := OpenJobRecord(t.Context(), work, job, []int{1})
	require.NoError(t, err)
	require.Nil(t, objects)

	writeEntry := func(jobID string, seconds int64, key string, outcomes ...history.Outcome) {
		_, err := history.WriteEntries(t.Context(), work, history.DescribeJob(jobID, job.Spec), time.Unix(seconds, 0),
			[]history.Entry{{Object: store.Object{Key: key}, Checksum: digest, Outcomes: outcomes}})
		require.NoError(t, err)
	}
	writeEntry("job-1", 1, "both", history.Outcome{}, history.Outcome{DestinationIndex: 1})
	writeEntry("job-1", 1, "private", history.Outcome{})
	writeEntry("job-1", 1, "removed", history.Outcome{DestinationIndex: 1})
	writeEntry("job-1", 2, "removed", history.Outcome{DestinationIndex: 1, Change: history.Deleted})
	writeEntry("job-2", 3, "later", history.Outcome{DestinationIndex: 1})
	objects, err = OpenJobRecord(t.Context(), work, job, []int{1})
	require.NoError(t, err)
	var rows [][]string
	require.NoError(t, VisitResults(t.Context(), objects, func(result Result) error {
		rows = append(rows, []string{result.Text, result.Partner, string(result.Status), result.Checksum, result.Time})
		return nil
	}))
	require.Equal(t, [][]string{
		{"both", "seoul", "copied", formatChecksum(digest), "1970-01-01T00:00:01Z"},
		{"removed", "seoul", "deleted", formatChecksum(digest), "1970-01-01T00:00:02Z"},
	}, rows)
}
