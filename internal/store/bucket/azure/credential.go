package azure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

func findField(connectionString, name string) string {
	for field := range strings.SplitSeq(connectionString, ";") {
		if value, isFound := strings.CutPrefix(field, name+"="); isFound {
			return value
		}
	}
	return ""
}

func parseConnectionString(connectionString string) (store.Credential, error) {
	api, err := azblob.NewClientFromConnectionString(connectionString, nil)
	if err != nil {
		return store.Credential{}, fmt.Errorf("AZURE_STORAGE_CONNECTION_STRING: %w", err)
	}
	endpoint, sasToken, _ := strings.Cut(api.URL(), "?")
	return store.Credential{
		Endpoint: endpoint, Account: cmp.Or(findField(connectionString, "AccountName"), parseAccountName(endpoint)),
		Key: findField(connectionString, "AccountKey"), SASToken: sasToken, Region: os.Getenv("AZURE_STORAGE_REGION"),
	}, nil
}

// parseAccountName reads the last component: the host ACCOUNT.blob.*, or an emulator's path /ACCOUNT.
func parseAccountName(endpoint string) string {
	name, _, _ := strings.Cut(path.Base(endpoint), ".")
	return name
}

// readEnvironment returns the variables' credential if they describe the account, whose name may be empty.
func readEnvironment(name string) (store.Credential, error) {
	if connectionString := os.Getenv("AZURE_STORAGE_CONNECTION_STRING"); connectionString != "" {
		if parsed, err := parseConnectionString(connectionString); err != nil || name == "" || name == parsed.Account {
			return parsed, err
		}
	}
	defaultName := os.Getenv("AZURE_STORAGE_ACCOUNT")
	if name != "" && name != defaultName {
		return store.Credential{}, nil
	}
	return store.Credential{
		Account: defaultName, Region: os.Getenv("AZURE_STORAGE_REGION"),
		Key: os.Getenv("AZURE_STORAGE_KEY"), SASToken: os.Getenv("AZURE_STORAGE_SAS_TOKEN"),
	}, nil
}

func configureCredential(_ context.Context, bucketName string, configured *store.Credential,
) (credential store.Credential, err error) {
	_, name, _ := strings.Cut(bucketName, "@")
	if configured != nil {
		credential = *configured
	} else if credential, err = readEnvironment(name); err != nil {
		return credential, err
	}
	credential.Account = cmp.Or(credential.Account, parseAccountName(credential.Endpoint), name)
	if credential.Account == "" {
		return credential, errors.New("expected az://CONTAINER@ACCOUNT, a remote with an account, " +
			"or AZURE_STORAGE_ACCOUNT or AZURE_STORAGE_CONNECTION_STRING in the environment")
	}
	if name != "" && name != credential.Account {
		return credential, fmt.Errorf("the URL names account %q, but its remote %q", name, credential.Account)
	}
	defaultEndpoint := fmt.Sprintf("https://%s.blob.core.windows.net", url.QueryEscape(credential.Account))
	credential.Endpoint = strings.TrimSuffix(cmp.Or(credential.Endpoint, defaultEndpoint), "/")
	credential.SASToken = strings.TrimPrefix(credential.SASToken, "?")
	if credential.SASToken != "" {
		credential.Key = ""
		query, _ := url.ParseQuery(credential.SASToken)
		credential.Expiry, _ = time.Parse(time.RFC3339, query.Get("se")) // A stored access policy hides the expiry.
	}
	return credential, nil
}

func exportCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if cmp.Or(credential.SASToken, credential.Key, credential.ClientSecret) != "" {
		return credential, nil
	}
	chain, err := azidentity.NewDefaultAzureCredential(&azidentity.DefaultAzureCredentialOptions{
		TenantID: credential.TenantID,
	})
	if err != nil {
		return credential, err
	}
	return fetchToken(ctx, credential, chain)
}

func issueCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if credential.ClientSecret == "" {
		return credential, nil
	}
	return exchangeClientSecret(ctx, credential, policy.ClientOptions{})
}

func exchangeClientSecret(ctx context.Context, credential store.Credential, options policy.ClientOptions,
) (store.Credential, error) {
	principal, err := azidentity.NewClientSecretCredential(credential.TenantID, credential.ClientID,
		credential.ClientSecret, &azidentity.ClientSecretCredentialOptions{ClientOptions: options})
	if err != nil {
		return credential, err
	}
	credential, err = fetchToken(ctx, credential, principal)
	// Without a response, the default chain may lack a login, but a client secret has only met a network error.
	if failure, isFailure := errors.AsType[*azidentity.AuthenticationFailedError](err); isFailure &&
		failure.RawResponse == nil {
		err = bucket.MarkTokenOutage(0, err)
	}
	return credential, err
}

func fetchToken(
	ctx context.Context, credential store.Credential, tokens azcore.TokenCredential,
) (store.Credential, error) {
	token, err := tokens.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{"https://storage.azure.com/.default"}})
	credential = bucket.RemoveSecrets(credential)
	credential.AccessToken = token.Token
	credential.Expiry = token.ExpiresOn
	if failure, isFailure := errors.AsType[*azidentity.AuthenticationFailedError](err); isFailure &&
		failure.RawResponse != nil && failure.RawResponse.StatusCode >= http.StatusBadRequest {
		err = bucket.MarkTokenOutage(failure.RawResponse.StatusCode, err)
	}
	return credential, err
}

// authorizingPolicy applies the credential of each request.
type authorizingPolicy struct {
	// sharedKey is nil unless the SDK signs with it.
	sharedKey *container.SharedKeyCredential
}

func (p authorizingPolicy) Do(request *policy.Request) (*http.Response, error) {
	raw := request.Raw()
	switch credential := bucket.GetCredential(raw.Context()); {
	case p.sharedKey != nil:
		if err := p.sharedKey.SetAccountKey(credential.Key); err != nil {
			return nil, err
		}
	case credential.SASToken != "":
		raw.URL.RawQuery = strings.TrimPrefix(raw.URL.RawQuery+"&"+credential.SASToken, "&")
	case credential.AccessToken != "":
		raw.Header.Set("Authorization", "Bearer "+credential.AccessToken)
	}
	return request.Next()
}

func connectContainer(credential store.Credential, containerName string, options *container.ClientOptions,
) (*container.Client, error) {
	containerURL := credential.Endpoint + "/" + containerName
	if credential.Key == "" {
		options.PerCallPolicies = append(options.PerCallPolicies, authorizingPolicy{})
		return container.NewClientWithNoCredential(containerURL, options)
	}
	sharedKey, err := container.NewSharedKeyCredential(credential.Account, credential.Key)
	if err != nil {
		return nil, fmt.Errorf("the key of account %q: %w", credential.Account, err)
	}
	options.PerCallPolicies = append(options.PerCallPolicies, authorizingPolicy{sharedKey})
	return container.NewClientWithSharedKeyCredential(containerURL, sharedKey, options)
}
