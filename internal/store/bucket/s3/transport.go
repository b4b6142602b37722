package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// readTransport adds the SDK's settings, from the environment and from the profile of credential, to its Transport.
func readTransport(ctx context.Context, credential store.Credential) (store.Transport, error) {
	transport := credential.Transport
	settings, err := config.LoadDefaultConfig(ctx, config.WithSharedConfigProfile(credential.Profile))
	if _, isMissing := errors.AsType[config.SharedConfigProfileNotExistError](err); isMissing {
		return transport, nil // exportCredential reports that if it needs the profile.
	} else if err != nil {
		return transport, fmt.Errorf("%w: load the AWS configuration: %w", store.ErrUnavailable, err)
	}
	if credential.Endpoint == amazonEndpoint {
		endpoints := s3.NewFromConfig(settings).Options().EndpointOptions
		transport.UsesFIPS = endpoints.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled
		transport.UsesDualStack = endpoints.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled
	} else { // Amazon S3 accepts the checksums, and they are the only check of an object with a KMS key.
		transport.OmitsRequestChecksums = settings.RequestChecksumCalculation == aws.RequestChecksumCalculationWhenRequired
		transport.OmitsResponseChecksums = settings.ResponseChecksumValidation == aws.ResponseChecksumValidationWhenRequired
	}
	bundlePath := os.Getenv("AWS_CA_BUNDLE")
	for _, source := range settings.ConfigSources {
		if profile, isProfile := source.(config.SharedConfig); isProfile {
			bundlePath = cmp.Or(bundlePath, profile.CustomCABundle)
		}
	}
	if transport.CABundle == "" && bundlePath != "" {
		transport.CABundle, err = bucket.ReadCABundle(bundlePath)
	}
	return transport, err
}

// applyTransport replaces what this machine's configuration has set in options.
func applyTransport(options *s3.Options, transport store.Transport) {
	options.UsePathStyle = options.BaseEndpoint != nil && !transport.UsesVirtualHosts
	options.EndpointOptions.UseFIPSEndpoint = aws.FIPSEndpointStateDisabled
	if transport.UsesFIPS {
		options.EndpointOptions.UseFIPSEndpoint = aws.FIPSEndpointStateEnabled
	}
	options.EndpointOptions.UseDualStackEndpoint = aws.DualStackEndpointStateDisabled
	if transport.UsesDualStack {
		options.EndpointOptions.UseDualStackEndpoint = aws.DualStackEndpointStateEnabled
	}
}

// newTokenClient returns the HTTP client of a token service.
func newTokenClient(transport store.Transport) (*awshttp.BuildableClient, error) {
	rootCAs, err := bucket.BuildRootCAs(transport.CABundle)
	return awshttp.NewBuildableClient().WithTransportOptions(func(options *http.Transport) {
		options.TLSClientConfig = &tls.Config{RootCAs: rootCAs}
	}), err
}
