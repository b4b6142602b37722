package manifest

// A checkpoint has a bounded size, and a directory any number of sentinels. Those that do not fit are appended to a
// chain of files, whose names are their checksums, so that no attempt of a task disturbs another.
// See journal/bug-509-many-open-sentinels.md.

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// targetSentinelFileBytes is the size at which a file takes no further batch of sentinels.
const targetSentinelFileBytes = 4 << 20

// sentinelFileFormat is specified in internal/job/README.md.
var sentinelFileFormat = recordfile.Format{Magic: "HCOS", Version: 1}

// A sentinelChain holds the first batchCount batches of a directory's sentinels.
type sentinelChain struct {
	lastChecksum []byte
	batchCount   int
}

// appendBatches returns the files that add the rest of batches to the chain.
func (c *sentinelChain) appendBatches(batches [][]byte) (files [][]byte) {
	for c.batchCount < len(batches) {
		start, writer := c.batchCount, recordfile.NewWriter(0)
		writer.WriteText(string(c.lastChecksum))
		end := min(len(batches), start+recordfile.MaxRecords)
		for size := 0; c.batchCount < end && size < targetSentinelFileBytes; c.batchCount++ {
			writer.WriteText(string(batches[c.batchCount]))
			size += len(batches[c.batchCount])
		}
		content := sentinelFileFormat.Encode(writer, c.batchCount-start)
		files, c.lastChecksum = append(files, content), slices.Clone(recordfile.GetChecksum(content))
	}
	return files
}

// saveOverflowedDirectories is saveDirectories for more sentinels than a checkpoint carries.
func (s *Segmenter) saveOverflowedDirectories(output *Output) {
	checkpoint := output.Checkpoint
	checkpoint.OpenSentinels = []byte(overflowMarker)
	s.savedClosed = append(s.savedClosed, make([]sentinelChain, len(s.closed)-len(s.savedClosed))...)
	for index, closed := range s.closed {
		output.SentinelFiles = append(output.SentinelFiles, s.savedClosed[index].appendBatches(closed.Sentinels)...)
		checkpoint.ClosedDirectories = append(checkpoint.ClosedDirectories, &wire.OpenDirectory{
			FirstSegment: closed.FirstSegment, States: closed.States, ReservedIndex: closed.ReservedIndex,
			SentinelFile: s.savedClosed[index].lastChecksum,
		})
	}
	for depth := range s.subtrees {
		directory := &s.subtrees[depth]
		output.SentinelFiles = append(output.SentinelFiles, directory.saved.appendBatches(directory.overflowed)...)
		encoded := directory.encodeDirectory()
		if encoded.SentinelFile = directory.saved.lastChecksum; len(directory.recent) > 0 {
			encoded.Sentinels = [][]byte{EncodeEntries(directory.recent)}
		}
		checkpoint.OpenDirectories = append(checkpoint.OpenDirectories, encoded)
	}
	s.totals.SentinelFileCount += uint64(len(output.SentinelFiles))
	checkpoint.SentinelFileCount = s.totals.SentinelFileCount
}

func formatSentinelFileName(jobID string, pass uint32, checksum []byte) string {
	return fmt.Sprintf("%s-sentinels/%x.sentinels", FormatPassDirectory(jobID, pass), checksum)
}

// WriteSentinelFiles stores the SentinelFiles of an Output.
func WriteSentinelFiles(ctx context.Context, work store.Metadata, jobID string, pass uint32, files [][]byte) error {
	for _, content := range files {
		name := formatSentinelFileName(jobID, pass, recordfile.GetChecksum(content))
		if err := work.WriteMetadata(store.WithRepeatableWrites(ctx), name, content); err != nil {
			return fmt.Errorf("write %s to the work store: %w", name, err)
		}
	}
	return nil
}

type sentinelFile struct {
	previousChecksum []byte
	batches          [][]byte
}

func decodeSentinelFile(content []byte) (file sentinelFile, _ error) {
	reader, batchCount, err := sentinelFileFormat.Decode(content)
	if err != nil {
		return file, err
	}
	file.previousChecksum = []byte(reader.ReadText())
	for range batchCount {
		file.batches = append(file.batches, []byte(reader.ReadText()))
	}
	return file, reader.Finish()
}

// ReadOpenSentinels returns checkpoint, which may be nil, with the sentinels of the files that it names.
// A missing or corrupt file is ErrSegmentLost.
func ReadOpenSentinels(
	ctx context.Context, work store.Metadata, jobID string, pass uint32, checkpoint *wire.ListCheckpoint,
) (*wire.ListCheckpoint, error) {
	checkpoint = proto.CloneOf(checkpoint)
	for _, directory := range slices.Concat(checkpoint.GetClosedDirectories(), checkpoint.GetOpenDirectories()) {
		pieces := [][][]byte{directory.Sentinels}
		for len(directory.SentinelFile) > 0 {
			name := formatSentinelFileName(jobID, pass, directory.SentinelFile)
			file, err := ReadFile(ctx, work, name, directory.SentinelFile, decodeSentinelFile)
			if err != nil {
				return nil, err
			}
			pieces = append(pieces, file.batches)
			directory.SentinelFile, checkpoint.OpenSentinels = file.previousChecksum, nil
		}
		slices.Reverse(pieces)
		directory.Sentinels = slices.Concat(pieces...)
	}
	return checkpoint, nil
}
