// Package shards divides a scan of a store among gateways by key range. It serves the listing, the final check and
// verify, and does no I/O. See journal/sharded-listing.md.
package shards

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxRunningShardBytes bounds the running shards of a set, which is stored in one record with each of its changes.
const maxRunningShardBytes = 8 << 20

// NewSet returns a set with one shard of all keys.
func NewSet() *wire.ShardSet { return &wire.ShardSet{Shards: []*wire.Shard{{Keys: &wire.KeyRange{}}}} }

func findIndex(set *wire.ShardSet, taskID uint64) int {
	return slices.IndexFunc(set.GetShards(), func(shard *wire.Shard) bool { return taskID != 0 && shard.TaskId == taskID })
}

// Find returns the shard whose last task is taskID, or nil.
func Find(set *wire.ShardSet, taskID uint64) *wire.Shard {
	if index := findIndex(set, taskID); index >= 0 {
		return set.Shards[index]
	}
	return nil
}

// Replace substitutes remaining for the shard of taskID: none finishes it, one is a checkpoint, and several split it.
// It changes nothing if set has no such shard, and fails unless remaining ascend within that shard's range.
func Replace(set *wire.ShardSet, taskID uint64, remaining []*wire.Shard) error {
	index := findIndex(set, taskID)
	if index < 0 {
		return nil
	}
	whole := set.Shards[index].Keys
	previousKey := whole.GetStartAfter()
	for i, shard := range remaining {
		startAfter, lastKey := shard.Keys.GetStartAfter(), shard.Keys.GetLastKey()
		isInside := len(whole.GetLastKey()) == 0 && (len(lastKey) > 0 || i == len(remaining)-1) ||
			len(lastKey) > 0 && bytes.Compare(lastKey, whole.GetLastKey()) <= 0
		isEmpty := len(lastKey) > 0 && bytes.Compare(lastKey, startAfter) <= 0
		if !isInside || isEmpty || bytes.Compare(startAfter, previousKey) < 0 {
			return fmt.Errorf("task %d leaves the key range (%q, %q], expected a part of (%q, %q]",
				taskID, startAfter, lastKey, previousKey, whole.GetLastKey())
		}
		previousKey = lastKey
	}
	set.Shards = slices.Replace(set.Shards, index, index+1, remaining...)
	return nil
}

// mapHolders returns the gateway that holds each task of f, by task ID.
func mapHolders(f *fleet.Fleet) map[uint64]*fleet.Gateway {
	holders := map[uint64]*fleet.Gateway{}
	for _, g := range f.Gateways() {
		for _, task := range g.Record.Tasks {
			holders[task.Id] = g
		}
	}
	return holders
}

// CountWaiting returns the number of shards whose task no gateway of f holds.
func CountWaiting(set *wire.ShardSet, f *fleet.Fleet) (count int) {
	holders := mapHolders(f)
	for _, shard := range set.GetShards() {
		if holders[shard.TaskId] == nil {
			count++
		}
	}
	return count
}

// Assign gives the waiting shards, the largest first, to the active gateways of region, until each holds
// tasksPerGateway tasks of set. addTask returns the ID of the task that it has added to g, or zero to end the call.
// Assign returns how many more tasks the gateways could hold. Any shard may grow to the size of the largest, and
// maxRunningShardBytes limits their number accordingly.
func Assign(set *wire.ShardSet, f *fleet.Fleet, region string, tasksPerGateway int,
	addTask func(g *fleet.Gateway, shard *wire.Shard) (taskID uint64),
) (idleCount int) {
	holders := mapHolders(f)
	taskCounts := map[*fleet.Gateway]int{}
	var waiting []*wire.Shard
	largestBytes := 1
	for _, shard := range set.GetShards() {
		largestBytes = max(largestBytes, proto.Size(shard))
		if g := holders[shard.TaskId]; g != nil {
			taskCounts[g]++
		} else {
			waiting = append(waiting, shard)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *wire.Shard) int {
		return cmp.Compare(b.EstimatedKeyCount, a.EstimatedKeyCount)
	})
	freeCount := max(maxRunningShardBytes/largestBytes, 1) - (len(set.GetShards()) - len(waiting))
	for level := range tasksPerGateway {
		for _, g := range f.Gateways() {
			switch {
			case g.Region != region || !g.IsActive() || taskCounts[g] > level:
			case idleCount >= freeCount:
				return idleCount
			case len(waiting) == 0:
				idleCount++
			default:
				taskID := addTask(g, waiting[0])
				if taskID == 0 {
					return 0
				}
				waiting[0].TaskId, waiting = taskID, waiting[1:]
				freeCount--
			}
		}
	}
	return idleCount
}
