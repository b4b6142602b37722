// Package scans keeps the checkpoint of a scan, and sizes its tasks. Package job/scan runs them. It does no I/O.
// See journal/sharded-check.md.
package scans

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// tasksPerGateway keeps a gateway busy while one of its tasks seeks, or waits for the leader.
	tasksPerGateway = 2
	// sliceDuration is how long a task should take. It leaves a margin to scan.MaxSliceDuration.
	sliceDuration = 3 * time.Second
	// defaultSliceKeyCount is about what a task lists from a bucket in that time.
	defaultSliceKeyCount = 750_000
	// A shard is split once it exceeds 1/shardsPerTask of one task's share of the remaining keys, so that all tasks
	// end together. No piece is smaller than 1/piecesPerSlice of a slice.
	shardsPerTask  = 2
	piecesPerSlice = 4
	maxSplitCount  = 256
)

// A Scheduler assigns the tasks of a job's scans.
type Scheduler struct {
	Fleet *fleet.Fleet
	// SliceKeyCount is zero unless the size of all slices is fixed.
	SliceKeyCount int64
}

// estimateSliceKeyCount returns the keys that one task of scan processes in sliceDuration.
func (s Scheduler) estimateSliceKeyCount(scan *wire.Scan) int64 {
	if s.SliceKeyCount > 0 || scan.GetScannedKeyCount() == 0 || scan.GetScanNanos() == 0 {
		return cmp.Or(s.SliceKeyCount, defaultSliceKeyCount)
	}
	return 1 + int64(float64(scan.ScannedKeyCount)*float64(sliceDuration)/float64(scan.ScanNanos))
}

// EstimateWorkTime returns how long one gateway would take for keyCount keys of the current step of scan, which may be
// nil.
func (s Scheduler) EstimateWorkTime(scan *wire.Scan, keyCount int64) time.Duration {
	sliceCount := float64(keyCount) / float64(s.estimateSliceKeyCount(scan))
	return units.ConvertSeconds(sliceCount * sliceDuration.Seconds() / tasksPerGateway)
}

// CountRemainingKeys returns the estimated size of the unfinished shards of scan.
func CountRemainingKeys(scan *wire.Scan) (count int64) {
	for _, shard := range scan.GetShards().GetShards() {
		count += shard.EstimatedKeyCount
	}
	return count
}

// Assign gives the next tasks of scan to the gateways of region. A nil scan has not begun. hasTask means that a gateway
// holds one of its tasks. addTask returns the ID of the task that it has added to g, or zero if it has added none.
func (s Scheduler) Assign(scan *wire.Scan, region string, hasTask bool,
	addTask func(g *fleet.Gateway, task *wire.ScanTask) (taskID uint64),
) {
	shardCount := int64(
		shardsPerTask * tasksPerGateway * max(s.Fleet.CountByRegion((*fleet.Gateway).IsServing)[region], 1),
	)
	task := func(step uint32, sliceKeyCount, splitCount int64) *wire.ScanTask {
		return &wire.ScanTask{
			Step: step, State: scan.GetState(),
			// A slow step ends its slices by time, and a smaller bound would only add seeks.
			SliceKeyCount: cmp.Or(s.SliceKeyCount, max(sliceKeyCount, defaultSliceKeyCount)),
			SplitCount:    uint32(min(splitCount, maxSplitCount)),
		}
	}
	if len(scan.GetShards().GetShards()) == 0 {
		if g := s.Fleet.FindActive(region); g != nil && !hasTask {
			addTask(g, task(scan.GetNextStep(), 0, shardCount))
		}
		return
	}
	sliceKeyCount := s.estimateSliceKeyCount(scan)
	pieceKeyCount := max(CountRemainingKeys(scan)/shardCount, sliceKeyCount/piecesPerSlice, 1)
	shards.Assign(scan.Shards, s.Fleet, region, tasksPerGateway, func(g *fleet.Gateway, shard *wire.Shard) uint64 {
		added := task(scan.NextStep-1, sliceKeyCount, shard.EstimatedKeyCount/pieceKeyCount)
		added.Shard = &wire.Shard{Keys: shard.Keys, EstimatedKeyCount: shard.EstimatedKeyCount}
		return addTask(g, added)
	})
}

// ApplyProgress returns the checkpoint that follows scan after the result of task. It changes no state that a task holds.
func ApplyProgress(
	scan *wire.Scan,
	taskID uint64,
	task *wire.ScanTask,
	progress *wire.ScanProgress,
) (*wire.Scan, error) {
	if task.GetShard() == nil {
		return &wire.Scan{
			NextStep: progress.NextStep, State: progress.State, Shards: &wire.ShardSet{Shards: progress.Remaining},
		}, nil
	}
	if shards.Find(scan.GetShards(), taskID) == nil {
		return scan, nil
	}
	if err := shards.Replace(scan.Shards, taskID, progress.Remaining); err != nil {
		return scan, err
	}
	state := &wire.ScanState{}
	state.Add(scan.State)
	state.Add(progress.State)
	scan.State = state
	scan.ScannedKeyCount += progress.ScannedKeyCount
	scan.ScanNanos += progress.ScanNanos
	return scan, nil
}
