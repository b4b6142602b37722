package finished

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestRestoreDecodesOnlyTheFirstAndTheLastOfRepeatedDeliveries(t *testing.T) {
	var summaries []*wire.JobRecord
	for index := range 64 {
		summaries = append(summaries, &wire.JobRecord{Job: &hopcopyv1.Job{
			Id: fmt.Sprint(index), State: hopcopyv1.JobState_JOB_STATE_DONE,
			SubmitTime: timestamppb.New(time.Unix(int64(index), 0)),
			Spec: &hopcopyv1.JobSpec{
				Destinations: []*hopcopyv1.Location{{Url: "/inbox"}}, Selection: &hopcopyv1.Selection{DeleteExcluded: index == 20},
			},
		}})
	}
	summaries[63].Job.State = hopcopyv1.JobState_JOB_STATE_REFUSED
	var ids []string
	for summary := range (Table{ReplaceSummaries(&wire.FinishedBatch{}, summaries)}).IterateRecipientSummaries {
		ids = append(ids, summary.Job.Id)
	}
	require.Equal(t, []string{"0", "20", "62"}, ids)
}
