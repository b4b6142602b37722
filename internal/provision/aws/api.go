// Package aws rents EC2 instances. It signs its own requests, because the EC2 SDK would add 39 MB to the binary.
package aws

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

const (
	// globalRegion signs IAM requests.
	globalRegion = "us-east-1"
	// defaultSessionDuration is the longest that every role allows. The SDK's default is 15 minutes.
	defaultSessionDuration = time.Hour
)

// A service's endpoint is replaced by the variable AWS_ENDPOINT_URL_variableSuffix, as in the SDKs.
// A query API has a queryVersion. A JSON API has a jsonVersion and the targetPrefix of its actions.
type service struct{ name, variableSuffix, queryVersion, jsonVersion, targetPrefix string }

var (
	ec2Service    = service{name: "ec2", variableSuffix: "EC2", queryVersion: "2016-11-15"}
	iamService    = service{name: "iam", variableSuffix: "IAM", queryVersion: "2010-05-08"}
	statesService = service{name: "states", variableSuffix: "SFN", jsonVersion: "1.0", targetPrefix: "AWSStepFunctions"}
	quotaService  = service{
		name: "servicequotas", variableSuffix: "SERVICE_QUOTAS", jsonVersion: "1.1", targetPrefix: "ServiceQuotasV20190624",
	}
)

var refusalKinds = map[string]provision.RefusalKind{
	"VcpuLimitExceeded":                 provision.RefusalQuota,
	"InstanceLimitExceeded":             provision.RefusalQuota,
	"VolumeLimitExceeded":               provision.RefusalQuota,
	"InsufficientInstanceCapacity":      provision.RefusalCapacity,
	"InsufficientFreeAddressesInSubnet": provision.RefusalCapacity,
	"Unsupported":                       provision.RefusalCapacity, // The zone lacks the instance type.
}

type driver struct {
	config    aws.Config
	clusterID string
	// networks maps each prepared region to its regionNetwork.
	networks sync.Map
}

// NewDriver uses the SDK's default configuration.
func NewDriver(ctx context.Context, clusterID string) (cloud.Driver, error) {
	loaded, err := config.LoadDefaultConfig(ctx, config.WithAssumeRoleCredentialOptions(
		func(options *stscreds.AssumeRoleOptions) {
			options.Duration = cmp.Or(options.Duration, defaultSessionDuration)
		}))
	var key aws.Credentials
	if err == nil {
		key, err = loaded.Credentials.Retrieve(ctx)
	}
	if key.Source == config.CredentialsSourceName && key.SessionToken != "" && os.Getenv("AWS_ACCESS_KEY_ID") != "" {
		loaded.Credentials = aws.CredentialsProviderFunc(readSessionKey)
	}
	loaded.Region = cmp.Or(loaded.Region, globalRegion)
	return &driver{config: loaded, clusterID: clusterID}, err
}

// readSessionKey reads the environment for each request, because a renewal replaces its key.
func readSessionKey(context.Context) (aws.Credentials, error) {
	values := cloud.ReadVariables("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
	return aws.Credentials{AccessKeyID: values[0], SecretAccessKey: values[1], SessionToken: values[2]}, nil
}

func (d *driver) ExportCredentials(ctx context.Context) (cloud.Credentials, error) {
	key, err := d.config.Credentials.Retrieve(ctx)
	exported := cloud.Credentials{Variables: map[string]string{
		"AWS_ACCESS_KEY_ID": key.AccessKeyID, "AWS_SECRET_ACCESS_KEY": key.SecretAccessKey,
		"AWS_SESSION_TOKEN": key.SessionToken, "AWS_REGION": d.config.Region,
		"AWS_ENDPOINT_URL": aws.ToString(d.config.BaseEndpoint), "AWS_ENDPOINT_URL_S3": os.Getenv("AWS_ENDPOINT_URL_S3"),
	}}
	for _, target := range []service{ec2Service, iamService, statesService, quotaService} {
		exported.Variables[target.formatVariable()] = os.Getenv(target.formatVariable())
	}
	if key.CanExpire {
		exported.Expiry = key.Expires
		exported.Account = key.AccountID
	}
	return exported, err
}

func (s service) formatVariable() string { return "AWS_ENDPOINT_URL_" + s.variableSuffix }

func (s service) resolveEndpoint(region string) string {
	host := s.name + "." + region
	if s == iamService {
		host = s.name
	}
	return cmp.Or(os.Getenv(s.formatVariable()), "https://"+host+".amazonaws.com")
}

func (d *driver) formatResourceName() string { return "hopcopy-" + d.clusterID }

func (d *driver) buildAPI(target service, region string) cloud.API {
	return cloud.API{ParseError: parseError, Authorize: func(request *http.Request, body []byte) error {
		key, err := d.config.Credentials.Retrieve(request.Context())
		if err != nil {
			return err
		}
		digest := fmt.Sprintf("%x", sha256.Sum256(body))
		return signer.NewSigner().SignHTTP(request.Context(), key, request, digest, target.name, region, time.Now())
	}}
}

// parseError keeps the whole body of a JSON service as the message.
func parseError(body []byte, apiErr *cloud.APIError) {
	type detail struct{ Code, Message string }
	var response struct {
		EC2 detail `xml:"Errors>Error"`
		IAM detail `xml:"Error"`
	}
	var document struct {
		Type string `json:"__type"`
	}
	if json.Unmarshal(body, &document) == nil {
		apiErr.Code = document.Type[strings.LastIndex(document.Type, "#")+1:]
		apiErr.IsThrottled = apiErr.IsThrottled || apiErr.Code == "ThrottlingException"
	} else if xml.Unmarshal(body, &response) == nil {
		parsed := cmp.Or(response.EC2, response.IAM)
		apiErr.Code = parsed.Code
		apiErr.Message = parsed.Message
		apiErr.Refusal = refusalKinds[parsed.Code]
		apiErr.IsThrottled = parsed.Code == "RequestLimitExceeded" || parsed.Code == "Throttling"
	}
}

// parameters are those of a query API request.
type parameters map[string]string

// callQuery decodes the XML response into output, which may be nil.
func (d *driver) callQuery(
	ctx context.Context, target service, region, action string, input parameters, output any,
) error {
	form := url.Values{"Action": {action}, "Version": {target.queryVersion}}
	for name, value := range input {
		form.Set(name, value)
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	endpoint := target.resolveEndpoint(region) + "/"
	content, err := d.buildAPI(target, region).SendRequest(ctx, http.MethodPost, endpoint, header, []byte(form.Encode()))
	if err == nil && output != nil {
		err = xml.Unmarshal(content, output)
	}
	if err != nil {
		return fmt.Errorf("%s:%s in %s: %w", target.name, action, region, err)
	}
	return nil
}

// callJSON decodes the response into output, which may be nil.
func (d *driver) callJSON(
	ctx context.Context, target service, region, action string, input cloud.Object, output any,
) error {
	header := http.Header{
		"Content-Type": {"application/x-amz-json-" + target.jsonVersion},
		"X-Amz-Target": {target.targetPrefix + "." + action},
	}
	endpoint := target.resolveEndpoint(region) + "/"
	body := []byte(formatJSON(input))
	content, err := d.buildAPI(target, region).SendRequest(ctx, http.MethodPost, endpoint, header, body)
	if err == nil && output != nil {
		err = json.Unmarshal(content, output)
	}
	if err != nil {
		return fmt.Errorf("%s:%s in %s: %w", target.name, action, region, err)
	}
	return nil
}

func ignoreCode(err error, code string) error {
	if cloud.HasCode(err, code) {
		return nil
	}
	return err
}

func formatJSON(document cloud.Object) string {
	encoded, _ := json.Marshal(document) // The documents hold only strings, integers and Booleans.
	return string(encoded)
}
