package bucketserver

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// Proxy lets a test change the requests to a server and their responses. It signs each request again.
type Proxy struct {
	// Server has the proxy's address.
	Server
	upstream  *Server
	sasToken  string
	transport http.Transport
	handler   atomic.Pointer[func(*Exchange)]
	gcsRules  cloudStorageRules
}

// Exchange is one request. A handler calls ForwardRequest, or sets Status itself.
type Exchange struct {
	Request     *http.Request
	RequestBody []byte
	Status      int
	Header      http.Header
	Body        []byte
	proxy       *Proxy
}

// StartProxy runs a proxy, which at first changes nothing, until the test ends.
func (s *Server) StartProxy(t *testing.T) *Proxy {
	credential, err := azblob.NewSharedKeyCredential(accountName, SecretKey)
	require.NoError(t, err)
	token, err := sas.AccountSignatureValues{
		ExpiryTime: time.Now().Add(24 * time.Hour), Permissions: "rwdlac", ResourceTypes: "sco",
	}.SignWithSharedKey(credential)
	require.NoError(t, err)
	p := &Proxy{Server: *s, upstream: s, sasToken: token.Encode()}
	p.transport = http.Transport{DialContext: DialServer, DisableCompression: true, DisableKeepAlives: true}
	p.SetHandler((*Exchange).ForwardRequest)
	listener := httptest.NewServer(http.HandlerFunc(p.serveRequest))
	t.Cleanup(listener.Close)
	p.Address = listener.Listener.Addr().String()
	return p
}

// SetHandler replaces the handler of later requests. It is called concurrently.
func (p *Proxy) SetHandler(handle func(*Exchange)) { p.handler.Store(&handle) }

func (p *Proxy) serveRequest(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	exchange := &Exchange{Request: request, RequestBody: body, Header: http.Header{}, proxy: p}
	(*p.handler.Load())(exchange)
	maps.Copy(response.Header(), exchange.Header)
	if request.Method != http.MethodHead {
		response.Header().Set("Content-Length", strconv.Itoa(len(exchange.Body)))
	}
	response.WriteHeader(exchange.Status)
	_, _ = response.Write(exchange.Body) // The client may have gone.
}

// ForwardRequest sets the response to that of the server.
func (e *Exchange) ForwardRequest() {
	if e.proxy.Scheme == "gs" && e.proxy.gcsRules.rejectRequest(e) {
		return
	}
	request := e.Request.Clone(e.Request.Context())
	request.URL.Scheme = "http"
	request.URL.Host = e.proxy.upstream.Address
	request.TransferEncoding = nil
	request.ContentLength = int64(len(e.RequestBody))
	request.Body = nil
	if len(e.RequestBody) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(e.RequestBody))
	}
	response, err := e.proxy.sendSigned(request)
	if err == nil {
		defer response.Body.Close()
		e.Body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	e.Status = response.StatusCode
	e.Header = response.Header
	e.proxy.gcsRules.reviseResponse(e)
	if e.proxy.gcsRules.deletesSources.Load() {
		deleteComposedSources(e)
	}
}

func (p *Proxy) sendSigned(request *http.Request) (*http.Response, error) {
	request.Header.Del("Authorization")
	switch p.Scheme {
	case "s3":
		credentials := aws.Credentials{AccessKeyID: accountName, SecretAccessKey: SecretKey}
		err := signer.NewSigner(func(options *signer.SignerOptions) { options.DisableURIPathEscaping = true }).SignHTTP(
			request.Context(), credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", p.Region, time.Now())
		if err != nil {
			return nil, err
		}
	case "az":
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&"+p.sasToken, "&")
	}
	return p.transport.RoundTrip(request)
}

// IsListing reports whether the request lists objects.
func (e *Exchange) IsListing() bool {
	query := e.Request.URL.Query()
	return e.Request.Method == http.MethodGet &&
		(query.Has("list-type") || query.Get("comp") == "list" || strings.HasSuffix(e.Request.URL.Path, "/o"))
}

// IsDownload reports whether the request reads the content of an object.
func (e *Exchange) IsDownload() bool {
	query := e.Request.URL.Query()
	return e.Request.Method == http.MethodGet && (len(query) == 0 || query.Get("x-id") == "GetObject")
}

// IsUpload reports whether the request carries the content of an object or a part.
func (e *Exchange) IsUpload() bool {
	return e.Request.Header.Get("X-Amz-Checksum-Crc32c") != "" || e.Request.Header.Get("Content-MD5") != "" ||
		e.Request.URL.Query().Has("uploadType")
}

// LimitPageSize lowers the page size of a listing that has not been forwarded yet.
func (e *Exchange) LimitPageSize(keyCount int) {
	name := map[string]string{"s3": "max-keys", "gs": "maxResults", "az": "maxresults"}[e.proxy.Scheme]
	query := e.Request.URL.Query()
	if requested, err := strconv.Atoi(query.Get(name)); err != nil || requested > keyCount {
		query.Set(name, strconv.Itoa(keyCount))
	}
	e.Request.URL.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
}
