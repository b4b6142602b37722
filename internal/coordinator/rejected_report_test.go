package coordinator

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

// A bootingProvisioner starts VMs that never report.
type bootingProvisioner struct{ exhaustedProvisioner }

func (p bootingProvisioner) StartGateway(_ context.Context, launch *wire.Launch) error {
	p.launches <- launch
	return nil
}

func (bootingProvisioner) ExtendLease(context.Context, string, time.Time) error { return nil }

func TestJobNamesWhyAReportWasRejected(t *testing.T) {
	const maxReportBytes = 100
	for expected, address := range map[string]string{
		"larger than configured max": strings.Repeat("x", maxReportBytes), "invalid UTF-8": "\xff",
	} {
		f := newFixture(t)
		f.config.Provisioner = bootingProvisioner{exhaustedProvisioner{launches: f.launches}}
		f.config.Machine.Profile = profile.Builtin() // No boot times out during the test.
		f.startTerm()
		job, err := f.submitJob("/source")
		require.NoError(t, err)
		receiver := &controlStream{gatewayID: (<-f.launches).GatewayId}
		server := httptest.NewUnstartedServer(connect.NewBidiStreamHandler(wireconnect.ControlServiceAttachProcedure,
			func(_ context.Context, stream *connect.BidiStream[wire.Report, wire.Directive]) error {
				f.leader.Load().receiveReports(receiver, stream.Receive, func() {})
				return nil
			}, connect.WithReadMaxBytes(maxReportBytes)))
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)

		// The value has the field number of Report.address.
		stream := connect.NewClient[wrapperspb.BytesValue, wire.Directive](server.Client(),
			server.URL+wireconnect.ControlServiceAttachProcedure).CallBidiStream(t.Context())
		require.NoError(t, stream.Send(wrapperspb.Bytes([]byte(address))))
		require.NoError(t, stream.CloseRequest())
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: job.Msg.Id}))
			require.NoError(collect, err)
			var messages []string
			for _, event := range status.Msg.Events {
				messages = append(messages, event.Message)
			}
			require.Regexp(collect, "its report was rejected: .*"+expected, fmt.Sprint(messages))
		}, time.Minute, 10*time.Millisecond)
	}
}
