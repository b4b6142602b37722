package s3

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	// defaultRegion is asked for the bucket's region if none is configured.
	defaultRegion = "us-east-1"
	// amazonEndpoint stands for all regional endpoints.
	amazonEndpoint = "https://s3.amazonaws.com"
)

// Provider uses the SDK's default configuration for whatever a remote does not set, except the endpoint.
var Provider = bucket.Provider{
	RegionPrefix:       "aws:",
	TypicalRegion:      "us-east-1",
	DescribeLeastGrant: describeLeastGrant,
	DefaultEndpoint:    amazonEndpoint,
	Conventions: bucket.Conventions{
		HasNumericModTime: true, HasHeaderMetadata: true, HasContentTags: true,
		MaxObjectBytes: store.MaxS3PartCount * store.MaxPartBytes,
	},
	Classes: map[string]store.StorageClass{
		"STANDARD": store.ClassStandard, "INTELLIGENT_TIERING": store.ClassStandard,
		"REDUCED_REDUNDANCY": store.ClassStandard, "STANDARD_IA": store.ClassInfrequent,
		"ONEZONE_IA": store.ClassInfrequent, "GLACIER_IR": store.ClassCold,
	},
	Permissions: map[bucket.Operation]string{
		bucket.OperationList: "s3:ListBucket",
		bucket.OperationRead: "s3:GetObject, and kms:Decrypt for a KMS key",
		bucket.OperationWrite: "s3:PutObject, kms:GenerateDataKey for a KMS key, s3:PutObjectTagging for tags, " +
			"s3:PutObjectAcl for an acl, and the sse_kms_key_id that the bucket's policy may require",
		bucket.OperationListParts:      "s3:ListMultipartUploadParts",
		bucket.OperationAbort:          "s3:AbortMultipartUpload",
		bucket.OperationDeleteMetadata: "s3:DeleteObject",
		bucket.OperationDelete:         "s3:DeleteObject",
		bucket.OperationRestore:        "s3:RestoreObject",
	},
	Configure: configureCredential, ExportCredential: exportCredential, IssueCredential: issueCredential,
	ValidateSettings: validateSettings, ListPolicyRequirements: listPolicyRequirements, NewClient: newClient,
}

func loadOptions(ctx context.Context) (s3.Options, error) {
	settings, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return s3.Options{}, fmt.Errorf("%w: load the AWS configuration: %w", store.ErrUnavailable, err)
	}
	return s3.NewFromConfig(settings).Options(), nil
}

func configureCredential(ctx context.Context, bucketName string, configured *store.Credential,
) (credential store.Credential, err error) {
	credential = bucket.Dereference(configured)
	if configured == nil {
		options, err := loadOptions(ctx)
		if err != nil {
			return credential, err
		}
		credential.Endpoint = aws.ToString(options.BaseEndpoint)
		credential.Region = options.Region
	}
	credential.Endpoint = strings.TrimSuffix(cmp.Or(credential.Endpoint, amazonEndpoint), "/")
	if credential.Transport, err = readTransport(ctx, credential); err != nil {
		return credential, err
	}
	return credential, validateBucketName(bucketName)
}

func exportCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if credential.AccessKeyID != "" {
		return credential, nil
	}
	settings, err := config.LoadDefaultConfig(ctx, config.WithSharedConfigProfile(credential.Profile))
	if err != nil {
		return credential, err
	}
	credential.Region = cmp.Or(credential.Region, settings.Region)
	return retrieveKeys(ctx, credential, settings.Credentials)
}

// markTokenOutage recognizes the transient errors of STS. An unreachable metadata service only means that the machine
// has no credentials.
func markTokenOutage(err error) error {
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		operation, isOperation := cause.(*smithy.OperationError) //nolint:errorlint // Operations are nested.
		if !isOperation || operation.ServiceID != sts.ServiceID {
			continue
		}
		if errors.Is(classifyError(operation), bucket.ErrThrottled) {
			return bucket.MarkTokenOutage(http.StatusTooManyRequests, err)
		}
		if responseErr, wasSent := errors.AsType[*smithyhttp.ResponseError](operation); wasSent {
			return bucket.MarkTokenOutage(responseErr.HTTPStatusCode(), err)
		}
	}
	return err
}

func retrieveKeys(ctx context.Context, credential store.Credential, provider aws.CredentialsProvider,
) (store.Credential, error) {
	keys, err := provider.Retrieve(ctx)
	credential.AccessKeyID = keys.AccessKeyID
	credential.SecretAccessKey = keys.SecretAccessKey
	credential.SessionToken = keys.SessionToken
	if keys.CanExpire {
		credential.Expiry = keys.Expires
	}
	return credential, markTokenOutage(err)
}

// issueCredential assumes the role, if there is one. A compatible server is its own token service.
func issueCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if credential.RoleARN == "" {
		return credential, nil
	}
	httpClient, err := newTokenClient(credential.Transport)
	if err != nil {
		return credential, err
	}
	options := sts.Options{
		Region: cmp.Or(credential.Region, defaultRegion), Retryer: aws.NopRetryer{}, HTTPClient: httpClient,
		Credentials: credentials.NewStaticCredentialsProvider(
			credential.AccessKeyID, credential.SecretAccessKey, credential.SessionToken),
	}
	if credential.Endpoint != amazonEndpoint {
		options.BaseEndpoint = &credential.Endpoint
	}
	role := stscreds.NewAssumeRoleProvider(sts.New(options), credential.RoleARN, func(role *stscreds.AssumeRoleOptions) {
		role.RoleSessionName = "hopcopy"
		role.Duration = time.Hour
		role.ExternalID = bucket.OmitEmpty(credential.ExternalID)
	})
	return retrieveKeys(ctx, bucket.RemoveSecrets(credential), role)
}

func getRequestKeys(ctx context.Context) (aws.Credentials, error) {
	current := bucket.GetCredential(ctx)
	return aws.Credentials{
		AccessKeyID: current.AccessKeyID, SecretAccessKey: current.SecretAccessKey, SessionToken: current.SessionToken,
	}, nil
}

func newClient(ctx context.Context, bucketName string, initial store.Credential, requester *bucket.Requester,
) (bucket.Client, error) {
	options, err := loadOptions(ctx)
	if err != nil {
		return nil, err
	}
	requester.ClassifyError = classifyError
	options.Credentials = aws.CredentialsProviderFunc(getRequestKeys)
	if initial.AccessKeyID == "" {
		options.Credentials = aws.AnonymousCredentials{}
	}
	options.BaseEndpoint = nil
	if initial.Endpoint != amazonEndpoint {
		options.BaseEndpoint = &initial.Endpoint
	}
	if requester.GetSettings(bucket.Target{}).RequesterPays {
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue("X-Amz-Request-Payer", "requester"))
	}
	options.Region = cmp.Or(parseAccessPointRegion(bucketName), initial.Region, defaultRegion)
	options.HTTPClient = requester.HTTPClient
	options.Retryer = aws.NopRetryer{}
	applyTransport(&options, initial.Transport)
	options.UsePathStyle = options.UsePathStyle && parseAccessPointRegion(bucketName) == ""
	options.ContinueHeaderThresholdBytes = -1
	options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	c := &client{
		bucketName: &bucketName, requester: requester, isAmazon: options.BaseEndpoint == nil, transport: initial.Transport,
	}
	c.ignoresCRC.Store(initial.Transport.OmitsRequestChecksums)
	c.applyOptions(options)
	return c, nil
}
