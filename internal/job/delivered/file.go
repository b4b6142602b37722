package delivered

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxDirectoryCount is more than fit in a record file.
const maxDirectoryCount = 1 << 23

// A file has one record: filterID, coveredUntil in Unix seconds, the number of directories, and their ascending names.
var fileFormat = recordfile.Format{Magic: "HCDV", Version: 1}

// A file holds the directories that one target has received under its newest filter.
type file struct {
	targetID    string
	filterID    string
	directories map[string]bool
	// coveredUntil means that each job at the target that was submitted earlier has ended, and is applied to directories.
	coveredUntil time.Time
	// otherFilterTime and pendingFilterTime are elements of WatchState.other_filter_times and pending_filter_times. They
	// are not stored.
	otherFilterTime, pendingFilterTime time.Time
}

// readFile takes a corrupt file, or one of another filter, for an empty one. The retained jobs restore it, and a
// repeated job resends no copy.
func readFile(ctx context.Context, work store.Metadata, spec *hopcopyv1.JobSpec, index int) (*file, error) {
	f := &file{
		targetID: computeTargetID(
			spec,
			index,
		),
		filterID:     selection.ComputeID(spec.GetSelection(), spec.GetDestinations()[index]),
		directories:  map[string]bool{},
		coveredUntil: time.Unix(0, 0), otherFilterTime: time.Unix(0, 0), pendingFilterTime: time.Unix(0, 0),
	}
	content, err := work.ReadMetadata(ctx, Directory+"/"+f.targetID)
	var reader *recordfile.Reader
	if err == nil {
		reader, _, err = fileFormat.Decode(content)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, recordfile.ErrCorrupt) {
		return f, nil
	} else if err != nil {
		return nil, err
	}
	if reader.ReadText() != f.filterID {
		return f, nil
	}
	f.coveredUntil = time.Unix(reader.ReadInt(), 0)
	directory := ""
	for range reader.ReadUint(maxDirectoryCount) {
		directory = reader.ReadDelta(directory)
		f.directories[directory] = true
	}
	return f, reader.Finish()
}

func (f *file) encodeContent() ([]byte, error) {
	writer, previous := recordfile.NewWriter(0), ""
	writer.WriteText(f.filterID)
	writer.WriteInt(f.coveredUntil.Unix())
	writer.WriteUint(uint64(len(f.directories)))
	for _, directory := range slices.Sorted(maps.Keys(f.directories)) {
		writer.WriteDelta(previous, directory)
		previous = directory
	}
	return fileFormat.EncodeChecked(writer, 1)
}
