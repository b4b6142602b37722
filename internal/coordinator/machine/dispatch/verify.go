package dispatch

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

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
		if next.WriterTaskIds, err = addTaskID(next.WriterTaskIds, task.Id); err != nil {
			return err
		}
	}
	next.Scan, err = scans.ApplyProgress(pass.Verification.GetScan(), task.Id, task.GetVerify().Scan, result.Scan)
	if err == nil {
		pass.Verification = next
		total := next.Scan.GetState().GetVerify().GetTotal()
		pass.Listed = &wire.Volume{Objects: total.GetObjectCount(), Bytes: total.GetByteCount()}
	}
	return err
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
