// Package azure is the bucket.Client for Azure Blob Storage.
package azure

import (
	"context"
	"crypto/md5"
	"hash"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// maxHashedRange is the largest range for which the service computes an MD5.
const maxHashedRange = 4 * units.MiB

type client struct {
	api                          *container.Client
	containerName                string
	statedRegion, subscriptionID string
	// isAzure is false for a compatible server.
	isAzure   bool
	requester *bucket.Requester
	scope     blob.CPKScopeInfo
	// startFromSupport maps each prefix whose listing had several pages to the result of probeStartFrom.
	startFromSupport sync.Map
	discardMutex     concurrent.IOMutex
	account          atomic.Pointer[container.GetAccountInfoResponse]
}

func encodeConditions(precondition store.Version) *blob.AccessConditions {
	ifMatch, ifNoneMatch := bucket.FormatConditions(precondition)
	return &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{
		IfMatch: bucket.OmitEmpty(azcore.ETag(ifMatch)), IfNoneMatch: bucket.OmitEmpty(azcore.ETag(ifNoneMatch)),
	}}
}

func (c *client) StatObject(ctx context.Context, name string) (store.Object, error) {
	return c.requester.SendStat(ctx, name, func(ctx context.Context) (bucket.Description, error) {
		response, err := c.api.NewBlobClient(name).GetProperties(ctx, nil)
		described := bucket.DescribeObject(name, response.ContentLength, response.ETag, response.LastModified)
		setTier(&described, blob.AccessTier(bucket.Dereference(response.AccessTier)))
		if bucket.Dereference(response.AccessTierInferred) {
			c.requester.SetDefaultClass(described.Class)
		}
		described.IsDirectory = isDirectoryMarker(response.Metadata)
		return described, err
	})
}

// readProperties returns those of object.Version, or of any version if that is empty.
func (c *client) readProperties(ctx context.Context, object store.Object) (blob.GetPropertiesResponse, error) {
	options := &blob.GetPropertiesOptions{AccessConditions: encodeConditions(object.Version)}
	return bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(object.Key, 0),
		func(ctx context.Context) (blob.GetPropertiesResponse, error) {
			return c.api.NewBlobClient(object.Key).GetProperties(ctx, options)
		})
}

// ReadProvenance implements bucket.ProvenanceReader.
func (c *client) ReadProvenance(ctx context.Context, object store.Object) (string, error) {
	properties, err := c.readProperties(ctx, object)
	return findMetadata(properties.Metadata, bucket.ProvenanceName), err
}

// ReadMD5 implements bucket.MD5Reader.
func (c *client) ReadMD5(ctx context.Context, object store.Object) (bucket.ProviderChecksum, error) {
	properties, err := c.readProperties(ctx, object)
	return bucket.ProviderChecksum{NewHash: md5.New, Sum: properties.ContentMD5}, err
}

// ReadAttributes implements bucket.AttributeReader.
func (c *client) ReadAttributes(ctx context.Context, object store.Object) (store.Attributes, error) {
	options := &blob.GetPropertiesOptions{AccessConditions: encodeConditions(object.Version)}
	request := bucket.DescribeRead(object.Key, 0)
	return bucket.SendRequest(ctx, c.requester, request, func(ctx context.Context) (store.Attributes, error) {
		var captured *http.Response
		_, err := c.api.NewBlobClient(object.Key).GetProperties(policy.WithCaptureResponse(ctx, &captured), options)
		return decodeAttributes(bucket.Dereference(captured).Header), err
	})
}

// ReadCRC returns none. A blob's Content-MD5 property is whatever its writer stated.
func (c *client) ReadCRC(context.Context, store.Object) (checksum.CRC, error) {
	return checksum.CRC{}, nil
}

func (c *client) GetObject(ctx context.Context, request bucket.GetRequest, consume func(bucket.Download) error) error {
	if request.CopyName != "" {
		return c.getRestoredCopy(ctx, request, consume)
	}
	return c.downloadBlob(ctx, request.Name, encodeConditions(request.Version), request, consume)
}

func (c *client) downloadBlob(ctx context.Context, name string, conditions *blob.AccessConditions,
	request bucket.GetRequest, consume func(bucket.Download) error,
) error {
	options := &blob.DownloadStreamOptions{AccessConditions: conditions}
	isHashed := request.Length > 0 && request.Length <= maxHashedRange
	if isHashed {
		options.RangeGetContentMD5 = new(true)
	}
	if isHashed || request.IsPartial {
		options.Range = blob.HTTPRange{Offset: int64(request.Offset), Count: int64(request.Length)}
	}
	return c.requester.RunRequest(ctx, request.DescribeRead(), func(ctx context.Context) error {
		var captured *http.Response
		response, err := c.api.NewBlobClient(name).DownloadStream(policy.WithCaptureResponse(ctx, &captured), options)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		download := bucket.Download{
			Header: captured.Header, Body: response.Body, Length: captured.ContentLength,
			Tag: bucket.ParseETag(response.ETag), Revision: bucket.ConvertModTime(response.LastModified),
			Attributes: decodeAttributes(captured.Header),
		}
		// Only hopcopy's own files are read without a version, and the service computed their Content-MD5.
		if isHashed || request.Version == "" {
			download.Checksum = bucket.ProviderChecksum{NewHash: md5.New, Sum: response.ContentMD5, IsPresumed: !c.isAzure}
		}
		return consume(download)
	})
}

// NewHash returns MD5, which the service also stores with a whole blob.
func (c *client) NewHash() hash.Hash { return md5.New() }

func (c *client) PutObject(ctx context.Context, target bucket.Target, content []byte) (store.Version, error) {
	checked := target.HashContent(c, content)
	settings := c.requester.GetSettings(target)
	put := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		body := streaming.NopCloser(checked.NewReader())
		response, err := c.api.NewBlockBlobClient(target.Name).Upload(ctx, body, &blockblob.UploadOptions{
			Metadata: encodeMetadata(target.Attributes), HTTPHeaders: encodeHeaders(target),
			AccessConditions: encodeConditions(precondition),
			Tier:             bucket.OmitEmpty(blob.AccessTier(settings.StorageClass)), Tags: settings.ParseTags(),
			CPKScopeInfo:            &c.scope,
			TransactionalValidation: blob.TransferValidationTypeMD5(checked.Checksum),
		})
		return bucket.WriteResponse{
			Tag: bucket.ParseETag(response.ETag), Checksum: response.ContentMD5, ExpectedChecksum: checked.Checksum,
		}, err
	}
	return c.requester.SendWrite(ctx, checked.DescribeWrite(target.Name), target.Precondition, put)
}

// ChangeVersion sets the blob's properties to their current values.
func (c *client) ChangeVersion(ctx context.Context, object store.Object) (store.Version, error) {
	api := c.api.NewBlobClient(object.Key)
	conditions := encodeConditions(object.Version)
	properties, err := c.readProperties(ctx, object)
	if err != nil {
		return "", err
	}
	request := bucket.DescribeWrite(object.Key)
	return bucket.SendRequest(ctx, c.requester, request, func(ctx context.Context) (store.Version, error) {
		response, err := api.SetHTTPHeaders(ctx, blob.ParseHTTPHeaders(properties),
			&blob.SetHTTPHeadersOptions{AccessConditions: conditions})
		return store.Version(bucket.ParseETag(response.ETag)), err
	})
}

func (c *client) DeleteObject(ctx context.Context, name string, precondition store.Version) error {
	return c.deleteBlob(ctx, name, &blob.DeleteOptions{AccessConditions: encodeConditions(precondition)})
}

// deleteBlob is metered as a read, because a general-purpose v1 account bills it.
func (c *client) deleteBlob(ctx context.Context, name string, options *blob.DeleteOptions) error {
	return c.requester.RunRequest(ctx, bucket.DescribeRead(name, 0), func(ctx context.Context) error {
		_, err := c.api.NewBlobClient(name).Delete(ctx, options)
		return err
	})
}
