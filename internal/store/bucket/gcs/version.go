package gcs

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// ChangeVersion rewrites the object onto itself. A rewrite keeps neither the ACL, nor a hold or a retention
// configuration, so it states the first, and leaves an object with one of the others alone.
func (c *client) ChangeVersion(ctx context.Context, object store.Object) (version store.Version, err error) {
	call := c.api.Objects.Get(c.bucketName, object.Key).Projection("full").
		IfGenerationMatch(parseGeneration(object.Version))
	current, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(object.Key, 0),
		func(ctx context.Context) (*storage.Object, error) { return call.Context(ctx).Do() })
	switch {
	case err != nil:
	case current.TemporaryHold || current.EventBasedHold || current.Retention != nil:
		return "", &store.ObjectError{Key: object.Key, Err: errors.New("the object has a hold or a retention configuration")}
	case len(current.Acl) == 0 && !c.hasUniformAccess: // An ACL has at least its owner.
		return "", &store.ObjectError{Key: object.Key, Err: errors.New("the credentials may not read the object's ACL")}
	default:
		version, err = c.rewriteObject(ctx, object, current)
	}
	if errors.Is(err, bucket.ErrDenied) {
		return "", &store.ObjectError{Key: object.Key, Err: err}
	}
	return version, err
}

func (c *client) rewriteObject(ctx context.Context, object store.Object, current *storage.Object,
) (store.Version, error) {
	paidCopy, err := c.requester.PayForCopy(ctx, object, c.GetDeletionPrice(object.Class))
	if err != nil {
		return "", err
	}
	properties := &storage.Object{
		CacheControl: current.CacheControl, ContentDisposition: current.ContentDisposition,
		ContentEncoding: current.ContentEncoding, ContentLanguage: current.ContentLanguage, ContentType: current.ContentType,
		Contexts: current.Contexts, CustomTime: current.CustomTime, Metadata: current.Metadata,
		StorageClass: current.StorageClass,
	}
	for _, entry := range current.Acl {
		properties.Acl = append(properties.Acl, &storage.ObjectAccessControl{Entity: entry.Entity, Role: entry.Role})
	}
	// The metageneration protects a concurrent change of these properties.
	call := c.api.Objects.Rewrite(c.bucketName, current.Name, c.bucketName, current.Name, properties).
		IfGenerationMatch(current.Generation).IfMetagenerationMatch(current.Metageneration)
	if key, _, _ := strings.Cut(current.KmsKeyName, "/cryptoKeyVersions/"); key != "" {
		call.DestinationKmsKeyName(key)
	}
	for {
		response, err := bucket.SendRequest(ctx, c.requester, paidCopy.DescribeRequest(object.Size),
			func(ctx context.Context) (*storage.RewriteResponse, error) { return call.Context(ctx).Do() })
		if err != nil || response.Done {
			return store.Version(describeObject(bucket.Dereference(response).Resource).Tag), err
		}
		call.RewriteToken(response.RewriteToken)
	}
}
