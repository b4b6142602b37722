package bucket_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// A reaction is what a write of a new key does after one error.
type reaction string

const (
	reactionRetry    reaction = "retry"
	reactionPause    reaction = "pause"
	reactionFailKey  reaction = "fail the key"
	reactionRetained reaction = "fail the key as retained"
)

type providerError struct {
	status        int
	code, message string
	expected      reaction
}

var providerErrors = map[string][]providerError{
	"s3": {
		{307, "TemporaryRedirect", "", reactionRetry},
		{400, "KMS.KMSInternalException", "", reactionRetry},
		{400, "KMS.ThrottlingException", "", reactionRetry},
		{400, "RequestTimeout", "", reactionRetry},
		{499, "ClientDisconnected", "", reactionRetry},
		{400, "KMS.DisabledException", "", reactionPause},
		{400, "KMS.AccessDeniedException", "", reactionPause},
		{400, "KMS.NotFoundException", "", reactionPause},
		{400, "AccessControlListNotSupported", "", reactionPause},
		{400, "InvalidStorageClass", "", reactionPause},
		{403, "AllAccessDisabled", "", reactionPause},
		{404, "NoSuchAccessPoint", "", reactionPause},
		{400, "MetadataTooLarge", "", reactionFailKey},
		{403, "AccessDenied", "Access Denied because object protected by object lock.", reactionRetained},
	},
	"gs": {
		{409, "conflict", "", reactionRetry},
		{403, "userRateLimitExceeded", "", reactionRetry},
		{400, "cloudKmsDisabledKey", "", reactionPause},
		{
			400,
			"invalid",
			"Cannot insert legacy ACL for an object when uniform bucket-level access is enabled.",
			reactionPause,
		},
		{404, "notFound", "The specified bucket does not exist.", reactionPause},
		{412, "orgPolicyConstraintFailed", "", reactionPause},
		{400, "invalid", "", reactionFailKey},
		{403, "retentionPolicyNotMet", "", reactionRetained},
		{403, "forbidden", "Object 'key' is under active Event-Based hold", reactionRetained},
	},
	"az": {
		{409, "AccountBeingCreated", "", reactionRetry},
		{500, "OperationTimedOut", "", reactionRetry},
		{400, "AccountRequiresHttps", "", reactionPause},
		{403, "RequestForbiddenByContainerEncryptionPolicy", "", reactionPause},
		{409, "PublicAccessNotPermitted", "", reactionPause},
		{412, "LeaseIdMissing", "", reactionFailKey},
		{409, "BlobImmutableDueToPolicy", "", reactionRetained},
		{409, "BlobImmutableDueToLegalHold", "", reactionRetained},
	},
}

func TestEachErrorGetsTheReactionThatItsProviderPrescribes(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string, b proxiedBucket) {
		writer := storetest.OpenWriter(t, b.store, "gateway")
		for index, injected := range providerErrors[scheme] {
			b.interceptOnce((*bucketserver.Exchange).IsUpload, func(e *bucketserver.Exchange) {
				e.RespondWithError(injected.status, injected.code, injected.message)
			})
			object := storetest.GenerateObject(string(rune('a'+index)), 1)
			results, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
			switch injected.expected {
			case reactionRetry:
				require.NoError(t, err, injected)
				require.NoError(t, results[0].Err, injected)
			case reactionPause:
				require.ErrorIs(t, err, store.ErrUnavailable, injected)
				require.NotErrorIs(t, err, store.ErrOutage, injected)
			default:
				require.NoError(t, err, injected)
				require.True(t, store.IsObjectError(results[0].Err), injected)
				isRetained := strings.Contains(results[0].Err.Error(), "a retention policy")
				require.Equal(t, injected.expected == reactionRetained, isRetained, injected)
			}
		}
	})
}

func TestAccessCheckReportsARetentionPolicyAsOne(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{})
	b.SetHandler(func(e *bucketserver.Exchange) {
		if e.ForwardRequest(); e.Request.Method == http.MethodDelete && e.Status/100 == 2 {
			e.RespondWithError(http.StatusForbidden, "retentionPolicyNotMet", "cannot be deleted until 2030")
		}
	})
	_, err := b.store.(*bucket.Store).CheckWriteAccess(t.Context(), false)
	require.ErrorContains(t, err, "a retention policy")
	require.NotContains(t, err.Error(), "storage.objects.delete")
	require.NotErrorIs(t, err, bucket.ErrInconclusive)
}

func TestConflictOfACompletionStartsAnotherUpload(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 8*units.MiB+1), 8*units.MiB)
	large.PutParts(t, writer, 0, 1)
	b.interceptOnce(isPublication, func(e *bucketserver.Exchange) {
		e.RespondWithError(http.StatusConflict, "ConditionalRequestConflict", "initiate the upload again")
	})
	large.RequireCompletionError(t, writer, store.ErrIncomplete)
	large.PutParts(t, writer, 0, 1)
	large.CompleteUpload(t, writer)
}
