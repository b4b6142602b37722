package cloud

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	coversAllFaults = flag.Bool("all-faults", false,
		"apply each fault to the coordinator in each phase, and run a job for three coordinator lifetimes")
	bootDelay = flag.Duration("boot", 0, "the boot time of the VMs in the fault matrix")
)

// A coordinatorFault is applied to the VM with name.
type coordinatorFault func(cloud *fakecloud.Cloud, name string)

var coordinatorFaults = map[string]coordinatorFault{
	"killed":  (*fakecloud.Cloud).DestroyVM,
	"frozen":  func(cloud *fakecloud.Cloud, name string) { cloud.FreezeVM(name) },
	"cut off": func(cloud *fakecloud.Cloud, name string) { cloud.CutOffVM(name) },
}

func isSourceListing(request *http.Request) bool {
	return request.URL.Path == "/bucket" && request.URL.Query().Get("prefix") == "run42/" && isFromVM(request)
}

func isFromVM(request *http.Request) bool { return strings.Split(request.RemoteAddr, ".")[2] == "1" }

func isSourceRead(request *http.Request) bool {
	key, isObject := strings.CutPrefix(request.URL.Path, "/bucket/run42/")
	return isObject && request.Method == http.MethodGet && !strings.HasPrefix(key, ".hopcopy") && isFromVM(request)
}

func isOwnerRelease(request *http.Request) bool {
	return request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, "/.hopcopy/owner.json")
}

// jobPhases maps each phase to a request of a store or a provider that is sent in it.
var jobPhases = map[string]func(*http.Request) bool{
	"submit": func(request *http.Request) bool {
		return request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/marks/")
	},
	"boot": func(request *http.Request) bool {
		return request.Method == http.MethodPost && strings.HasSuffix(request.URL.Path, "/instances")
	},
	"listing": isSourceListing,
	"copy":    isSourceRead,
	"finish":  isOwnerRelease,
	"release": func(request *http.Request) bool {
		return request.Method == http.MethodDelete && strings.Contains(request.URL.Path, "/instances/gw-")
	},
	"shutdown": func(request *http.Request) bool {
		return request.Method == http.MethodPut && path.Base(request.URL.Path) == "state.zip"
	},
}

// A requestGate holds the requests that isMatch accepts until it is opened.
type requestGate struct {
	isMatch   func(*http.Request) bool
	isReached atomic.Bool
	opened    context.Context
	open      context.CancelFunc
}

func newRequestGate(t *testing.T, isMatch func(*http.Request) bool) *requestGate {
	gate := &requestGate{isMatch: isMatch}
	gate.opened, gate.open = context.WithCancel(t.Context())
	return gate
}

// installGates returns config with each of gates before the stores and the providers.
func installGates(config fakecloud.Config, gates ...*requestGate) fakecloud.Config {
	config.ObserveStoreRequest = func(request *http.Request) {
		for _, gate := range gates {
			if gate.isMatch(request) {
				gate.isReached.Store(true)
				<-gate.opened.Done()
			}
		}
	}
	config.InterceptRequest = func(request *http.Request) int {
		config.ObserveStoreRequest(request)
		return 0
	}
	return config
}

func isStandby(vm fakecloud.VM) bool { return len(vm.Name) > len("coordinator-123456789012") }

// listCoordinators returns each coordinator or standby that was ever created, in order.
func (f *fixture) listCoordinators() []fakecloud.VM {
	return slices.DeleteFunc(f.cloud.ListVMs(), func(vm fakecloud.VM) bool {
		return !strings.HasPrefix(vm.Name, "coordinator-")
	})
}

// waitForStandby returns once the coordinator vm has logged that it has a standby.
func (f *fixture) waitForStandby(vm fakecloud.VM) {
	f.WaitUntil(vm.Name+" has a standby", func() bool {
		log, _ := os.ReadFile(vm.LogPath) // It is missing until the VM boots.
		return strings.Contains(string(log), "the standby is ready")
	})
}

// waitForNoVM runs no command, which could delete VMs.
func (f *fixture) waitForNoVM() {
	f.WaitUntil("all VMs are deleted", func() bool { return len(f.listExistingVMs()) == 0 })
}

// startWebhook returns a function that lists the names of the distinct events so far.
func (f *fixture) startWebhook() (listEvents func() []string) {
	var mutex sync.Mutex
	var ids, events []string
	address := f.cloud.StartServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var body struct{ ID, Event string }
		mutex.Lock()
		defer mutex.Unlock()
		if json.NewDecoder(request.Body).Decode(&body) == nil && !slices.Contains(ids, body.ID) {
			ids, events = append(ids, body.ID), append(events, body.Event)
		}
	}))
	f.CLI.Environment = append(f.CLI.Environment, "HOPCOPY_WEBHOOK=http://"+address)
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(events)
	}
}

// runWithFault applies fault, which may be nil, to the first coordinator in phase. The phases "submit" and "boot"
// precede its standby, so cp has not detached yet.
func runWithFault(t *testing.T, fault coordinatorFault, phase string, isAttached bool) {
	hasStandby := phase != "submit" && phase != "boot"
	listingGate, phaseGate := newRequestGate(t, isSourceListing), newRequestGate(t, jobPhases[phase])
	config := installGates(fakecloud.Config{BootDelay: *bootDelay}, phaseGate, listingGate)
	var faultTime time.Time
	var isStandbyHeld atomic.Bool
	isStandbyHeld.Store(!hasStandby)
	config.EditVM = func(vm *fakecloud.VM) {
		if isStandbyHeld.Load() && isStandby(*vm) {
			vm.BootScript = "#!/bin/sh\n" // It never boots.
		}
	}
	f := newFixture(t, config, 3*units.MB, "gs")
	if *bootDelay != 0 {
		network := buildProfile()
		for index := range network.Regions {
			network.Regions[index].VMBootTime += *bootDelay
		}
		require.NoError(t, network.Save(f.JoinPath("profile")))
	}
	f.runInit("")
	listEvents := f.startWebhook()
	arguments := f.buildCopyArguments("--json", "--strategy", "direct", fmt.Sprint("--detach=", !isAttached))
	process := f.StartCommand(arguments...)
	waitForResult := sync.OnceValue(process.WaitForResult)
	f.WaitUntil("a coordinator is rented", func() bool { return len(f.cloud.ListVMs()) > 0 })
	first := f.cloud.ListVMs()[0]
	if hasStandby {
		f.waitForStandby(first)
	}
	if hasStandby && !isAttached {
		require.Zero(t, waitForResult().ExitCode, waitForResult().Stderr)
	}
	listingGate.open()
	f.WaitUntil("the job is in its phase", phaseGate.isReached.Load)
	if faultTime = time.Now(); fault != nil {
		fault(f.cloud, first.Name)
	}
	isStandbyHeld.Store(false)
	phaseGate.open()

	job, err := harness.DecodeResult[harness.Job](waitForResult(), 0)
	require.NoError(t, err)
	if !isAttached {
		f.waitForNoVM()
		job = f.GetJob(job.ID)
	}
	f.requireDone(job)
	events := listEvents()
	require.Contains(t, events, "done")
	require.NotContains(t, events, "paused")
	if fault != nil && phase != "submit" && phase != "shutdown" {
		require.Equal(t, []string{"coordinator_lost", "done"}, events)
	}
	if hasStandby {
		require.Empty(t, job.FindEvents("recovered"))
		require.Empty(t, job.FindEvents("relisting"))
	}
	doneTime, err := time.Parse(time.RFC3339Nano, job.FindEvents("done")[0].Time)
	require.NoError(t, err)
	t.Logf("done %.0f s and no VM %.0f s after the fault; %d VMs, %d gateways lost, $%.3f spent",
		doneTime.Sub(faultTime).Seconds(), slices.MaxFunc(f.cloud.ListVMs(), func(a, b fakecloud.VM) int {
			return a.BillingEnd.Compare(b.BillingEnd)
		}).BillingEnd.Sub(faultTime).Seconds(), len(f.cloud.ListVMs()), len(job.FindEvents("gateway_lost")), job.SpentUSD)
}

func TestJobFinishesAfterAFaultOfItsCoordinator(t *testing.T) {
	t.Parallel()
	defaultCases := []string{"killed/copy/detached", "cut off/finish/attached", "killed/boot/detached"}
	faults := maps.Clone(coordinatorFaults)
	faults["healthy"] = nil
	for faultName, fault := range faults {
		for phase := range jobPhases {
			for attachment, isAttached := range map[string]bool{"attached": true, "detached": false} {
				name := path.Join(faultName, phase, attachment)
				if slices.Contains(defaultCases, name) || *coversAllFaults && (fault != nil || isAttached) {
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						runWithFault(t, fault, phase, isAttached)
					})
				}
			}
		}
	}
}

// waitForGatewayReports returns once each gateway has reported its address, and at least one of them is a relay.
func (f *fixture) waitForGatewayReports() {
	f.WaitUntil("all gateways have reported, including a relay", func() bool {
		hasRelay := false
		for _, node := range harness.RequireDocument[struct{ Nodes []harness.Node }](f, 0, "cluster", "status").Nodes {
			if node.Role == "gateway" && node.Address == "" {
				return false
			}
			hasRelay = hasRelay || node.Role == "gateway" && node.Region != sourceRegion && node.Region != gcpRegion
		}
		return hasRelay
	})
}

func TestCoordinatorThatWakesAfterATakeoverOnlyDeletesItself(t *testing.T) {
	t.Parallel()
	readGate := newRequestGate(t, isSourceRead)
	config := installGates(fakecloud.Config{}, readGate)
	var frozen atomic.Pointer[fakecloud.VM]
	var isAwake atomic.Bool
	isFromFrozenVM := func(request *http.Request) bool {
		return frozen.Load() != nil && strings.HasPrefix(request.RemoteAddr, frozen.Load().Address+":")
	}
	holdRead := config.ObserveStoreRequest
	config.ObserveStoreRequest = func(request *http.Request) {
		if holdRead(request); isAwake.Load() && isFromFrozenVM(request) && request.Method == http.MethodPut {
			assert.Regexp(t, `/successions/|/liveness$`, request.URL.Path)
		}
	}
	config.InterceptRequest = func(request *http.Request) int {
		if request.FormValue("Action") == "TerminateInstances" && frozen.Load() != nil && !frozen.Load().IsDeleted &&
			!isFromFrozenVM(request) {
			return http.StatusForbidden // The successor cannot delete its predecessor.
		}
		return 0
	}
	f := newFixture(t, config, 3*units.MB, "gs")
	f.runInit("")
	job := f.startJob()
	f.WaitUntil("the job reads the source", readGate.isReached.Load)
	f.waitForGatewayReports() // The freeze would fail the join of a booting gateway, which deletes its VM.
	first := f.cloud.ListVMs()[0]
	frozen.Store(&first)
	thaw := f.cloud.FreezeVM(first.Name)
	f.WaitUntil("the standby has taken over",
		func() bool { return len(f.GetJob(job.ID).FindEvents("coordinator_lost")) > 0 })
	expectedVMs := f.listExistingVMs()[1:]
	isAwake.Store(true)
	thaw()
	f.WaitUntil("the first coordinator has deleted itself", func() bool { return f.cloud.ListVMs()[0].IsDeleted })
	frozen.Store(&f.cloud.ListVMs()[0])
	for _, vm := range expectedVMs {
		f.findVM(vm.Region, vm.Name)
	}
	readGate.open()
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
}

func TestAcknowledgedStopHoldsThroughATakeover(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		command, expectedState string
		losesStandby           bool
	}{{"pause", "paused", false}, {"cancel", "canceled", false}, {"pause", "paused", true}} {
		if test.command == "pause" && !test.losesStandby && !*coversAllFaults {
			continue
		}
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			releaseGate := newRequestGate(t, jobPhases["release"])
			f, _ := newThrottledFixtureWithConfig(t, fakecloud.Config{
				InterceptRequest: installGates(fakecloud.Config{}, releaseGate).InterceptRequest,
			})
			jobID := f.startJob().ID
			attached := f.StartCommand(f.buildCopyArguments("--json", "--compress", "off")...)
			f.WaitUntil("cp is attached", func() bool { return strings.Contains(attached.ReadStderr(), jobID) })
			stopping := f.StartCommand("job", test.command, jobID, "--json")
			f.WaitUntil("the stop is acknowledged", func() bool { return strings.Contains(stopping.ReadStderr(), jobID) })
			f.WaitUntil("the job releases its gateways", releaseGate.isReached.Load)
			coordinators := f.listCoordinators()
			if test.losesStandby {
				f.cloud.DestroyVM(coordinators[1].Name)
			}
			f.cloud.DestroyVM(coordinators[0].Name)
			releaseGate.open()
			stopped := f.WaitForJob(stopping, 0)
			require.Equal(t, test.expectedState, stopped.State)
			require.NotZero(t, attached.WaitForResult().ExitCode)
			f.waitForNoVM()
			require.Equal(t, test.expectedState, f.GetJob(jobID).State)
			require.Len(t, f.listCoordinators(), len(coordinators))
		})
	}
}

func TestAttachedCopyDoesNotUndoAForcedCleanup(t *testing.T) {
	t.Parallel()
	f, _ := newThrottledFixture(t)
	attached := f.StartCommand(f.buildCopyArguments("--compress", "off")...)
	f.WaitUntil("the job is running", func() bool { return strings.Contains(attached.ReadStderr(), "running") })
	f.waitForStandby(f.cloud.ListVMs()[0])
	f.RunJSONCommand(0, "cleanup", "--force")
	require.Equal(t, harness.ExitPaused, attached.WaitForResult().ExitCode)
	require.Empty(t, f.listExistingVMs())
}

func TestJobOutlastsItsCoordinators(t *testing.T) {
	t.Parallel()
	lifetime := 2 * time.Minute
	if *coversAllFaults {
		lifetime = 90 * time.Second // The source takes six minutes to read.
	}
	var listingCount, readCount atomic.Int32
	readGate := newRequestGate(t, isSourceRead)
	// One read proceeds every few seconds until the gate opens.
	var readMutex sync.Mutex
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if isSourceListing(request) {
			listingCount.Add(1)
		} else if isSourceRead(request) {
			readMutex.Lock()
			defer readMutex.Unlock()
			if request.Context().Err() == nil && readCount.Add(1) > 1 {
				_ = concurrent.Sleep(readGate.opened, 6*time.Second)
			}
		}
	}}, 3*units.MB, "gs")
	f.runInit(fmt.Sprint("coordinator_lifetime = ", lifetime))
	listEvents := f.startWebhook()
	job := f.RunJobCommand(0,
		f.buildCopyArguments("--detach", "--strategy", "direct", "--compress", "off")...)
	f.WaitUntil("the job reads the source", func() bool { return readCount.Load() > 0 })
	expectedListingCount := listingCount.Load()
	f.WaitUntil("the first coordinator is deleted", func() bool {
		first := f.cloud.ListVMs()[0]
		return first.IsDeleted && (!*coversAllFaults || time.Since(first.StartTime) > 3*lifetime)
	})
	readGate.open()
	f.waitForNoVM()

	job = f.GetJob(job.ID)
	f.requireDone(job)
	require.NotEmpty(t, job.FindEvents("coordinator_handover"))
	require.Equal(t, []string{"done"}, listEvents())
	require.Equal(t, expectedListingCount, listingCount.Load())
	require.Empty(t, job.FindEvents("gateway_lost"))
	require.Regexp(t, `never reported +\$0\.00\b|never reported +\$0\.0000`,
		f.RunCommand("job", "report", job.ID, "--format", "bill").Stdout)
	for _, vm := range f.listCoordinators() {
		require.True(t, vm.BillingEnd.Before(vm.TerminationTime), vm.Name)
	}
	t.Logf("%d handovers in %.0f s, %d coordinator VMs, $%.3f spent", len(job.FindEvents("coordinator_handover")),
		job.ElapsedSeconds, len(f.listCoordinators()), job.SpentUSD)
}

func TestAttachedCopyRenewsCredentialsThatExpire(t *testing.T) {
	t.Parallel()
	var firstExpiry atomic.Pointer[time.Time]
	var hasRenewedRequest atomic.Bool
	finishGate := newRequestGate(t, isOwnerRelease)
	config := installGates(fakecloud.Config{SessionDuration: time.Minute}, finishGate)
	config.InterceptRequest = func(request *http.Request) int {
		if expiry := fakecloud.ParseSessionExpiry(request); !expiry.IsZero() && isFromVM(request) {
			firstExpiry.CompareAndSwap(nil, &expiry)
			assert.True(t, time.Now().Before(expiry), "%s has used an expired session", request.RemoteAddr)
			hasRenewedRequest.Store(time.Now().After(*firstExpiry.Load()))
		}
		return 0
	}
	f := newFixture(t, config, units.MB, "gs")
	f.runRclone("copy", f.JoinPath("data"), "gs:bucket/run42")
	f.locations = []string{"gs://bucket/run42", "gs://bucket/copy"}
	f.runInit("", "--region", gcpRegion)
	f.useRoleProfile()
	process := f.StartCommand(f.buildCopyArguments("--json", "--strategy", "direct")...)
	f.WaitUntil("the coordinator works after its first session has expired", hasRenewedRequest.Load)
	finishGate.open()
	job := f.WaitForJob(process, 0)
	f.requireDone(job)
	require.Len(t, f.listCoordinators(), 2)
}

func TestAkamaiVMsExistOnlyWithAStandby(t *testing.T) {
	t.Parallel()
	var refusesStandby atomic.Bool
	readGate := newRequestGate(t, isSourceRead)
	config := installGates(fakecloud.Config{}, readGate)
	config.InterceptRequest = func(request *http.Request) int {
		if refusesStandby.Load() && request.FormValue("InstanceType") == "m6i.large" {
			return http.StatusForbidden
		}
		return 0
	}
	f := newFixture(t, config, 30*units.MB, "gs")
	f.runInit("")
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--relay-provider", "akamai")...)
	hasLinode := func() bool {
		return slices.ContainsFunc(f.listExistingVMs(), func(vm fakecloud.VM) bool { return vm.Region == akamaiRegion })
	}
	f.WaitUntil("the job has a relay at Akamai", hasLinode)
	refusesStandby.Store(true)
	f.cloud.DestroyVM(f.listCoordinators()[1].Name)
	f.WaitUntil("that relay is deleted", func() bool { return !hasLinode() })
	vmCount := len(f.cloud.ListVMs())
	readGate.open()
	f.requireDone(f.RunJobCommand(0, "job", "wait", job.ID))
	for _, vm := range f.cloud.ListVMs()[vmCount:] {
		require.NotEqual(t, akamaiRegion, vm.Region)
	}
}

func TestJobThatWaitsOutAnOutageOutlastsItsCoordinator(t *testing.T) {
	t.Parallel()
	if !*coversAllFaults {
		t.Skip("it takes several minutes; pass -all-faults")
	}
	var isDown atomic.Bool
	isDown.Store(true)
	f := newFixture(t, fakecloud.Config{ObserveStoreRequest: func(request *http.Request) {
		if isDown.Load() && isSourceRead(request) {
			panic(http.ErrAbortHandler)
		}
	}}, 3*units.MB, "gs")
	f.runInit("coordinator_lifetime = 3m\nlease = 30s") // The gateways are released after about a lease.
	job := f.RunJobCommand(0, f.buildCopyArguments("--detach", "--strategy", "direct")...)
	f.WaitUntil("a handover has followed the release of the gateways", func() bool {
		job = f.GetJob(job.ID)
		require.False(t, job.HasStopped(), job.Reason)
		index := slices.IndexFunc(job.Events, func(event harness.Event) bool { return event.Kind == "released" })
		return index >= 0 && len(harness.Job{Events: job.Events[index:]}.FindEvents("coordinator_handover")) > 0
	})
	isDown.Store(false)
	f.waitForNoVM()
	f.requireDone(f.GetJob(job.ID))
}

func TestSuccessorInheritsTheCredentialsOfAPartner(t *testing.T) {
	t.Parallel()
	listingGate := newRequestGate(t, isSourceListing)
	f := newFixture(t, installGates(fakecloud.Config{}, listingGate), units.MB)
	partner := f.cloud.StartStore(bucketserver.MinIO, "eu-west-1")
	require.NoError(t, partner.CreateBucket(f.Ctx, "data"))
	f.runInit(partner.FormatRemoteSection("partner", "role_arn = arn:aws:iam::000000000000:role/partner"))
	job := f.RunJobCommand(0, f.buildCopyArguments("partner:data/run42", "--detach")...)
	// The partner's next gateway has to ask the successor for its credentials.
	for _, vm := range f.listExistingVMs() {
		if vm.Region == relayRegion || vm.Name == f.cloud.ListVMs()[0].Name {
			f.cloud.DestroyVM(vm.Name)
		}
	}
	listingGate.open()
	f.waitForNoVM()
	f.requireDone(f.GetJob(job.ID))
	require.NoError(t, bucketserver.CompareCopy(f.Ctx, partner.ListEnvironment(), f.JoinPath("data"), "s3://data/run42"))
}
