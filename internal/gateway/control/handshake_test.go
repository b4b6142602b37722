package control

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestReportCountsOnlyHandshakesThatAFrozenCoordinatorMayStillAnswer(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleGateway, Name: "gw-1", JobID: "job-1"})
	require.NoError(t, err)
	dial := func(ctx context.Context, nodeID, _ string) (net.Conn, error) {
		switch nodeID {
		case "dead":
			return nil, errors.New("connection refused")
		case "unreachable":
			<-ctx.Done()
			return nil, ctx.Err()
		}
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, server) }()
		return client, nil
	}
	for nodeID, expectedCount := range map[string]int64{"frozen": 3, "dead": 0, "unreachable": 0} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Config{
				Coordinators: []*wire.Peer{{Id: nodeID}}, Credentials: credentials, Dial: dial,
				BuildReport: func() *wire.Report { return &wire.Report{} }, Logger: slog.New(slog.DiscardHandler),
			})
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			s.Run(ctx)
			require.Equal(t, expectedCount, s.buildReport().AbandonedHandshakeCount, nodeID)
		})
	}
}
