package delivered

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxDirectoryCount is more than fit in a record file.
const maxDirectoryCount = 1 << 23

// A file has one record: coveredUntil in Unix seconds, the number of directories, and their ascending names.
var fileFormat = recordfile.Format{Magic: "HCDV", Version: 1}

// A file holds the directories that one target has received.
type file struct {
	targetID    string
	directories map[string]bool
	// coveredUntil means that each watch job that was submitted earlier has ended, and is in directories.
	coveredUntil time.Time
}

// readFile takes a corrupt file for an empty one. The retained jobs restore it, and a repeated job resends no copy.
func readFile(ctx context.Context, work store.Metadata, targetID string) (*file, error) {
	f := &file{targetID: targetID, directories: map[string]bool{}, coveredUntil: time.Unix(0, 0)}
	content, err := work.ReadMetadata(ctx, Directory+"/"+targetID)
	var reader *recordfile.Reader
	if err == nil {
		reader, _, err = fileFormat.Decode(content)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, recordfile.ErrCorrupt) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	f.coveredUntil = time.Unix(reader.ReadInt(), 0)
	directory := ""
	for range reader.ReadUint(maxDirectoryCount) {
		directory = reader.ReadDelta(directory)
		f.directories[directory] = true
	}
	return f, reader.Finish()
}

// addDirectories writes the file if it has changed.
func (f *file) addDirectories(ctx context.Context, work store.Metadata, proven []string, coveredUntil time.Time) error {
	storedCount := len(f.directories)
	for _, directory := range proven {
		f.directories[directory] = true
	}
	if len(f.directories) == storedCount && !coveredUntil.After(f.coveredUntil) {
		return nil
	}
	f.coveredUntil = coveredUntil
	writer, previous := recordfile.NewWriter(0), ""
	writer.WriteInt(coveredUntil.Unix())
	writer.WriteUint(uint64(len(f.directories)))
	for _, directory := range slices.Sorted(maps.Keys(f.directories)) {
		writer.WriteDelta(previous, directory)
		previous = directory
	}
	return work.WriteMetadata(ctx, Directory+"/"+f.targetID, fileFormat.Encode(writer, 1))
}
