package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

const (
	aclHeader        = "X-Amz-Acl"
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	bucketOwnerACL   = "bucket-owner-full-control"
)

func TestEveryWriteHasTheHeadersThatAPolicyRequires(t *testing.T) {
	settings := store.Settings{ACL: bucketOwnerACL, ServerSideEncryption: "AES256"}
	b := openProxiedBucket(t, "s3", store.Options{Settings: settings, IsUnchecked: true})
	policy := &bucketserver.S3Policy{
		RequiredHeaders: map[string]string{aclHeader: bucketOwnerACL, encryptionHeader: "AES256"},
	}
	var denialCount atomic.Int64
	enforcePolicy := func(e *bucketserver.Exchange) {
		if policy.HandleExchange(e); e.Status == http.StatusForbidden || e.Status == http.StatusBadRequest {
			denialCount.Add(1)
		}
	}
	b.SetHandler(enforcePolicy)
	_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
	require.NoError(t, err)
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("large", 8*units.MiB+1), 8*units.MiB)
	large.PutParts(t, writer, 0, 1)
	large.CompleteUpload(t, writer)
	storetest.PutObjects(
		t,
		writer,
		storetest.NewObject("own", []byte("old")),
		storetest.NewObject("shared", []byte("old")),
	)
	policy.SetGrant("/data/copy/shared", "X-Amz-Grant-Read", "analyst")

	// The second fence of "own" takes the other form of a rewrite. That of "shared" would lose its grant with the ACL.
	for index, key := range []string{"own", "own", "shared"} {
		require.Zero(t, denialCount.Load())
		previous, err := b.store.Stat(t.Context(), key)
		require.NoError(t, err)
		gatewayID := string(rune('a' + index))
		frozen := storetest.OpenWriter(t, b.store, gatewayID)
		b.SetHandler(func(e *bucketserver.Exchange) {
			if isPublication(e) {
				e.RespondWithError(http.StatusInsufficientStorage, "Interrupted", "the replacement stays recorded")
			} else {
				enforcePolicy(e)
			}
		})
		_, err = frozen.PutObjects(t.Context(), []store.WholeObject{buildUpdate(key, "new", previous.Version)})
		require.Error(t, err)
		b.SetHandler(enforcePolicy)
		require.NoError(t, b.store.FenceWriter(t.Context(), storetest.JobID, gatewayID))
		current := storetest.RequireObject(t, b.store, storetest.NewObject(key, []byte("old")))
		require.Equal(t, key == "shared", current.Version == previous.Version, key)
	}
}

func TestAccessCheckNamesTheSettingsThatAPolicyRequires(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	for expected, required := range map[string]map[string]string{
		`has "acl = bucket-owner-full-control"`: {aclHeader: bucketOwnerACL},
		`has "server_side_encryption = AES256"`: {encryptionHeader: "AES256"},
		`has "acl = bucket-owner-full-control" and "server_side_encryption = aws:kms"`: {
			aclHeader: bucketOwnerACL, encryptionHeader: "aws:kms",
		},
		"may not write objects": {encryptionHeader + "-Aws-Kms-Key-Id": "key"},
	} {
		b.SetHandler((&bucketserver.S3Policy{RequiredHeaders: required}).HandleExchange)
		_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
		require.ErrorContains(t, err, expected)
		require.NotErrorIs(t, err, bucket.ErrInconclusive)
		versions, err := b.direct.ListVersions(t.Context())
		require.NoError(t, err)
		require.Empty(t, versions)
	}
}

func TestEveryWriteToCloudStorageHasItsPredefinedACL(t *testing.T) {
	const acl = "bucketOwnerFullControl"
	b := openProxiedBucket(t, "gs", store.Options{Settings: store.Settings{ACL: acl}})
	b.SetHandler(func(e *bucketserver.Exchange) {
		if strings.HasSuffix(e.Request.URL.Path, "/compose") {
			assert.Equal(t, acl, e.Request.URL.Query().Get("destinationPredefinedAcl"))
		} else if isWrite(e.Request) {
			assert.Equal(t, acl, e.Request.URL.Query().Get("predefinedAcl"))
		}
		e.ForwardRequest()
	})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("large", 2*units.KiB), units.KiB)
	large.PutParts(t, writer, 0, 1)
	large.CompleteUpload(t, writer)
}
