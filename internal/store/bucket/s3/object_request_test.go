package s3

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

var signingTime = time.Date(2026, time.March, 4, 5, 6, 7, 0, time.UTC)

func getSigningTime() time.Time { return signingTime }

// A fixedTimeSigner makes the signatures of equal requests equal.
type fixedTimeSigner struct{}

func (fixedTimeSigner) SignHTTP(ctx context.Context, keys aws.Credentials, request *http.Request,
	payloadHash, service, region string, _ time.Time, options ...func(*signer.SignerOptions),
) error {
	return signer.NewSigner().SignHTTP(ctx, keys, request, payloadHash, service, region, signingTime, options...)
}

// A stubServer is an HTTP client that opens no connection.
type stubServer struct {
	status int
	body   string
	err    error
	// requests holds each request in the wire format.
	requests []string
}

func (s *stubServer) Do(request *http.Request) (*http.Response, error) {
	var encoded strings.Builder
	if err := request.WriteProxy(&encoded); err != nil {
		return nil, err
	}
	s.requests = append(s.requests, encoded.String())
	if s.err != nil {
		return nil, s.err
	}
	return &http.Response{
		StatusCode: s.status, Header: http.Header{"X-Amz-Request-Id": {"request-1"}},
		Body: io.NopCloser(strings.NewReader(s.body)), ContentLength: int64(len(s.body)),
	}, nil
}

// removeTelemetry removes the headers that identify one call of the SDK and the features that it uses.
func removeTelemetry(stack *middleware.Stack) error {
	return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("RemoveTelemetry",
		func(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
		) (middleware.FinalizeOutput, middleware.Metadata, error) {
			for _, name := range []string{"Amz-Sdk-Invocation-Id", "Amz-Sdk-Request", "User-Agent"} {
				input.Request.(*smithyhttp.Request).Header.Del(name)
			}
			return next.HandleFinalize(ctx, input)
		}), "Signing", middleware.Before)
}

func newStubAPI(server *stubServer, configure ...func(*s3.Options)) *s3.Client {
	return s3.New(s3.Options{
		Region: "eu-west-1", HTTPClient: server, HTTPSignerV4: fixedTimeSigner{}, Retryer: aws.NopRetryer{},
		Credentials:                credentials.NewStaticCredentialsProvider("id", "secret", ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		APIOptions:                 []func(*middleware.Stack) error{removeTelemetry},
	}, configure...)
}

func sendAndClose(t *testing.T, operation *objectOperation, request objectRequest) error {
	response, err := operation.sendRequest(t.Context(), request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func useEndpoint(endpoint string) func(*s3.Options) {
	return func(options *s3.Options) { options.BaseEndpoint, options.UsePathStyle = &endpoint, true }
}

func TestTemplateRequestEqualsSDKRequest(t *testing.T) {
	keys := []string{
		"a", "template", "a/b/", "/a", "a//b", "./../a/..", "a b+c%2F%zz?d=e&f#g", "é/日本語/🙂", "\x01\t\n\x7f\xff",
		`!"$'()*,:;<>@[\]^{|}~`, "{Key+}",
	}
	for name, configure := range map[string]func(*s3.Options){
		"VirtualHost": func(*s3.Options) {},
		"China":       func(options *s3.Options) { options.Region = "cn-north-1" },
		"Global":      func(options *s3.Options) { options.Region = "aws-global" },
		"FIPS":        func(options *s3.Options) { options.EndpointOptions.UseFIPSEndpoint = aws.FIPSEndpointStateEnabled },
		"PlainHTTP":   useEndpoint("http://127.0.0.1:9000"),
		"DefaultPort": useEndpoint("https://store.example:443"),
		"BasePath":    useEndpoint("https://[::1]:9000/base/path"),
		"Anonymous":   func(options *s3.Options) { options.Credentials = aws.AnonymousCredentials{} },
		"SessionToken": func(options *s3.Options) {
			options.Credentials = credentials.NewStaticCredentialsProvider("id", "secret", "token")
		},
		"RequesterPays": s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Request-Payer", "requester")),
	} {
		t.Run(name, func(t *testing.T) {
			server := &stubServer{status: http.StatusOK}
			api := newStubAPI(server, configure)
			for _, bucketName := range []string{"data", "dotted.data"} {
				getOperation := newObjectOperation(api, &bucketName, callGetObject, getSigningTime)
				putOperation := newObjectOperation(api, &bucketName, callPutObject, getSigningTime)
				require.NotNil(t, getOperation.getTemplate())
				require.NotNil(t, putOperation.getTemplate())
				for _, key := range keys {
					compareReads(t, server, getOperation, key)
					compareWrites(t, server, putOperation, key, "", nil)
					compareWrites(t, server, putOperation, key, "content", nil)
					compareWrites(t, server, putOperation, key, "content", store.Attributes{
						bucket.ContentType: "text/plain", bucket.ContentEncoding: "gzip", bucket.ContentLanguage: "de",
						bucket.CacheControl: "no-cache", bucket.ContentDisposition: "inline",
						"-empty": "", "-some_name": " two  spaces ",
					})
				}
			}
		})
	}
}

func compareReads(t *testing.T, server *stubServer, operation *objectOperation, key string) {
	server.requests = nil
	input := &s3.GetObjectInput{Bucket: operation.bucketName, Key: &key, IfMatch: new(`"tag"`), Range: new("bytes=1-2")}
	_, err := operation.api.GetObject(t.Context(), input)
	require.NoError(t, err)
	header := http.Header{"If-Match": {`"tag"`}, "Range": {"bytes=1-2"}}
	require.NoError(t, sendAndClose(t, operation, objectRequest{name: key, header: header}))
	require.Len(t, server.requests, 2)
	require.Equal(t, server.requests[0], server.requests[1])
}

// compareWrites also compares the request of an operation without a template.
func compareWrites(
	t *testing.T, server *stubServer, operation *objectOperation, key, body string, attributes store.Attributes,
) {
	server.requests = nil
	target := bucket.Target{Name: key, Attributes: attributes}
	content := bucket.CheckedContent{Length: units.Bytes(len(body)), Checksum: []byte{1, 2, 3, 4}}
	_, err := operation.api.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: operation.bucketName, Key: &key, Body: strings.NewReader(body), ChecksumCRC32C: new(content.FormatChecksum()),
		Metadata: bucket.ExtractUserMetadata(attributes), StorageClass: "STANDARD_IA",
		ContentType:        target.LookupAttribute(bucket.ContentType),
		ContentEncoding:    target.LookupAttribute(bucket.ContentEncoding),
		ContentLanguage:    target.LookupAttribute(bucket.ContentLanguage),
		CacheControl:       target.LookupAttribute(bucket.CacheControl),
		ContentDisposition: target.LookupAttribute(bucket.ContentDisposition),
	}, skipPayloadHash)
	require.NoError(t, err)
	header := buildWriteHeader(
		target,
		content,
		map[string]string{"X-Amz-Storage-Class": "STANDARD_IA", "X-Amz-Tagging": ""},
	)
	fallback := *operation
	fallback.getTemplate = func() *requestTemplate { return nil }
	for _, sender := range []*objectOperation{operation, &fallback} {
		request := objectRequest{name: key, header: header, body: strings.NewReader(body), length: int64(len(body))}
		require.NoError(t, sendAndClose(t, sender, request))
	}
	require.Equal(t, []string{server.requests[0], server.requests[0], server.requests[0]}, server.requests)
}

func TestTemplateRequestFailsWithSDKError(t *testing.T) {
	formatError := func(code string) string { return "<Error><Code>" + code + "</Code><Message>text</Message></Error>" }
	for name, server := range map[string]*stubServer{
		"WrongRegion":      {status: http.StatusMovedPermanently, body: formatError("PermanentRedirect")},
		"WrongScope":       {status: http.StatusBadRequest, body: formatError("AuthorizationHeaderMalformed")},
		"ExpiredToken":     {status: http.StatusBadRequest, body: formatError("ExpiredToken")},
		"NoSuchKey":        {status: http.StatusNotFound, body: formatError("NoSuchKey")},
		"SlowDown":         {status: http.StatusServiceUnavailable, body: formatError("SlowDown")},
		"NoBody":           {status: http.StatusPreconditionFailed},
		"MalformedBody":    {status: http.StatusBadGateway, body: "<html><p"},
		"ErrorInStatus200": {status: http.StatusOK, body: formatError("InternalError")},
		"NoResponse":       {err: io.ErrUnexpectedEOF},
	} {
		t.Run(name, func(t *testing.T) {
			api := newStubAPI(server)
			requests := map[*objectOperation]objectRequest{
				newObjectOperation(api, new("data"), callPutObject, getSigningTime): {name: "a", body: strings.NewReader("")},
			}
			if server.status != http.StatusOK {
				requests[newObjectOperation(api, new("data"), callGetObject, getSigningTime)] = objectRequest{name: "a"}
			}
			for operation, request := range requests {
				server.requests = nil
				actual := sendAndClose(t, operation, request)
				require.Len(t, server.requests, 1)
				operation.getTemplate = func() *requestTemplate { return nil }
				expected := sendAndClose(t, operation, request)
				require.Error(t, expected)
				require.EqualError(t, actual, expected.Error())
				require.Equal(t, classifyError(expected), classifyError(actual))
				require.Equal(t, server.err != nil, errors.Is(actual, io.ErrUnexpectedEOF))
			}
		})
	}
}

func TestEmptyNameSendsNoRequest(t *testing.T) {
	server := &stubServer{status: http.StatusOK}
	operation := newObjectOperation(newStubAPI(server), new("data"), callGetObject, getSigningTime)
	require.ErrorContains(t, sendAndClose(t, operation, objectRequest{}), "Key must not be empty")
	require.Empty(t, server.requests)
}

func TestDirectoryBucketHasNoTemplate(t *testing.T) {
	server := &stubServer{status: http.StatusOK}
	operation := newObjectOperation(newStubAPI(server), new("data--euw1-az1--x-s3"), callGetObject, getSigningTime)
	require.Nil(t, operation.getTemplate())
	require.Empty(t, server.requests)
}

func TestTemplateRequestHasCurrentKeysAndServerTime(t *testing.T) {
	server := &stubServer{status: http.StatusOK}
	var keys aws.Credentials
	api := newStubAPI(server, func(options *s3.Options) {
		options.HTTPSignerV4 = signer.NewSigner()
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil })
	})
	operation := newObjectOperation(api, new("data"), callGetObject, getSigningTime)
	for index, id := range []string{"first", "renewed"} {
		keys = aws.Credentials{AccessKeyID: id, SecretAccessKey: "secret", SessionToken: id}
		require.NoError(t, sendAndClose(t, operation, objectRequest{name: "a"}))
		require.Contains(t, server.requests[index], "Credential="+id+"/20260304/eu-west-1/s3/aws4_request")
		require.Contains(t, server.requests[index], "X-Amz-Security-Token: "+id+"\r\n")
	}
}
