package simulation

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

// Load is the work of the coordinator. Its durations are real time, on which no simulated event depends.
type Load struct {
	// FlushCount flushes took FlushTime. VMFlushCount sums the VMs that were running at each.
	FlushCount     int64         `json:"flush_count"`
	VMFlushCount   int64         `json:"vm_flush_count"`
	FlushTime      time.Duration `json:"flush_nanos"`
	MaxFlushTime   time.Duration `json:"max_flush_nanos"`
	SolveTime      time.Duration `json:"solve_nanos"`
	MaxVMCount     int           `json:"max_vm_count"`
	DirectiveBytes units.Bytes   `json:"directive_bytes"`
	CommitBytes    units.Bytes   `json:"commit_bytes"`
	MaxCommitBytes units.Bytes   `json:"max_commit_bytes"`
	// A new leader has restored at most MaxRecordBytes, and taken at most MaxRestoreTime.
	MaxRecordBytes units.Bytes   `json:"max_record_bytes"`
	MaxRestoreTime time.Duration `json:"max_restore_nanos"`
}

func (l *Load) recordFlush(duration time.Duration, writes []replicated.Write, vmCount int) {
	var size units.Bytes
	for _, write := range writes {
		size += units.Bytes(len(write.Key) + len(write.Value))
	}
	l.FlushCount++
	l.VMFlushCount += int64(vmCount)
	l.FlushTime += duration
	l.MaxFlushTime = max(l.MaxFlushTime, duration)
	l.MaxVMCount = max(l.MaxVMCount, vmCount)
	l.CommitBytes += size
	l.MaxCommitBytes = max(l.MaxCommitBytes, size)
}

func (l *Load) recordRestore(duration time.Duration, records map[string][]byte) {
	var size units.Bytes
	for key, value := range records {
		size += units.Bytes(len(key) + len(value))
	}
	l.MaxRecordBytes = max(l.MaxRecordBytes, size)
	l.MaxRestoreTime = max(l.MaxRestoreTime, duration)
}
