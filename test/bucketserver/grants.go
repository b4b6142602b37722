package bucketserver

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	"github.com/stretchr/testify/require"
)

// MinIO may replace the scheme "s3" in Start, for a server that enforces policies.
const MinIO = "minio"

func (s *Server) isReady() bool {
	if !s.isMinIO {
		return true
	}
	response, err := http.Get("http://" + s.Address + "/minio/health/cluster")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// FormatRemoteSection returns a remote with full access. Further lines override its keys.
func (s *Server) FormatRemoteSection(name string, lines ...string) string {
	endpoint := "endpoint = http://" + s.Address
	defaults := map[string][]string{
		"s3": {endpoint, "access_key_id = " + accountName, "secret_access_key = " + SecretKey, "region = " + s.Region},
		"gs": {endpoint},
		"az": {endpoint + "/" + accountName, "key = " + SecretKey, "region = " + s.Region},
	}[s.Scheme]
	overrides := strings.Join(lines, "\n")
	defaults = slices.DeleteFunc(defaults, func(line string) bool {
		key, _, _ := strings.Cut(line, "=")
		return strings.Contains("\n"+overrides, "\n"+key+"=")
	})
	return fmt.Sprintf("[%s]\ntype = %s\n%s\n%s\n", name, s.Scheme, strings.Join(defaults, "\n"), overrides)
}

// IssueKeys returns temporary MinIO credentials that an IAM policy restricts.
func (s *Server) IssueKeys(t *testing.T, policy string) *types.Credentials {
	service := sts.New(sts.Options{
		BaseEndpoint: new("http://" + s.Address), Region: s.Region,
		Credentials: credentials.NewStaticCredentialsProvider(accountName, SecretKey, ""),
	})
	output, err := service.AssumeRole(t.Context(), &sts.AssumeRoleInput{
		RoleArn: new("arn:aws:iam::000000000000:role/test"), RoleSessionName: new("test"), Policy: &policy,
	})
	require.NoError(t, err)
	return output.Credentials
}

// IssueSASURL returns the URL of an Azure container with a signature for that container only.
func (s *Server) IssueSASURL(t *testing.T, containerName, permissions string) string {
	credential, err := azblob.NewSharedKeyCredential(accountName, SecretKey)
	require.NoError(t, err)
	token, err := sas.BlobSignatureValues{
		ExpiryTime: time.Now().Add(24 * time.Hour), Permissions: permissions, ContainerName: containerName,
	}.SignWithSharedKey(credential)
	require.NoError(t, err)
	return fmt.Sprintf("http://%s/%s/%s?%s", s.Address, accountName, containerName, token.Encode())
}
