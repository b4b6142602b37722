package hopcopyv1_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

const (
	stateDone    = hopcopyv1.JobState_JOB_STATE_DONE
	stateRunning = hopcopyv1.JobState_JOB_STATE_RUNNING
)

// buildJobs returns job-0 to job-9, of which pairs share a submit time and every third is running.
func buildJobs() (jobs []*hopcopyv1.Job) {
	for index := range 10 {
		job := &hopcopyv1.Job{
			Id: fmt.Sprint("job-", index), State: stateDone, SubmitTime: timestamppb.New(time.Unix(int64(index/2), 0)),
			Spec: &hopcopyv1.JobSpec{
				Source:       &hopcopyv1.Location{Region: "aws:us-east-1", Url: fmt.Sprint("s3://lab/Run", index)},
				Destinations: []*hopcopyv1.Location{{Region: "gcp:europe-west1", Url: fmt.Sprint("gs://inbox", index%5)}},
				Labels:       map[string]string{"parity": fmt.Sprint(index % 2)},
			},
		}
		if index == 2 {
			job.Spec.Destinations[0].Partner = "Ghent"
		}
		if index%3 == 0 {
			job.State = stateRunning
		}
		jobs = append(jobs, job)
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(jobs), func(a, b int) { jobs[a], jobs[b] = jobs[b], jobs[a] })
	return jobs
}

func TestPagesHoldEachMatchingJobOnceInSubmitOrder(t *testing.T) {
	for expected, request := range map[string]*hopcopyv1.ListJobsRequest{
		"0123456789": {},
		"0369":       {States: []hopcopyv1.JobState{stateRunning}},
		"6789":       {Since: timestamppb.New(time.Unix(3, 0))},
		"4":          {Search: "JOB-4"},
		"7":          {Search: "run7"},
		"38":         {Search: "inbox3"},
		"157":        {Labels: map[string]string{"parity": "1"}, States: []hopcopyv1.JobState{stateDone}},
		"2":          {Search: "ghent"},
		"":           {Search: "azure"},
	} {
		for request.PageSize = 0; request.PageSize <= 11; request.PageSize++ {
			listed := ""
			for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
				page, err := hopcopyv1.NewJobPage(request)
				require.NoError(t, err)
				page.AddJobs(buildJobs()...)
				response := page.BuildResponse()
				for _, job := range slices.Backward(response.Jobs) {
					listed = job.Id[len("job-"):] + listed
				}
				if request.PageToken = response.NextPageToken; request.PageToken != "" {
					require.Len(t, response.Jobs, int(request.PageSize))
				}
			}
			require.Equal(t, expected, listed, "%v", request)
		}
	}
}

func TestInvalidPageRequestIsRejected(t *testing.T) {
	for _, request := range []*hopcopyv1.ListJobsRequest{{PageSize: -1}, {PageToken: "12"}, {PageToken: "x/job-1"}} {
		_, err := hopcopyv1.NewJobPage(request)
		require.ErrorContains(t, err, "expected", "%v", request)
	}
}
