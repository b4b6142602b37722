package watch

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// minSavingFraction is the part of a job's cost that sharing it must save each further directory.
	minSavingFraction = 0.05
	// jobOverheadTime is how long a VM of a job without payload runs after its boot.
	jobOverheadTime = 10 * time.Second
	// maxMeasuredCount bounds the directories of one poll, and maxMeasuredKeyCount the keys of each, that the watch lists
	// for their cost. More directories are a backlog, most of which earlier jobs of the whole root may have delivered.
	maxMeasuredCount    = 16
	maxMeasuredKeyCount = 10_000
	// maxDirectoryBytes leaves half of a submit's size limit to the rest of the spec.
	maxDirectoryBytes = 8 << 10
	// directoryOverheadBytes bounds the tag and the length of a directory in a spec.
	directoryOverheadBytes = 4
)

// A batch is the directories that one job delivers to the destinations of mask.
type batch struct {
	// directories is a valid Selection.directories.
	directories []string
	mask        uint32
	// job is its unfinished job as of the last state, or nil.
	job *hopcopyv1.Job

	isRunning bool
	// isBacklog makes it count toward maxBacklogJobCount.
	isBacklog bool
	// precedesWatch means that the first poll has found job, which it then resumes as a repeated cp would.
	precedesWatch bool
	// isOutdated means that job is being canceled.
	isOutdated bool

	failureCount int
	dueTime      time.Time
	// refusedCost is the cap that the monthly budget has refused it.
	refusedCost units.Money
	// obstacle is the last result of findObstacle.
	obstacle string
}

func (b *batch) isDue() bool { return !b.isRunning && !time.Now().Before(b.dueTime) }

// isWaitingOutOutage reports whether the job may stay active for hours without using the VMs that other jobs need.
func (b *batch) isWaitingOutOutage() bool {
	wait := b.job.GetWait()
	return wait != nil && wait.GetCause() != hopcopyv1.WaitCause_WAIT_CAUSE_OTHER_JOBS
}

// computeRequiredBudget returns what a stop for money has shown the batch to need.
func (b *batch) computeRequiredBudget() units.Money {
	if b.job.GetStopCause() == "monthly_budget" {
		return units.Money(
			min(b.job.GetRequiredCostNanodollars(), b.job.GetMaxCostNanodollars()) - b.job.GetSpentNanodollars(),
		)
	}
	return b.refusedCost
}

// formBatches groups the complete directories that the same destinations lack.
func (w *watcher) formBatches(ctx context.Context, complete map[string]uint32) (batches []*batch) {
	directoriesByMask := map[uint32][]string{}
	downMask := w.findDownMask()
	isolatedMask := w.isolatedMask | downMask
	for _, b := range w.batches { // One job finds the end of an outage. More would hold the VMs that the others need.
		if b.isRunning && bits.OnesCount32(b.mask) == 1 && b.mask&downMask != 0 {
			for directory := range complete {
				complete[directory] &^= b.mask
			}
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(complete)) {
		if mask := complete[directory] &^ isolatedMask; mask != 0 {
			directoriesByMask[mask] = append(directoriesByMask[mask], directory)
		}
		for index := range bitmask.IterateIndexes(complete[directory] & isolatedMask) {
			directoriesByMask[1<<index] = append(directoriesByMask[1<<index], directory)
		}
	}
	for _, mask := range slices.Sorted(maps.Keys(directoriesByMask)) {
		groups := [][]string{directoriesByMask[mask]}
		isBacklog := len(groups[0]) > maxMeasuredCount
		if len(groups[0]) > 1 && !isBacklog {
			groups = w.groupByCost(ctx, groups[0], mask)
		}
		for _, group := range groups {
			for _, directories := range splitAtSpecLimit(group) {
				batches = append(batches, &batch{directories: directories, mask: mask, isBacklog: isBacklog})
			}
		}
	}
	return batches
}

// findDownMask returns the destinations that an unfinished job waits for, or has left behind.
func (w *watcher) findDownMask() (mask uint32) {
	for _, job := range w.state.GetUnfinishedJobs() {
		wait := job.GetWait()
		isOutage := wait.GetCause() == hopcopyv1.WaitCause_WAIT_CAUSE_STORE ||
			wait.GetCause() == hopcopyv1.WaitCause_WAIT_CAUSE_VMS
		// A job lists again for a destination that its first pass has omitted.
		isCatchingUp := job.GetState() == hopcopyv1.JobState_JOB_STATE_LISTING &&
			slices.ContainsFunc(job.GetDestinations(), (*hopcopyv1.DestinationProgress).IsCompletedByJob)
		for index, progress := range job.GetDestinations() {
			isAwaited := isOutage && wait.GetRegion() == progress.GetRegion() &&
				wait.GetRegion() != w.Spec.GetSource().GetRegion()
			if !progress.IsCompletedByJob() && (progress.GetSeparation() == "down" || isCatchingUp || isAwaited) {
				mask |= w.convertMask(job.GetSpec(), 1<<index)
			}
		}
	}
	return mask
}

func splitAtSpecLimit(directories []string) (parts [][]string) {
	start, byteCount := 0, 0
	for index, directory := range directories {
		size := len(directory) + directoryOverheadBytes
		if byteCount += size; index > start && (byteCount > maxDirectoryBytes || index-start == selection.MaxDirectoryCount) {
			parts, start, byteCount = append(parts, directories[start:index]), index, size
		}
	}
	return append(parts, directories[start:])
}

// groupByCost lets directories share a job while the VM starts that this saves are a notable part of its cost. A larger
// directory gets its own job, so that no small one waits for it.
func (w *watcher) groupByCost(ctx context.Context, directories []string, mask uint32) (groups [][]string) {
	fixedCost := w.estimateFixedCost(mask)
	limit := min(fixedCost.Scale(1/minSavingFraction-1), w.getMaxJobCost()/2-fixedCost)
	costs := make([]units.Money, len(directories))
	order := make([]int, len(directories))
	// The only error is that of ctx, which ends the watch.
	_ = pipeline.VisitIndexes(ctx, len(directories), len(directories), func(ctx context.Context, index int) error {
		costs[index] = w.estimateTransferCost(ctx, directories[index], mask, limit)
		return nil
	})
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	var groupCost units.Money
	for _, index := range order {
		if groupCost += costs[index]; len(groups) == 0 || groupCost > limit {
			groups, groupCost = append(groups, nil), costs[index]
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], directories[index])
	}
	for _, group := range groups {
		slices.Sort(group)
	}
	return groups
}

// getMaxJobCost returns the most that one job can ever be allowed.
func (w *watcher) getMaxJobCost() units.Money {
	budget := w.state.GetMonthlyBudgetNanodollars()
	return units.Money(min(budget, cmp.Or(w.Spec.GetMaxCostNanodollars(), budget)))
}

// listRegions returns the distinct regions of the destinations of mask.
func (w *watcher) listRegions(mask uint32) (regions []string) {
	for index := range bitmask.IterateIndexes(mask) {
		if region := w.Spec.GetDestinations()[index].GetRegion(); !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// estimateFixedCost returns the price of one VM in each region of a job without payload.
func (w *watcher) estimateFixedCost(mask uint32) (cost units.Money) {
	names := append(w.listRegions(mask), w.Spec.GetSource().GetRegion())
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if region, err := w.Profile.LookupRegion(name); err == nil {
			cost += region.ComputeVMCost(region.VMBootTime + jobOverheadTime)
		}
	}
	return cost
}

// estimateTransferCost returns the price of sending directory on the direct links, or more than limit if that is higher or
// not known.
func (w *watcher) estimateTransferCost(ctx context.Context, directory string, mask uint32, limit units.Money,
) (cost units.Money) {
	keyCount := 0
	keys := store.KeyRange{StartAfter: directory, LastKey: strings.TrimSuffix(directory, "/") + "0"}
	for object, err := range w.Source.List(ctx, keys) {
		if keyCount++; err != nil || keyCount > maxMeasuredKeyCount || cost > limit {
			return max(limit+1, cost)
		} else if !strings.HasPrefix(object.Key, directory) {
			break
		}
		for _, region := range w.listRegions(w.selectMask(object.Key, mask)) {
			if link, exists := w.Profile.LookupLink(w.Spec.GetSource().GetRegion(), region); exists {
				cost += link.Price.ComputeCost(object.Size)
			}
		}
	}
	return cost
}
