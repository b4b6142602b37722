package shard

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	summarySuffix = ".summary"
	// A summary with many sentinels takes several files of summaryPieceBytes, with consecutive indexes.
	summaryPieceBytes      = 8 << 20
	summaryReadConcurrency = 64
)

// summaryFormat is specified in internal/job/README.md.
var summaryFormat = recordfile.Format{Magic: "HCSS", Version: 1}

func formatSummaryDirectory(jobID string, pass uint32) string {
	return manifest.FormatPassDirectory(jobID, pass) + "-shards"
}

// WriteSummary stores the summary of the finished shard whose indexes start at firstIndex.
func WriteSummary(ctx context.Context, work store.Metadata, jobID string, pass uint32, firstIndex uint64,
	attempt Attempt, summary *wire.ShardSummary,
) error {
	encoded, err := proto.Marshal(summary)
	for index := firstIndex; len(encoded) > 0 && err == nil; index++ {
		piece := encoded[:min(len(encoded), summaryPieceBytes)]
		encoded = encoded[len(piece):]
		writer := recordfile.NewWriter(len(piece))
		writer.WriteUint(uint64(len(encoded)))
		writer.WriteText(string(piece))
		content := summaryFormat.Encode(writer, 1)
		err = work.WriteMetadata(ctx, fmt.Sprintf("%s/%s-%x%x%s", formatSummaryDirectory(jobID, pass),
			recordfile.FormatIndex(index), attempt.Encode(index), recordfile.GetChecksum(content), summarySuffix), content)
	}
	if err != nil {
		return fmt.Errorf("write the summary of the keys after %q to the work store: %w", summary.Keys.StartAfter, err)
	}
	return nil
}

type summaryPiece struct {
	text           string
	followingBytes uint64
}

func decodeSummaryPiece(content []byte) (summaryPiece, error) {
	reader, _, err := summaryFormat.Decode(content)
	if err != nil {
		return summaryPiece{}, err
	}
	piece := summaryPiece{followingBytes: reader.ReadUint(1 << 62)}
	piece.text = reader.ReadText()
	return piece, reader.Finish()
}

// StreamSummaries streams the summaries of a pass whose shards are all finished, in key order. It returns
// manifest.ErrSegmentLost unless they cover each key exactly once.
func StreamSummaries(work store.Metadata, jobID string, pass uint32) pipeline.Stream[*wire.ShardSummary] {
	list := func(ctx context.Context, emit func(indexedFiles) error) error {
		files, err := listFiles(ctx, work, formatSummaryDirectory(jobID, pass), summarySuffix)
		if err != nil {
			return err
		}
		return pipeline.StreamSlice(files)(ctx, emit)
	}
	pieces := pipeline.Map(list, summaryReadConcurrency, func(ctx context.Context, file indexedFiles,
	) (summaryPiece, error) {
		return manifest.ReadFile(ctx, work, file.name, file.digest, decodeSummaryPiece)
	})
	return func(ctx context.Context, emit func(*wire.ShardSummary) error) error {
		var encoded, lastKey []byte
		isComplete := false
		describeGap := func() error {
			return fmt.Errorf("%w: pass %d has no valid summary of the keys after %q", manifest.ErrSegmentLost, pass, lastKey)
		}
		err := pieces(ctx, func(piece summaryPiece) error {
			if encoded = append(encoded, piece.text...); piece.followingBytes > 0 {
				return nil
			}
			summary := &wire.ShardSummary{}
			if proto.Unmarshal(encoded, summary) != nil || isComplete || !bytes.Equal(summary.Keys.GetStartAfter(), lastKey) {
				return describeGap()
			}
			encoded, lastKey = encoded[:0], slices.Clone(summary.Keys.GetLastKey())
			isComplete = len(lastKey) == 0
			return emit(summary)
		})
		if err == nil && !isComplete {
			return describeGap()
		}
		return err
	}
}
