package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestJobsOfAWatchShareTheLoadsOfALocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool loaderPool
		loadCount, keyID := 0, "old"
		load := func(ctx context.Context) (store.Credential, error) {
			loadCount++
			return store.Credential{AccessKeyID: keyID}, ctx.Err()
		}
		requireKey := func(expected string, load store.CredentialLoader) {
			credential, err := load(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, credential.AccessKeyID)
		}
		var jobLoaders []store.CredentialLoader
		for index := range 30 {
			jobLoaders = append(jobLoaders, pool.shareLoader(&hopcopyv1.Location{Url: "s3://data"}, load))
			requireKey("old", jobLoaders[index])
		}
		require.Equal(t, 30, loadCount, "each job starts with a load of its own")

		loadCount, keyID = 0, "new"
		for range 10 {
			time.Sleep(delegationInterval)
			for _, jobLoader := range jobLoaders {
				requireKey("new", jobLoader)
			}
		}
		require.Equal(t, 10, loadCount)

		time.Sleep(delegationInterval)
		canceledCtx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := jobLoaders[0](canceledCtx)
		require.ErrorIs(t, err, context.Canceled)
		requireKey("new", jobLoaders[1])

		keyID = "partner"
		requireKey("partner", pool.shareLoader(&hopcopyv1.Location{Url: "s3://data", Remote: "partner"}, load))
		requireKey("new", jobLoaders[0])
	})
}
