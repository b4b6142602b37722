package dispatch

import (
	"math"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// tasksPerKeyRange paced tasks together reach the request limit of one key range.
	tasksPerKeyRange = 5
	// The paced tasks ask for rampGain times the rate that they get, so that every key range stays busy and splits.
	rampGain = 1.15
	// After tasksPerKeyRange consecutive tasks have had fullPaceShare of their pace, ranges have probably split, and
	// splitGain applies. A new range splits in turn only once it is busy.
	fullPaceShare = 0.97
	splitGain     = 1.8
	// maxPacedTasksPerGateway bounds the memory of their entries.
	maxPacedTasksPerGateway = 24
)

// FindRangeLimit returns the lowest request rate per key range among the job's buckets that need more than one
// doubling time for the objects of pass. It returns zero if there is none.
func FindRangeLimit(network *profile.Profile, spec *hopcopyv1.JobSpec, pass *wire.PassProgress) (perSecond float64) {
	for index, location := range spec.ListLocations() {
		region, _ := network.LookupRegion(location.Region)
		limit := region.StoreRead.RequestsPerSecond
		objectCount := pass.Checkpoint.GetNeededObjects()
		if index > 0 {
			limit = region.StoreWrite.RequestsPerSecond
			objectCount = pass.Destinations[index-1].Needed.Objects
		}
		initialCount := limit * region.StoreDoublingTime.Seconds()
		if initialCount > 0 && float64(objectCount) > initialCount && (perSecond == 0 || limit < perSecond) &&
			storeurl.GetFeatures(location.Url).MaxPartCount > 0 {
			perSecond = limit
		}
	}
	return perSecond
}

// SpreadsSegments reports whether the dense segments of a job without a range limit are spread over the key space too.
// In key order they would load one key range at a time. A job with sentinels keeps that order, in which its
// directories are published one after another.
func SpreadsSegments(spec *hopcopyv1.JobSpec) bool {
	return len(spec.GetSelection().GetPublishLast()) == 0 &&
		slices.ContainsFunc(spec.ListLocations(), func(location *hopcopyv1.Location) bool {
			return storeurl.GetFeatures(location.Url).BillsRequests
		})
}

// ramp sets the number of paced tasks, each of which sends a dense segment at a part of one key range's limit.
// It follows the stores' present rate from the tasks' durations alone, so a bucket that an earlier job has split
// reaches that rate within minutes. See journal/dispatch-order.md.
type ramp struct {
	// taskLimit is stored, because one quiet minute after a leader change would undo the ranges' progress toward a split.
	taskLimit *float64
	// fullPaceCount is the number of consecutive tasks with fullPaceShare.
	fullPaceCount int
	// tasks is keyed by task ID.
	tasks map[uint64]pacedTask
}

type pacedTask struct {
	start        time.Time
	pacedSeconds float64
}

func (r *ramp) getTaskLimit() int { return int(math.Round(max(*r.taskLimit, 1))) }

// CountPacingGateways returns the source gateways that the paced tasks need once the stores take the next step.
func (d *Dispatcher) CountPacingGateways() int {
	if !d.Queue.Ready.HasDenseSegment() {
		return 0
	}
	return int(math.Ceil(d.progress.PacedTaskLimit * splitGain / maxPacedTasksPerGateway))
}

func (r *ramp) recordTask(task *wire.Task, objectCount int64, now time.Time) {
	if r.tasks == nil {
		r.tasks = map[uint64]pacedTask{}
	}
	r.tasks[task.Id] = pacedTask{now, float64(objectCount) / task.GetSegment().ObjectsPerSecond}
}

// recordEnd multiplies the limit, once per generation of tasks, by a gain times the part of their pace that they got.
func (r *ramp) recordEnd(taskID uint64, isDone bool, now time.Time) {
	const commitTime = 2500 * time.Millisecond
	if paced, exists := r.tasks[taskID]; exists && isDone {
		share := paced.pacedSeconds / max((now.Sub(paced.start)-commitTime).Seconds(), paced.pacedSeconds)
		*r.taskLimit = min(max(*r.taskLimit, 1)+r.updateGain(share)*share-1, 2*float64(len(r.tasks))+tasksPerKeyRange)
	}
	delete(r.tasks, taskID)
}

// updateGain returns the gain for a task that has had share of its pace.
func (r *ramp) updateGain(share float64) float64 {
	r.fullPaceCount++
	if share < fullPaceShare {
		r.fullPaceCount = 0
	}
	if r.fullPaceCount >= min(tasksPerKeyRange, r.getTaskLimit()) {
		return splitGain
	}
	return rampGain
}
