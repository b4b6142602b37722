package main

import (
	"encoding/json"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// A sample holds a machine's cumulative CPU seconds, and the present size of its hopcopy processes.
type sample struct {
	Time                                    time.Time
	CoreCount                               int
	Idle, DiskWait, Stolen, Hopcopy, Bucket float64
	ResidentBytes, DescriptorCount          int
}

func writeSamples(output io.Writer) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	// The time of a process that has exited still counts.
	hopcopySeconds := map[int]float64{}
	for now := range time.Tick(time.Second) {
		total, err := system.Stat()
		if err != nil {
			return err
		}
		processes, err := system.AllProcs()
		if err != nil {
			return err
		}
		cpu := total.CPUTotal
		next := sample{
			Time: now.Round(time.Millisecond), CoreCount: runtime.NumCPU(),
			Idle: cpu.Idle, DiskWait: cpu.Iowait, Stolen: cpu.Steal,
		}
		for _, process := range processes {
			switch stat, err := process.Stat(); {
			case err != nil: // It has exited.
			case stat.Comm == "virtuals3":
				next.Bucket += stat.CPUTime()
			case strings.HasPrefix(stat.Comm, "hopcopy"):
				hopcopySeconds[stat.PID] = stat.CPUTime()
				descriptorCount, _ := process.FileDescriptorsLen()
				next.ResidentBytes += stat.ResidentMemory()
				next.DescriptorCount += descriptorCount
			}
		}
		for _, seconds := range hopcopySeconds {
			next.Hopcopy += seconds
		}
		if err := json.NewEncoder(output).Encode(next); err != nil {
			return err
		}
	}
	return nil
}
