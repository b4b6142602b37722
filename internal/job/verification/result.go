package verification

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	resultVersion = 1
	// readConcurrency bounds the files of findings in memory.
	readConcurrency = 16
)

// A result selects and orders the findings of a verification that has ended.
type result struct {
	FormatVersion int      `json:"format_version"`
	FileNames     []string `json:"files"`
	// InvalidationFailures has one element for each delivery.
	InvalidationFailures []string `json:"invalidation_failures"`
}

// formatResultName names the pass, because a task from before a loss of state may still write its own result.
func formatResultName(jobID string, pass uint32) string {
	return fmt.Sprintf("%s/result-%d.json", formatFindingsDirectory(jobID), pass)
}

// sortFiles returns the names of the files in directory that the tasks of isCommitted have written, in the order of
// their findings. It fails unless they hold findingCount findings.
func sortFiles(ctx context.Context, work store.Metadata, directory string, isCommitted func(writerID uint64) bool,
	findingCount int64,
) ([]string, error) {
	type namedFile struct {
		name string
		position
		findingCount int
	}
	var files []namedFile
	for name, err := range work.ListMetadata(ctx, directory) {
		if err != nil {
			return nil, err
		}
		if isCommitted(parseWriterID(name)) {
			files = append(files, namedFile{name: name})
		}
	}
	err := pipeline.VisitIndexes(ctx, len(files), readConcurrency, func(ctx context.Context, i int) error {
		file, err := readFindings(ctx, work, files[i].name)
		files[i].position = position{file.step, strings.Clone(file.startAfter)}
		files[i].findingCount = len(file.findings)
		return err
	})
	slices.SortStableFunc(files, func(a, b namedFile) int {
		return cmp.Or(cmp.Compare(a.step, b.step), strings.Compare(a.startAfter, b.startAfter))
	})
	names := make([]string, len(files))
	var storedCount int64
	for i, file := range files {
		names[i] = path.Base(file.name)
		storedCount += int64(file.findingCount)
	}
	if err == nil && storedCount != findingCount {
		err = fmt.Errorf("%w: %s holds %d findings, expected %d", recordfile.ErrCorrupt, directory, storedCount, findingCount)
	}
	return names, err
}

func visitFindings(ctx context.Context, work store.Metadata, directory string, names []string,
	visit func(receipt.Finding) error,
) error {
	read := func(ctx context.Context, name string) (findingsFile, error) {
		return readFindings(ctx, work, directory+"/"+name)
	}
	return pipeline.Map(pipeline.StreamSlice(names), readConcurrency, read)(ctx, func(file findingsFile) error {
		return pipeline.StreamSlice(file.findings)(ctx, visit)
	})
}

// ReadResult is receipt.LocalTree.Verify for a job that has its findings. It omits the routine results.
func ReadResult(ctx context.Context, work store.Metadata, jobID string, pass uint32, report func(receipt.Result) error,
) (root receipt.Summary, nested []receipt.NestedSummary, _ error) {
	directory := formatFindingsDirectory(jobID)
	var stored result
	content, err := work.ReadMetadata(ctx, formatResultName(jobID, pass))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.FormatVersion != resultVersion {
		err = fmt.Errorf("%w %d, expected %d", recordfile.ErrVersion, stored.FormatVersion, resultVersion)
	}
	if err != nil {
		return root, nil, fmt.Errorf("read %s: %w", formatResultName(jobID, pass), err)
	}
	collector := receipt.Collector{Report: report}
	err = visitFindings(ctx, work, directory, stored.FileNames,
		func(finding receipt.Finding) error { return collector.AddFinding(ctx, finding) })
	summaries := collector.Summaries
	if err == nil && (len(summaries) == 0 || len(summaries) != len(stored.InvalidationFailures)) {
		err = fmt.Errorf("%w: %s has %d summaries, expected %d",
			recordfile.ErrCorrupt, directory, len(summaries), len(stored.InvalidationFailures))
	}
	if err != nil {
		return root, nil, err
	}
	for i := range summaries {
		summaries[i].InvalidationFailure = stored.InvalidationFailures[i]
	}
	return summaries[0].Summary, summaries[1:], collector.Finish(ctx)
}
