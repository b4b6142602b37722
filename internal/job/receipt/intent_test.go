package receipt

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func openIntentLog(t *testing.T, destination store.Store) *IntentLog {
	log := NewIntentLog(destination.WriteMetadata)
	t.Cleanup(log.Close)
	return log
}

func buildIntents(content string, keys ...string) (intents []Receipt) {
	for _, key := range keys {
		intents = append(intents,
			Receipt{Key: key, Size: units.Bytes(len(content)), Checksum: checksum.HashObject([]byte(content))})
	}
	return intents
}

func writeIntents(t *testing.T, destination store.Store, id FileID, content string, keys ...string) {
	require.NoError(t, openIntentLog(t, destination).AppendIntents(id.Pass.GetStartUnixNanos(),
		buildIntents(content, keys...)...)(t.Context()))
}

func TestVerifyAcceptsOnlyPublishedPendingIntents(t *testing.T) {
	keys := []string{"altered", "deleted", "published", "reverted", "twice", "unpublished"}
	destination := newCompleteCopy(t, append(keys, "without-intent")...)
	writeIntents(t, destination, newFileID(2, 0), "second", keys...)
	writeIntents(t, destination, newFileID(3, 0), "third", "published", "twice")
	require.NoError(t, WriteFile(t.Context(), destination, newFileID(3, 0), buildIntents("third", "reverted")))
	destination.DeleteObject("deleted")
	for key, content := range map[string]string{
		"altered": "SECOND", "published": "second", "reverted": "second", "twice": "third", "without-intent": "second",
	} {
		destination.PutObject(key, content)
	}
	expected := []string{
		"altered altered",
		"deleted missing",
		"published verified",
		"reverted altered",
		"twice verified",
		"unpublished verified",
		"without-intent altered",
	}
	_, outcomes := runVerify(t, destination)
	require.Equal(t, expected, outcomes)

	_, err := ResolveIntents(t.Context(), destination, "job", newFileID(4, 0).Pass, nil)
	require.NoError(t, err)
	require.Empty(t, destination.GetMetadataNames(unconfirmedDirectory))
	_, outcomes = runVerify(t, destination)
	require.Equal(t, expected, outcomes)

	destination.PutObject("published", "data")
	destination.CorruptObject("twice", "THIRD")
	_, outcomes = runVerify(t, destination)
	require.Subset(t, outcomes, []string{"published altered", "twice altered"})
}

func TestIntentOfAnotherJobWithTheSameStartIsResolved(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	pass := newFileID(2, 0).Pass
	intents := buildIntents("second", "key")
	intents[0].JobID = "canceled"
	require.NoError(t, openIntentLog(t, destination).AppendIntents(pass.GetStartUnixNanos(), intents...)(t.Context()))
	destination.PutObject("key", "second")
	_, err := ResolveIntents(t.Context(), destination, "completed", pass, nil)
	require.NoError(t, err)
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"key verified"}, outcomes)
}

func TestVerifyAcceptsObjectsThatAJobReplacesMeanwhile(t *testing.T) {
	destination := newCompleteCopy(t, "intent", "receipt")
	runJob := sync.OnceFunc(func() {
		writeIntents(t, destination, newFileID(2, 0), "second", "intent")
		require.NoError(t, WriteFile(t.Context(), destination, newFileID(2, 0), buildIntents("second", "receipt")))
		destination.PutObject("intent", "second")
		destination.PutObject("receipt", "second")
	})
	destination.Intercept = func(method, _ string) error {
		if method == "Stat" {
			runJob()
		}
		return nil
	}
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"intent verified", "receipt verified"}, outcomes)
}

func TestVerifyUsesOneIntentFileForSeveralBatches(t *testing.T) {
	keys := make([]string, recordfile.MaxRecords+1)
	for i := range keys {
		keys[i] = fmt.Sprintf("%05d", i)
	}
	destination := newCompleteCopy(t, keys...)
	writeIntents(t, destination, newFileID(2, 0), "second", keys[0], keys[len(keys)-1])
	destination.PutObject(keys[0], "second")
	destination.PutObject(keys[len(keys)-1], "second")
	summary, _ := runVerify(t, destination)
	require.True(t, summary.IsComplete())
}

func TestIntentsSurviveAFailedResolutionAndCompaction(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	writeIntents(t, destination, newFileID(2, 0), "second", "key")
	destination.PutObject("key", "second")
	for i := range maxRunCount {
		writeKeys(t, destination, newFileID(3+i, 0), "other")
	}
	pass := newFileID(3+maxRunCount, 0).Pass
	for _, failingMethod := range []string{"ReadMetadata", "Stat", "ReadRange", "WriteMetadata"} {
		destination.Intercept = func(method, _ string) error {
			if method == failingMethod {
				return store.ErrUnavailable
			}
			return nil
		}
		_, err := ResolveIntents(t.Context(), destination, "job", pass, nil)
		require.ErrorIs(t, err, store.ErrUnavailable, failingMethod)
	}
	destination.Intercept = nil
	require.NoError(t, compactRuns(t, destination, "next"))
	_, outcomes := runVerify(t, destination)
	require.Contains(t, outcomes, "key verified")
}

func TestIntentsThatArriveDuringAWriteShareTheNextFile(t *testing.T) {
	destination := fakestore.New()
	started := make(chan struct{})
	results := make(chan error)
	destination.Intercept = func(string, string) error {
		started <- struct{}{}
		return <-results
	}
	log := openIntentLog(t, destination)
	waitForFirst := log.AppendIntents(1, buildIntents("data", "first")...)
	<-started
	var waits []func(context.Context) error
	for _, key := range []string{"b", "", "a", "b"} {
		waits = append(waits, log.AppendIntents(1, buildIntents("data", key)...))
	}
	results <- store.ErrUnavailable
	require.ErrorIs(t, waitForFirst(t.Context()), store.ErrUnavailable)
	<-started
	results <- nil
	for _, waitUntilDurable := range waits {
		require.NoError(t, waitUntilDurable(t.Context()))
	}

	destination.Intercept = nil
	names := destination.GetMetadataNames(unconfirmedDirectory)
	require.Len(t, names, 1)
	intents, err := readFile(t.Context(), destination, names[0], Decode)
	require.NoError(t, err)
	require.Equal(t, buildIntents("data", "a", "b"), intents)
}

// The store has no writer marks, like a bucket.
func TestReplacedObjectIsAlteredIfItsIntentIsLost(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	writeIntents(t, destination, newFileID(2, 0), "second", "key")
	destination.PutObject("key", "second")
	require.NoError(t, destination.DeleteMetadata(t.Context(), unconfirmedDirectory))
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"key altered"}, outcomes)
}
