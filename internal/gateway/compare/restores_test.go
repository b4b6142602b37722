package compare

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A recordingRestorer holds the time of the request for each key.
type recordingRestorer struct {
	store.Store
	store.Restorer
	timesByKey sync.Map
}

func (r *recordingRestorer) RestoreObject(_ context.Context, object store.Object, _ store.RestoreTerms) error {
	r.timesByKey.Store(object.Key, time.Now())
	return nil
}

func TestRestoresKeepToTheProvidersRateAndServeOnlyListedDestinations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount, unlistedMask, maxRequestsPerSecond = 4000, 0b10, 1000
		source, tier := &recordingRestorer{}, hopcopyv1.RestoreTier_RESTORE_TIER_BULK
		config := Config{
			selection: &hopcopyv1.Selection{RestoreTier: tier},
			Restores:  NewRestores(source, tier, &hopcopyv1.RestorePlan{Days: 1}, unlistedMask),
		}
		deferred := decision.Decision{Action: decision.Defer, Reason: decision.Archived}
		var entries []manifest.Entry
		for i := range entryCount {
			entry := manifest.BuildKeyEntry(fmt.Sprint(i), manifest.RoleWhole, deferred, deferred)
			entry.Class, entry.Archive = store.ClassOffline, store.ArchiveDeep
			entries = append(entries, entry)
		}
		entries[0].IsRestoring = true
		entries[1].Decisions[0] = decision.Decision{Action: decision.Keep}
		require.NoError(t, config.restoreEntries(t.Context(), entries))

		countsBySecond := map[int64]int{}
		for i := range entries {
			requestTime, isRequested := source.timesByKey.Load(entries[i].Key)
			if require.Equal(t, i > 1, isRequested, i); isRequested {
				countsBySecond[requestTime.(time.Time).Unix()]++
			}
		}
		for _, count := range countsBySecond {
			require.LessOrEqual(t, count, maxRequestsPerSecond)
		}
	})
}

// A boundedStore rejects each object above store.PortableObjectBytes.
type boundedStore struct{ store.Store }

func (boundedStore) CheckObject(object store.Object) error {
	if object.Size > store.PortableObjectBytes {
		return &store.ObjectError{Key: object.Key, Err: errors.New("too large")}
	}
	return nil
}

func TestArchivedObjectFailsBeforeItsRestoreWhereItCannotFit(t *testing.T) {
	f := newFixture(t)
	f.destinations[0].inventoryServer.destination = boundedStore{f.destinations[0].Store}
	deferred := decision.Decision{Action: decision.Defer, Reason: decision.Archived}
	entries := []manifest.Entry{manifest.BuildKeyEntry("large", manifest.RoleWhole, deferred, deferred)}
	entries[0].Size, entries[0].Length = store.PortableObjectBytes+1, store.PortableObjectBytes+1
	require.NoError(t, f.newReconciler().failOversizeObjects(t.Context(), entries, true))
	require.Equal(t, []uint32{0b01, 0b10}, []uint32{entries[0].GetMask(decision.Fail), findArchivedMask(&entries[0])})
}
