package emulator

import (
	"os"
	"syscall"
	"time"
)

const (
	launchdPID         = 1
	parentPollInterval = 100 * time.Millisecond
)

func buildProcessAttributes() *syscall.SysProcAttr { return nil }

// exitWithParent ends this process once it is an orphan, because macOS has no parent-death signal.
func exitWithParent() {
	go func() {
		for os.Getppid() != launchdPID {
			time.Sleep(parentPollInterval)
		}
		os.Exit(1)
	}()
}
