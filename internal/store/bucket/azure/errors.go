package azure

import (
	"errors"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// classByCode holds each code whose status alone would give another reaction than Microsoft prescribes. Nil is
// transient.
var classByCode = map[bloberror.Code]error{
	bloberror.MD5Mismatch:         nil,
	bloberror.CRC64Mismatch:       nil,
	bloberror.InternalError:       nil,
	bloberror.AccountBeingCreated: nil,
	bloberror.ServerBusy:          bucket.ErrThrottled,
	bloberror.OperationTimedOut:   bucket.ErrThrottled,

	bloberror.BlobAlreadyExists:        store.ErrChanged,
	bloberror.BlobOverwritten:          store.ErrChanged,
	"BlobModifiedWhileReading":         store.ErrChanged,
	bloberror.InvalidBlockList:         store.ErrIncomplete,
	bloberror.LeaseIDMissing:           bucket.ErrRejected,
	bloberror.BlobArchived:             bucket.ErrArchived,
	bloberror.BlobBeingRehydrated:      bucket.ErrArchived,
	bloberror.BlobImmutableDueToPolicy: bucket.ErrRetained,
	"BlobImmutableDueToLegalHold":      bucket.ErrRetained,

	bloberror.AuthenticationFailed:      bucket.ErrRevoked,
	bloberror.InvalidAuthenticationInfo: bucket.ErrRevoked,
	"PublicAccessNotPermitted":          bucket.ErrDenied,

	bloberror.ContainerNotFound:     store.ErrUnavailable,
	bloberror.ContainerBeingDeleted: store.ErrUnavailable,
	bloberror.ContainerDisabled:     store.ErrUnavailable,
	bloberror.AccountIsDisabled:     store.ErrUnavailable,

	"AccountRequiresHttps":                        bucket.ErrConfiguration,
	"RequestForbiddenByContainerEncryptionPolicy": bucket.ErrConfiguration,
	"BlobAccessTierNotSupportedForAccountType":    bucket.ErrConfiguration,
}

func classifyError(err error) error {
	responseErr, hasResponse := errors.AsType[*azcore.ResponseError](err)
	// Azurite reports a checksum mismatch as an invalid operation.
	if !hasResponse || bloberror.HasCode(err, bloberror.InvalidOperation) && strings.Contains(err.Error(), "contentMD5") {
		return nil
	}
	if class, isListed := classByCode[bloberror.Code(responseErr.ErrorCode)]; isListed {
		return class
	}
	return bucket.ClassifyStatus(responseErr.StatusCode)
}
