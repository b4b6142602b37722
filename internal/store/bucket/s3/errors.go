package s3

import (
	"errors"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const conflictCode = "ConditionalRequestConflict"

// classByCode holds each code whose status alone would give another reaction than Amazon prescribes. Nil is transient.
var classByCode = map[string]error{
	"BadDigest": nil, "InvalidDigest": nil, "XAmzContentChecksumMismatch": nil, "XAmzContentSHA256Mismatch": nil,
	"IncompleteBody": nil, "OperationAborted": nil, "InternalError": nil,
	"RequestTimeTooSkewed": nil, "RequestExpired": nil, "RequestInTheFuture": nil,
	// These end when DNS has the new bucket.
	"TemporaryRedirect": nil, "Redirect": nil,
	"KMSInternalException": nil, "KeyUnavailableException": nil, "DependencyTimeoutException": nil,

	"ObjectAlreadyInActiveTierError": store.ErrChanged,

	conflictCode:         store.ErrChanged,
	"InvalidPart":        store.ErrIncomplete,
	"InvalidObjectState": bucket.ErrArchived,

	"ExpiredToken": bucket.ErrExpired, "TokenRefreshRequired": bucket.ErrExpired,
	"InvalidAccessKeyId": bucket.ErrRevoked, "SignatureDoesNotMatch": bucket.ErrRevoked,

	"NoSuchBucket": store.ErrUnavailable, "NoSuchAccessPoint": store.ErrUnavailable, "InvalidToken": store.ErrUnavailable,
	"AuthorizationHeaderMalformed": store.ErrUnavailable, "InvalidBucketState": store.ErrUnavailable,
	"AccountProblem": store.ErrUnavailable, "AllAccessDisabled": store.ErrUnavailable, "NotSignedUp": store.ErrUnavailable,
	"QuotaExceeded": store.ErrUnavailable, "XMinioAdminBucketQuotaExceeded": store.ErrUnavailable,

	"AccessControlListNotSupported": bucket.ErrConfiguration, "InvalidEncryptionAlgorithmError": bucket.ErrConfiguration,
	"InvalidStorageClass": bucket.ErrConfiguration, "InvalidBucketName": bucket.ErrConfiguration,
	"InvalidAccessPoint": bucket.ErrConfiguration, "InvalidAccessPointAliasError": bucket.ErrConfiguration,
	"IllegalLocationConstraintException": bucket.ErrConfiguration,
}

// retentionMessages holds the texts of Amazon S3 and MinIO for Object Lock, which has no code of its own.
var retentionMessages = []string{"protected by object lock", "is worm protected"}

func classifyError(err error) error {
	if apiErr, hasCode := errors.AsType[smithy.APIError](err); hasCode {
		code, isFromKMS := strings.CutPrefix(apiErr.ErrorCode(), "KMS.")
		if _, isThrottled := retry.DefaultThrottleErrorCodes[code]; isThrottled {
			return bucket.ErrThrottled
		}
		if _, isRetryable := retry.DefaultRetryableErrorCodes[code]; isRetryable {
			return nil
		}
		if class, isListed := classByCode[code]; isListed {
			return class
		}
		if isFromKMS {
			return bucket.ErrDenied // An unusable key fails the reads of its own objects, and every write.
		}
		for _, message := range retentionMessages {
			if strings.Contains(strings.ToLower(apiErr.ErrorMessage()), message) {
				return bucket.ErrRetained
			}
		}
	}
	if responseErr, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		status := responseErr.HTTPStatusCode()
		if status == http.StatusNotFound && responseErr.Response.Header.Get("X-Amz-Delete-Marker") == "true" {
			return bucket.ErrDeleteMarker
		}
		return bucket.ClassifyStatus(status)
	}
	return nil
}

func hasErrorCode(err error, code string) bool {
	apiErr, hasCode := errors.AsType[smithy.APIError](err)
	return hasCode && apiErr.ErrorCode() == code
}
