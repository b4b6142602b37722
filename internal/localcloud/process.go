package localcloud

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// The files in the run directory. A node holds an exclusive lock on the file with its ID, which contains its PID.
// Locks die with their processes, so no crash leaves stale state.
const (
	// startLock is held exclusively while a command starts or stops nodes.
	startLock = "start"
	// sessionLock is shared by all commands that use the cluster. A temporary cluster exits without it.
	sessionLock = "sessions"
	// workLock is shared by the commands that wait for jobs. A temporary cluster rents no VM without it.
	workLock = "work"
	// enableLock is held exclusively while a command takes workLock.
	enableLock = "enable"
	// followLockPrefix and a job ID name the lock that the commands waiting for that job share.
	followLockPrefix = "follow-"
	// stopLock is held by a command that is stopping the cluster.
	stopLock = "stop"
	// persistentMarker exists when the cluster outlives its commands.
	persistentMarker = "persistent"
)

const (
	processPollInterval = time.Millisecond
	terminationTimeout  = 5 * time.Second
)

// acquireLock locks a file in the run directory with flock(2). Closing the file releases the lock.
func (c Cluster) acquireLock(name string, operation int) (*os.File, error) {
	file, err := os.OpenFile(c.joinPath("run", name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// isLockHeld reports whether a process is known to hold the lock.
func (c Cluster) isLockHeld(name string) bool {
	return errors.Is(c.probeLock(name), syscall.EWOULDBLOCK)
}

// mayLockBeHeld is also true if this process has no free file descriptor for the probe.
func (c Cluster) mayLockBeHeld(name string) bool {
	err := c.probeLock(name)
	return errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// probeLock returns nil if the lock is free, and an error that wraps EWOULDBLOCK if a process holds it.
func (c Cluster) probeLock(name string) (err error) {
	probe := syscall.LOCK_SH
	attemptCount := 1
	if name == sessionLock || name == workLock {
		// A shared lock needs an exclusive probe, which may collide with another process's probe.
		probe = syscall.LOCK_EX
		attemptCount = 3
	}
	for attempt := range attemptCount {
		time.Sleep(time.Duration(attempt) * 50 * time.Microsecond)
		var file *os.File
		file, err = c.acquireLock(name, probe|syscall.LOCK_NB)
		file.Close()
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			break
		}
	}
	return err
}

func (c Cluster) isPersistent() bool {
	_, err := os.Stat(c.joinPath("run", persistentMarker))
	return err == nil
}

// findProcesses returns the PID of each of the nodes that is running.
func (c Cluster) findProcesses(ids []string) map[string]int {
	pids := map[string]int{}
	for _, id := range ids {
		if c.isLockHeld(id) {
			content, _ := os.ReadFile(c.joinPath("run", id))
			// The PID is zero for the instant between a node's start and the write of its file.
			pids[id], _ = strconv.Atoi(string(content))
		}
	}
	return pids
}

// startMissingNodes requires startLock.
func (c Cluster) startMissingNodes(current settings) error {
	running := c.findProcesses(current.listNodeIDs())
	for _, id := range current.listNodeIDs() {
		if _, ok := running[id]; !ok {
			if _, err := c.resolveWorkStoreService(current.WorkStoreURL, current.WorkStoreService); err != nil {
				return err
			}
			if err := c.startNode(id); err != nil {
				return fmt.Errorf("start %s: %w", id, err)
			}
		}
	}
	provider, err := c.newEmulatorClient(current)
	if err != nil {
		return err
	}
	defer provider.Close()
	// A job that is submitted before the emulator listens would lose its first leases.
	for deadline := time.Now().Add(terminationTimeout); time.Now().Before(deadline) &&
		c.isLockHeld(emulatorID); time.Sleep(processPollInterval) {
		if _, err := provider.GetStatus(context.Background()); err == nil {
			return nil
		}
	}
	if _, wasRunning := running[emulatorID]; wasRunning && !c.isLockHeld(emulatorID) {
		return c.startMissingNodes(current) // The emulator had been killed, and was still exiting.
	}
	return nil
}

func (c Cluster) startNode(id string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	lock, err := c.acquireLock(id, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := os.OpenFile(c.getLogPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(executable, "cluster", "node", id, "--state-dir", c.Directory)
	command.Stdout = log
	command.Stderr = log
	// The node inherits the lock, so it counts as running from its first instruction.
	command.ExtraFiles = []*os.File{lock}
	// In its own session the node does not receive the terminal's Ctrl-C before its VMs are released.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := errors.Join(lock.Truncate(0), command.Start()); err != nil {
		return err
	}
	// The node's log holds the cause of an exit.
	go func() { _ = command.Wait() }()
	_, err = lock.WriteString(strconv.Itoa(command.Process.Pid))
	return err
}

// stopNodes requires startLock. Gateways end with the emulator.
func (c Cluster) stopNodes(ids []string) error {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		for _, pid := range c.findProcesses(ids) {
			if pid > 0 {
				// An error means that the process has just exited.
				_ = errors.Join(syscall.Kill(pid, signal), syscall.Kill(pid, syscall.SIGCONT))
			}
		}
		for deadline := time.Now().Add(terminationTimeout); time.Now().Before(deadline); time.Sleep(processPollInterval) {
			if len(c.findProcesses(ids)) == 0 {
				return nil
			}
		}
	}
	return fmt.Errorf("processes did not exit: %v", c.findProcesses(ids))
}
