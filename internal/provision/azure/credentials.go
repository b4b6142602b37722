package azure

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"golang.org/x/oauth2"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

const (
	defaultEndpoint      = "https://management.azure.com"
	endpointVariable     = "AZURE_RESOURCE_MANAGER_ENDPOINT"
	subscriptionVariable = "AZURE_SUBSCRIPTION_ID"
	// tokenVariable holds an access token that was exported from a machine with the Azure CLI.
	tokenVariable = "HOPCOPY_AZURE_MANAGEMENT_TOKEN"
	// tokenSubscriptionVariable accompanies tokenVariable. With subscriptionVariable, a store would look up its region
	// through the default credential chain, which has no credential on such a machine.
	tokenSubscriptionVariable = "HOPCOPY_AZURE_SUBSCRIPTION_ID"
	tokenTimeout              = 30 * time.Second
)

type driver struct {
	api                                 cloud.API
	tokens                              oauth2.TokenSource
	endpoint, subscriptionID, clusterID string
}

// tokenSource lets oauth2 cache tokens, for each of which the SDK may run the Azure CLI.
type tokenSource struct {
	credential azcore.TokenCredential
	scope      string
}

func (s tokenSource) Token() (*oauth2.Token, error) {
	ctx, cancel := context.WithTimeout(context.Background(), tokenTimeout)
	defer cancel()
	token, err := s.credential.GetToken(ctx, policy.TokenRequestOptions{Scopes: []string{s.scope}})
	return &oauth2.Token{AccessToken: token.Token, Expiry: token.ExpiresOn}, err
}

// An exportedTokenSource reads tokenVariable for each request, because a renewal replaces its value.
type exportedTokenSource struct{}

func (exportedTokenSource) Token() (*oauth2.Token, error) {
	return &oauth2.Token{AccessToken: os.Getenv(tokenVariable)}, nil
}

// NewDriver uses the SDK's default credential chain, and AZURE_SUBSCRIPTION_ID or else the only subscription.
func NewDriver(ctx context.Context, clusterID string) (cloud.Driver, error) {
	d := &driver{
		endpoint: cmp.Or(os.Getenv(endpointVariable), defaultEndpoint), clusterID: clusterID,
		subscriptionID: cmp.Or(os.Getenv(tokenSubscriptionVariable), os.Getenv(subscriptionVariable)),
	}
	if os.Getenv(tokenVariable) != "" {
		d.tokens = exportedTokenSource{}
	} else {
		options := &azidentity.DefaultAzureCredentialOptions{DisableInstanceDiscovery: d.endpoint != defaultEndpoint}
		credential, err := azidentity.NewDefaultAzureCredential(options)
		if err != nil {
			return nil, err
		}
		d.tokens = oauth2.ReuseTokenSource(nil, tokenSource{credential, d.endpoint + "/.default"})
	}
	d.api = cloud.API{Authorize: cloud.AuthorizeWithTokens(d.tokens), ParseError: parseError}
	if d.subscriptionID != "" {
		return d, nil
	}
	var subscriptions struct {
		Value []struct{ SubscriptionID string }
	}
	if err := d.callResource(ctx, http.MethodGet, "/subscriptions", "2022-12-01", nil, &subscriptions); err != nil {
		return nil, err
	}
	if count := len(subscriptions.Value); count != 1 {
		return nil, fmt.Errorf("the credentials have %d subscriptions, expected 1; set %s", count, subscriptionVariable)
	}
	d.subscriptionID = subscriptions.Value[0].SubscriptionID
	return d, nil
}

// ExportCredentials returns a service principal's secret, or else an access token, which lasts about an hour.
func (d *driver) ExportCredentials(context.Context) (cloud.Credentials, error) {
	variables := map[string]string{endpointVariable: d.endpoint}
	for _, suffix := range []string{"CONNECTION_STRING", "ACCOUNT", "KEY", "SAS_TOKEN", "REGION"} {
		variables["AZURE_STORAGE_"+suffix] = os.Getenv("AZURE_STORAGE_" + suffix)
	}
	if os.Getenv("AZURE_CLIENT_SECRET") != "" {
		for _, name := range []string{"AZURE_TENANT_ID", "AZURE_CLIENT_ID", "AZURE_CLIENT_SECRET", "AZURE_AUTHORITY_HOST"} {
			variables[name] = os.Getenv(name)
		}
		variables[subscriptionVariable] = d.subscriptionID
		return cloud.Credentials{Variables: variables}, nil
	}
	token, err := d.tokens.Token()
	if err != nil {
		return cloud.Credentials{}, err
	}
	variables[tokenVariable] = token.AccessToken
	variables[tokenSubscriptionVariable] = d.subscriptionID
	return cloud.Credentials{Variables: variables, Expiry: token.Expiry, Account: d.subscriptionID}, nil
}
