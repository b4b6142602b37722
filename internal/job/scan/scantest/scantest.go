// Package scantest runs the tasks of a scan as a leader would, one at a time.
package scantest

import (
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// RunScan runs a scan with slices of sliceKeyCount keys. It runs the last shard first, and splits every third one.
// If repeatsShards is set, it discards one whole run of each shard before, as after the loss of a gateway.
func RunScan(sliceKeyCount int64, repeatsShards bool, runTask func(*wire.ScanTask) (*wire.ScanProgress, error)) error {
	task := &wire.ScanTask{SliceKeyCount: sliceKeyCount, SplitCount: 3}
	for taskCount := 0; ; {
		progress, err := runTask(task)
		if progress == nil || err != nil {
			return err
		}
		for shards := progress.Remaining; len(shards) > 0; taskCount++ {
			shardTask := &wire.ScanTask{
				Step: progress.NextStep - 1, State: progress.State, Shard: shards[len(shards)-1],
				SliceKeyCount: sliceKeyCount, SplitCount: uint32(taskCount % 3),
			}
			if repeatsShards {
				lost := proto.CloneOf(shardTask)
				lost.SliceKeyCount, lost.SplitCount = 0, 0
				if _, err := runTask(lost); err != nil {
					return err
				}
			}
			result, err := runTask(shardTask)
			if err != nil {
				return err
			}
			progress.State.Add(result.State)
			shards = append(shards[:len(shards)-1], result.Remaining...)
		}
		task.Step, task.State = progress.NextStep, progress.State
	}
}
