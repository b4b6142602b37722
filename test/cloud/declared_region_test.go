package cloud

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
)

func TestDeclaredRegionIsTrustedIfTheGrantHidesIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error": {"code": 403, "message": "no storage.buckets.get"}}`, http.StatusForbidden)
	}))
	defer server.Close()
	t.Setenv("STORAGE_EMULATOR_HOST", server.URL)
	for _, region := range []string{gcpRegion, fullRegion} { // The bucket can be in only one of them.
		options := store.Options{Region: region, Settings: store.Settings{IsAnonymous: true}}
		opened, err := backend.Open(t.Context(), "gs://bucket", options)
		require.NoError(t, err)
		require.NoError(t, opened.Close())
	}
}
