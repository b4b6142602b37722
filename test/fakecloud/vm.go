package fakecloud

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	bootDelay = 300 * time.Millisecond
	// TerminationDelay is how long a provider bills a VM after its termination time.
	TerminationDelay = time.Second
)

// initScript is a VM's first process. Its arguments are the address, the open ports, the boot script and the API's
// certificate. A private /tmp hides the test's files. It exits with code 0 when the VM powers off.
const initScript = `
trap 'exit 0' USR1
set -e
mount -t tmpfs tmpfs /tmp
mount -t tmpfs tmpfs /dev/shm
ip link add uplink type veth peer name "$port" netns /proc/self/fd/3
nsenter --net=/proc/self/fd/3 ip link set "$port" master "$bridge" up
exec 3<&-
ip link set lo up
ip address add "$1/16" dev uplink
nft "table ip firewall { chain input { type filter hook input priority 0; policy drop;
  iif lo accept; ct state established accept; tcp dport $2 accept; }; }"
ip link set uplink up
mkdir /tmp/bin
printf '#!/bin/sh\nkill -USR1 1\n' | tee /tmp/bin/systemctl >/tmp/bin/shutdown
printf %s "$3" >/tmp/bin/boot
printf %s "$4" >"$SSL_CERT_FILE"
chmod +x /tmp/bin/*
/tmp/bin/boot &
sleep infinity &
wait $!`

var vcpuCounts = map[string]int{"m6i.large": 2, "e2-standard-2": 2, "Standard_D2s_v5": 2}

// VM is a VM with its disk and its address.
type VM struct {
	Name, Region, InstanceType, Address, BootScript, ClusterID string
	// HasCheapNetwork is set for Standard Tier and for Internet routing.
	HasCheapNetwork bool
	// BillingEnd is zero while the VM is billed. A deallocated VM is not billed, but not deleted.
	StartTime, BillingEnd time.Time
	IsDeleted             bool
	LogPath               string
	// TerminationTime is zero unless the provider has been given one.
	TerminationTime time.Time

	cloud *Cloud
	id    int
	// firewall is the name of the resource whose ports are open.
	zone, firewall string
	// isDeletedOnHalt is EC2's shutdown behavior. leaksResources leaves the disk or the address after the deletion.
	isDeletedOnHalt, leaksResources bool
	isHalted                        bool
	process                         *os.Process
}

func (vm *VM) countVCPUs() int { return cmp.Or(vcpuCounts[vm.InstanceType], 32) }

// ComputeBilledTime returns the time for which the VM has been billed so far.
func (vm *VM) ComputeBilledTime() time.Duration {
	return cmp.Or(vm.BillingEnd, time.Now()).Sub(vm.StartTime)
}

// OpenDisk returns the files that the boot script of a running VM has written.
func (vm *VM) OpenDisk() fs.FS { return os.DirFS(fmt.Sprintf("/proc/%d/root/tmp", vm.process.Pid)) }

// readConsole returns the output of the boot script.
func (vm *VM) readConsole() []byte {
	output, _ := os.ReadFile(vm.LogPath) // It is missing until the VM boots.
	return output
}

func (vm *VM) startProcesses() {
	if vm.isHalted {
		return
	}
	c := vm.cloud
	log, logErr := os.Create(vm.LogPath)
	hostNetwork, networkErr := os.Open("/proc/self/ns/net")
	if !assert.NoError(c.t, cmp.Or(logErr, networkErr)) {
		return
	}
	defer log.Close()
	defer hostNetwork.Close()
	command := exec.Command("setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", initScript, "init", vm.Address, cmp.Or(c.resources[vm.firewall], "0"), vm.BootScript,
		string(c.certificatePEM))
	command.Env = append([]string{
		"PATH=/tmp/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME=/tmp", "SSL_CERT_FILE=/tmp/cloud.pem", "GOMAXPROCS=2",
		fmt.Sprintf("bridge=cloud%d", c.index), "port=" + vm.formatPort(),
	}, harness.IsolatingEnvironment...)
	command.Dir = "/"
	command.Stdout = log
	command.Stderr = log
	command.ExtraFiles = []*os.File{hostNetwork}
	if !assert.NoError(c.t, command.Start()) {
		return
	}
	vm.process = command.Process
	go func() {
		if command.Wait() == nil && vm.isDeletedOnHalt {
			c.DestroyVM(vm.Name)
		}
	}()
}

// formatPort returns the name of the VM's interface on the cloud's bridge.
func (vm *VM) formatPort() string { return fmt.Sprintf("vm%d-%d", vm.cloud.index, vm.id) }

// signalProcesses sends signal to each process whose name starts with namePrefix in the PID namespace of a running VM.
func (vm *VM) signalProcesses(signal syscall.Signal, namePrefix string) {
	if vm.isHalted {
		return
	}
	namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid_for_children", vm.process.Pid))
	own, ownErr := os.Readlink("/proc/self/ns/pid")
	if !assert.NoError(vm.cloud.t, cmp.Or(err, ownErr)) || !assert.NotEqual(vm.cloud.t, own, namespace) {
		return
	}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if found, _ := os.Readlink("/proc/" + entry.Name() + "/ns/pid"); err == nil && found == namespace {
			if name, _ := os.ReadFile("/proc/" + entry.Name() + "/comm"); strings.HasPrefix(string(name), namePrefix) {
				_ = syscall.Kill(pid, signal) // The process may have exited.
			}
		}
	}
}

func (vm *VM) killProcesses() {
	vm.isHalted = true
	if vm.process != nil {
		_ = vm.process.Kill()
	}
}

func (vm *VM) deallocateVM() {
	vm.killProcesses()
	vm.BillingEnd = cmp.Or(vm.BillingEnd, time.Now())
}

func (vm *VM) deleteVM() {
	vm.deallocateVM()
	vm.IsDeleted = true
	if vm.leaksResources {
		vm.cloud.resources["disk or address of "+vm.Name] = ""
	}
}

// deleteFirewall reports false if a VM uses it.
func (c *Cloud) deleteFirewall(name string) bool {
	for _, vm := range c.listExistingVMs("") {
		if vm.firewall == name {
			return false
		}
	}
	delete(c.resources, name)
	return true
}
