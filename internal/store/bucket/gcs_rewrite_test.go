package bucket_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestFenceOnCloudStorageKeepsThePropertiesOfAnObjectOrLeavesItAlone(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{})
	acl := []*storage.ObjectAccessControl{{Entity: "user-analyst@example.org", Role: "OWNER"}}
	for key, test := range map[string]struct {
		properties            storage.Object
		isDenied, isRewritten bool
	}{
		"acl":        {properties: storage.Object{Acl: acl, KmsKeyName: "key/cryptoKeyVersions/1"}, isRewritten: true},
		"denied":     {properties: storage.Object{Acl: acl}, isDenied: true},
		"hidden-acl": {},
		"hold":       {properties: storage.Object{Acl: acl, TemporaryHold: true}},
		"event-hold": {properties: storage.Object{Acl: acl, EventBasedHold: true}},
		"retention":  {properties: storage.Object{Acl: acl, Retention: &storage.ObjectRetention{Mode: "Unlocked"}}},
	} {
		require.NoError(t, b.direct.PutObject(t.Context(), "copy/"+key, []byte("old"), map[string]string{"lane": "3"}))
		previous, err := b.store.Stat(t.Context(), key)
		require.NoError(t, err)
		b.interruptPublication(t, storetest.OpenWriter(t, b.store, key), buildUpdate(key, "new", previous.Version))
		var isRewritten atomic.Bool
		b.SetHandler(func(e *bucketserver.Exchange) {
			isRewrite, query := strings.Contains(e.Request.URL.Path, "/rewriteTo/"), e.Request.URL.Query()
			if isRewrite && test.isDenied {
				e.Status = http.StatusForbidden
				return
			}
			e.ForwardRequest()
			var object storage.Object
			if isRewrite {
				isRewritten.Store(true)
				assert.NoError(t, json.Unmarshal(e.RequestBody, &object))
				assert.Equal(t, acl, object.Acl)
				assert.Equal(t, map[string]string{"lane": "3"}, object.Metadata)
				assert.Equal(t, "key", query.Get("destinationKmsKeyName"))
				assert.True(t, query.Has("ifMetagenerationMatch"))
			} else if query.Get("projection") == "full" && json.Unmarshal(e.Body, &object) == nil {
				reported := test.properties
				reported.Name, reported.Generation, reported.Metadata = object.Name, object.Generation, object.Metadata
				e.Body, _ = json.Marshal(reported)
			}
		})
		require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, key))
		require.Equal(t, test.isRewritten, isRewritten.Load(), key)
	}
}
