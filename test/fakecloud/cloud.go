// Package fakecloud is one fake cloud behind the HTTP APIs of AWS, Compute Engine, Azure and Akamai.
// It enforces credentials, quotas, firewall rules and termination times, and runs each VM's boot script in its own
// PID, mount and network namespaces. Its caller must be root in a network namespace without an uplink: see Isolate.
package fakecloud

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/test/harness"
)

const isolationVariable = "FAKECLOUD_ISOLATED"

// Isolate replaces this process with a copy in a network namespace that has only loopback.
// It returns in that copy, and if namespaces are unavailable, in which case Start skips each test.
func Isolate() {
	unshare, _ := exec.LookPath("unshare")
	probe := exec.Command(unshare, "--net", "--pid", "--mount", "--fork", "sh", "-c",
		"nft add table ip t && ip link add type bridge")
	if os.Getenv(isolationVariable) == "" && probe.Run() == nil {
		arguments := append([]string{unshare, "--net", "sh", "-c", `ip link set lo up && exec "$0" "$@"`}, os.Args...)
		panic(syscall.Exec(unshare, arguments, append(os.Environ(), isolationVariable+"=1")))
	}
}

// Config describes the accounts. Regions are named as in a profile.
type Config struct {
	// Regions lists the enabled regions. Each has the zones a and b, and zone a never has capacity.
	Regions []string
	// VCPUQuotas replaces the default of 256. ForeignVCPUs are used by the account's other VMs.
	VCPUQuotas, ForeignVCPUs map[string]int
	// LinodeGeneration, if set, is the only generation of interfaces that the Akamai account allows.
	// The default generation is "linode", as in a new account.
	LinodeGeneration string
	// IsDeploymentHeld, if set, keeps an Azure VM's deployment running before its first resource while it returns true.
	IsDeploymentHeld func() bool
	// BootDelay replaces the default time between a VM's creation and its boot script.
	BootDelay time.Duration
	// SessionDuration, if set, replaces the requested duration of an AWS session, which then has a token for
	// ParseSessionExpiry. The S3 server does not accept that token.
	SessionDuration time.Duration
	// EditVM, if set, may change a new VM before it boots.
	EditVM func(*VM)
	// InterceptRequest, if set, precedes each API request. A status other than zero is returned instead of the result.
	InterceptRequest func(*http.Request) (status int)
	// ObserveStoreRequest, if set, precedes each request to a bucket server.
	ObserveStoreRequest func(*http.Request)
}

// An Owner is the test or the benchmark in which a cloud runs. StartStore requires a *testing.T.
type Owner interface {
	require.TestingT
	Skip(arguments ...any)
	Cleanup(func())
	TempDir() string
}

// Cloud is a running fake cloud.
type Cloud struct {
	// Address is this process's IP address on the network of the VMs.
	Address string

	config            Config
	t                 Owner
	index             int32
	directory, origin string
	certificatePEM    []byte

	// requestGate is held for reading from before an API request is intercepted until it is answered.
	requestGate sync.RWMutex
	// mutex is held during each API request.
	mutex sync.Mutex
	vms   []*VM
	// resources holds everything but VMs. The value is the port range of a firewall, or what the resource refers to.
	resources map[string]string
	// operations holds the results of asynchronous requests by their paths.
	operations map[string]object
	// roles and stateMachines hold those of AWS by their ARNs.
	roles         map[string]awsRole
	stateMachines map[string]*stateMachine
	terminations  []termination
}

var (
	cloudCount atomic.Int32
	// All clouds share an authority, because a process reads its trusted certificates only once.
	getAuthority = sync.OnceValues(pki.NewAuthority)
)

// Start runs a cloud until the test ends.
func Start(t Owner, config Config) *Cloud {
	if os.Getenv(isolationVariable) == "" {
		t.Skip("the fake cloud needs namespaces, nftables and a call of Isolate")
	}
	c := &Cloud{
		config: config, t: t, index: cloudCount.Add(1), directory: t.TempDir(),
		resources: map[string]string{}, operations: map[string]object{}, roles: map[string]awsRole{},
		stateMachines: map[string]*stateMachine{},
	}
	c.Address = fmt.Sprintf("10.%d.0.1", c.index)
	require.NoError(t, runScript("ip link add cloud%d address 02:00:00:00:00:01 type bridge; "+
		"ip address add %s/16 dev cloud%[1]d; ip link set cloud%[1]d up", c.index, c.Address))
	authority, err := getAuthority()
	require.NoError(t, err)
	c.certificatePEM = authority.CertificatePEM()
	credentials, err := authority.IssueCredentials(pki.Identity{}, c.Address)
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(credentials.PEM(), credentials.PEM())
	require.NoError(t, err)
	listener, err := tls.Listen("tcp", net.JoinHostPort(c.Address, "0"),
		&tls.Config{Certificates: []tls.Certificate{certificate}})
	require.NoError(t, err)
	c.origin = "https://" + listener.Addr().String()
	server := &http.Server{Handler: c.buildHandler()}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, vm := range c.vms {
			vm.deleteVM()
			if test, isTest := t.(*testing.T); isTest {
				harness.PrintLogOnFailure(test, vm.Region+" "+vm.Name, vm.LogPath)
			}
		}
	})
	return c
}

func runScript(format string, arguments ...any) error {
	if output, err := exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...)).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// WaitForRequests returns once each intercepted API request has been applied.
func (c *Cloud) WaitForRequests() {
	c.requestGate.Lock()
	defer c.requestGate.Unlock()
}

// ListVMs returns a copy of each VM that was ever created.
func (c *Cloud) ListVMs() (vms []VM) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, vm := range c.vms {
		vms = append(vms, *vm)
	}
	return vms
}

// ListResources returns the names of the network resources, roles, state machines and schedules.
func (c *Cloud) ListResources() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.resources))
}

// HangVM kills a VM's processes without the provider noticing, as a kernel panic does.
func (c *Cloud) HangVM(name string) { c.changeVM(name, (*VM).killProcesses) }

// DestroyVM deletes a VM, as the failure of its host does.
func (c *Cloud) DestroyVM(name string) { c.changeVM(name, (*VM).deleteVM) }

// FreezeVM suspends a VM's processes, as a live migration that stalls does, until thaw is called.
func (c *Cloud) FreezeVM(name string) (thaw func()) {
	c.changeVM(name, func(vm *VM) { vm.signalProcesses(syscall.SIGSTOP, "") })
	return func() { c.changeVM(name, func(vm *VM) { vm.signalProcesses(syscall.SIGCONT, "") }) }
}

// CrashGateway makes the gateway on a VM exit with a stack trace, as a panic does.
func (c *Cloud) CrashGateway(name string) {
	c.changeVM(name, func(vm *VM) { vm.signalProcesses(syscall.SIGABRT, "hopcopy") })
}

// CutOffVM drops all packets of a VM that has booted, until reconnect is called.
func (c *Cloud) CutOffVM(name string) (reconnect func()) {
	setPort := func(setting string) {
		c.changeVM(name, func(vm *VM) { assert.NoError(c.t, runScript("ip link set %s %s", vm.formatPort(), setting)) })
	}
	setPort("nomaster")
	return func() { setPort(fmt.Sprint("master cloud", c.index)) }
}

func (c *Cloud) changeVM(name string, change func(*VM)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if vm := c.findVM("", name); vm != nil {
		change(vm)
	}
}

// listExistingVMs returns the VMs whose region starts with prefix.
func (c *Cloud) listExistingVMs(prefix string) []*VM {
	return slices.DeleteFunc(slices.Clone(c.vms), func(vm *VM) bool {
		return vm.IsDeleted || !strings.HasPrefix(vm.Region, prefix)
	})
}

func (c *Cloud) findVM(prefix, nameOrID string) *VM {
	for _, vm := range c.listExistingVMs(prefix) {
		if vm.Name == nameOrID || fmt.Sprint(vm.id) == nameOrID {
			return vm
		}
	}
	return nil
}

func (c *Cloud) getQuota(region string) int {
	if quota, isSet := c.config.VCPUQuotas[region]; isSet {
		return quota
	}
	return 256
}

var errQuota = errors.New("the vCPU quota is exceeded")

// createVM returns errQuota or nil.
func (c *Cloud) createVM(vm *VM) error {
	vcpuCount := c.config.ForeignVCPUs[vm.Region] + vm.countVCPUs()
	for _, other := range c.listExistingVMs(vm.Region) {
		vcpuCount += other.countVCPUs()
	}
	if vcpuCount > c.getQuota(vm.Region) {
		return errQuota
	}
	c.vms = append(c.vms, vm)
	vm.cloud = c
	vm.id = len(c.vms)
	vm.Address = fmt.Sprintf("10.%d.%d.%d", c.index, 1+vm.id/256, vm.id%256)
	vm.LogPath = filepath.Join(c.directory, vm.Name+".log")
	vm.StartTime = time.Now()
	if c.config.EditVM != nil {
		c.config.EditVM(vm)
	}
	c.scheduleAction(vm.StartTime.Add(cmp.Or(c.config.BootDelay, bootDelay)), vm.startProcesses)
	return nil
}

func (c *Cloud) scheduleAction(instant time.Time, action func()) {
	time.AfterFunc(time.Until(instant), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		action()
	})
}
