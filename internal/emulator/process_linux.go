package emulator

import "syscall"

// buildProcessAttributes makes the kernel kill a gateway, even a stopped one, when the emulator dies.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// exitWithParent does nothing on Linux, where buildProcessAttributes has the same effect.
func exitWithParent() {}
