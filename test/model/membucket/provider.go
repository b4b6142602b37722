package membucket

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

type sessionKey struct{}

type session struct {
	service *Service
	caller  any
}

// WithService returns a context under which bucket URLs open the buckets of service, on behalf of caller.
func WithService(ctx context.Context, service *Service, caller any) context.Context {
	return context.WithValue(ctx, sessionKey{}, session{service, caller})
}

// ReplaceProviders makes all bucket URLs of this process name in-memory buckets. No SDK is called afterwards.
func ReplaceProviders() {
	for _, scheme := range []string{storeurl.SchemeS3, storeurl.SchemeGCS, storeurl.SchemeAzure} {
		provider, _, _ := backend.FindProvider(scheme + "://")
		provider.Configure = func(context.Context, string, *store.Credential) (store.Credential, error) {
			return store.Credential{Endpoint: provider.DefaultEndpoint}, nil
		}
		provider.ExportCredential, provider.IssueCredential = keepCredential, keepCredential
		provider.NewClient = newClient
		backend.ReplaceProvider(scheme, provider)
	}
}

func keepCredential(_ context.Context, credential store.Credential) (store.Credential, error) {
	return credential, nil
}

func newClient(ctx context.Context, name string, _ store.Credential, requester *bucket.Requester,
) (bucket.Client, error) {
	current, hasService := ctx.Value(sessionKey{}).(session)
	if !hasService {
		return nil, errors.New("the context does not come from membucket.WithService")
	}
	opened := current.service.GetBucket(name)
	if opened == nil {
		return nil, fmt.Errorf("%w: bucket %q does not exist", store.ErrUnavailable, name)
	}
	requester.ClassifyError = classifyError
	return &client{bucket: opened, caller: current.caller, requester: requester}, nil
}

func (c *client) LocateBucket(ctx context.Context) (string, error) {
	return sendRequest(ctx, c, OperationStat, bucket.DescribeRead("", 0), func(*Request) (string, error) {
		_, name, _ := strings.Cut(c.bucket.Region, ":")
		return name, nil
	})
}
