package receipt

import (
	"context"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A job for some directories merges only the runs that started before its own and have no key of another owner. A job
// that claims its range later sees this job's run, so its own runs follow the output.
//
// Its merge reads at most the base counts of files of passes and of merged runs, plus inputFilesPerOwnFile for each of the
// job's own. Its time therefore does not depend on the size of the table.
const (
	basePassFileCount    = 512
	baseMergedFileCount  = 64
	inputFilesPerOwnFile = 8
)

// NeedsRangeCompaction reports whether PlanRangeCompaction would return a plan if there were no other owner.
func (t *Table) NeedsRangeCompaction(jobID string) bool {
	runs := t.listRunsBefore(jobID)
	return t.findFirstRangeInput(runs, jobID) < len(runs)
}

// PlanRangeCompaction is PlanCompaction for a job for some directories. It requires that the job has written its
// FlagCompacting, has then found the other owners, and has then opened t. It keeps all tombstones, because a job that
// starts meanwhile may read an input that precedes one.
func (t *Table) PlanRangeCompaction(ctx context.Context, jobID string, others []*Owner, sliceKeyCount int64,
) (*wire.CompactionPlan, error) {
	jobIDs, directories := joinOwners(others)
	runs := slices.DeleteFunc(t.listRunsBefore(jobID), func(r run) bool { return slices.Contains(jobIDs, r.parseJobID()) })
	start := t.findFirstRangeInput(runs, jobID)
	owned, err := t.replaceRuns(runs[start:]).SelectDirectories(ctx, directories, "")
	if err != nil {
		return nil, err
	}
	if len(owned.runs) > 0 {
		lastOwned := owned.runs[len(owned.runs)-1].directory
		runs = runs[1+slices.IndexFunc(runs, func(r run) bool { return r.directory == lastOwned }):]
		start = t.findFirstRangeInput(runs, jobID)
	}
	if start == len(runs) {
		return nil, nil
	}
	return t.planMerge(ctx, runs[start:], jobIDs, sliceKeyCount)
}

// MayDeleteInputs reports whether none of others can depend on an input of plan. A job that claims its range after they
// were found sees the whole output.
func (t *Table) MayDeleteInputs(ctx context.Context, plan *wire.CompactionPlan, others []*Owner) (bool, error) {
	_, directories := joinOwners(slices.DeleteFunc(slices.Clone(others),
		func(owner *Owner) bool { return slices.Contains(plan.GetExcludedJobIds(), owner.JobID) }))
	owned, err := t.SelectInputs(plan).SelectDirectories(ctx, directories, "")
	return err == nil && len(owned.runs) == 0, err
}

func joinOwners(owners []*Owner) (jobIDs []string, _ selection.Directories) {
	var prefixes []string
	for _, owner := range owners {
		jobIDs, prefixes = append(jobIDs, owner.JobID), append(prefixes, owner.Directories...)
	}
	return jobIDs, append(selection.Directories{}, selection.NewDirectories(prefixes...)...)
}

// listRunsBefore returns the runs with an earlier start than any of jobID, or none if that has no run. Concurrent jobs
// may have the same start, and an output follows all runs with that of its newest input.
func (t *Table) listRunsBefore(jobID string) []run {
	end := slices.IndexFunc(t.runs, func(r run) bool { return r.parseJobID() == jobID })
	if end < 0 {
		return nil
	}
	ownStart := t.runs[end].parseStart()
	return slices.DeleteFunc(slices.Clone(t.runs[:end]), func(r run) bool { return r.parseStart() == ownStart })
}

// findFirstRangeInput returns the index from which jobID merges runs, or len(runs). A pass writes a file for each segment,
// however few receipts that has, so passes of many files are merged at once.
func (t *Table) findFirstRangeInput(runs []run, jobID string) int {
	allowance := inputFilesPerOwnFile * countFiles(t.selectJob(jobID).runs)
	first, firstPass := len(runs), len(runs)
	passFileCount, mergedFileCount := 0, 0
	for index, r := range slices.Backward(runs) {
		isPass := r.parseJobID() != mergedLabel
		if isPass {
			passFileCount += len(r.files)
		} else {
			mergedFileCount += len(r.files)
		}
		if passFileCount > basePassFileCount+allowance || mergedFileCount > baseMergedFileCount+allowance {
			break
		}
		if first = index; isPass && passFileCount > maxOptionalFileCount {
			firstPass = index
		}
	}
	return min(firstPass, first+findFirstMergedRun(runs[first:]))
}

// CountStableFiles is CountFiles without the remaining inputs of an interrupted merge, which a delayed request may still
// delete.
func (t *Table) CountStableFiles() map[string]int {
	return t.replaceRuns(t.runs[:findLeftoverInput(t.runs)]).CountFiles()
}

// CountJobFiles is CountFiles for the runs of jobID.
func (t *Table) CountJobFiles(jobID string) map[string]int { return t.selectJob(jobID).CountFiles() }

// WriteRangeIndex is WriteIndex that omits the runs of the other owners, whose files may still change.
func (t *Table) WriteRangeIndex(ctx context.Context, others []*Owner) error {
	jobIDs, _ := joinOwners(others)
	ended := *t
	ended.runs = slices.DeleteFunc(
		slices.Clone(t.runs),
		func(r run) bool { return slices.Contains(jobIDs, r.parseJobID()) },
	)
	return ended.WriteIndex(ctx)
}
