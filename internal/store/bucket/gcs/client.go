// Package gcs is the bucket.Client for Google Cloud Storage.
package gcs

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/api/googleapi"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	defaultEndpoint = "https://storage.googleapis.com"
	objectFields    = "name,size,generation,metageneration,updated,storageClass,crc32c"
	listPageSize    = 1000
)

type client struct {
	api                  *storage.Service
	httpClient           *http.Client
	endpoint, bucketName string
	requester            *bucket.Requester
	composeOptions       []googleapi.CallOption
	// softDeleteRetention and hasUniformAccess, which means that objects have no ACL, are set by LocateBucket.
	softDeleteRetention time.Duration
	hasUniformAccess    bool
}

func (c *client) LocateBucket(ctx context.Context) (string, error) {
	described, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(c.bucketName, 0),
		func(ctx context.Context) (*storage.Bucket, error) {
			call := c.api.Buckets.Get(c.bucketName).Fields("location", "softDeletePolicy", "storageClass", "iamConfiguration")
			described, err := call.Context(ctx).Do()
			if err == nil {
				c.requester.SetDefaultClass(storageClasses[described.StorageClass])
			}
			return described, err
		})
	if errors.Is(err, bucket.ErrDenied) {
		c.softDeleteRetention = defaultSoftDeleteRetention
		// The owner of a public dataset grants nothing to one user.
		if settings := c.requester.GetSettings(bucket.Target{}); settings.IsAnonymous || settings.RequesterPays {
			return "", nil
		}
		return "", fmt.Errorf("%w without the permission storage.buckets.get: %w", bucket.ErrUnknownRegion, err)
	}
	policy := bucket.Dereference(bucket.Dereference(described).SoftDeletePolicy)
	c.softDeleteRetention = time.Duration(policy.RetentionDurationSeconds) * time.Second
	access := bucket.Dereference(bucket.Dereference(described).IamConfiguration)
	c.hasUniformAccess = bucket.Dereference(access.UniformBucketLevelAccess).Enabled
	return bucket.Dereference(described).Location, err
}

var storageClasses = map[string]store.StorageClass{
	"STANDARD": store.ClassStandard,
	"NEARLINE": store.ClassInfrequent, "COLDLINE": store.ClassColdline, "ARCHIVE": store.ClassOnlineArchive,
}

// describeObject omits the metageneration without a generation, because it starts at 1 for each content.
func describeObject(object *storage.Object) bucket.Description {
	if object == nil || object.Generation == 0 {
		return bucket.Description{Name: bucket.Dereference(object).Name}
	}
	modTime, _ := time.Parse(time.RFC3339, object.Updated) // A zero time means that it is unknown.
	return bucket.Description{
		Name: object.Name, Size: units.Bytes(object.Size), Tag: strconv.FormatInt(object.Generation, 10),
		Revision: object.Metageneration, ModTime: modTime, Class: storageClasses[object.StorageClass],
	}
}

func describeWrite(object *storage.Object, expectedCRC []byte) bucket.WriteResponse {
	return bucket.WriteResponse{
		Tag:      describeObject(object).Tag,
		Checksum: bucket.DecodeChecksum(bucket.Dereference(object).Crc32c), ExpectedChecksum: expectedCRC,
	}
}

// parseGeneration returns 0, which requires that the object does not exist, for bucket.VersionAbsent.
func parseGeneration(version store.Version) int64 {
	generation, _ := strconv.ParseInt(bucket.ExtractTag(version), 10, 64)
	return generation
}

func (c *client) ValidateName(string) error { return nil }

func (c *client) SupportsStartAfter(string) bool { return true }

// ListPage includes request.StartAfter itself, which the caller skips.
func (c *client) ListPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	page, _, err := c.fetchPage(ctx, request, false)
	return page, err
}

// fetchPage may omit objects unless needsObjects is set.
func (c *client) fetchPage(ctx context.Context, request bucket.ListRequest, needsObjects bool,
) (page bucket.Page, objects []*storage.Object, err error) {
	call := c.api.Objects.List(c.bucketName).Prefix(request.Prefix).
		MaxResults(cmp.Or(int64(request.MaxCount), listPageSize)).
		Fields("kind", "nextPageToken", "items("+objectFields+")")
	if request.StartAfter != "" {
		call.StartOffset(request.StartAfter)
	}
	if request.Token != "" {
		call.PageToken(request.Token)
	}
	page, err = c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		var plain plainListing
		if !needsObjects {
			ctx = withPlainListing(ctx, &plain)
		}
		listed, err := call.Context(ctx).Do()
		if err != nil {
			return bucket.ListResponse{}, err
		}
		objects = listed.Items
		response := bucket.ListResponse{
			Objects: plain.objects, NextToken: cmp.Or(plain.nextToken, listed.NextPageToken),
			IsListing: cmp.Or(plain.kind, listed.Kind) == "storage#objects",
		}
		for _, object := range objects {
			response.Objects = append(response.Objects, describeObject(object))
		}
		response.IsFull = len(response.Objects) >= listPageSize
		return response, nil
	})
	return page, objects, err
}

func (c *client) StatObject(ctx context.Context, name string) (store.Object, error) {
	object, _, err := c.statWithCRC(ctx, name)
	return object, err
}

func (c *client) statWithCRC(ctx context.Context, name string) (object store.Object, crc []byte, err error) {
	object, err = c.requester.SendStat(ctx, name, func(ctx context.Context) (bucket.Description, error) {
		described, err := c.api.Objects.Get(c.bucketName, name).Fields(objectFields).Context(ctx).Do()
		crc = bucket.DecodeChecksum(bucket.Dereference(described).Crc32c)
		return describeObject(described), err
	})
	return object, crc, err
}

func (c *client) ReadCRC(ctx context.Context, object store.Object) (checksum.CRC, error) {
	current, crc, err := c.statWithCRC(ctx, object.Key)
	if err == nil && bucket.ExtractTag(current.Version) != bucket.ExtractTag(object.Version) {
		err = fmt.Errorf("%q: %w", object.Key, store.ErrChanged)
	}
	if err != nil || len(crc) == 0 {
		return checksum.CRC{}, err
	}
	return checksum.CRC32C.DecodeSum(crc), nil
}

// readField returns a description of object.Version that has only field.
func (c *client) readField(ctx context.Context, object store.Object, field googleapi.Field) (storage.Object, error) {
	call := c.api.Objects.Get(c.bucketName, object.Key).Fields(field)
	described, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(object.Key, 0),
		func(ctx context.Context) (*storage.Object, error) {
			return call.IfGenerationMatch(parseGeneration(object.Version)).Context(ctx).Do()
		})
	return bucket.Dereference(described), err
}

// ReadCacheControl implements bucket.CacheControlReader.
func (c *client) ReadCacheControl(ctx context.Context, object store.Object) (string, error) {
	described, err := c.readField(ctx, object, "cacheControl")
	return described.CacheControl, err
}

// ReadProvenance implements bucket.ProvenanceReader.
func (c *client) ReadProvenance(ctx context.Context, object store.Object) (string, error) {
	described, err := c.readField(ctx, object, "metadata")
	return described.Metadata[bucket.ProvenanceName], err
}

// ReadMD5 implements bucket.MD5Reader. A composite object has none.
func (c *client) ReadMD5(ctx context.Context, object store.Object) (bucket.ProviderChecksum, error) {
	described, err := c.readField(ctx, object, "md5Hash")
	return bucket.ProviderChecksum{NewHash: md5.New, Sum: bucket.DecodeChecksum(described.Md5Hash)}, err
}

// GetObject uses the XML API, because a download through the JSON API needs a second request for the user metadata.
// The service may cache a public object, so a cacheable response to a request without a version is only used to choose
// a download by generation.
func (c *client) GetObject(ctx context.Context, request bucket.GetRequest, consume func(bucket.Download) error) error {
	isCacheable := false
	err := c.downloadObject(ctx, request, "", func(download bucket.Download) error {
		isCacheable = request.Version == "" && strings.Contains(download.Header.Get("Cache-Control"), "public")
		if isCacheable {
			return nil
		}
		return consume(download)
	})
	if err != nil || !isCacheable {
		return err
	}
	current, err := c.StatObject(ctx, request.Name)
	if err != nil {
		return err
	}
	err = c.downloadObject(ctx, request, "?generation="+bucket.ExtractTag(current.Version), consume)
	if errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("%w: %q has changed between its lookup and its download", store.ErrOutage, request.Name)
	}
	return err
}

func (c *client) downloadObject(
	ctx context.Context, request bucket.GetRequest, query string, consume func(bucket.Download) error,
) error {
	// Without Accept-Encoding, the server decompresses an object that is stored with Content-Encoding: gzip.
	header := http.Header{"Accept-Encoding": {"gzip"}}
	if request.IsPartial {
		header.Set("Range", request.FormatRange())
	}
	if request.Version != "" {
		header.Set("X-Goog-If-Generation-Match", bucket.ExtractTag(request.Version))
	}
	return c.requester.RunRequest(ctx, request.DescribeRead(), func(ctx context.Context) error {
		httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet,
			c.endpoint+"/"+c.bucketName+"/"+url.PathEscape(request.Name)+query, nil)
		if err != nil {
			return err
		}
		httpRequest.Header = header
		response, err := c.httpClient.Do(httpRequest)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if err := googleapi.CheckMediaResponse(response); err != nil {
			return err
		}
		return consume(describeDownload(response))
	})
}

func describeDownload(response *http.Response) bucket.Download {
	download := bucket.Download{
		Header: response.Header, Body: response.Body, Length: response.ContentLength,
		Tag: response.Header.Get("X-Goog-Generation"), Attributes: bucket.ParseAttributes(response.Header, "x-goog-meta-"),
	}
	// The server sends a default Cache-Control, which cannot be told from a stored one.
	delete(download.Attributes, bucket.CacheControl)
	for field := range strings.SplitSeq(strings.Join(response.Header.Values("X-Goog-Hash"), ","), ",") {
		encoded, isCRC := strings.CutPrefix(strings.TrimSpace(field), "crc32c=")
		if isCRC && response.StatusCode == http.StatusOK {
			download.Checksum = bucket.ProviderChecksum{NewHash: checksum.CRC32C.NewHash, Sum: bucket.DecodeChecksum(encoded)}
		}
	}
	return download
}

func (c *client) convertTarget(target bucket.Target) *storage.Object {
	attributes := target.Attributes
	cacheControl := attributes[bucket.CacheControl]
	if !target.IsData {
		cacheControl = "no-store" // By default, the service caches a public object for an hour.
	}
	return &storage.Object{
		Name: target.Name, Metadata: bucket.ExtractUserMetadata(attributes),
		ContentType:     cmp.Or(attributes[bucket.ContentType], "application/octet-stream"),
		ContentEncoding: attributes[bucket.ContentEncoding],
		ContentLanguage: attributes[bucket.ContentLanguage], ContentDisposition: attributes[bucket.ContentDisposition],
		CacheControl: cacheControl, StorageClass: c.requester.GetSettings(target).StorageClass,
	}
}

func (c *client) NewHash() hash.Hash { return checksum.CRC32C.NewHash() }

func (c *client) PutObject(ctx context.Context, target bucket.Target, content []byte) (store.Version, error) {
	return c.insertObject(ctx, target, target.HashContent(c, content))
}

func (c *client) DeleteObject(ctx context.Context, name string, precondition store.Version) error {
	return c.requester.RunRequest(ctx, bucket.Request{Name: name}, func(ctx context.Context) error {
		call := c.api.Objects.Delete(c.bucketName, name)
		if precondition != "" {
			call.IfGenerationMatch(parseGeneration(precondition))
		}
		return call.Context(ctx).Do()
	})
}
