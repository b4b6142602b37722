package s3

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// preservedHeaderPrefixes selects the headers of HeadObject that a write accepts with the same meaning.
var preservedHeaderPrefixes = []string{
	"Content-Type", "Content-Encoding", "Content-Language", "Content-Disposition", "Cache-Control", "Expires",
	"X-Amz-Meta-", "X-Amz-Storage-Class", "X-Amz-Server-Side-Encryption", "X-Amz-Website-Redirect-Location",
	"X-Amz-Object-Lock-",
}

// readProperties returns the headers that give a new object all headers, tags and grants of object.
func (c *client) readProperties(ctx context.Context, object store.Object) (map[string]string, error) {
	header, err := c.readHeaders(ctx, object)
	if err != nil {
		return nil, err
	}
	properties, err := c.readACL(ctx, object.Key)
	if err != nil {
		return nil, err
	}
	if header.Get(encryptionHeader) == "" {
		maps.Copy(properties, formatEncryption(c.requester.GetSettings(bucket.Target{})))
	}
	if properties["X-Amz-Tagging"], err = c.readTags(ctx, object.Key); err != nil {
		return nil, err
	}
	for name, values := range header {
		for _, prefix := range preservedHeaderPrefixes {
			if strings.HasPrefix(name, prefix) {
				properties[name] = strings.Join(values, ",")
			}
		}
	}
	return properties, nil
}

// setHeaders omits empty values.
func setHeaders(headers map[string]string) func(*s3.Options) {
	return func(options *s3.Options) {
		for name, value := range headers {
			if value != "" {
				options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(name, value))
			}
		}
	}
}

func encodeTags(tags url.Values) string { return strings.ReplaceAll(tags.Encode(), "+", "%20") }

// repeatRejectedHead calls head again if it is rejected. Its response has no error code, so an expired token looks like
// an invalid name, and a revoked key like a missing permission. A listing in between has a code, and so waits for the
// renewal.
func (c *client) repeatRejectedHead(ctx context.Context, name string, head func() error) error {
	err := head()
	if !store.IsObjectError(err) && !errors.Is(err, bucket.ErrDenied) {
		return err
	}
	if _, listErr := c.ListFirstChildren(ctx, name); listErr != nil {
		return listErr
	}
	return head()
}

// resolveDenial returns store.ErrNotFound for a missing name, which S3 denies to a grant that cannot list all keys.
func (c *client) resolveDenial(ctx context.Context, name string, err error) error {
	if !errors.Is(err, bucket.ErrDenied) {
		return err
	}
	if names, listErr := c.ListFirstChildren(ctx, name); listErr == nil && !slices.Contains(names, name) {
		return fmt.Errorf("%q: %w", name, store.ErrNotFound)
	}
	return err
}

func (c *client) readTags(ctx context.Context, name string) (string, error) {
	tags := url.Values{}
	err := c.requester.RunRequest(ctx, bucket.DescribeRead(name, 0), func(ctx context.Context) error {
		output, err := c.api.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: c.bucketName, Key: &name})
		for _, tag := range bucket.Dereference(output).TagSet {
			tags.Set(aws.ToString(tag.Key), aws.ToString(tag.Value))
		}
		return err
	})
	return encodeTags(tags), ignoreUnsupported(err)
}

// readACL returns the configured ACL if that gives a new object exactly the grants of name, because a bucket policy may
// require the header. It otherwise returns those grants. A request cannot have both.
func (c *client) readACL(ctx context.Context, name string) (map[string]string, error) {
	grants, err := c.readGrants(ctx, name)
	acl := c.requester.GetSettings(bucket.Target{}).ACL
	if err != nil || acl == "" {
		return grants, err
	}
	configuredGrants, err := c.readGrants(ctx, bucket.GetRecordName(ctx))
	if err == nil && maps.Equal(grants, configuredGrants) {
		return map[string]string{aclHeader: acl}, nil
	}
	return grants, err
}

// readGrants returns no headers for the default ACL, the only one that a bucket with disabled ACLs accepts.
func (c *client) readGrants(ctx context.Context, name string) (map[string]string, error) {
	var acl s3.GetObjectAclOutput
	err := c.requester.RunRequest(ctx, bucket.DescribeRead(name, 0), func(ctx context.Context) error {
		output, err := c.api.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: c.bucketName, Key: &name})
		acl = bucket.Dereference(output)
		return err
	})
	headers := map[string]string{}
	for _, grant := range acl.Grants {
		grantee := bucket.Dereference(grant.Grantee)
		isOwner := grantee.URI == nil && aws.ToString(grantee.ID) == aws.ToString(bucket.Dereference(acl.Owner).ID)
		if len(acl.Grants) == 1 && isOwner && grant.Permission == types.PermissionFullControl {
			break
		}
		value := fmt.Sprintf("id=%q", aws.ToString(grantee.ID))
		if grantee.URI != nil {
			value = fmt.Sprintf("uri=%q", *grantee.URI)
		}
		headerName := "X-Amz-Grant-" + strings.ReplaceAll(string(grant.Permission), "_", "-")
		headers[headerName] = strings.TrimPrefix(headers[headerName]+", "+value, ", ")
	}
	return headers, ignoreUnsupported(err)
}

func ignoreUnsupported(err error) error {
	if errors.Is(err, bucket.ErrUnsupported) {
		return nil
	}
	return err
}
