package shard

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// An Attempt identifies the list task that wrote a file. A task starts at the committed checkpoint of its shard, so
// from its first file up to IndexLimit it supersedes the files of all lower attempts.
type Attempt struct {
	Number uint64
	// IndexLimit is zero for no bound.
	IndexLimit uint64
	// MergesShards limits the attempt to each block that it writes to. Those are between the blocks of the shards.
	MergesShards bool
}

const attemptFieldSize = 8

// Encode returns the part of the digest of a file with index that precedes its checksum.
func (a Attempt) Encode(index uint64) []byte {
	if a.MergesShards {
		a.IndexLimit = (index/manifest.BlockSize + 1) * manifest.BlockSize
	}
	encoded := binary.BigEndian.AppendUint64(nil, a.Number)
	if a.IndexLimit == 0 {
		return encoded
	}
	return binary.BigEndian.AppendUint64(encoded, a.IndexLimit)
}

// indexedFiles locates the files of one index.
type indexedFiles struct {
	index   uint64
	name    string
	digest  []byte
	attempt Attempt
	// failureNames has the files of each set of destinations that a segment was assigned for.
	failureNames []string
	// followsGap means that a lower index of the same block has no file.
	followsGap bool
}

// parseFileName returns a digest unless name is that of a segment's failures.
func parseFileName(name, suffix string) (file indexedFiles, isValid bool) {
	stem, _, _ := strings.Cut(path.Base(name), ".")
	indexText, digestText, _ := strings.Cut(stem, "-")
	index, err := recordfile.ParseIndex(indexText)
	file = indexedFiles{index: index, name: name}
	if err != nil || path.Ext(name) != suffix {
		return file, err == nil && path.Ext(name) == manifest.FailuresSuffix
	}
	file.digest, err = hex.DecodeString(digestText)
	switch len(file.digest) - recordfile.ChecksumSize {
	case 2 * attemptFieldSize:
		file.attempt.IndexLimit = binary.BigEndian.Uint64(file.digest[attemptFieldSize:])
	case attemptFieldSize:
	default:
		return file, false
	}
	file.attempt.Number = binary.BigEndian.Uint64(file.digest)
	return file, err == nil
}

// listFiles selects the file of each index that no later attempt supersedes. It returns them with
// manifest.ErrSegmentLost if a block has a gap.
func listFiles(ctx context.Context, work store.Metadata, directory, suffix string) (selected []indexedFiles, _ error) {
	var gapErr error
	var attempts []Attempt // Those whose limits are not passed, in ascending order.
	for name, err := range work.ListMetadata(ctx, directory) {
		if err != nil {
			return nil, fmt.Errorf("list %s in the work store: %w", directory, err)
		}
		file, isValid := parseFileName(name, suffix)
		last := len(selected) - 1
		isRepeated := last >= 0 && selected[last].index == file.index
		if !isValid {
			continue
		} else if file.digest == nil {
			if isRepeated {
				selected[last].failureNames = append(selected[last].failureNames, name)
			}
			continue
		}
		attempts = slices.DeleteFunc(
			attempts,
			func(a Attempt) bool { return a.IndexLimit != 0 && a.IndexLimit <= file.index },
		)
		if len(attempts) > 0 && file.attempt.Number < attempts[len(attempts)-1].Number {
			continue
		}
		attempts = slices.Compact(append(attempts, file.attempt))
		if isRepeated {
			selected, last = selected[:last], last-1
		}
		file.followsGap = file.index%manifest.BlockSize != 0 &&
			(last < 0 || selected[last].followsGap || selected[last].index != file.index-1)
		if selected = append(selected, file); file.followsGap && gapErr == nil {
			gapErr = fmt.Errorf("%w: %s has no file with index %d", manifest.ErrSegmentLost, directory, file.index-1)
		}
	}
	return selected, gapErr
}
