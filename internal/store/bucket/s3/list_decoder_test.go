package s3

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucket/plainxml"
)

const plainObject = `<Contents><Key>run/a%20b</Key><LastModified>2026-01-02T03:04:05.000Z</LastModified>` +
	`<ETag>&quot;9b2cf535f27731c974343645a3985328&quot;</ETag><ChecksumAlgorithm>CRC32C</ChecksumAlgorithm>` +
	`<ChecksumType>FULL_OBJECT</ChecksumType><Size>17</Size><StorageClass>GLACIER</StorageClass></Contents>`

func newListingAPI(contents string) *s3.Client {
	body := "<ListBucketResult><IsTruncated>false</IsTruncated>" + contents +
		"<EncodingType>url</EncodingType></ListBucketResult>"
	respond := smithyhttp.ClientDoFunc(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
	})
	return s3.New(s3.Options{Region: "us-east-1", HTTPClient: respond, Retryer: aws.NopRetryer{}})
}

func listWithSDK(ctx context.Context, api *s3.Client, input *s3.ListObjectsV2Input) (bucket.ListResponse, error) {
	output, err := api.ListObjectsV2(ctx, input)
	if err != nil {
		return bucket.ListResponse{}, err
	}
	return convertListing(nil, output)
}

func TestUsualEntriesArePlain(t *testing.T) {
	ownedObject := strings.Replace(plainObject, "</Contents>", "<Owner><ID>1</ID><DisplayName/></Owner></Contents>", 1)
	body := "<ListBucketResult><IsTruncated>false</IsTruncated>" + plainObject + ownedObject + "</ListBucketResult>"
	response := &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}
	plainCount := 0
	require.NoError(t, plainxml.CutEntries(response, "Contents", func(content []byte) bool {
		described, isPlain := parseEntry(content, nil)
		require.True(t, isPlain)
		require.Equal(t, "9b2cf535f27731c974343645a3985328", described.Tag)
		plainCount++
		return true
	}))
	require.Equal(t, 2, plainCount)
}

func FuzzPlainDecoderAgreesWithTheSDK(f *testing.F) {
	for _, other := range []string{
		plainObject, "<Contents><Key>a&amp;b</Key></Contents>", "<Contents><Key><![CDATA[</Contents>]]></Key></Contents>",
		"<Contents><Owner><ID>1</ID></Owner></Contents>", "<!--" + plainObject + "-->", "\n",
		"<Contents><Key>a&#13;+b</Key></Contents>", "<Contents><Key /><ETag/></Contents>", "<Contents></Contents>",
		"<Contents><Owner><Owner></Owner><Key>a</Key></Owner></Contents>", "<Contents ><Key>a</Key></Contents>",
		"<Contents><StorageClass>GLACIER</StorageClass><RestoreStatus><RestoreExpiryDate>2026-01-02T03:04:05Z" +
			"</RestoreExpiryDate></RestoreStatus></Contents>",
	} {
		f.Add(other + plainObject)
		f.Add(plainObject + other + plainObject)
	}
	f.Fuzz(func(t *testing.T, contents string) {
		api, input := newListingAPI(contents), &s3.ListObjectsV2Input{Bucket: new("bucket")}
		expected, err := listWithSDK(t.Context(), api, input)
		if err != nil {
			t.Skip(err)
		}
		actual, err := listObjects(t.Context(), api, input)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkDecodePage(b *testing.B) {
	api := newListingAPI(strings.Repeat(plainObject, 1000))
	for name, list := range map[string]func(context.Context, *s3.Client, *s3.ListObjectsV2Input,
	) (bucket.ListResponse, error){"SDK": listWithSDK, "plain": listObjects} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := list(b.Context(), api, &s3.ListObjectsV2Input{Bucket: new("bucket")})
				require.NoError(b, err)
			}
		})
	}
}
