package membucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// An upload is a multipart upload as S3 has it, except that each part carries its label.
type upload struct {
	attributes   store.Attributes
	partsByIndex map[int]part
}

type part struct {
	bucket.StagedPart
	content []byte
}

// CountStagedParts returns the number of parts in incomplete uploads.
func (b *Bucket) CountStagedParts() (count int) {
	for _, incomplete := range b.uploads {
		count += len(incomplete.partsByIndex)
	}
	return count
}

// sendUploadRequest calls serve unless the upload has been completed or aborted.
func sendUploadRequest[T any](
	ctx context.Context, c *client, operation Operation, billed bucket.Request, uploadID string,
	serve func(*Request, *upload) (T, error),
) (T, error) {
	return sendRequest(ctx, c, operation, billed, func(request *Request) (response T, _ error) {
		if found := c.bucket.uploads[uploadID]; found != nil {
			return serve(request, found)
		}
		return response, StatusError(http.StatusNotFound)
	})
}

func (c *client) CreateUpload(ctx context.Context, target bucket.Target) (string, error) {
	return sendRequest(ctx, c, OperationUpload, bucket.DescribeWrite(target.Name), func(*Request) (string, error) {
		id := rand.Text()
		c.bucket.uploads[id] = &upload{attributes: target.Attributes, partsByIndex: map[int]part{}}
		return id, nil
	})
}

func (c *client) PutPart(
	ctx context.Context, target bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent,
) error {
	_, err := c.stagePart(ctx, target, label, content)
	return err
}

// StreamPart implements bucket.PartStreamer. It reads the content before its request, which a fault can therefore
// delay or repeat like any other.
func (c *client) StreamPart(
	ctx context.Context,
	target bucket.Upload,
	index int,
	content bucket.StreamedContent,
) error {
	body, err := io.ReadAll(content.NewReader())
	if err != nil {
		return err
	}
	return c.PutPart(ctx, target, bucket.PartLabel{Index: index, Digest: content.GetDigest()}, bucket.CheckedContent{
		Length:    content.Length,
		Checksum:  content.GetChecksum(),
		NewReader: func() io.ReadSeeker { return bytes.NewReader(body) },
	})
}

func (c *client) PutOnlyPart(ctx context.Context, target bucket.Upload, content bucket.CheckedContent,
) (bucket.StagedPart, error) {
	return c.stagePart(ctx, target, bucket.PartLabel{}, content)
}

func (c *client) stagePart(
	ctx context.Context, target bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent,
) (staged bucket.StagedPart, _ error) {
	body := bytes.NewBuffer(make([]byte, 0, content.Length+bytes.MinRead))
	if _, err := io.Copy(body, content.NewReader()); err != nil {
		return staged, err
	}
	if actual := bucket.HashContent(c, body.Bytes()).Checksum; !bytes.Equal(actual, content.Checksum) {
		return staged, fmt.Errorf("the part has CRC32C %x, expected %x", actual, content.Checksum)
	}
	staged = bucket.StagedPart{PartLabel: label, Size: content.Length, ID: content.FormatChecksum()}
	return sendUploadRequest(ctx, c, OperationUpload, content.DescribeWrite(target.Name), target.ID,
		func(_ *Request, found *upload) (bucket.StagedPart, error) {
			found.partsByIndex[label.Index] = part{staged, body.Bytes()}
			return staged, nil
		})
}

func (c *client) ListParts(ctx context.Context, target bucket.Upload) ([]bucket.StagedPart, error) {
	return sendUploadRequest(ctx, c, OperationUpload, bucket.DescribeWrite(target.Name), target.ID,
		func(_ *Request, found *upload) (parts []bucket.StagedPart, _ error) {
			for _, staged := range found.partsByIndex {
				parts = append(parts, staged.StagedPart)
			}
			return parts, nil
		})
}

func (c *client) CompleteUpload(ctx context.Context, target bucket.Upload, parts []bucket.StagedPart,
) (store.Version, error) {
	return sendUploadRequest(ctx, c, OperationPublish, bucket.DescribeAssembly(target.Name), target.ID,
		func(request *Request, found *upload) (store.Version, error) {
			var contents [][]byte
			for _, expected := range parts {
				staged := found.partsByIndex[expected.Index]
				if staged.ID != expected.ID {
					return "", store.ErrIncomplete
				}
				contents = append(contents, staged.content)
			}
			published := bucket.Target{Name: target.Name, Precondition: target.Precondition, Attributes: found.attributes}
			if !c.bucket.HasContentTags { // Cloud Storage composes the object with the attributes of that request.
				published.Attributes = target.Attributes
			}
			version, err := c.bucket.publishObject(request, published, bytes.Join(contents, nil), len(parts))
			if err == nil {
				delete(c.bucket.uploads, target.ID)
			}
			return version, err
		})
}

func (c *client) AbortUpload(ctx context.Context, target bucket.Upload) error {
	_, err := sendUploadRequest(ctx, c, OperationUpload, bucket.Request{Name: target.Name}, target.ID,
		func(_ *Request, found *upload) (*upload, error) {
			delete(c.bucket.uploads, target.ID)
			return found, nil
		})
	return err
}
