package gcs

import (
	"errors"
	"net/http"
	"regexp"
	"strings"

	"google.golang.org/api/googleapi"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// classByReason holds each reason whose status alone would give another reaction than Google prescribes. Nil is
// transient.
var classByReason = map[string]error{
	"rateLimitExceeded": bucket.ErrThrottled, "userRateLimitExceeded": bucket.ErrThrottled,
	"backendError": nil, "internalError": nil, "conflict": nil,
	"retentionPolicyNotMet": bucket.ErrRetained, "objectUnderActiveHold": bucket.ErrRetained,
	"accountDisabled": store.ErrUnavailable, "UserProjectAccountProblem": store.ErrUnavailable,
	"userProjectInvalid": bucket.ErrConfiguration, "cloudKmsKeyLocationNotAllowed": bucket.ErrConfiguration,
	"orgPolicyConstraintFailed": bucket.ErrConfiguration, // Its status is that of a failed precondition.
	// An unusable KMS key fails the reads of its own objects, and every write.
	"cloudKmsBadKey": bucket.ErrDenied, "cloudKmsDisabledKey": bucket.ErrDenied,
	"cloudKmsDecryptionKeyNotFound": bucket.ErrDenied, "cloudKmsEncryptionKeyNotFound": bucket.ErrDenied,
}

// messageClasses covers the errors that have only a general reason, or come from the XML API.
var messageClasses = []struct {
	pattern *regexp.Regexp
	status  int
	class   error
}{
	{regexp.MustCompile(`(?i)requester pays`), http.StatusBadRequest, bucket.ErrDenied},
	{regexp.MustCompile(`(?i)uniform bucket-level access`), http.StatusBadRequest, bucket.ErrConfiguration},
	{regexp.MustCompile(`(?i)is under active [\w-]+ hold`), http.StatusForbidden, bucket.ErrRetained},
	{regexp.MustCompile(`(?i)specified bucket does not exist`), http.StatusNotFound, store.ErrUnavailable},
	{regexp.MustCompile(`(?i)public access prevention`), http.StatusPreconditionFailed, bucket.ErrConfiguration},
}

// isChecksumRejection uses the message, which alone distinguishes corrupt content from other invalid requests.
func isChecksumRejection(err error) bool {
	apiErr, hasResponse := errors.AsType[*googleapi.Error](err)
	return hasResponse && apiErr.Code == http.StatusBadRequest &&
		strings.Contains(strings.ToUpper(apiErr.Message), "CRC32C")
}

func classifyError(err error) error {
	apiErr, hasResponse := errors.AsType[*googleapi.Error](err)
	if !hasResponse || isChecksumRejection(err) {
		return nil
	}
	for _, item := range apiErr.Errors {
		if class, isListed := classByReason[item.Reason]; isListed {
			return class
		}
	}
	for _, known := range messageClasses {
		if apiErr.Code == known.status && known.pattern.MatchString(apiErr.Error()) {
			return known.class
		}
	}
	return bucket.ClassifyStatus(apiErr.Code)
}
