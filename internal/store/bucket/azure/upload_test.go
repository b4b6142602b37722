package azure

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"hash/crc64"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

const crc64Header = "X-Ms-Content-Crc64"

func formatCRC64(content []byte) string {
	sum := crc64.Checksum(content, crc64.MakeTable(0x9A6C9329AC4BC9B5))
	return base64.StdEncoding.EncodeToString(binary.LittleEndian.AppendUint64(nil, sum))
}

func formatMD5(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// stagePartOnStub writes one part to an empty container under accountPath, and returns its content and the headers of
// each Put Block. answerBlock gets the number of earlier ones.
func stagePartOnStub(t *testing.T, accountPath string, answerBlock func(http.ResponseWriter, []byte, int),
) (content []byte, blockHeaders []http.Header) {
	var mutex sync.Mutex
	blobs := map[string][]byte{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		switch query := request.URL.Query(); {
		case query.Get("comp") == "block":
			answerBlock(response, body, len(blockHeaders))
			blockHeaders = append(blockHeaders, request.Header)
		case query.Get("comp") == "list":
			writeListing(response, request, nil, "")
		case query.Has("restype"):
		case request.Method == http.MethodPut:
			assert.Equal(t, formatMD5(body), request.Header.Get("Content-MD5"), "a whole blob keeps its MD5")
			response.Header().Set("Content-MD5", formatMD5(body))
			response.Header().Set("ETag", `"1"`)
			response.WriteHeader(http.StatusCreated)
			blobs[request.URL.Path] = body
		case blobs[request.URL.Path] != nil:
			response.Header().Set("ETag", `"1"`)
			http.ServeContent(response, request, "", time.Now(), bytes.NewReader(blobs[request.URL.Path]))
		default:
			response.Header().Set("X-Ms-Error-Code", "BlobNotFound")
			response.WriteHeader(http.StatusNotFound)
		}
	}))
	defer server.Close()
	t.Setenv(
		"AZURE_STORAGE_CONNECTION_STRING",
		"AccountName=test;AccountKey=dGVzdA==;BlobEndpoint="+server.URL+accountPath,
	)
	t.Setenv("AZURE_STORAGE_REGION", "west")
	opened, err := bucket.Open(t.Context(), "data/copy", Provider, store.Options{})
	require.NoError(t, err)
	defer opened.Close()
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.MiB), units.MiB)
	large.PutParts(t, storetest.OpenWriter(t, opened, "gateway"), 0)
	_, content = large.GetPart(0)
	mutex.Lock()
	defer mutex.Unlock()
	return content, blockHeaders
}

func TestBlockIsSentUntilAzureConfirmsItsCRC64(t *testing.T) {
	content, blockHeaders := stagePartOnStub(
		t,
		"/test.blob.core",
		func(response http.ResponseWriter, body []byte, index int) {
			status := http.StatusCreated
			switch index {
			case 0:
				response.Header().Set("X-Ms-Error-Code", "Crc64Mismatch")
				status = http.StatusBadRequest
			case 1:
				response.Header().Set(crc64Header, formatCRC64(body[1:]))
			case 2: // The response has no checksum.
			default:
				response.Header().Set(crc64Header, formatCRC64(body))
			}
			response.WriteHeader(status)
		},
	)
	require.Len(t, blockHeaders, 4)
	for _, header := range blockHeaders {
		require.Equal(t, formatCRC64(content), header.Get(crc64Header))
		require.Empty(t, header.Get("Content-MD5"), "Azure rejects a block with both checksums")
	}
}

func TestBlockOnCompatibleServerHasMD5(t *testing.T) {
	content, blockHeaders := stagePartOnStub(t, "/test", func(response http.ResponseWriter, _ []byte, _ int) {
		response.WriteHeader(http.StatusCreated)
	})
	require.Len(t, blockHeaders, 1)
	require.Equal(t, formatMD5(content), blockHeaders[0].Get("Content-MD5"))
	require.Empty(t, blockHeaders[0].Get(crc64Header))
}
