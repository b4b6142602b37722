package gcs

// Parts are objects, and are composed, because an XML multipart upload cannot be completed conditionally.
// A composition deletes its sources, which exempts them from soft delete. Below the StagingPrefix:
//
//	LABEL.CRC                 a part
//	run-HASH-FIRST-COUNT.CRC  COUNT consecutive parts, composed
//	labels-HASH               the labels and sizes of all parts, written before the first run
//
// CRC is the expected CRC32C, so a listing reveals an object that has other content. Under a customer-managed key a
// listing has no checksums, and the composition reveals it. Parts and runs have the storage class of their result,
// because a composition cannot change the class.

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	uploadID      = "compose"
	runNameFormat = "run-%x-%d-%d"

	defaultSoftDeleteRetention = 7 * 24 * time.Hour
	// maxMonthlyStoragePrice is that of the Standard class in the most expensive single region.
	maxMonthlyStoragePrice = units.USDPerGB(0.035)
	hoursPerMonth          = 730
)

// GetImplicitUploadID implements bucket.ImplicitUploader.
func (c *client) GetImplicitUploadID() string { return uploadID }

// GetDeletionPrice implements bucket.ImplicitUploader.
func (c *client) GetDeletionPrice(class store.StorageClass) units.USDPerGB {
	return class.GetEarlyDeletionPrice() +
		maxMonthlyStoragePrice*units.USDPerGB(c.softDeleteRetention.Hours()/hoursPerMonth)
}

func (c *client) CreateUpload(context.Context, bucket.Target) (string, error) { return uploadID, nil }

func (c *client) AbortUpload(context.Context, bucket.Upload) error { return nil }

func formatPartName(upload bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent) string {
	return fmt.Sprintf("%s%s.%x", upload.StagingPrefix, label, content.Checksum)
}

func (c *client) PutPart(
	ctx context.Context, upload bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent,
) error {
	name := formatPartName(upload, label, content)
	target := bucket.Target{Name: name, IsData: upload.IsData, Precondition: bucket.VersionAbsent}
	_, err := c.insertObject(ctx, target, content)
	if errors.Is(err, store.ErrChanged) {
		return nil // ListParts or the composition checks the content of the existing part against its name.
	}
	return err
}

// PutOnlyPart relies on the generation, which a delayed request cannot create again.
func (c *client) PutOnlyPart(ctx context.Context, upload bucket.Upload, content bucket.CheckedContent,
) (part bucket.StagedPart, err error) {
	part = bucket.StagedPart{Size: content.Length, Checksum: content.FormatChecksum()}
	part.ID = formatPartName(upload, part.PartLabel, content)
	target := bucket.Target{Name: part.ID, IsData: upload.IsData, Precondition: bucket.VersionAbsent}
	if part.Version, err = c.insertObject(ctx, target, content); errors.Is(err, store.ErrChanged) {
		var existing store.Object // An attempt without a reply has stored it. The composition checks its CRC32C.
		existing, err = c.StatObject(ctx, part.ID)
		part.Version = existing.Version
	}
	return part, err
}

// A run is a staged object that holds consecutive parts.
type run struct {
	bucket.StagedPart
	labelsHash   []byte
	first, count int
}

// ListParts gives the parts of a run the ID, Version and Checksum of that run. It deletes altered parts.
func (c *client) ListParts(ctx context.Context, upload bucket.Upload) (parts []bucket.StagedPart, err error) {
	var runs []run
	var altered []bucket.StagedPart
	err = c.visitObjects(ctx, upload.StagingPrefix, func(object *storage.Object) {
		name, expectedCRC, _ := strings.Cut(strings.TrimPrefix(object.Name, upload.StagingPrefix), ".")
		if sum, err := hex.DecodeString(expectedCRC); err == nil && object.Crc32c == "" {
			object.Crc32c = base64.StdEncoding.EncodeToString(sum)
		}
		isIntact := expectedCRC == fmt.Sprintf("%x", bucket.DecodeChecksum(object.Crc32c))
		staged := run{StagedPart: describeStaged(object)}
		var isPart bool
		staged.PartLabel, isPart = bucket.ParsePartLabel(name)
		_, runErr := fmt.Sscanf(name, runNameFormat, &staged.labelsHash, &staged.first, &staged.count)
		switch {
		case isPart && isIntact:
			parts = append(parts, staged.StagedPart)
		case isPart:
			altered = append(altered, staged.StagedPart)
		case runErr == nil && isIntact:
			runs = append(runs, staged)
		}
	})
	if err == nil {
		err = bucket.VisitConcurrently(ctx, altered, func(ctx context.Context, part bucket.StagedPart) error {
			return c.DeleteObject(ctx, part.ID, "")
		})
	}
	if err != nil || len(runs) == 0 {
		return parts, err
	}
	composed, err := c.expandRuns(ctx, upload, runs)
	return append(composed, parts...), err // Of two parts with one index, the caller keeps the first.
}

func describeStaged(object *storage.Object) bucket.StagedPart {
	return bucket.StagedPart{
		ID: object.Name, Size: units.Bytes(object.Size), Checksum: object.Crc32c,
		Version: store.Version(describeObject(object).Tag),
	}
}

func (c *client) visitObjects(ctx context.Context, prefix string, visit func(*storage.Object)) error {
	for request := (bucket.ListRequest{Prefix: prefix}); ; {
		page, objects, err := c.fetchPage(ctx, request, true)
		if err != nil {
			return err
		}
		for _, object := range objects {
			visit(object)
		}
		request.Token = page.NextToken
		if request.Token == "" {
			return nil
		}
	}
}

// expandRuns returns the parts of disjoint runs, which an interrupted completion has left.
func (c *client) expandRuns(
	ctx context.Context, upload bucket.Upload, runs []run,
) (parts []bucket.StagedPart, _ error) {
	slices.SortFunc(runs, func(a, b run) int { return cmp.Or(a.first-b.first, b.count-a.count) })
	labelsByName := map[string][]bucket.StagedPart{}
	endIndex := 0
	for _, r := range runs {
		name := formatLabelsName(upload, r.labelsHash)
		labels, isRead := labelsByName[name]
		if !isRead {
			content, err := c.requester.ReadFile(ctx, c, name, store.MaxMetadataBytes)
			if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrDamaged) {
				return nil, err
			}
			if !slices.Equal(hashLabels(content), r.labelsHash) || json.Unmarshal(content, &labels) != nil {
				labels = nil
			}
			labelsByName[name] = labels
		}
		if r.first < endIndex || r.count < 1 || r.count > len(labels)-r.first {
			continue
		}
		endIndex = r.first + r.count
		for _, labelled := range labels[r.first:endIndex] {
			part := r.StagedPart
			part.PartLabel = labelled.PartLabel
			part.Size = labelled.Size
			parts = append(parts, part)
		}
	}
	return parts, nil
}
