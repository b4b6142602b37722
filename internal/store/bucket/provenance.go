package bucket

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// ProvenanceName is the user metadata that identifies an object's source version, if its job was interrupted before
// the receipt, or after a lifecycle rule has archived both.
const ProvenanceName = "hopcopysource"

const (
	jobSuffixSeparator = "."
	typicalHashedBytes = 512
)

// ProvenanceReader is implemented by a Client whose objects have provenance.
type ProvenanceReader interface {
	// ReadProvenance returns the value of ProvenanceName in object.Version, without reading the content.
	ReadProvenance(ctx context.Context, object store.Object) (string, error)
}

func hashSourceVersion(source store.Object) checksum.Digest {
	text := appendHexFields(make([]byte, 0, typicalHashedBytes), source.Key, string(source.Version.TrimOrigin()))
	return checksum.HashObject(strconv.AppendInt(text, int64(source.Size), 10))
}

// appendHexFields appends each field in hexadecimal, followed by a space. Package fmt would allocate for each.
func appendHexFields(text []byte, fields ...string) []byte {
	for _, field := range fields {
		text = append(hex.AppendEncode(text, []byte(field)), ' ')
	}
	return text
}

// formatProvenancePrefix returns the part of a provenance that does not depend on the destination.
func formatProvenancePrefix(source store.Object) string {
	digest := hashSourceVersion(source)
	return "2-" + hex.EncodeToString(digest[:12])
}

// formatProvenance ends in a hash of r.location, because another program may copy an object with its metadata.
// It returns "" for one of hopcopy's own files.
func (r *root) formatProvenance(source store.Object) string {
	if source.Version == "" {
		return ""
	}
	return formatProvenancePrefix(source) + r.locationTag
}

// formatJobSuffix returns the end of a provenance, which no edit, copy or rename of the object keeps valid.
// It ignores the part of jobID from the first ".", which distinguishes the scopes of one job.
// attributesHash is the result of hashAttributes.
func (r *root) formatJobSuffix(jobID, key string, content checksum.Digest, attributesHash uint64) string {
	jobID, _, _ = strings.Cut(jobID, ".")
	text := appendHexFields(make([]byte, 0, typicalHashedBytes), r.location, key, jobID, string(content[:]))
	digest := checksum.HashObject(strconv.AppendUint(text, attributesHash, 16))
	return jobSuffixSeparator + jobID + jobSuffixSeparator + hex.EncodeToString(digest[:8])
}

// hashAttributes returns the hash that a read gives to the copy of source with attributes, or zero if that is no part of
// its content.
func (r *root) hashAttributes(source store.Object, attributes store.Attributes) uint64 {
	if r.mayDropAttributes(source) {
		return 0
	}
	return HideAddedAttributes(maps.Clone(attributes)).HashForCopy(source)
}

// KeepsProvenance implements store.ProvenanceKeeper. It assumes that MayDisplaceProvenance is false.
func (w *writer) KeepsProvenance(source store.Object, isUpload bool) bool {
	_, hasProvenance := w.root.client.(ProvenanceReader)
	return hasProvenance && !w.root.mayDropAttributes(source) &&
		(!isUpload || w.root.conventions.SetsAttributesAtCompletion)
}

// IsWrittenByJob implements store.ContentRecognizer.
func (r *objectReader) IsWrittenByJob(
	ctx context.Context, object store.Object, jobIDs []string, hashContent func() (checksum.Digest, error),
) (bool, error) {
	if len(jobIDs) == 0 {
		return false, nil
	}
	provenance, err := r.readProvenance(ctx, object)
	if err != nil || !strings.Contains(provenance, jobSuffixSeparator) {
		return false, err
	}
	content, err := hashContent()
	hasSuffix := func(attributesHash uint64) bool {
		return slices.ContainsFunc(jobIDs, func(jobID string) bool {
			return strings.HasSuffix(provenance, r.root.formatJobSuffix(jobID, object.Key, content, attributesHash))
		})
	}
	if err != nil || hasSuffix(0) {
		return err == nil, err
	}
	attributes, err := r.readAttributes(ctx, object)
	return err == nil && hasSuffix(attributes.ComputeHash()), err
}

// ReadWriterID implements store.WriterIDReader.
func (r *objectReader) ReadWriterID(ctx context.Context, object store.Object) (string, error) {
	provenance, err := r.readProvenance(ctx, object)
	if fields := strings.Split(provenance, jobSuffixSeparator); len(fields) == 3 && !strings.Contains(fields[1], "/") {
		return fields[1], err
	}
	return "", err
}

// readProvenance returns "" if copied has none.
func (r *objectReader) readProvenance(ctx context.Context, copied store.Object) (string, error) {
	reader, hasProvenance := r.root.client.(ProvenanceReader)
	if !hasProvenance {
		return "", nil
	}
	copied.Key = r.root.prefix + copied.Key
	return reader.ReadProvenance(ctx, copied)
}

// IsCopyOf implements store.CopyRecognizer. It also accepts version 1, which does not name a destination.
func (r *objectReader) IsCopyOf(ctx context.Context, copied, source store.Object) (bool, error) {
	provenance, err := r.readProvenance(ctx, copied)
	digest := hashSourceVersion(source)
	isVersion1Copy := provenance == fmt.Sprintf("1-%x", digest[:16])
	return isVersion1Copy || strings.HasPrefix(provenance, formatProvenancePrefix(source)), err
}

// IsOwnCopyOf implements store.CopyRecognizer.
func (r *objectReader) IsOwnCopyOf(ctx context.Context, copied, source store.Object) (bool, error) {
	provenance, err := r.readProvenance(ctx, copied)
	provenance, _, _ = strings.Cut(provenance, jobSuffixSeparator)
	return provenance != "" && provenance == r.root.formatProvenance(source), err
}

// IsWrittenDuring implements store.WriteRecognizer. It requires the provenance of source, and a server's time of the
// object near periods.
func (r *objectReader) IsWrittenDuring(
	ctx context.Context, copied, source store.Object, periods []store.Period,
) (bool, error) {
	// maxClockSkew is the difference beyond which S3 and Azure reject a signed request.
	const maxClockSkew = 15 * time.Minute
	if !store.IsInPeriods(copied.ModTime, periods, maxClockSkew) {
		return false, nil
	}
	return r.IsOwnCopyOf(ctx, copied, source)
}
