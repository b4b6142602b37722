package gcs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/api/storage/v1"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	maxComposeSourceCount = 32
	composeConcurrency    = 64
)

var errCompositeMismatch = fmt.Errorf("%w: their composition has another CRC32C", store.ErrIncomplete)

// CompleteUpload composes a tree. Each step pins the generations of its sources and states the CRC32C of its result.
func (c *client) CompleteUpload(ctx context.Context, upload bucket.Upload, parts []bucket.StagedPart,
) (_ store.Version, err error) {
	sources := collectRuns(parts)
	var labelsHash []byte
	if len(sources) > maxComposeSourceCount {
		if labelsHash, err = c.writeLabels(ctx, upload, parts); err != nil {
			return "", err
		}
	}
	for len(sources) > maxComposeSourceCount {
		groups, remaining := groupSources(sources)
		composed := make([]run, len(groups))
		err := pipeline.VisitIndexes(ctx, len(groups), composeConcurrency, func(ctx context.Context, index int) (err error) {
			r := mergeRuns(groups[index])
			r.ID = upload.StagingPrefix +
				fmt.Sprintf(runNameFormat+".%x", labelsHash, r.first, r.count, bucket.DecodeChecksum(r.Checksum))
			r.Version, err = c.composeObject(ctx, bucket.Target{Name: r.ID, IsData: upload.IsData}, groups[index])
			composed[index] = r
			return err
		})
		if err != nil {
			return "", err
		}
		sources = slices.Concat(composed, remaining)
	}
	return c.composeObject(ctx, upload.Target, sources)
}

// collectRuns returns one run for each staged object.
func collectRuns(parts []bucket.StagedPart) (runs []run) {
	for _, part := range parts {
		if last := len(runs) - 1; last >= 0 && runs[last].ID == part.ID {
			runs[last].count++
			runs[last].Size += part.Size
		} else {
			runs = append(runs, run{StagedPart: part, first: part.Index, count: 1})
		}
	}
	return runs
}

// mergeRuns returns the extent and the checksum of the concatenation of sources.
func mergeRuns(sources []run) run {
	merged := run{first: sources[0].first}
	crc := checksum.CRC{Algorithm: checksum.CRC32C}
	for _, source := range sources {
		merged.count += source.count
		merged.Size += source.Size
		crc.AppendRange(checksum.CRC32C.DecodeSum(bucket.DecodeChecksum(source.Checksum)).Value, source.Size)
	}
	merged.Checksum = base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(crc.Value)))
	return merged
}

func hashLabels(content []byte) []byte {
	digest := checksum.HashObject(content)
	return digest[:16]
}

func formatLabelsName(upload bucket.Upload, hash []byte) string {
	return fmt.Sprintf("%slabels-%x", upload.StagingPrefix, hash)
}

func (c *client) writeLabels(ctx context.Context, upload bucket.Upload, parts []bucket.StagedPart) ([]byte, error) {
	labels := make([]bucket.StagedPart, len(parts))
	for index, part := range parts {
		labels[index] = bucket.StagedPart{PartLabel: part.PartLabel, Size: part.Size}
	}
	content, err := json.Marshal(labels)
	hash := hashLabels(content)
	if err == nil {
		_, err = c.PutObject(ctx, bucket.Target{Name: formatLabelsName(upload, hash)}, content)
	}
	return hash, err
}

// groupSources selects as few leading sources as possible for intermediate objects, so that one composition can take
// the result.
func groupSources[T any](sources []T) (groups [][]T, remaining []T) {
	for len(sources) > 1 && len(groups)+len(sources) > maxComposeSourceCount {
		size := min(len(groups)+len(sources)-maxComposeSourceCount+1, maxComposeSourceCount, len(sources))
		groups = append(groups, sources[:size])
		sources = sources[size:]
	}
	return groups, sources
}

func (c *client) composeObject(ctx context.Context, target bucket.Target, sources []run) (store.Version, error) {
	request := &storage.ComposeRequest{Destination: c.convertTarget(target), DeleteSourceObjects: true}
	request.Destination.Crc32c = mergeRuns(sources).Checksum
	for _, source := range sources {
		request.SourceObjects = append(request.SourceObjects,
			&storage.ComposeRequestSourceObjects{Name: source.ID, Generation: parseGeneration(source.Version)})
	}
	var wrongVersion store.Version
	compose := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		call := c.api.Objects.Compose(c.bucketName, target.Name, request).Fields(objectFields)
		if precondition != "" {
			call.IfGenerationMatch(parseGeneration(precondition))
		}
		object, err := call.Context(ctx).Do(c.composeOptions...)
		response := describeWrite(object, bucket.DecodeChecksum(request.Destination.Crc32c))
		if mismatch := response.ValidateChecksum(); err == nil && len(response.Checksum) > 0 && mismatch != nil {
			// The same sources would give the same content again.
			wrongVersion = store.Version(response.Tag)
			err = fmt.Errorf("%w: %w", errCompositeMismatch, mismatch)
		} else if isChecksumRejection(err) {
			err = fmt.Errorf("%w: %w", errCompositeMismatch, err)
		}
		return response, err
	}
	version, err := c.requester.SendWrite(ctx, bucket.DescribeAssembly(target.Name), target.Precondition, compose)
	if wrongVersion != "" {
		err = errors.Join(err, c.DeleteObject(ctx, target.Name, wrongVersion))
	}
	if errors.Is(err, errCompositeMismatch) {
		err = cmp.Or(bucket.VisitConcurrently(ctx, sources, c.deleteIfAltered), err)
	}
	return version, err
}

// deleteIfAltered deletes a staged object whose CRC32C differs from source.Checksum.
func (c *client) deleteIfAltered(ctx context.Context, source run) error {
	object, crc, err := c.statWithCRC(ctx, source.ID)
	if err == nil && !bytes.Equal(crc, bucket.DecodeChecksum(source.Checksum)) {
		err = c.DeleteObject(ctx, source.ID, object.Version)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) {
		return nil
	}
	return err
}
