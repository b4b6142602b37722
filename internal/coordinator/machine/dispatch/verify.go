package dispatch

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/scans"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// AssignVerifyTasks starts or continues a verification.
func AssignVerifyTasks(d *Dispatcher) {
	checkpoint := d.progress.Pass.Verification
	region := d.record.Job.Spec.Source.Region
	d.Scans.Assign(checkpoint.GetScan(), region, d.HasTasks(), func(g *fleet.Gateway, scanTask *wire.ScanTask) uint64 {
		if !mayAssign(d) {
			return 0
		}
		verify := &wire.VerifyTask{Scan: scanTask}
		if scanTask.Shard == nil {
			verify.WriterTaskIds = checkpoint.GetWriterTaskIds()
		}
		task := &wire.Task{Kind: &wire.Task_Verify{Verify: verify}}
		addTask(d, g, task)
		return task.Id
	})
}

// ApplyVerifyProgress updates the checkpoint after a task that has not ended its verification.
func ApplyVerifyProgress(d *Dispatcher, task *wire.Task, result *wire.TaskResult) (err error) {
	pass := d.progress.Pass
	next := &wire.VerifyScan{WriterTaskIds: pass.Verification.GetWriterTaskIds()}
	if result.GetVerify().GetHasFindings() {
		if next.WriterTaskIds, err = addTaskID(next.WriterTaskIds, task.GetWriterID()); err != nil {
			return err
		}
	}
	next.Scan, err = scans.ApplyProgress(pass.Verification.GetScan(), task.Id, task.GetVerify().Scan, result.Scan)
	if err == nil {
		setVerification(pass, next)
	}
	return err
}

// RestoreVerification continues, in a new pass, from the checkpoint of a limit record, which may be nil.
func RestoreVerification(d *Dispatcher, recorded *wire.VerifyScan) {
	if recorded == nil {
		return
	}
	restored := proto.CloneOf(recorded)
	for _, shard := range restored.GetScan().GetShards().GetShards() {
		shard.TaskId = 0
	}
	setVerification(d.progress.Pass, restored)
}

func setVerification(pass *wire.PassProgress, checkpoint *wire.VerifyScan) {
	total := checkpoint.GetScan().GetState().GetVerify().GetTotal()
	pass.Verification = checkpoint
	pass.Listed = &wire.Volume{Objects: total.GetObjectCount(), Bytes: total.GetByteCount()}
}

func addTaskID(encoded []byte, taskID uint64) ([]byte, error) {
	taskIDs := roaring64.New()
	if len(encoded) > 0 {
		if err := taskIDs.UnmarshalBinary(encoded); err != nil {
			return nil, err
		}
	}
	taskIDs.Add(taskID)
	taskIDs.RunOptimize()
	return taskIDs.MarshalBinary()
}
