package receipt

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/selection"
)

// SelectDirectories returns a table with only the receipts in directories, which are the range of jobID. It keeps the
// runs of that job whole, and of the others only those that have such a receipt. Other jobs may be adding and deleting
// the runs that it drops.
func (t *Table) SelectDirectories(
	ctx context.Context,
	directories selection.Directories,
	jobID string,
) (*Table, error) {
	if directories.IsWholeRoot() {
		return t, nil
	}
	selected := *t
	selected.directories, selected.runs = directories, slices.Clone(t.runs)
	err := pipeline.VisitIndexes(ctx, len(t.runs), checkConcurrency, func(ctx context.Context, i int) (err error) {
		if t.runs[i].parseJobID() != jobID {
			selected.runs[i].files, err = t.selectDirectoryFiles(ctx, &t.runs[i], directories)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	selected.runs = slices.DeleteFunc(selected.runs, func(r run) bool { return len(r.files) == 0 })
	return &selected, nil
}

// selectDirectoryFiles returns the files of r that may have a key in directories, or none if r has no such key.
func (t *Table) selectDirectoryFiles(ctx context.Context, r *run, directories selection.Directories,
) (selected []*tableFile, _ error) {
	hasKey := false
	// nextIndex follows the last file that has been decided on for all directories.
	nextIndex := 0
	for _, prefix := range directories {
		end := selection.FindDirectoryEnd(prefix)
		if !r.keys.mayOverlap(KeyRange{prefix, end}) {
			continue
		}
		fromPrefix, err := t.skipFiles(ctx, r.files, prefix)
		if err != nil {
			return nil, err
		}
		fromEnd, err := t.skipFiles(ctx, r.files, end)
		if err != nil {
			return nil, err
		}
		// The files before endIndex end in the directory, and the one at endIndex may start in it.
		endIndex := len(r.files) - len(fromEnd)
		for index := max(nextIndex, len(r.files)-len(fromPrefix)); index <= endIndex && index < len(r.files); index++ {
			nextIndex = index + 1
			isSelected := index < endIndex
			if !isSelected || !hasKey {
				receipts, err := t.loadFile(ctx, r.files[index])
				if err != nil {
					return nil, err
				}
				if slices.ContainsFunc(receipts, func(r Receipt) bool { return directories.ContainsKey(r.Key) }) {
					isSelected, hasKey = true, true
				}
			}
			if isSelected {
				selected = append(selected, r.files[index])
			}
		}
	}
	if !hasKey {
		return nil, nil
	}
	return selected, nil
}
