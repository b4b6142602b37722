package coordinator

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/store/local"
)

func TestLeaderForfeitsTheCapOnlyOnceAfterTheWorkStoreIsRestored(t *testing.T) {
	f := newFixture(t)
	work := f.config.Machine.WorkStoreURL
	witnessPath := func(sequence string) string {
		return filepath.Join(work, store.MetadataDirectory, witnessDirectory, sequence)
	}
	var witness string
	// startTerm returns once the term has replaced the witness.
	startTerm := func() func() error {
		endTerm := f.startTerm()
		require.Eventually(t, func() bool {
			entries, _ := os.ReadDir(witnessPath(""))
			if len(entries) == 0 || witness != "" && strings.HasPrefix(entries[0].Name(), witness) {
				return false
			}
			if local.IdentifyMetadata(work, witnessDirectory+"/"+entries[0].Name()) != "" &&
				(len(entries) != 2 || filepath.Ext(entries[0].Name()) != "") {
				return false
			}
			witness = entries[0].Name()
			return true
		}, time.Minute, time.Millisecond)
		return endTerm
	}
	endTerm := startTerm()
	identifyWitness := func() string { return local.IdentifyMetadata(work, witnessDirectory+"/"+witness) }
	if _, err := strconv.ParseInt(identifyWitness(), 10, 64); err != nil {
		t.Skip("the file system has no birth times")
	}
	submitted, err := f.submitJob("/source")
	require.NoError(t, err)
	id := submitted.Msg.Id
	_, err = f.PauseJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
	require.NoError(t, err)
	getPausedJob := func() *hopcopyv1.Job {
		response, err := f.GetJob(t.Context(), connect.NewRequest(&hopcopyv1.GetJobRequest{Id: id, WaitSeconds: 60}))
		require.NoError(t, err)
		require.Equal(t, hopcopyv1.JobState_JOB_STATE_PAUSED, response.Msg.State)
		return response.Msg
	}
	getPausedJob()
	require.Error(t, endTerm())
	endTerm = startTerm()
	require.Less(t, getPausedJob().SpentNanodollars, submitted.Msg.MaxCostNanodollars)
	require.Error(t, endTerm())

	// A copy within the same tick of the file system's clock would have the same birth time.
	for original := identifyWitness(); identifyWitness() == original; {
		backup := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.Rename(work, backup))
		require.NoError(t, os.CopyFS(work, os.DirFS(backup)))
	}
	endTerm = startTerm()
	require.Equal(t, submitted.Msg.MaxCostNanodollars, getPausedJob().SpentNanodollars)

	raisedCap := 2 * submitted.Msg.MaxCostNanodollars
	_, err = f.ResumeJob(
		t.Context(),
		connect.NewRequest(&hopcopyv1.ResumeJobRequest{Id: id, MaxCostNanodollars: &raisedCap}),
	)
	require.NoError(t, err)
	_, err = f.PauseJob(t.Context(), connect.NewRequest(&hopcopyv1.JobReference{Id: id}))
	require.NoError(t, err)
	getPausedJob()
	require.Error(t, endTerm())
	startTerm()
	require.Less(t, getPausedJob().SpentNanodollars, raisedCap)
}

func TestRestoreThatSkipsUnchangedFilesIsDetectedWithinOneTerm(t *testing.T) {
	f := newFixture(t)
	work := f.config.Machine.WorkStoreURL
	witnessPath := filepath.Join(work, store.MetadataDirectory, markWitnessDirectory)
	// waitForWitness returns the names of a complete pair other than previous.
	waitForWitness := func(previous []string) (names []string) {
		require.Eventually(t, func() bool {
			names, _ = filepath.Glob(witnessPath + "/[0-9]*")
			return len(names) == 2 && strings.HasPrefix(names[1], names[0]+".") && !slices.Equal(names, previous)
		}, time.Minute, time.Millisecond)
		return names
	}
	endTerm := f.startTerm()
	backup := waitForWitness(nil)
	submitted, err := f.submitJob("/source")
	require.NoError(t, err)
	waitForWitness(backup)
	require.Error(t, endTerm())
	name := markWitnessDirectory + "/" + filepath.Base(backup[0])
	for _, path := range backup {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	if _, err := strconv.ParseInt(local.IdentifyMetadata(work, name), 10, 64); err != nil {
		t.Skip("the file system has no birth times")
	}

	f.startTerm()
	request := &hopcopyv1.GetJobRequest{Id: submitted.Msg.Id}
	require.Eventually(t, func() bool {
		job, err := f.GetJob(t.Context(), connect.NewRequest(request))
		return err == nil && job.Msg.SpentNanodollars == submitted.Msg.MaxCostNanodollars
	}, time.Minute, time.Millisecond)
}

func TestWitnessOfAMountWithCoarserTimesIsNoRestore(t *testing.T) {
	directory := t.TempDir()
	work, err := openWorkStore(t.Context(), directory)
	require.NoError(t, err)
	defer work.Close()
	const name = witnessDirectory + "/0000000000000000001"
	require.NoError(t, work.WriteMetadata(t.Context(), name, nil))
	birthNanos, err := strconv.ParseInt(local.IdentifyMetadata(directory, name), 10, 64)
	if err != nil {
		t.Skip("the file system has no birth times")
	}
	for recordedNanos, expected := range map[int64]bool{
		birthNanos - birthNanos%100: false, birthNanos - birthNanos%1e9: false, birthNanos - 1e9: true,
	} {
		recordName := fmt.Sprintf("%s.%x", name, strconv.FormatInt(recordedNanos, 10))
		require.NoError(t, work.WriteMetadata(t.Context(), recordName, nil))
		isRestored, err := (&workStoreWitness{work: work, url: directory, directory: witnessDirectory}).checkForRestore(
			t.Context(),
			"",
		)
		require.NoError(t, err)
		require.Equal(t, expected, isRestored, "birth time %d, recorded as %d", birthNanos, recordedNanos)
		require.NoError(t, work.DeleteMetadata(t.Context(), recordName))
	}
}

func TestDelayedWritesOfADeletedWitnessAreNoRestore(t *testing.T) {
	directory := t.TempDir()
	work, err := openWorkStore(t.Context(), directory)
	require.NoError(t, err)
	defer work.Close()
	term := &memoryTerm{values: map[string][]byte{}}
	runTerm := func(sequence uint64) (isRestored bool) {
		witness := &workStoreWitness{work: work, url: directory, directory: witnessDirectory}
		isRestored, err := witness.checkOnce(t.Context(), term)
		require.NoError(t, err)
		require.NoError(t, witness.replaceWitness(t.Context(), sequence))
		return isRestored
	}
	createAgain := func(sequence uint64) {
		name := fmt.Sprintf("%s/%019d", witnessDirectory, sequence)
		require.NoError(t, work.WriteMetadata(t.Context(), name, nil))
		require.NoError(t, work.WriteMetadata(t.Context(), fmt.Sprintf("%s.%x", name, "1"), nil))
	}
	require.False(t, runTerm(1))
	require.False(t, runTerm(2))
	createAgain(1)
	require.False(t, runTerm(3))

	createAgain(3)
	require.True(t, runTerm(4), "no term has checked that witness")
	require.NoError(t, work.DeleteMetadata(t.Context(), witnessDirectory))
	createAgain(1)
	require.True(t, runTerm(5), "no later witness is intact")
}

// duplicatingStore delivers each metadata write twice, and counts the deliveries that succeed.
type duplicatingStore struct {
	store.Store
	writeCount int
}

func (s *duplicatingStore) deliverTwice(write func() error) (err error) {
	for range 2 {
		if err = write(); err == nil {
			s.writeCount++
		}
	}
	return err
}

func (s *duplicatingStore) WriteMetadata(ctx context.Context, name string, content []byte) error {
	return s.deliverTwice(func() error { return s.Store.WriteMetadata(ctx, name, content) })
}

func (s *duplicatingStore) CreateMetadata(ctx context.Context, name string, content []byte) error {
	return s.deliverTwice(func() error { return s.Store.CreateMetadata(ctx, name, content) })
}

func TestDuplicateRequestDoesNotOverwriteTheWitness(t *testing.T) {
	work := &duplicatingStore{Store: fakestore.New()}
	witness := &workStoreWitness{work: workStore{work}, url: "s3://bucket/work", directory: witnessDirectory}
	require.NoError(t, witness.replaceWitness(t.Context(), 1))
	require.Equal(t, 1, work.writeCount)
}
