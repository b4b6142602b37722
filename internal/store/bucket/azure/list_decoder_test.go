package azure

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/stretchr/testify/require"
)

const plainBlob = `<Blob><Name>run/a &amp; b</Name><Properties>` +
	`<Creation-Time>Fri, 02 Jan 2026 03:04:05 GMT</Creation-Time><Last-Modified>Fri, 02 Jan 2026 03:04:06 GMT` +
	`</Last-Modified><Etag>0x8DC0B3F5A1B2C3D</Etag><Content-Length>17</Content-Length>` +
	`<Content-Type>application/octet-stream</Content-Type><Content-Encoding /><Content-Language /><Content-CRC64 />` +
	`<Content-MD5>1B2M2Y8AsgTpgAmY7PhCfg==</Content-MD5><Cache-Control /><Content-Disposition />` +
	`<BlobType>BlockBlob</BlobType><AccessTier>Cool</AccessTier><AccessTierInferred>true</AccessTierInferred>` +
	`<LeaseStatus>unlocked</LeaseStatus><LeaseState>available</LeaseState><ServerEncrypted>true</ServerEncrypted>` +
	`</Properties><Metadata><sample>7</sample></Metadata><OrMetadata /></Blob>`

type fixedResponse string

func (r fixedResponse) Do(request *http.Request) (*http.Response, error) {
	return &http.Response{
		Request:    request,
		StatusCode: http.StatusOK,
		Body:       io.NopCloser(strings.NewReader(string(r))),
	}, nil
}

// decodeBlobs returns the page, and the number of blobs that the SDK has decoded.
func decodeBlobs(t testing.TB, blobs string, policies ...policy.Policy) (blobPage, int, error) {
	options := &container.ClientOptions{}
	options.PerCallPolicies = policies
	options.Transport = fixedResponse("\ufeff" + `<?xml version="1.0" encoding="utf-8"?><EnumerationResults><Blobs>` +
		blobs + "</Blobs><NextMarker /></EnumerationResults>")
	api, err := container.NewClientWithNoCredential("https://127.0.0.1/account/data", options)
	require.NoError(t, err)
	page, listed, err := listBlobs(t.Context(), api, nil, "")
	if err != nil || listed.Segment == nil {
		return page, 0, err
	}
	for i := range page.objects {
		page.objects[i].ModTime = page.objects[i].ModTime.UTC()
	}
	page.timeText, page.modTime = nil, time.Time{}
	return page, len(listed.Segment.BlobItems), nil
}

func FuzzPlainDecoderAgreesWithTheSDK(f *testing.F) {
	for _, other := range []string{
		plainBlob, `<Blob><Name Encoded="true">a%01</Name></Blob>`, "<Blob><Name><![CDATA[</Blob>]]></Name></Blob>",
		"<Blob><Name>a</Name><Metadata><HDI_isfolder>true</HDI_isfolder></Metadata></Blob>", "\n", "<Blob></Blob>",
		"<Blob><Metadata><Blob>1</Blob><Metadata>2</Metadata></Metadata></Blob>",
		"<Blob><Properties><ResourceType>file</ResourceType></Properties></Blob>",
	} {
		f.Add(other + plainBlob)
		f.Add(plainBlob + other + plainBlob)
	}
	f.Fuzz(func(t *testing.T, blobs string) {
		expected, _, err := decodeBlobs(t, blobs)
		if err != nil {
			t.Skip(err)
		}
		actual, _, err := decodeBlobs(t, blobs, listPolicy{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestUsualBlobsArePlain(t *testing.T) {
	page, decodedCount, err := decodeBlobs(t, plainBlob+plainBlob, listPolicy{})
	require.NoError(t, err)
	require.Len(t, page.objects, 2)
	require.Zero(t, decodedCount)
}

func BenchmarkDecodePage(b *testing.B) {
	blobs := strings.Repeat(plainBlob, 1000)
	for name, policies := range map[string][]policy.Policy{"SDK": nil, "plain": {listPolicy{}}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, err := decodeBlobs(b, blobs, policies...)
				require.NoError(b, err)
			}
		})
	}
}
