package coordinator

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestListOfRecentJobsOmitsTheBatches(t *testing.T) {
	f, _ := startWithFinishedJobs(t)
	request := connect.NewRequest(&hopcopyv1.ListJobsRequest{})
	request.Header().Set(RecentJobsHeader, "true")
	response, err := f.ListJobs(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, 5, len(response.Msg.Jobs)+len(response.Msg.Probes))
}
