package bucketserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"
)

// Bucket accesses one bucket through its provider's SDK, without product code.
// A version changes with every write; on S3, only if the content or the second of the write differs.
type Bucket interface {
	// ListVersions returns the version of each key.
	ListVersions(ctx context.Context) (map[string]string, error)
	// OpenObject returns the content and the version of key.
	OpenObject(ctx context.Context, key string) (io.ReadCloser, string, error)
	// PutObject writes key in one request, with user metadata that may be nil.
	PutObject(ctx context.Context, key string, content []byte, metadata map[string]string) error
	createBucket(ctx context.Context) error
}

// An Archiver is a Bucket whose server has an offline tier.
type Archiver interface {
	// ArchiveObject does what a lifecycle rule would.
	ArchiveObject(ctx context.Context, key string) error
}

// OpenBucket returns a client for the named bucket, and sends no request.
func (s *Server) OpenBucket(ctx context.Context, name string) (Bucket, error) {
	endpoint := "http://" + s.Address
	switch s.Scheme {
	case "s3":
		provider := credentials.NewStaticCredentialsProvider(accountName, SecretKey, "")
		return s3Bucket{s3.New(s3.Options{BaseEndpoint: &endpoint, Region: s.Region, Credentials: provider}), name}, nil
	case "gs":
		api, err := storage.NewService(ctx, option.WithHTTPClient(http.DefaultClient),
			option.WithEndpoint(endpoint+"/storage/v1/"))
		return gcsBucket{api, name}, err
	default:
		api, err := azblob.NewClientFromConnectionString(s.formatConnectionString(), nil)
		return azureBucket{api, name}, err
	}
}

// CreateBucket creates an empty bucket.
func (s *Server) CreateBucket(ctx context.Context, name string) error {
	bucket, err := s.OpenBucket(ctx, name)
	if err != nil {
		return err
	}
	return bucket.createBucket(ctx)
}

// IsObjectAbsent reports whether an error of OpenObject means that the key does not exist.
func IsObjectAbsent(err error) bool {
	_, isAbsentFromS3 := errors.AsType[*types.NoSuchKey](err)
	gcsErr, isFromGCS := errors.AsType[*googleapi.Error](err)
	return isAbsentFromS3 || isFromGCS && gcsErr.Code == http.StatusNotFound ||
		bloberror.HasCode(err, bloberror.BlobNotFound)
}

// versitygwTemporaryKey matches the link that versitygw renames over an existing object, and lists until then.
var versitygwTemporaryKey = regexp.MustCompile(`\.sgwtmp\.\d{19}$`)

type s3Bucket struct {
	api  *s3.Client
	name string
}

func (b s3Bucket) createBucket(ctx context.Context) error {
	configuration := types.CreateBucketConfiguration{
		LocationConstraint: types.BucketLocationConstraint(b.api.Options().Region),
	}
	_, err := b.api.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &b.name, CreateBucketConfiguration: &configuration})
	return err
}

func (b s3Bucket) ListVersions(ctx context.Context) (map[string]string, error) {
	versions := map[string]string{}
	for pager := s3.NewListObjectsV2Paginator(b.api, &s3.ListObjectsV2Input{Bucket: &b.name}); pager.HasMorePages(); {
		page, err := pager.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, object := range page.Contents {
			if !versitygwTemporaryKey.MatchString(*object.Key) {
				versions[*object.Key] = fmt.Sprint(*object.ETag, object.LastModified.Unix())
			}
		}
	}
	return versions, nil
}

func (b s3Bucket) OpenObject(ctx context.Context, key string) (io.ReadCloser, string, error) {
	response, err := b.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key})
	if err != nil {
		return nil, "", err
	}
	return response.Body, fmt.Sprint(*response.ETag, response.LastModified.Unix()), nil
}

type gcsBucket struct {
	api  *storage.Service
	name string
}

func (b gcsBucket) createBucket(ctx context.Context) error {
	_, err := b.api.Buckets.Insert(accountName, &storage.Bucket{Name: b.name}).Context(ctx).Do()
	return err
}

func (b gcsBucket) ListVersions(ctx context.Context) (map[string]string, error) {
	versions := map[string]string{}
	return versions, b.api.Objects.List(b.name).Pages(ctx, func(page *storage.Objects) error {
		for _, object := range page.Items {
			versions[object.Name] = strconv.FormatInt(object.Generation, 10)
		}
		return nil
	})
}

func (b gcsBucket) OpenObject(ctx context.Context, key string) (io.ReadCloser, string, error) {
	response, err := b.api.Objects.Get(b.name, key).Context(ctx).Download()
	if err != nil {
		return nil, "", err
	}
	return response.Body, response.Header.Get("X-Goog-Generation"), nil
}

type azureBucket struct {
	api  *azblob.Client
	name string
}

func (b azureBucket) createBucket(ctx context.Context) error {
	_, err := b.api.CreateContainer(ctx, b.name, nil)
	return err
}

func (b azureBucket) ListVersions(ctx context.Context) (map[string]string, error) {
	versions := map[string]string{}
	for pager := b.api.NewListBlobsFlatPager(b.name, nil); pager.More(); {
		page, err := pager.NextPage(ctx)
		if err != nil {
			return nil, err
		}
		for _, blob := range page.Segment.BlobItems {
			versions[*blob.Name] = string(*blob.Properties.ETag)
		}
	}
	return versions, nil
}

func (b azureBucket) OpenObject(ctx context.Context, key string) (io.ReadCloser, string, error) {
	response, err := b.api.DownloadStream(ctx, b.name, key, nil)
	if err != nil {
		return nil, "", err
	}
	// A header quotes the ETag, and a listing does not.
	return response.Body, strings.Trim(string(*response.ETag), `"`), nil
}

func (b s3Bucket) PutObject(ctx context.Context, key string, content []byte, metadata map[string]string) error {
	_, err := b.api.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: &key, Body: bytes.NewReader(content), Metadata: metadata,
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	return err
}

func (b gcsBucket) PutObject(ctx context.Context, key string, content []byte, metadata map[string]string) error {
	_, err := b.api.Objects.Insert(b.name, &storage.Object{Name: key, Metadata: metadata}).
		Media(bytes.NewReader(content), googleapi.ChunkSize(0)).Context(ctx).Do()
	return err
}

func (b azureBucket) PutObject(ctx context.Context, key string, content []byte, metadata map[string]string) error {
	options := &azblob.UploadBufferOptions{Metadata: map[string]*string{}}
	for name, value := range metadata {
		options.Metadata[name] = &value
	}
	_, err := b.api.UploadBuffer(ctx, b.name, key, content, options)
	return err
}

func (b azureBucket) ArchiveObject(ctx context.Context, key string) error {
	api := b.api.ServiceClient().NewContainerClient(b.name).NewBlobClient(key)
	_, err := api.SetTier(ctx, blob.AccessTierArchive, nil)
	return err
}
