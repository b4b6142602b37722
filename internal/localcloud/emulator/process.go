package emulator

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/gateway/control"
	"github.com/hopcopy/hopcopy/internal/provision"
)

// startupGCVariable avoids a garbage collection during package initialization, when all VMs of a job compete for
// this machine's CPU. The gateway sets its own percentage afterwards.
const startupGCVariable = "GOGC=400"

// runGateway waits for the boot time, and then runs the VM's process until it exits or the VM is stopped.
func (f *fleet) runGateway(running *vm) error {
	if err := concurrent.Sleep(running.processCtx, running.times.Boot); err != nil {
		return err
	}
	launch, err := protojson.Marshal(running.launch)
	if err != nil {
		return err
	}
	settings, err := json.Marshal(attachmentSettings{
		Proxy:             f.network.getProxyAccess(running.node),
		RecordPath:        buildRecordPath(f.billingDirectory, running.id),
		StorePath:         buildStorePath(f.config.Directory, running.region.Name),
		FillBuffers:       f.config.FillGatewayBuffers,
		IsLowRate:         isLowRate(running.region),
		HasStoreLatency:   f.config.IsRealistic,
		VMIngress:         running.region.VMIngress,
		StoreDoublingTime: running.region.StoreDoublingTime,
		StoreRead:         running.region.StoreRead,
		StoreWrite:        running.region.StoreWrite,
	})
	if err != nil {
		return err
	}
	logPath := filepath.Join(f.config.Directory, logDirectory, running.id+".log")
	logFile, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command := exec.CommandContext(running.processCtx, f.config.Executable, "gateway", "--launch", "-")
	inherited := provision.FilterEnvironment(os.Environ(), running.launch)
	command.Env = slices.Concat([]string{startupGCVariable}, inherited,
		[]string{attachmentVariable + "=" + string(settings)})
	command.Stdin = bytes.NewReader(launch)
	command.Stdout = logFile
	command.Stderr = logFile
	err = system.RunBoundToParent(command, func(process *os.Process) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		running.process = process
	})
	if err == nil || running.processCtx.Err() != nil {
		return err
	}
	var crashLog control.CrashLog
	_, readErr := io.Copy(&crashLog, io.NewSectionReader(logFile, 0, math.MaxInt64))
	return errors.Join(err, readErr, crashLog.ReportCrash(running.processCtx, running.launch))
}
