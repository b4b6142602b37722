package s3

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// Amazon S3 moves no smaller object of Intelligent-Tiering, and archives none before 90 days. The age allows for the
// error of a clock.
const (
	minTieredBytes = 128 * units.KB
	minTieredAge   = 89 * 24 * time.Hour
)

// setClass describes an object without a restored copy.
func setClass(described *bucket.Description, class types.ObjectStorageClass) {
	switch class {
	case types.ObjectStorageClassStandardIa, types.ObjectStorageClassOnezoneIa:
		described.Class = store.ClassInfrequent
	case types.ObjectStorageClassGlacierIr:
		described.Class = store.ClassCold
	case types.ObjectStorageClassGlacier:
		described.Class, described.Archive = store.ClassOffline, store.ArchiveFlexible
	case types.ObjectStorageClassDeepArchive:
		described.Class, described.Archive = store.ClassOffline, store.ArchiveDeep
	case types.ObjectStorageClassIntelligentTiering:
		described.Archive = store.ArchiveUnknown
	}
}

// setClassFromHead leaves no object with store.ArchiveUnknown. A restored copy is standard.
func setClassFromHead(described *bucket.Description, output *s3.HeadObjectOutput) {
	switch setClass(described, types.ObjectStorageClass(output.StorageClass)); {
	case output.ArchiveStatus == types.ArchiveStatusArchiveAccess:
		described.Class, described.Archive = store.ClassOffline, store.ArchiveTiered
	case output.ArchiveStatus == types.ArchiveStatusDeepArchiveAccess:
		described.Class, described.Archive = store.ClassOffline, store.ArchiveTieredDeep
	case described.Archive == store.ArchiveUnknown:
		described.Archive = store.ArchiveNone
	case strings.Contains(bucket.Dereference(output.Restore), "expiry-date"):
		described.Class = store.ClassStandard
	}
	described.IsRestoring = described.Class == store.ClassOffline &&
		strings.Contains(bucket.Dereference(output.Restore), `ongoing-request="true"`)
}

// RestoreInPlace implements bucket.InPlaceRestorer. An object of Intelligent-Tiering returns to its frequent tier, and
// has no copy with a lifetime.
func (c *client) RestoreInPlace(ctx context.Context, object store.Object, terms store.RestoreTerms) error {
	request := types.RestoreRequest{GlacierJobParameters: &types.GlacierJobParameters{Tier: types.TierStandard}}
	if terms.IsBulk {
		request.GlacierJobParameters.Tier = types.TierBulk
	}
	if object.Archive == store.ArchiveFlexible || object.Archive == store.ArchiveDeep {
		request.Days = new(int32(terms.Days))
	}
	input := s3.RestoreObjectInput{Bucket: c.bucketName, Key: &object.Key, RestoreRequest: &request}
	return c.requester.RunRequest(ctx, bucket.DescribeWrite(object.Key), func(ctx context.Context) error {
		_, err := c.api.RestoreObject(ctx, &input)
		if hasErrorCode(err, "RestoreAlreadyInProgress") {
			return nil
		}
		return err
	})
}

// ReadRestoreExpiry implements bucket.InPlaceRestorer.
func (c *client) ReadRestoreExpiry(ctx context.Context, object store.Object) (time.Time, error) {
	header, err := c.readHeaders(ctx, object)
	_, quoted, hasCopy := strings.Cut(header.Get("X-Amz-Restore"), `expiry-date="`)
	if err != nil || !hasCopy {
		return time.Time{}, err
	}
	date, _, _ := strings.Cut(quoted, `"`)
	expiry, _ := http.ParseTime(date) // A copy with an unknown expiry is not extended.
	return expiry, nil
}

// clearUntieredArchives spares the objects that Amazon S3 cannot have archived a request each.
func clearUntieredArchives(objects []bucket.Description) {
	for i := range objects {
		described := &objects[i]
		if described.Archive == store.ArchiveUnknown &&
			(described.Size < minTieredBytes || time.Since(described.ModTime) < minTieredAge) {
			described.Archive = store.ArchiveNone
		}
	}
}

// ReadContentChecksum implements store.ContentChecksumReporter. The ETag of a multipart object matches only if all parts
// but the last have the size of the first, as those of every common tool do.
func (c *client) ReadContentChecksum(ctx context.Context, object store.Object) (store.ContentChecksum, error) {
	header, err := c.readHeaders(ctx, object)
	for _, algorithm := range []string{checksum.CRC64NVME.Name, "SHA256"} {
		if sum := findObjectSum(header, algorithm); len(sum) > 0 {
			return store.ContentChecksum{Algorithm: algorithm, Sum: sum}, nil
		}
	}
	tag, _, isMultipart := strings.Cut(bucket.ExtractTag(object.Version), "-")
	sum, decodeErr := hex.DecodeString(tag)
	if err != nil || decodeErr != nil || len(sum) != md5.Size || hasOpaqueTag(header) {
		return store.ContentChecksum{}, err
	}
	found := store.ContentChecksum{Algorithm: "MD5", Sum: sum}
	if isMultipart {
		found.PartSize, err = c.readFirstPartSize(ctx, object)
	}
	return found, err
}

func (c *client) readFirstPartSize(ctx context.Context, object store.Object) (units.Bytes, error) {
	ifMatch, _ := bucket.FormatConditions(object.Version)
	input := s3.HeadObjectInput{Bucket: c.bucketName, Key: &object.Key, IfMatch: &ifMatch, PartNumber: new(int32(1))}
	output, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(object.Key, 0),
		func(ctx context.Context) (*s3.HeadObjectOutput, error) { return c.api.HeadObject(ctx, &input) })
	if bucket.IsRefusal(err) {
		return object.Size, nil // That matches an object of one part.
	}
	return units.Bytes(bucket.Dereference(bucket.Dereference(output).ContentLength)), err
}
