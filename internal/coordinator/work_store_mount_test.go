package coordinator

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestCommandsThatCanForfeitACapProbeTheMountFirst(t *testing.T) {
	for name, sendCommand := range map[string]func(*fixture) (*jobResponse, error){
		"submit": func(f *fixture) (*jobResponse, error) { return f.submitJob("/source") },
		"resume": func(f *fixture) (*jobResponse, error) {
			return f.ResumeJob(f.t.Context(), connect.NewRequest(&hopcopyv1.ResumeJobRequest{Id: "job-1"}))
		},
		"cancel": func(f *fixture) (*jobResponse, error) {
			return f.CancelJob(f.t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: "job-1"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			l, err := startLeader(t.Context(), f.config, f.term)
			require.NoError(t, err)
			defer l.shutDown()
			l.probeRequests = make(chan chan struct{}, 1)
			f.leader.Store(l)
			result := make(chan error, 1)
			go func() {
				_, err := sendCommand(f)
				result <- err
			}()
			require.Eventually(t, func() bool { return len(l.probeRequests)+len(l.events) > 0 }, time.Minute, time.Millisecond)
			require.Len(t, l.probeRequests, 1)
			l.cancel(errClaimLost)
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-result))
		})
	}
}
