package s3

import (
	"context"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// checksumModeHeader is set directly, because the SDK's parameter would also hash the body a second time.
const checksumModeHeader = "X-Amz-Checksum-Mode"

// getChecksumMode returns "" if a read may not ask for the object's checksum.
func (c *client) getChecksumMode() string {
	if c.transport.OmitsResponseChecksums {
		return ""
	}
	return "ENABLED"
}

// selectCRC returns the optional CRC32C parameter of a request.
func (c *client) selectCRC(encoded string) *string {
	if c.transport.OmitsRequestChecksums {
		return nil
	}
	return bucket.OmitEmpty(encoded)
}

var crcAlgorithms = []*checksum.CRCAlgorithm{checksum.CRC64NVME, checksum.CRC32C, checksum.CRC32}

// findObjectSum returns nil for the composite checksum of a multipart object, which depends on its part sizes.
func findObjectSum(header http.Header, algorithmName string) []byte {
	isMultipart := strings.Contains(header.Get("ETag"), "-")
	if isMultipart && header.Get("X-Amz-Checksum-Type") != "FULL_OBJECT" {
		return nil
	}
	return bucket.DecodeChecksum(header.Get("X-Amz-Checksum-" + algorithmName))
}

func findCRC(header http.Header) (*checksum.CRCAlgorithm, []byte) {
	for _, algorithm := range crcAlgorithms {
		if sum := findObjectSum(header, algorithm.Name); len(sum) > 0 {
			return algorithm, sum
		}
	}
	return nil, nil
}

// findMD5 returns the ETag if it is an MD5, which it is not for a multipart object or with a KMS or customer key.
func findMD5(header http.Header) []byte {
	sum, err := hex.DecodeString(bucket.ParseETag(new(header.Get("ETag"))))
	if err != nil || len(sum) != md5.Size || hasOpaqueTag(header) {
		return nil
	}
	return sum
}

func hasOpaqueTag(header http.Header) bool {
	return strings.HasPrefix(header.Get(encryptionHeader), "aws:") ||
		header.Get(encryptionHeader+"-Customer-Algorithm") != ""
}

// ReadMD5 implements bucket.MD5Reader. It ignores rclone's md5chksum, which a rewrite of the content may have kept.
func (c *client) ReadMD5(ctx context.Context, object store.Object) (bucket.ProviderChecksum, error) {
	header, err := c.readHeaders(ctx, object)
	return bucket.ProviderChecksum{NewHash: md5.New, Sum: findMD5(header), IsPresumed: !c.isAmazon}, err
}

// A singlePartCRC computes the composite CRC32C of an object of one part, which is the CRC32C of that part's CRC32C.
type singlePartCRC struct{ hash.Hash }

func newSinglePartCRC() hash.Hash { return singlePartCRC{checksum.CRC32C.NewHash()} }

func (h singlePartCRC) Sum(prefix []byte) []byte {
	composite := checksum.CRC32C.NewHash()
	composite.Write(h.Hash.Sum(nil))
	return composite.Sum(prefix)
}

// selectChecksum returns the cheapest checksum of a whole object.
func (c *client) selectChecksum(header http.Header) bucket.ProviderChecksum {
	if algorithm, sum := findCRC(header); algorithm != nil {
		return bucket.ProviderChecksum{NewHash: algorithm.NewHash, Sum: sum}
	}
	if encoded, isSinglePart := strings.CutSuffix(header.Get("X-Amz-Checksum-Crc32c"), "-1"); isSinglePart {
		return bucket.ProviderChecksum{NewHash: newSinglePartCRC, Sum: bucket.DecodeChecksum(encoded)}
	}
	for name, newHash := range map[string]func() hash.Hash{"SHA256": sha256.New, "SHA1": sha1.New} {
		if sum := findObjectSum(header, name); len(sum) > 0 {
			return bucket.ProviderChecksum{NewHash: newHash, Sum: sum}
		}
	}
	return bucket.ProviderChecksum{NewHash: md5.New, Sum: findMD5(header), IsPresumed: !c.isAmazon}
}

// describeWrite uses the ETag only if the server has ignored the CRC32C, because that reads content again.
// sentMD5 is the result of computeRequiredMD5.
func (c *client) describeWrite(header http.Header, content bucket.CheckedContent, sentMD5 []byte,
) (_ bucket.WriteResponse, err error) {
	response := bucket.WriteResponse{
		Tag: bucket.ParseETag(new(header.Get("ETag"))), IsTagContentBased: true,
		Checksum: bucket.DecodeChecksum(header.Get("X-Amz-Checksum-Crc32c")), ExpectedChecksum: content.Checksum,
	}
	if len(response.Checksum) > 0 {
		return response, nil
	}
	c.ignoresCRC.Store(true)
	response.Checksum, response.ExpectedChecksum = findMD5(header), sentMD5
	if sentMD5 == nil {
		response.ExpectedChecksum, err = computeMD5(content)
	} else if hasOpaqueTag(header) {
		response.Checksum = sentMD5 // A server that ignores Content-MD5 fails AcceptsWrongChecksum.
	}
	return response, err
}

// computeRequiredMD5 returns nil if the server verifies the CRC32C of a write.
func (c *client) computeRequiredMD5(content bucket.CheckedContent) ([]byte, error) {
	if !c.ignoresCRC.Load() {
		return nil, nil
	}
	return computeMD5(content)
}

func computeMD5(content bucket.CheckedContent) ([]byte, error) {
	state := md5.New()
	_, err := io.Copy(state, content.NewReader())
	return state.Sum(nil), err
}

// AcceptsWrongChecksum implements bucket.ChecksumProber. A server that returns the CRC32C of a write needs no probe.
func (c *client) AcceptsWrongChecksum(ctx context.Context, target bucket.Target) (isAccepted bool) {
	if !c.ignoresCRC.Load() {
		return false
	}
	other := bucket.HashContent(c, []byte("other"))
	otherMD5, err := computeMD5(other)
	return err == nil && c.requester.RunRequest(ctx, bucket.DescribeWrite(target.Name), func(ctx context.Context) error {
		_, err := c.api.PutObject(ctx, &s3.PutObjectInput{
			Bucket: c.bucketName, Key: &target.Name, Body: strings.NewReader("probe"),
			ChecksumCRC32C: c.selectCRC(other.FormatChecksum()), ContentMD5: new(base64.StdEncoding.EncodeToString(otherMD5)),
		}, skipPayloadHash, setHeaders(c.formatSettings(target)))
		isAccepted = err == nil
		return nil // The expected rejection must not be retried.
	}) == nil && isAccepted
}
