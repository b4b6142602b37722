package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errDeposed = errors.New("the term has ended")

// memoryTerm is used by one leader at a time.
type memoryTerm struct {
	writeMutex sync.Mutex
	values     map[string][]byte
	isDeposed  atomic.Bool
}

func (m *memoryTerm) LoadState(_ context.Context, prefix string, visit func(string, []byte) error) (err error) {
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if strings.HasPrefix(key, prefix) && m.values[key] != nil {
			err = errors.Join(err, visit(key, m.values[key]))
		}
	}
	return err
}

func (m *memoryTerm) CommitWrites(_ context.Context, writes []replicated.Write) error {
	if m.isDeposed.Load() {
		return errDeposed
	}
	if size := sumWriteBytes(writes); size > maxCommitBytes {
		return fmt.Errorf("the commit has %d bytes, expected at most %d", size, maxCommitBytes)
	}
	m.writeMutex.Lock()
	defer m.writeMutex.Unlock()
	for _, write := range writes {
		if write.IsPrefix {
			maps.DeleteFunc(m.values, func(key string, _ []byte) bool { return strings.HasPrefix(key, write.Key) })
		} else {
			m.values[write.Key] = write.Value
		}
	}
	return nil
}

// exhaustedProvisioner records launches and has no capacity for them.
type exhaustedProvisioner struct {
	provision.Provisioner
	launches chan *wire.Launch
}

func (p exhaustedProvisioner) StartGateway(_ context.Context, launch *wire.Launch) error {
	p.launches <- launch
	return provision.ErrNoCapacity
}

func (exhaustedProvisioner) StopGateway(context.Context, string) error { return nil }

func (exhaustedProvisioner) ListGateways(context.Context) ([]string, error) { return nil, nil }

type fixture struct {
	*Coordinator
	t        *testing.T
	term     *memoryTerm
	launches chan *wire.Launch
}

func newFixture(t *testing.T) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	f := &fixture{t: t, term: &memoryTerm{values: map[string][]byte{}}, launches: make(chan *wire.Launch, 1000)}
	f.Coordinator = New(Config{
		ID:           "coordinator-2",
		Coordinators: []*wire.Peer{{Id: "coordinator-1"}, {Id: "coordinator-2"}},
		Authority:    authority,
		Provisioner:  exhaustedProvisioner{launches: f.launches},
		Machine: machine.Config{
			Profile:      profile.Builtin().StripDelays(),
			WorkStoreURL: filepath.Join(t.TempDir(), "work"),
		},
		ReadLocalValue: func(_ context.Context, key string) ([]byte, error) { return f.term.values[key], nil },
	})
	_, err = workstore.Initialize(t.Context(), f.config.Machine.WorkStoreURL, false)
	require.NoError(t, err)
	return f
}

// startTerm returns a function that ends the term and returns the error of Lead.
func (f *fixture) startTerm() func() error {
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error, 1)
	go func() { result <- f.Lead(ctx, f.term) }()
	endTerm := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	f.t.Cleanup(func() { require.Error(f.t, endTerm()) })
	require.Eventually(f.t, func() bool { return f.leader.Load() != nil }, time.Minute, time.Millisecond)
	return endTerm
}

func (f *fixture) submitJob(sourceURL string) (*jobResponse, error) {
	return f.submitRequest("", sourceURL, "/destination")
}

func TestHandlersAreUnavailableOutsideATerm(t *testing.T) {
	f := newFixture(t)
	_, err := f.submitJob("/source")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorIs(t, f.startTerm()(), context.Canceled)
	_, err = f.ListJobs(t.Context(), connect.NewRequest(&hopcopyv1.ListJobsRequest{}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestAwaitLeadershipSucceedsOnlyInATerm(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), leadershipPollInterval)
	defer cancel()
	_, err := f.AwaitLeadership(ctx, nil)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.Error(t, ctx.Err(), "the call returned before its timeout")
	f.startTerm()
	_, err = f.AwaitLeadership(t.Context(), nil)
	require.NoError(t, err)
}

func TestFailedCommitReleasesNothingAndEndsTheTerm(t *testing.T) {
	f := newFixture(t)
	endTerm := f.startTerm()
	f.term.isDeposed.Store(true)
	_, err := f.submitJob("/source")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorIs(t, endTerm(), errDeposed)
	require.Empty(t, f.launches)
	require.NoDirExists(t, filepath.Join(f.config.Machine.WorkStoreURL, store.MetadataDirectory, limitRecordDirectory))
}

func TestLaunchHasItsOwnCredentialsAndListsTheLeaderFirst(t *testing.T) {
	f := newFixture(t)
	f.startTerm()
	job, err := f.submitJob("/source")
	require.NoError(t, err)
	launch := <-f.launches
	credentials, err := pki.ParseCredentials(launch.CredentialsPem)
	require.NoError(t, err)
	require.Equal(t, pki.Identity{Role: pki.RoleGateway, Name: launch.GatewayId, JobID: job.Msg.Id},
		credentials.Identity())
	require.Len(t, launch.Coordinators, 2)
	require.Equal(t, "coordinator-2", launch.Coordinators[0].Id)
}

func TestErrorsHaveDistinctCodes(t *testing.T) {
	f := newFixture(t)
	f.startTerm()
	_, err := f.submitJob("/source")
	require.NoError(t, err)
	for sourceURL, expected := range map[string]connect.Code{
		"/other":   connect.CodeFailedPrecondition,
		"relative": connect.CodeInvalidArgument,
		"/" + strings.Repeat("x", maxSubmitBytes): connect.CodeInvalidArgument,
	} {
		_, err = f.submitJob(sourceURL)
		require.Equal(t, expected, connect.CodeOf(err))
	}
	_, err = f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: "missing", WaitSeconds: 60}))
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	_, err = f.CancelJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: "missing"}))
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	_, err = f.ResumeJob(t.Context(), connect.NewRequest(&hopcopyv1.ResumeJobRequest{MaxCostNanodollars: new(int64(-1))}))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	err = f.Attach(pki.ContextWithIdentity(t.Context(), pki.Identity{Role: pki.RoleClient}), nil)
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestPausedJobSurvivesANewTermAndWipedState(t *testing.T) {
	f := newFixture(t)
	endTerm := f.startTerm()
	submitted, err := f.submitJob("/source")
	require.NoError(t, err)
	<-f.launches
	_, err = f.PauseJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: submitted.Msg.Id}))
	require.NoError(t, err)
	for range 2 {
		job, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: submitted.Msg.Id, WaitSeconds: 60}))
		require.NoError(t, err)
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_PAUSED, job.Msg.State)
		require.ErrorIs(t, endTerm(), context.Canceled)
		endTerm = f.startTerm()
	}
	require.ErrorIs(t, endTerm(), context.Canceled)
	clear(f.term.values)
	f.startTerm()
	attached, err := f.submitJob("/source")
	require.NoError(t, err)
	require.Equal(t, submitted.Msg.Id, attached.Msg.Id)
}

func lookupNoLimitRecord(string, uint64) *wire.SpendLimitRecord { return nil }

func TestDelayedLimitRecordDoesNotReplaceANewerOne(t *testing.T) {
	ctx := t.Context()
	work, err := openWorkStore(ctx, t.TempDir())
	require.NoError(t, err)
	defer work.Close()
	for _, sequence := range []uint64{9, 16, 15} {
		limitRecord := &wire.SpendLimitRecord{
			Sequence: sequence, Job: &hopcopyv1.Job{Id: "job-1", Spec: &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{}}},
		}
		require.NoError(t, work.writeLimitRecord(ctx, limitRecord))
		require.NoError(t, work.deleteLimitRecordsBefore(ctx, limitRecord))
	}
	limitRecords, err := work.readLimitRecords(ctx, lookupNoLimitRecord)
	require.NoError(t, err)
	require.Len(t, limitRecords, 1)
	require.EqualValues(t, 16, limitRecords[0].Sequence)

	require.NoError(t, work.WriteMetadata(ctx, manifest.FormatPassDirectory("job-1", 1)+"/segment", nil))
	require.NoError(t, work.deleteManifests(ctx, "job-1"))
	require.NoError(t, work.deleteLimitRecords(ctx, "job-1"))
	require.Empty(t, maps.Collect(work.ListMetadata(ctx, limitRecordDirectory)))
	require.Empty(t, maps.Collect(work.ListMetadata(ctx, manifest.FormatJobDirectory("job-1"))))
}

func TestUndecodableLimitRecordDoesNotPreventATerm(t *testing.T) {
	for name, test := range map[string]struct {
		sequenceOffset uint64
		expectedSpend  units.Money
	}{
		"known to the records":   {0, 0},
		"newer than the records": {uint64(time.Hour), units.Dollar},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx := t.Context()
			endTerm := f.startTerm()
			submitted, err := f.submitJob("/source")
			require.NoError(t, err)
			<-f.launches
			require.ErrorIs(t, endTerm(), context.Canceled)
			work, err := openWorkStore(ctx, f.config.Machine.WorkStoreURL)
			require.NoError(t, err)
			defer work.Close()
			limitRecords, err := work.readLimitRecords(ctx, lookupNoLimitRecord)
			require.NoError(t, err)
			limitRecords[0].Sequence += test.sequenceOffset
			for _, name := range []string{
				formatLimitRecordName(limitRecords[0]), formatLimitRecordName(limitRecords[0]) + "~", "marks/.DS_Store", "marks/job-unknown/0000000000000001",
			} {
				require.NoError(t, work.WriteMetadata(ctx, name, nil))
			}

			f.startTerm()
			job, err := f.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: submitted.Msg.Id}))
			require.NoError(t, err)
			require.InDelta(t, test.expectedSpend.USD(), units.Money(job.Msg.SpentNanodollars).USD(), 0.1)
		})
	}
}
