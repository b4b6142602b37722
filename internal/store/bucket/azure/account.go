package azure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/arm"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/runtime"
	"github.com/Azure/azure-sdk-for-go/sdk/azidentity"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

// Provider takes CONTAINER or CONTAINER@ACCOUNT as the bucket name. The environment names the default account, and may
// hold its connection string, key or SAS token. Otherwise the SDK's default credential chain applies.
var Provider = bucket.Provider{
	RegionPrefix:          "azure:",
	TypicalRegion:         "eastus",
	HasAccountScopedNames: true,
	DescribeLeastGrant:    describeLeastGrant,
	Conventions: bucket.Conventions{
		HasHeaderMetadata: true, HasBareMarkers: true, RejectsEmptyParts: true, InfersClass: true,
		MaxObjectBytes: store.MaxAzurePartCount * store.MaxAzurePartBytes, SetsAttributesAtCompletion: true,
		HoldsPartsInObject: true,
	},
	MaxPageBytes: bucketusage.MaxAzurePageBytes,
	Classes: map[string]store.StorageClass{
		"Hot": store.ClassStandard, "Cool": store.ClassInfrequent, "Cold": store.ClassCold,
	},
	Permissions: map[bucket.Operation]string{
		bucket.OperationList:           `the SAS permission "l" or the role Storage Blob Data Reader`,
		bucket.OperationRead:           `the SAS permission "r" or the role Storage Blob Data Reader`,
		bucket.OperationWrite:          `the SAS permission "w", and "t" for tags, or the role Storage Blob Data Contributor`,
		bucket.OperationDeleteMetadata: deletePermission,
		bucket.OperationDelete:         deletePermission,
		bucket.OperationRestore: `the SAS permissions "rwdl" or the role Storage Blob Data Contributor; ` +
			`with blob versioning, "rwdxl" or Storage Blob Data Owner`,
	},
	Configure: configureCredential, ExportCredential: exportCredential, IssueCredential: issueCredential,
	ValidateSettings: validateSettings, NewClient: newClient,
}

const deletePermission = `the SAS permission "d" or the role Storage Blob Data Contributor`

func validateSettings(settings store.Settings) error {
	if settings.RequesterPays || settings.BillingProject != "" {
		return errors.New("requester pays is set, but Azure has no such mode")
	}
	return cmp.Or(bucket.ValidateChoice("acl", settings.ACL),
		bucket.ValidateChoice("server_side_encryption", settings.ServerSideEncryption))
}

func newClient(_ context.Context, bucketName string, initial store.Credential, requester *bucket.Requester,
) (bucket.Client, error) {
	requester.ClassifyError = classifyError
	options := &container.ClientOptions{}
	options.Transport = requester.HTTPClient
	options.Retry.MaxRetries = -1
	options.PerCallPolicies = []policy.Policy{listPolicy{}}
	containerName, _, _ := strings.Cut(bucketName, "@")
	api, err := connectContainer(initial, containerName, options)
	return &client{
		api: api, containerName: containerName, statedRegion: initial.Region, requester: requester,
		subscriptionID: os.Getenv("AZURE_SUBSCRIPTION_ID"),
		isAzure:        strings.Contains(initial.Endpoint, ".blob."),
		scope: blob.CPKScopeInfo{
			EncryptionScope: bucket.OmitEmpty(requester.GetSettings(bucket.Target{}).EncryptionKey),
		},
	}, err
}

// readAccount keeps its result in c.account.
func (c *client) readAccount(ctx context.Context) (container.GetAccountInfoResponse, error) {
	account, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(c.containerName, 0),
		func(ctx context.Context) (container.GetAccountInfoResponse, error) {
			return c.api.GetAccountInfo(ctx, nil)
		})
	if err == nil {
		c.account.Store(&account)
	}
	return account, err
}

// HasHierarchicalNamespace implements bucket.NamespaceReporter.
func (c *client) HasHierarchicalNamespace(ctx context.Context) (bool, error) {
	account, err := c.readAccount(ctx)
	return bucket.Dereference(account.IsHierarchicalNamespaceEnabled), err
}

// geoReplicationPrice is the list price in Europe and North America.
const geoReplicationPrice units.USDPerGB = 0.02

// ReadReplicationPrice implements bucket.ReplicationReporter. The geo-redundant SKUs end in GRS or GZRS.
func (c *client) ReadReplicationPrice(ctx context.Context) units.USDPerGB {
	if c.account.Load() == nil {
		if _, err := c.readAccount(ctx); err != nil {
			return geoReplicationPrice
		}
	}
	sku := string(bucket.Dereference(c.account.Load().SKUName))
	if strings.HasSuffix(sku, "GRS") || strings.HasSuffix(sku, "GZRS") {
		return geoReplicationPrice
	}
	return 0
}

// LocateBucket asks Resource Manager, because the Blob service does not report an account's region.
func (c *client) LocateBucket(ctx context.Context) (string, error) {
	err := c.requester.RunRequest(ctx, bucket.DescribeRead(c.containerName, 0), func(ctx context.Context) error {
		_, err := c.api.GetProperties(ctx, nil)
		if errors.Is(classifyError(err), bucket.ErrDenied) {
			return nil // A container SAS may not read the container's properties.
		}
		return err
	})
	endpoint, parseErr := url.Parse(c.api.URL())
	if err = cmp.Or(err, parseErr); err != nil {
		return "", err
	}
	accountName, _, _ := strings.Cut(endpoint.Hostname(), ".blob.")
	switch {
	case c.statedRegion != "":
		return c.statedRegion, nil
	case !c.isAzure:
		return "", nil
	case c.subscriptionID == "":
		return "",
			fmt.Errorf("%w: set AZURE_SUBSCRIPTION_ID to look up account %q, or AZURE_STORAGE_REGION to state its region",
				bucket.ErrUnknownRegion, accountName)
	}
	credential, err := azidentity.NewDefaultAzureCredential(nil)
	if err != nil {
		return "", err
	}
	manager, err := arm.NewClient("hopcopy", "v1.0.0", credential, &arm.ClientOptions{DisableRPRegistration: true})
	if err != nil {
		return "", err
	}
	accountName, _, _ = strings.Cut(accountName, ".")
	return findAccountRegion(ctx, manager.Pipeline(),
		manager.Endpoint()+"/subscriptions/"+url.PathEscape(c.subscriptionID), accountName)
}

type accountPage struct {
	Value    []struct{ Name, Location string }
	NextLink string
}

func findAccountRegion(
	ctx context.Context, pipeline runtime.Pipeline, subscriptionURL, accountName string,
) (string, error) {
	for pageURL := subscriptionURL +
		"/providers/Microsoft.Storage/storageAccounts?api-version=2023-05-01"; pageURL != ""; {
		page, err := fetchAccountPage(ctx, pipeline, pageURL)
		if err != nil {
			return "", fmt.Errorf("%w: list storage accounts: %w", store.ErrUnavailable, err)
		}
		for _, account := range page.Value {
			if account.Name == accountName {
				return account.Location, nil
			}
		}
		pageURL = page.NextLink
	}
	return "", fmt.Errorf("%w: the subscription AZURE_SUBSCRIPTION_ID has no readable account %q",
		bucket.ErrUnknownRegion, accountName)
}

func fetchAccountPage(ctx context.Context, pipeline runtime.Pipeline, pageURL string) (page accountPage, err error) {
	request, err := runtime.NewRequest(ctx, http.MethodGet, pageURL)
	if err != nil {
		return page, err
	}
	response, err := pipeline.Do(request)
	if err != nil {
		return page, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return page, runtime.NewResponseError(response)
	}
	err = runtime.UnmarshalAsJSON(response, &page)
	return page, err
}

func describeLeastGrant(bucketName, _ string, settings store.Settings, isWritten, _ bool) string {
	switch {
	case !isWritten:
		return "a container SAS with the permissions rl, or the role Storage Blob Data Reader, for " + bucketName
	case len(settings.Tags) > 0:
		return "a container SAS with the permissions rwdlt, or the role Storage Blob Data Owner, for " + bucketName
	default:
		return "a container SAS with the permissions rwdl, or the role Storage Blob Data Contributor, for " + bucketName
	}
}
