package membucket

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"net/http"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	listPageSize        = 1000
	minPartSize         = 5 << 20
	provenanceAttribute = "-" + bucket.ProvenanceName
)

// A client implements bucket.Client, bucket.ProvenanceReader and bucket.AttributeReader.
type client struct {
	bucket    *Bucket
	caller    any
	requester *bucket.Requester
}

func (*client) SupportsStartAfter(string) bool { return true }

func (*client) ValidateName(string) error { return nil }

func (*client) NewHash() hash.Hash { return checksum.CRC32C.NewHash() }

func (c *client) ListPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	attempts := &call{client: c, operation: OperationList, billed: bucket.DescribeWrite(request.Prefix)}
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		return sendAttempt(
			ctx,
			attempts,
			func(*Request) (bucket.ListResponse, error) { return c.bucket.listPage(request), nil },
		)
	})
}

func (b *Bucket) listPage(request bucket.ListRequest) bucket.ListResponse {
	names := b.listNamesAfter(request.Prefix, max(request.StartAfter, request.Token), listPageSize+1)
	response := bucket.ListResponse{IsListing: true, IsTruncated: new(len(names) > listPageSize)}
	if *response.IsTruncated {
		names = names[:listPageSize]
		response.NextToken = names[listPageSize-1]
	}
	for _, name := range names {
		response.Objects = append(response.Objects, b.describeObject(name, b.objects[name]))
	}
	return response
}

func (c *client) StatObject(ctx context.Context, name string) (store.Object, error) {
	attempts := &call{client: c, operation: OperationStat, billed: bucket.DescribeRead(name, 0)}
	return c.requester.SendStat(ctx, name, func(ctx context.Context) (bucket.Description, error) {
		object, err := sendAttempt(ctx, attempts, func(*Request) (*Object, error) { return c.bucket.findObject(name, "") })
		if err != nil {
			return bucket.Description{}, err
		}
		return c.bucket.describeObject(name, object), nil
	})
}

// readHeaders returns an empty object with an error.
func (c *client) readHeaders(ctx context.Context, object store.Object) (Object, error) {
	found, err := sendRequest(ctx, c, OperationStat, bucket.DescribeRead(object.Key, 0), func(*Request) (*Object, error) {
		return c.bucket.findObject(object.Key, object.Version)
	})
	return bucket.Dereference(found), err
}

func (c *client) ReadCRC(ctx context.Context, object store.Object) (checksum.CRC, error) {
	found, err := c.readHeaders(ctx, object)
	return checksum.CRC32C.DecodeSum(found.encodeCRC()), err
}

func (c *client) ReadProvenance(ctx context.Context, object store.Object) (string, error) {
	found, err := c.readHeaders(ctx, object)
	return found.Attributes[provenanceAttribute], err
}

func (c *client) ReadAttributes(ctx context.Context, object store.Object) (store.Attributes, error) {
	found, err := c.readHeaders(ctx, object)
	return found.listVisibleAttributes(), err
}

func (o *Object) encodeCRC() []byte { return binary.BigEndian.AppendUint32(nil, o.crc) }

// listVisibleAttributes returns what bucket.ParseAttributes finds in a response.
func (o *Object) listVisibleAttributes() store.Attributes {
	return bucket.HideAddedAttributes(maps.Clone(o.Attributes))
}

func (c *client) GetObject(ctx context.Context, request bucket.GetRequest, consume func(bucket.Download) error) error {
	attempts := &call{client: c, operation: OperationRead, billed: request.DescribeRead()}
	return c.requester.RunRequest(ctx, attempts.billed, func(ctx context.Context) error {
		download, err := sendAttempt(ctx, attempts, func(*Request) (bucket.Download, error) {
			return c.bucket.buildDownload(request)
		})
		if err != nil {
			return err
		}
		return consume(download)
	})
}

func (b *Bucket) buildDownload(request bucket.GetRequest) (download bucket.Download, _ error) {
	object, err := b.findObject(request.Name, request.Version)
	if err != nil {
		return download, err
	} else if b.service.isOffline(object) {
		return download, bucket.ErrArchived
	}
	described := b.describeObject(request.Name, object)
	download = bucket.Download{
		Header: http.Header{}, Attributes: object.listVisibleAttributes(), Tag: described.Tag, Revision: described.Revision,
	}
	body := object.Content
	if request.IsPartial {
		end := min(request.Offset+request.Length, units.Bytes(len(body)))
		if request.Offset >= end {
			return download, StatusError(http.StatusRequestedRangeNotSatisfiable)
		}
		download.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", int64(request.Offset), int64(end-1), len(body)))
		body = body[request.Offset:end]
	} else {
		download.Checksum = bucket.ProviderChecksum{NewHash: checksum.CRC32C.NewHash, Sum: object.encodeCRC()}
	}
	download.Body, download.Length = bytes.NewReader(body), int64(len(body))
	return download, nil
}

func (c *client) PutObject(ctx context.Context, target bucket.Target, content []byte) (store.Version, error) {
	content = bytes.Clone(content)
	billed := bucket.CheckedContent{Length: units.Bytes(len(content))}.DescribeWrite(target.Name)
	return sendRequest(ctx, c, OperationPublish, billed, func(request *Request) (store.Version, error) {
		return c.bucket.publishObject(request, target, content, 0)
	})
}

func (b *Bucket) publishObject(request *Request, target bucket.Target, content []byte, partCount int,
) (store.Version, error) {
	if err := b.checkPrecondition(target.Name, target.Precondition); err != nil {
		return "", err
	}
	object := b.newObject(content, target.Attributes, partCount)
	b.setObject(request, target.Name, object)
	return store.Version(object.tag), nil
}

// ChangeVersion chooses the number of parts as the S3 client does, so two calls can restore an ETag.
func (c *client) ChangeVersion(ctx context.Context, object store.Object) (store.Version, error) {
	serve := func(request *Request) (store.Version, error) {
		found, err := c.bucket.findObject(object.Key, object.Version)
		if err != nil {
			return "", err
		} else if found.IsArchived {
			return "", bucket.ErrArchived
		}
		partCount := 1
		if strings.HasSuffix(found.tag, "-1") && len(found.Content) >= 2*minPartSize {
			partCount = 2
		} else if strings.HasSuffix(found.tag, "-1") {
			partCount = 0
		}
		rewritten := c.bucket.newObject(found.Content, found.Attributes, partCount)
		rewritten.crc = found.crc
		c.bucket.setObject(request, object.Key, rewritten)
		return store.Version(rewritten.tag), nil
	}
	return sendRequest(ctx, c, OperationChangeVersion, bucket.DescribeAssembly(object.Key), serve)
}

func (c *client) DeleteObject(ctx context.Context, name string, precondition store.Version) error {
	_, err := sendRequest(ctx, c, OperationDelete, bucket.Request{Name: name}, func(request *Request) (*Object, error) {
		object, err := c.bucket.findObject(name, precondition)
		if err == nil {
			c.bucket.setObject(request, name, nil)
		}
		return object, err
	})
	return err
}
