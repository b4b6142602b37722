package s3

// The CRC32C of a streamed part is known only at its end, so it follows the content as a trailer of the aws-chunked
// encoding. A server without trailers gets the bare content, and its response is compared with it before the part is
// recorded. See journal/streamed-parts.md.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"strings"

	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	checksumHeader = "X-Amz-Checksum-Crc32c"
	trailerName    = "x-amz-checksum-crc32c"
	// frameBytes is the content of one frame of the encoding. MinIO refuses more than 16 MiB.
	frameBytes = units.MiB
)

func formatFrameHeader(size units.Bytes) string { return fmt.Sprintf("%x\r\n", int64(size)) }

func formatTrailer(crc []byte) string {
	return "0\r\n" + trailerName + ":" + bucket.CheckedContent{Checksum: crc}.FormatChecksum() + "\r\n\r\n"
}

// A lazyReader calls open at its first read.
type lazyReader struct {
	open   func() io.Reader
	reader io.Reader
}

func (r *lazyReader) Read(output []byte) (int, error) {
	if r.reader == nil {
		r.reader = r.open()
	}
	return r.reader.Read(output)
}

// encodeWithTrailer returns the body of one attempt and its length.
func encodeWithTrailer(content bucket.StreamedContent) (io.Reader, *int64) {
	source := content.NewReader()
	var readers []io.Reader
	length := int64(content.Length) + int64(len(formatTrailer(make([]byte, 4))))
	for offset := units.Bytes(0); offset < content.Length; offset += frameBytes {
		size := min(frameBytes, content.Length-offset)
		header := formatFrameHeader(size)
		readers = append(readers, strings.NewReader(header), io.LimitReader(source, int64(size)), strings.NewReader("\r\n"))
		length += int64(len(header) + len("\r\n"))
	}
	trailer := &lazyReader{open: func() io.Reader { return strings.NewReader(formatTrailer(content.GetChecksum())) }}
	return io.MultiReader(append(readers, trailer)...), &length
}

// declareTrailer returns the options of a request whose body is the result of encodeWithTrailer.
func declareTrailer(contentLength units.Bytes) []func(*s3.Options) {
	setPayloadHash := func(ctx context.Context, input middleware.InitializeInput, next middleware.InitializeHandler,
	) (middleware.InitializeOutput, middleware.Metadata, error) {
		return next.HandleInitialize(signer.SetPayloadHash(ctx, "STREAMING-UNSIGNED-PAYLOAD-TRAILER"), input)
	}
	return []func(*s3.Options){
		skipPayloadHash,
		s3.WithAPIOptions(func(stack *middleware.Stack) error {
			return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("Trailer", setPayloadHash), middleware.After)
		}),
		setHeaders(map[string]string{
			"Content-Encoding": "aws-chunked", "X-Amz-Trailer": trailerName,
			"X-Amz-Decoded-Content-Length": strconv.FormatInt(int64(contentLength), 10),
		}),
	}
}

// acceptsTrailers asks a compatible server once, with a write among the records of upload.
func (c *client) acceptsTrailers(ctx context.Context, upload bucket.Upload) (bool, error) {
	if c.isAmazon || c.transport.OmitsRequestChecksums {
		return c.isAmazon, nil
	}
	c.trailerMutex.Lock()
	defer c.trailerMutex.Unlock()
	if c.hasTrailers != nil {
		return *c.hasTrailers, nil
	}
	probe := bucket.HashContent(c, []byte("trailer"))
	input := s3.PutObjectInput{
		Bucket: c.bucketName,
		Key:    new(upload.StagingPrefix + "probe" + upload.FormatRecordSuffix()),
	}
	output, err := bucket.SendRequest(ctx, c.requester, probe.DescribeWrite(*input.Key),
		func(ctx context.Context) (*s3.PutObjectOutput, error) {
			input.Body, input.ContentLength = encodeWithTrailer(bucket.StreamedContent{
				Length: probe.Length, NewReader: probe.NewReader, GetChecksum: func() []byte { return probe.Checksum },
			})
			return c.api.PutObject(ctx, &input,
				append(declareTrailer(probe.Length), setHeaders(c.formatSettings(bucket.Target{Name: *input.Key})))...)
		})
	if ctx.Err() != nil || errors.Is(err, store.ErrOutage) {
		return false, cmp.Or(err, ctx.Err())
	}
	c.hasTrailers = new(err == nil &&
		bytes.Equal(bucket.DecodeChecksum(getResponse(output.ResultMetadata).Header.Get(checksumHeader)), probe.Checksum))
	return *c.hasTrailers, nil
}

// StreamPart implements bucket.PartStreamer.
func (c *client) StreamPart(
	ctx context.Context, upload bucket.Upload, index int, content bucket.StreamedContent,
) error {
	hasTrailer, err := c.acceptsTrailers(ctx, upload)
	if err != nil {
		return err
	}
	put := func(ctx context.Context, _ store.Version) (bucket.WriteResponse, error) {
		input := s3.UploadPartInput{
			Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID, PartNumber: new(int32(index + 1)),
			ContentLength: new(int64(content.Length)),
		}
		options := []func(*s3.Options){skipPayloadHash}
		var md5State hash.Hash
		switch {
		case hasTrailer:
			input.Body, input.ContentLength = encodeWithTrailer(content)
			options = declareTrailer(content.Length)
		case c.computesCRC.Load():
			input.Body = io.MultiReader(content.NewReader()) // The SDK must not seek.
		default:
			md5State = md5.New()
			input.Body = io.TeeReader(content.NewReader(), md5State)
		}
		body := &closableBody{reader: input.Body}
		input.Body = body
		output, err := c.api.UploadPart(ctx, &input, options...)
		if err != nil {
			return bucket.WriteResponse{}, err
		}
		body.Close() // The transport no longer writes to md5State.
		return c.describeStreamedWrite(getResponse(output.ResultMetadata).Header, content, md5State)
	}
	etag, err := c.requester.SendWrite(ctx, content.DescribeWrite(upload.Name), "", put)
	if err != nil {
		return err
	}
	return c.writeRecord(
		ctx,
		upload,
		formatEntry(bucket.PartLabel{Index: index, Digest: content.GetDigest()}, string(etag)),
	)
}

// describeStreamedWrite compares the server's CRC32C or, if it returns none, its ETag with md5State, which may be nil.
func (c *client) describeStreamedWrite(header http.Header, content bucket.StreamedContent, md5State hash.Hash,
) (bucket.WriteResponse, error) {
	response := bucket.WriteResponse{
		Tag: bucket.ParseETag(new(header.Get("ETag"))), IsTagContentBased: true,
		Checksum: bucket.DecodeChecksum(header.Get(checksumHeader)), ExpectedChecksum: content.GetChecksum(),
	}
	c.computesCRC.Store(len(response.Checksum) > 0)
	switch {
	case response.ExpectedChecksum == nil:
		return response, fmt.Errorf("%w: the server has accepted a streamed part before its end", store.ErrCorrupt)
	case len(response.Checksum) > 0:
	case md5State == nil:
		return response, fmt.Errorf("%w: the server has returned no checksum of a streamed part", store.ErrCorrupt)
	default:
		response.Checksum, response.ExpectedChecksum = findMD5(header), md5State.Sum(nil)
	}
	return response, nil
}
