package s3

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// The SDK builds and runs its middleware anew for each call, which is half of the CPU time of a small object. GetObject
// and PutObject therefore fill in a request that the SDK has built once, and sign it with the SDK's signer. The SDK
// still decodes each failure. See journal/s3-request-templates.md.

// usualHeaderCount leaves room for the headers of the template and of the signature.
const usualHeaderCount = 14

// An objectRequest is one attempt of GetObject or PutObject.
type objectRequest struct {
	name string
	// header has canonical names. sendRequest adds to it.
	header http.Header
	// body is nil for GetObject.
	body   io.Reader
	length int64
}

// An sdkCall sends request through the SDK's middleware.
type sdkCall func(
	ctx context.Context, api *s3.Client, bucketName *string, request objectRequest, option func(*s3.Options),
) (*http.Response, error)

func callGetObject(
	ctx context.Context, api *s3.Client, bucketName *string, request objectRequest, option func(*s3.Options),
) (*http.Response, error) {
	output, err := api.GetObject(ctx, &s3.GetObjectInput{Bucket: bucketName, Key: &request.name}, option)
	if err != nil {
		return nil, err
	}
	response := getResponse(output.ResultMetadata).Response
	response.Body = output.Body
	return response, nil
}

func callPutObject(
	ctx context.Context, api *s3.Client, bucketName *string, request objectRequest, option func(*s3.Options),
) (*http.Response, error) {
	input := &s3.PutObjectInput{Bucket: bucketName, Key: &request.name, Body: request.body}
	output, err := api.PutObject(ctx, input, skipPayloadHash, option)
	if err != nil {
		return nil, err
	}
	response := getResponse(output.ResultMetadata).Response
	response.Body = http.NoBody
	return response, nil
}

// A requestTemplate is what all requests of one operation on one bucket have in common.
type requestTemplate struct {
	method string
	// url ends where the object's name starts.
	url    url.URL
	header http.Header
	// signingRegion is empty for anonymous requests.
	signingRegion string
}

// An objectOperation sends the requests of one operation to one bucket in one region.
type objectOperation struct {
	api        *s3.Client
	bucketName *string
	call       sdkCall
	httpClient s3.HTTPClient
	signer     s3.HTTPSignerV4
	// getSigningTime corrects the skew of the local clock.
	getSigningTime func() time.Time
	getKeys        aws.CredentialsProviderFunc
	// getTemplate returns nil if each request needs the SDK.
	getTemplate func() *requestTemplate
}

func newObjectOperation(api *s3.Client, bucketName *string, call sdkCall, estimateServerTime func() time.Time,
) *objectOperation {
	options := api.Options()
	o := &objectOperation{
		api: api, bucketName: bucketName, call: call, httpClient: options.HTTPClient, signer: options.HTTPSignerV4,
		getSigningTime: estimateServerTime,
	}
	if client, isPlain := o.httpClient.(*http.Client); isPlain && client.Transport != nil {
		o.httpClient = smithyhttp.ClientDoFunc(client.Transport.RoundTrip) // Do would copy the headers for a redirect.
	}
	if options.Credentials != nil {
		o.getKeys = options.Credentials.Retrieve
	}
	if options.DisableClockSkewCorrection {
		o.getSigningTime = time.Now
	}
	o.getTemplate = sync.OnceValue(o.recordTemplate)
	return o
}

var (
	errNotSent = errors.New("the request is only recorded")
	// signingRegionPattern matches an Authorization header of Signature Version 4 for the service s3.
	signingRegionPattern = regexp.MustCompile(`^AWS4-HMAC-SHA256 Credential=template/\d{8}/([^/]+)/s3/aws4_request,`)
)

// recordTemplate makes the SDK build a request, and does not send it. It returns nil if the SDK rejects the
// configuration, or selects another kind of signature, as it does for a directory bucket.
func (o *objectOperation) recordTemplate() *requestTemplate {
	const placeholder = "template"
	var recorded *http.Request
	recorder := s3.New(o.api.Options(), func(options *s3.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			recorded = request
			return nil, errNotSent
		})
		options.ExpressCredentials = nil // The existing provider would request a session with o.httpClient.
		if options.Credentials != nil {
			options.Credentials = credentials.NewStaticCredentialsProvider(placeholder, placeholder, "")
		}
	})
	request := objectRequest{name: placeholder, body: strings.NewReader(placeholder)}
	//nolint:bodyclose // The recorder returns no response.
	_, err := o.call(context.Background(), recorder, o.bucketName, request, func(*s3.Options) {})
	if !errors.Is(err, errNotSent) || !strings.HasSuffix(recorded.URL.Path, "/"+placeholder) {
		return nil
	}
	template := &requestTemplate{method: recorded.Method, url: *recorded.URL, header: recorded.Header}
	template.url.Path = strings.TrimSuffix(recorded.URL.Path, placeholder)
	template.url.RawPath = strings.TrimSuffix(recorded.URL.EscapedPath(), placeholder)
	if o.getKeys != nil {
		match := signingRegionPattern.FindStringSubmatch(recorded.Header.Get("Authorization"))
		if match == nil {
			return nil
		}
		template.signingRegion = match[1]
	}
	for _, name := range []string{"Authorization", "X-Amz-Date", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request"} {
		template.header.Del(name)
	}
	return template
}

// sendRequest returns a successful response, whose body the caller closes, or the error that the SDK returns.
func (o *objectOperation) sendRequest(ctx context.Context, request objectRequest) (*http.Response, error) {
	template := o.getTemplate()
	if template == nil || request.name == "" {
		return o.call(ctx, o.api, o.bucketName, request, func(options *s3.Options) {
			for name := range request.header {
				options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(name, request.header.Get(name)))
			}
		})
	}
	signed, err := o.buildRequest(ctx, template, request)
	if err != nil {
		return nil, err
	}
	response, err := o.httpClient.Do(signed)
	if signed.Body != nil {
		signed.Body.Close() // The transport may outlive the call, and must not read the content after it.
	}
	// The body of a write's response can hold an error in spite of status 200.
	if err == nil && response.StatusCode/100 == 2 && (request.body == nil || response.ContentLength == 0) {
		return response, nil
	}
	if err == nil {
		defer response.Body.Close()
	}
	return o.call(ctx, o.api, o.bucketName, objectRequest{name: request.name}, func(options *s3.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(*http.Request) (*http.Response, error) { return response, err })
	})
}

// buildRequest returns a signed request that does not read request.body after the Close of its own body.
func (o *objectOperation) buildRequest(ctx context.Context, template *requestTemplate, request objectRequest,
) (*http.Request, error) {
	target := template.url
	target.Path += request.name
	target.RawPath += httpbinding.EscapePath(request.name, false)
	header := request.header
	if header == nil {
		header = http.Header{}
	}
	for name, values := range template.header {
		if _, isSet := header[name]; !isSet {
			header[name] = values
		}
	}
	built := (&http.Request{Method: template.method, URL: &target, Header: header, ContentLength: request.length}).
		WithContext(ctx)
	if request.length > bucket.MaxBufferedBodyBytes {
		built.Body = &closableBody{reader: request.body}
	} else if request.length > 0 {
		// Package http sends only a body of this type in the same write as the headers.
		content := make([]byte, request.length)
		if _, err := io.ReadFull(request.body, content); err != nil {
			return nil, err
		}
		built.Body = io.NopCloser(bytes.NewReader(content))
	}
	if template.signingRegion == "" {
		return built, nil
	}
	keys, err := o.getKeys(ctx)
	if err != nil {
		return nil, err
	}
	payloadHash := header.Get("X-Amz-Content-Sha256")
	return built, o.signer.SignHTTP(ctx, keys, built, payloadHash, "s3", template.signingRegion, o.getSigningTime(),
		func(options *signer.SignerOptions) { options.DisableURIPathEscaping = true })
}

// A closableBody does not access its reader once Close has returned.
type closableBody struct {
	mutex  sync.Mutex
	reader io.Reader
}

func (b *closableBody) Read(output []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.reader == nil {
		return 0, io.EOF
	}
	return b.reader.Read(output)
}

func (b *closableBody) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reader = nil
	return nil
}

// setOptionalHeader omits an empty value.
func setOptionalHeader(header http.Header, name, value string) {
	if value != "" {
		header.Set(name, value)
	}
}

// buildWriteHeader returns the headers of a write of content to target. Those in properties take precedence.
func buildWriteHeader(target bucket.Target, content bucket.CheckedContent, properties map[string]string) http.Header {
	header := make(http.Header, usualHeaderCount)
	header["X-Amz-Checksum-Crc32c"] = []string{content.FormatChecksum()}
	for name, value := range bucket.ExtractUserMetadata(target.Attributes) {
		header.Set("X-Amz-Meta-"+strings.TrimSpace(name), value)
	}
	setOptionalHeader(header, "Content-Type", target.Attributes[bucket.ContentType])
	setOptionalHeader(header, "Content-Encoding", target.Attributes[bucket.ContentEncoding])
	setOptionalHeader(header, "Content-Language", target.Attributes[bucket.ContentLanguage])
	setOptionalHeader(header, "Cache-Control", target.Attributes[bucket.CacheControl])
	setOptionalHeader(header, "Content-Disposition", target.Attributes[bucket.ContentDisposition])
	for name, value := range properties {
		setOptionalHeader(header, name, value)
	}
	return header
}
