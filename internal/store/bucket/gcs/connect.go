package gcs

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// Provider uses Application Default Credentials. Another server gets none unless its remote names a file.
var Provider = bucket.Provider{
	RegionPrefix: "gcp:", TypicalRegion: "us-central1", DefaultEndpoint: defaultEndpoint, Classes: storageClasses,
	DescribeLeastGrant: describeLeastGrant,
	Conventions:        bucket.Conventions{MaxObjectBytes: store.PortableObjectBytes, SetsAttributesAtCompletion: true},
	Permissions: map[bucket.Operation]string{
		bucket.OperationList:           "storage.objects.list",
		bucket.OperationRead:           "storage.objects.get",
		bucket.OperationWrite:          "storage.objects.create",
		bucket.OperationDeleteMetadata: "storage.objects.delete",
		bucket.OperationDelete:         "storage.objects.delete",
	},
	Configure: configureCredential, ExportCredential: exportCredential, IssueCredential: issueCredential,
	ValidateSettings: validateSettings, NewClient: newClient,
}

func validateSettings(settings store.Settings) error {
	switch {
	case len(settings.Tags) > 0:
		return errors.New("tags is set, but Cloud Storage objects have no tags")
	case settings.RequesterPays && settings.BillingProject == "":
		return errors.New("requester pays on Cloud Storage needs --requester-pays=PROJECT, or a remote's billing_project")
	}
	return cmp.Or(bucket.ValidateChoice("server_side_encryption", settings.ServerSideEncryption),
		bucket.ValidateChoice("object_acl", settings.ACL, "bucketOwnerFullControl", "bucketOwnerRead", "private",
			"projectPrivate", "authenticatedRead", "publicRead"))
}

func configureCredential(_ context.Context, _ string, configured *store.Credential) (store.Credential, error) {
	credential := *cmp.Or(configured, &store.Credential{Endpoint: os.Getenv("STORAGE_EMULATOR_HOST")})
	credential.Endpoint = strings.TrimSuffix(cmp.Or(credential.Endpoint, defaultEndpoint), "/")
	if !strings.Contains(credential.Endpoint, "://") {
		credential.Endpoint = "http://" + credential.Endpoint
	}
	return credential, nil
}

func exportCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if credential.ServiceAccountFile != "" {
		content, err := os.ReadFile(credential.ServiceAccountFile)
		credential.GoogleJSON = string(content)
		return credential, err
	}
	if credential.Endpoint != defaultEndpoint {
		return credential, nil
	}
	found, err := google.FindDefaultCredentials(ctx, storage.DevstorageReadWriteScope)
	if err != nil {
		return credential, err
	}
	if _, err := parseKey(ctx, found.JSON); err != nil {
		return fetchToken(credential, found.TokenSource) // The identity depends on this machine.
	}
	credential.GoogleJSON = string(found.JSON)
	return credential, nil
}

// parseKey accepts only the types of file that refer to no other file or program.
func parseKey(ctx context.Context, content []byte) (oauth2.TokenSource, error) {
	for _, keyType := range []google.CredentialsType{google.ServiceAccount, google.AuthorizedUser} {
		if key, err := google.CredentialsFromJSONWithType(ctx, content, keyType,
			storage.DevstorageReadWriteScope); err == nil {
			return key.TokenSource, nil
		}
	}
	return nil, errors.New("the file is not the JSON key of a service account or a user")
}

func issueCredential(ctx context.Context, credential store.Credential) (store.Credential, error) {
	if credential.GoogleJSON == "" {
		return credential, nil
	}
	tokens, err := parseKey(ctx, []byte(credential.GoogleJSON))
	if err != nil {
		return credential, err
	}
	return fetchToken(credential, tokens)
}

func fetchToken(credential store.Credential, tokens oauth2.TokenSource) (store.Credential, error) {
	token, err := tokens.Token()
	credential = bucket.RemoveSecrets(credential)
	credential.AccessToken = bucket.Dereference(token).AccessToken
	credential.Expiry = bucket.Dereference(token).Expiry
	return credential, markTokenOutage(err)
}

func markTokenOutage(err error) error {
	if refusal, hasResponse := errors.AsType[*oauth2.RetrieveError](err); hasResponse {
		return bucket.MarkTokenOutage(refusal.Response.StatusCode, err)
	}
	// The SDK keeps only the text of a service account's network error.
	if _, isUnsent := errors.AsType[*url.Error](err); isUnsent ||
		err != nil && strings.Contains(err.Error(), "cannot fetch token") {
		return bucket.MarkTokenOutage(0, err)
	}
	return err
}

// authorizingTransport adds the request's token, and the project that a requester-pays bucket bills.
type authorizingTransport struct {
	http.RoundTripper
	billingProject string
}

func (t authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if token := bucket.GetCredential(request.Context()).AccessToken; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if t.billingProject != "" {
		request.Header.Set("X-Goog-User-Project", t.billingProject)
	}
	return t.RoundTripper.RoundTrip(request)
}

func newClient(ctx context.Context, bucketName string, initial store.Credential, requester *bucket.Requester,
) (_ bucket.Client, err error) {
	requester.ClassifyError = classifyError
	c := &client{
		httpClient: new(*requester.HTTPClient), endpoint: initial.Endpoint, bucketName: bucketName, requester: requester,
	}
	settings := requester.GetSettings(bucket.Target{})
	c.httpClient.Transport = authorizingTransport{plainListingTransport{c.httpClient.Transport}, settings.BillingProject}
	if settings.EncryptionKey != "" {
		c.composeOptions = append(c.composeOptions, googleapi.QueryParameter("kmsKeyName", settings.EncryptionKey))
	}
	if settings.ACL != "" {
		c.composeOptions = append(c.composeOptions, googleapi.QueryParameter("destinationPredefinedAcl", settings.ACL))
	}
	c.api, err = storage.NewService(ctx, option.WithHTTPClient(c.httpClient),
		option.WithEndpoint(c.endpoint+"/storage/v1/"))
	return c, err
}

func describeLeastGrant(bucketName, _ string, _ store.Settings, isWritten, _ bool) string {
	if isWritten {
		return "the permissions storage.buckets.get, and storage.objects.list, get, create and delete on the bucket " +
			bucketName
	}
	return "the permissions storage.buckets.get, and storage.objects.list and get on the bucket " + bucketName
}
