// Package s3 is the bucket.Client for Amazon S3 and compatible servers.
package s3

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithytime "github.com/aws/smithy-go/time"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

type client struct {
	// trailerMutex guards hasTrailers, which is nil until acceptsTrailers has asked the server.
	trailerMutex concurrent.IOMutex
	hasTrailers  *bool
	// computesCRC means that the server has returned the CRC32C of the last streamed part.
	computesCRC atomic.Bool
	records     recordTable

	api        *s3.Client
	bucketName *string
	requester  *bucket.Requester
	// getOperation and putOperation have the region of api.
	getOperation, putOperation *objectOperation
	// isAmazon is false for a compatible server.
	isAmazon  bool
	transport store.Transport
	// ignoresCRC means that the server gets no CRC32C, or has answered a write without it, so writes need Content-MD5.
	ignoresCRC atomic.Bool
}

func (c *client) applyOptions(options s3.Options) {
	c.api = s3.New(options)
	c.getOperation = newObjectOperation(c.api, c.bucketName, callGetObject, c.requester.EstimateServerTime)
	c.putOperation = newObjectOperation(c.api, c.bucketName, callPutObject, c.requester.EstimateServerTime)
}

// skipPayloadHash omits the SHA-256 of content over HTTP, as the SDK does over HTTPS. The CRC32C header is signed.
var skipPayloadHash = s3.WithAPIOptions(signer.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

// LocateBucket also directs all later requests to the bucket's region.
func (c *client) LocateBucket(ctx context.Context) (string, error) {
	if region := parseAccessPointRegion(*c.bucketName); region != "" {
		return region, nil
	}
	region, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(*c.bucketName, 0),
		func(ctx context.Context) (string, error) {
			output, err := c.api.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: c.bucketName})
			if err == nil {
				return aws.ToString(output.BucketRegion), nil
			}
			// S3 also names the region when it redirects or denies the request.
			if responseErr, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse &&
				!errors.Is(classifyError(err), store.ErrNotFound) {
				if region := responseErr.Response.Header.Get("X-Amz-Bucket-Region"); region != "" {
					return region, nil
				}
			}
			return "", err
		})
	options := c.api.Options()
	options.Region = cmp.Or(region, options.Region)
	c.applyOptions(options)
	if bucket.IsRefusal(err) {
		return "", nil // A grant for a prefix does not cover the bucket.
	}
	return region, err
}

// ValidateName allows an empty component only on Amazon S3, because servers that keep objects in a file system drop it.
func (c *client) ValidateName(name string) error {
	if strings.Contains("/"+name, "//") && !c.isAmazon {
		return errors.New("an S3-compatible server may drop the key's empty component")
	}
	return nil
}

func (c *client) SupportsStartAfter(string) bool { return true }

func (c *client) ListPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	input := s3.ListObjectsV2Input{
		Bucket: c.bucketName, Prefix: &request.Prefix, StartAfter: bucket.OmitEmpty(request.StartAfter),
		ContinuationToken:        bucket.OmitEmpty(request.Token),
		MaxKeys:                  bucket.OmitEmpty(request.MaxCount),
		EncodingType:             types.EncodingTypeUrl, // XML cannot carry control characters.
		OptionalObjectAttributes: []types.OptionalObjectAttributes{types.OptionalObjectAttributesRestoreStatus},
	}
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		response, err := listObjects(ctx, c.api, &input)
		if c.isAmazon {
			clearUntieredArchives(response.Objects)
		}
		return response, err
	})
}

func (c *client) StatObject(ctx context.Context, name string) (object store.Object, err error) {
	err = c.repeatRejectedHead(ctx, name, func() error {
		object, err = c.describeObject(ctx, name)
		return c.resolveDenial(ctx, name, err)
	})
	return object, err
}

func (c *client) describeObject(ctx context.Context, name string) (store.Object, error) {
	return c.requester.SendStat(ctx, name, func(ctx context.Context) (bucket.Description, error) {
		output, err := c.api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: c.bucketName, Key: &name})
		if err != nil {
			return bucket.Description{}, err
		}
		described := bucket.DescribeObject(name, output.ContentLength, output.ETag, output.LastModified)
		setClassFromHead(&described, output)
		return described, nil
	})
}

func getResponse(metadata middleware.Metadata) *smithyhttp.Response {
	return awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response)
}

// ignoresTag reports whether a read accepts any empty object under name. A directory marker has no content to tell
// apart, and MinIO gives an encrypted one two ETags: one in listings and downloads, and one in HEAD and preconditions.
func (c *client) ignoresTag(name string, size units.Bytes) bool {
	return !c.isAmazon && size == 0 && strings.HasSuffix(name, "/")
}

// readHeaders returns the headers of object.Version, with its checksum.
func (c *client) readHeaders(ctx context.Context, object store.Object) (header http.Header, err error) {
	ifMatch, _ := bucket.FormatConditions(object.Version)
	if c.ignoresTag(object.Key, object.Size) {
		ifMatch = ""
	}
	input := s3.HeadObjectInput{Bucket: c.bucketName, Key: &object.Key, IfMatch: bucket.OmitEmpty(ifMatch)}
	request := bucket.DescribeRead(object.Key, 0)
	err = c.repeatRejectedHead(ctx, object.Key, func() error {
		return c.requester.RunRequest(ctx, request, func(ctx context.Context) error {
			output, err := c.api.HeadObject(ctx, &input, setHeaders(map[string]string{checksumModeHeader: c.getChecksumMode()}))
			if err == nil {
				header = getResponse(output.ResultMetadata).Header
			}
			return err
		})
	})
	return header, err
}

// ReadProvenance implements bucket.ProvenanceReader.
func (c *client) ReadProvenance(ctx context.Context, object store.Object) (string, error) {
	header, err := c.readHeaders(ctx, object)
	return header.Get("X-Amz-Meta-" + bucket.ProvenanceName), err
}

// ReadAttributes implements bucket.AttributeReader.
func (c *client) ReadAttributes(ctx context.Context, object store.Object) (store.Attributes, error) {
	header, err := c.readHeaders(ctx, object)
	return bucket.ParseAttributes(header, "x-amz-meta-"), err
}

func (c *client) ReadCRC(ctx context.Context, object store.Object) (checksum.CRC, error) {
	header, err := c.readHeaders(ctx, object)
	if algorithm, sum := findCRC(header); algorithm != nil {
		return algorithm.DecodeSum(sum), nil
	}
	return checksum.CRC{}, err
}

func (c *client) GetObject(ctx context.Context, request bucket.GetRequest, consume func(bucket.Download) error) error {
	ifMatch, _ := bucket.FormatConditions(request.Version)
	ignoresTag := ifMatch != "" && c.ignoresTag(request.Name, request.ObjectSize)
	if ignoresTag {
		ifMatch = ""
	}
	err := c.requester.RunRequest(ctx, request.DescribeRead(), func(ctx context.Context) error {
		header := make(http.Header, usualHeaderCount)
		setOptionalHeader(header, checksumModeHeader, c.getChecksumMode())
		setOptionalHeader(header, "If-Match", ifMatch)
		setOptionalHeader(header, "Range", request.FormatRange())
		response, err := c.getOperation.sendRequest(ctx, objectRequest{name: request.Name, header: header})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		modTime, err := parseModTime(response.Header)
		if err != nil {
			return err
		}
		download := bucket.Download{
			Header: response.Header, Body: response.Body, Length: response.ContentLength,
			Tag: bucket.ParseETag(new(response.Header.Get("Etag"))), Revision: bucket.ConvertModTime(modTime),
			Attributes: bucket.ParseAttributes(response.Header, "x-amz-meta-"),
		}
		if ignoresTag && download.Length == 0 {
			download.Tag = bucket.ExtractTag(request.Version)
		}
		if !request.IsPartial {
			download.Checksum = c.selectChecksum(response.Header)
		}
		if !request.IsPartial && !c.isAmazon {
			download.PresumedMD5 = findMD5(response.Header)
		}
		return consume(download)
	})
	if request.Version != "" {
		return err // The object was listed.
	}
	return c.resolveDenial(ctx, request.Name, err)
}

// parseModTime returns nil if header has no Last-Modified.
func parseModTime(header http.Header) (*time.Time, error) {
	values := header["Last-Modified"]
	if len(values) == 0 {
		return nil, nil
	}
	modTime, err := smithytime.ParseHTTPDate(values[0])
	if err != nil {
		return nil, fmt.Errorf("parse Last-Modified %q: %w", values[0], err)
	}
	return &modTime, nil
}

func (c *client) NewHash() hash.Hash { return checksum.CRC32C.NewHash() }

func (c *client) PutObject(ctx context.Context, target bucket.Target, content []byte) (store.Version, error) {
	return c.putContent(ctx, target, target.HashContent(c, content), c.formatSettings(target))
}

func (c *client) putContent(ctx context.Context, target bucket.Target, content bucket.CheckedContent,
	properties map[string]string,
) (store.Version, error) {
	put := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		header := buildWriteHeader(target, content, properties)
		md5Sum, err := c.computeRequiredMD5(content)
		if err != nil {
			return bucket.WriteResponse{}, err
		}
		setOptionalHeader(header, "Content-Md5", base64.StdEncoding.EncodeToString(md5Sum))
		if c.transport.OmitsRequestChecksums {
			header.Del(checksumHeader)
		}
		ifMatch, ifNoneMatch := bucket.FormatConditions(precondition)
		setOptionalHeader(header, "If-Match", ifMatch)
		setOptionalHeader(header, "If-None-Match", ifNoneMatch)
		response, err := c.putOperation.sendRequest(ctx,
			objectRequest{name: target.Name, header: header, body: content.NewReader(), length: int64(content.Length)})
		if err != nil {
			return bucket.WriteResponse{}, err
		}
		defer response.Body.Close()
		return c.describeWrite(response.Header, content, md5Sum)
	}
	return c.requester.SendWrite(ctx, content.DescribeWrite(target.Name), target.Precondition, put)
}

func (c *client) DeleteObject(ctx context.Context, name string, precondition store.Version) error {
	return c.requester.RunRequest(ctx, bucket.Request{Name: name}, func(ctx context.Context) error {
		ifMatch, _ := bucket.FormatConditions(precondition)
		input := &s3.DeleteObjectInput{Bucket: c.bucketName, Key: &name, IfMatch: bucket.OmitEmpty(ifMatch)}
		_, err := c.api.DeleteObject(ctx, input)
		return err
	})
}
