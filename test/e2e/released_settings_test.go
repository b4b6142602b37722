package e2e

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/test/harness"
)

// memberMutex lets one member run in this process, because etcd reports the Raft status of only the latest.
var memberMutex sync.Mutex

// editReplicatedState runs edit as a term of the stopped cluster's only coordinator.
func (f *fixture) editReplicatedState(edit consensus.LeadFunc) {
	memberMutex.Lock()
	defer memberMutex.Unlock()
	const id = "coordinator-1"
	member := consensus.NewMember(consensus.Config{
		ID: id, Directory: filepath.Join(f.CLI.StateDirectory, id),
		// etcd ends the process after a fatal error.
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	ctx, cancel := context.WithCancelCause(f.Ctx)
	defer cancel(nil)
	require.NoError(f.T, member.Run(ctx, func(ctx context.Context, term replicated.Term) error {
		cancel(edit(ctx, term))
		return nil
	}))
	require.Equal(f.T, context.Canceled, context.Cause(ctx))
}

func TestStoredPricesWithAnUnknownColumnStillStartTheCluster(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("reads")
	f.runCopy(0, "--max-cost", "1", "--prices", f.writeList("src,usd_per_gb\naws:*,0.05\n"))
	// Release 36b45491 accepted and stored such a file.
	require.NoError(t, os.WriteFile(filepath.Join(f.CLI.StateDirectory, "prices.csv"),
		[]byte("src,usd_per_gb,contract\naws:*,0.05,A-17\n"), 0))

	require.Len(t, f.ListJobs(), 1)
	f.requireCopyError(`unknown column "contract"`, sourceRegion+"="+f.source, destinationRegions[0]+"="+f.destinations[0])
}

func TestTokenThatAnEarlierReleaseRotatedSurvivesALossOfState(t *testing.T) {
	f := newFixture(t)
	getToken := func() string {
		f.StartCluster()
		defer func() { require.NoError(t, f.CLI.StopCluster()) }()
		return harness.RequireDocument[pageDocument](f, 0, "cluster", "page").Token
	}
	first := getToken()
	f.editReplicatedState(func(ctx context.Context, term replicated.Term) error {
		return term.CommitWrites(ctx, []replicated.Write{{Key: "read-token-salt", Value: []byte("RANDOM")}})
	})
	rotated := getToken()
	require.NotEqual(t, first, rotated)

	require.NoError(t, os.RemoveAll(filepath.Join(f.CLI.StateDirectory, "coordinator-1")))
	require.Equal(t, rotated, getToken())
}
