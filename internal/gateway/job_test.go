package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	chunkBytes = 64 << 10

	outcomeDone        = wire.TaskOutcome_TASK_OUTCOME_DONE
	outcomeInterrupted = wire.TaskOutcome_TASK_OUTCOME_INTERRUPTED
	outcomeUnavailable = wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE
	outcomeStateLost   = wire.TaskOutcome_TASK_OUTCOME_STATE_LOST
	outcomeFatal       = wire.TaskOutcome_TASK_OUTCOME_FATAL
)

var destinationRegions = []string{"east", "west"}

// A testJob runs real gateways in this process: source -> relay -> east and west. The test acts as the scheduler.
type testJob struct {
	*controlPlane
	*storeFaults
	id                     string
	sourceDirectory        string
	destinationDirectories []string
	assignment             *wire.Assignment
	leaseDuration          time.Duration
	controlAllowance       units.Money
	maxInFlightBytes       int64
	pass                   *wire.Pass
	// dial is nil for plain TCP.
	dial transport.DialFunc
	// contents holds what writeSource wrote, by key.
	contents map[string][]byte
	random   *rand.ChaCha8

	// live holds the current gateway of each region.
	live              map[string]*scriptedGateway
	lost              []*scriptedGateway
	epoch, lastTaskID uint64
}

func createJob(t testing.TB) *testJob {
	j := &testJob{
		controlPlane: startControlPlane(t), storeFaults: &storeFaults{},
		id: "job-1", sourceDirectory: t.TempDir(), leaseDuration: time.Hour, controlAllowance: units.Dollar,
		maxInFlightBytes: 4 * chunkBytes,
		pass:             &wire.Pass{Number: 1, StartUnixNanos: time.Now().UnixNano()},
		contents:         map[string][]byte{}, random: rand.NewChaCha8([32]byte{}), live: map[string]*scriptedGateway{},
	}
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Region: "source", Url: j.sourceDirectory}}
	for _, region := range destinationRegions {
		directory := filepath.Join(t.TempDir(), region)
		j.destinationDirectories = append(j.destinationDirectories, directory)
		spec.Destinations = append(spec.Destinations, &hopcopyv1.Location{Region: region, Url: directory})
	}
	j.assignment = &wire.Assignment{
		Spec: spec, JobKey: make([]byte, chunk.KeySize), WorkStoreUrl: t.TempDir(),
		ChunkBytes: chunkBytes, BufferBytes: 32 << 20, WriteRequestPrice: 5000, ReadRequestPrice: 400,
	}
	j.loseWorkStore()
	return j
}

// loseWorkStore replaces the work store by an empty one, as `work-store init --lost` does.
func (j *testJob) loseWorkStore() {
	require.NoError(j.t, os.RemoveAll(j.assignment.GetWorkStoreUrl()))
	_, err := workstore.Initialize(j.t.Context(), j.assignment.GetWorkStoreUrl(), true)
	require.NoError(j.t, err)
}

func startJob(t *testing.T) *testJob {
	t.Parallel()
	j := createJob(t)
	j.startGateways()
	return j
}

func (j *testJob) startGateways() {
	for _, region := range append([]string{"source", "relay"}, destinationRegions...) {
		j.startGateway(region)
	}
}

// startGateway starts a gateway that replaces the region's current one, and publishes the new topology.
func (j *testJob) startGateway(region string) *scriptedGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(j.t, err)
	j.epoch++
	g := &scriptedGateway{
		peer: &wire.Peer{
			Id: fmt.Sprintf("gateway-%d", j.epoch), Region: region, Address: listener.Addr().String(),
		},
		directive: &wire.Directive{
			Assignment: j.assignment, Grant: &wire.Grant{Sequence: 1, Limit: int64(1000 * units.Dollar)},
		},
		directiveChanged: make(chan struct{}, 1), exit: make(chan error, 1), results: map[uint64]*wire.TaskResult{},
	}
	if region == "relay" {
		g.directive.Assignment = &wire.Assignment{BufferBytes: j.assignment.GetBufferBytes()}
	}
	j.updateState(func() {
		if previous := j.live[region]; previous != nil {
			j.lost = append(j.lost, previous)
		}
		j.gateways[g.peer.GetId()] = g
		j.live[region] = g
		j.publishTopologies()
	})
	config := Config{
		Launch: &wire.Launch{
			GatewayId: g.peer.GetId(), JobId: j.id, Region: region, Coordinators: j.peers,
			CredentialsPem: j.issueCredentials(pki.Identity{
				Role: pki.RoleGateway, Name: g.peer.GetId(), JobID: j.id,
			}).PEM(),
			LeaseDeadlineUnixNanos: time.Now().Add(j.leaseDuration).UnixNano(),
			ControlAllowance:       int64(j.controlAllowance), ControlSendUsdPerGb: float64(controlPrice),
			ControlReceiveUsdPerGb: float64(controlPrice),
		},
		Listener: listener, Dial: j.dial, OpenStore: j.openStore, Logger: slog.New(slog.DiscardHandler),
	}
	var process sync.WaitGroup
	process.Go(func() { g.exit <- Run(j.t.Context(), config) })
	j.t.Cleanup(process.Wait)
	return g
}

func (j *testJob) publishTopologies() {
	for region, member := range j.live {
		member.directive.Topology = j.buildTopology(region)
	}
}

func (j *testJob) startPass(number uint32) {
	j.pass = &wire.Pass{Number: number, StartUnixNanos: time.Now().UnixNano()}
	j.epoch++
	j.updateState(j.publishTopologies)
}

func (j *testJob) buildTopology(region string) *wire.Topology {
	route := &hopcopyv1.Route{Gbps: 100, DestinationMask: 3, Links: []*hopcopyv1.Link{
		{Src: "source", Dst: "relay", UsdPerGb: 0.1}, {Src: "relay", Dst: "east", UsdPerGb: 0.1},
		{Src: "relay", Dst: "west", UsdPerGb: 0.1},
	}}
	topology := &wire.Topology{
		Pass:  j.pass.GetNumber(),
		Epoch: j.epoch, SourceRegion: "source", Routes: []*hopcopyv1.Route{route},
		MaxInFlightBytes: j.maxInFlightBytes, MaxChunkBytes: j.assignment.GetChunkBytes(),
	}
	for _, location := range j.assignment.GetSpec().GetDestinations() {
		topology.DestinationRegions = append(topology.DestinationRegions, location.GetRegion())
	}
	for other, member := range j.live {
		link := &wire.OutgoingLink{Region: other, UsdPerGb: 0.1, RttMs: 1, ConnectionCount: 4}
		if slices.ContainsFunc(route.GetLinks(), func(l *hopcopyv1.Link) bool {
			return l.GetSrc() == region && l.GetDst() == other
		}) {
			link.Gbps = route.GetGbps()
		}
		topology.Peers = append(topology.Peers, member.peer)
		topology.Links = append(topology.Links, link)
		if other != "source" {
			topology.MessagePaths = append(topology.MessagePaths, &wire.RegionPath{Regions: []string{"source", other}})
		}
	}
	for _, member := range j.lost {
		if member.peer.GetRegion() == region {
			topology.FencedGatewayIds = append(topology.FencedGatewayIds, member.peer.GetId())
		}
	}
	return topology
}

func (j *testJob) setMode(g *scriptedGateway, mode wire.GatewayMode) {
	j.updateState(func() { g.directive.Mode = mode })
}

func (j *testJob) stopGateway(region string) {
	j.setMode(j.live[region], wire.GatewayMode_GATEWAY_MODE_STOP)
	require.NoError(j.t, <-j.live[region].exit)
	j.waitUntil(func() bool { return j.live[region].report.GetFinal() })
}

func (j *testJob) startTask(region string, task *wire.Task) uint64 {
	j.lastTaskID++
	task.Id = j.lastTaskID
	task.Pass = j.pass
	directive := j.live[region].directive
	j.updateState(func() { directive.Tasks = append(directive.Tasks, task) })
	return task.GetId()
}

func (j *testJob) awaitResult(region string, taskID uint64) (result *wire.TaskResult) {
	j.t.Helper()
	j.waitUntil(func() bool {
		result = j.live[region].results[taskID]
		return result != nil
	})
	return result
}

func (j *testJob) requireOutcome(expected wire.TaskOutcome, result *wire.TaskResult) *wire.TaskResult {
	j.t.Helper()
	require.Equal(j.t, expected, result.GetOutcome(), result.GetCause())
	return result
}

func (j *testJob) startListing() uint64 {
	return j.startTask("source", &wire.Task{Kind: &wire.Task_List{List: &wire.ListTask{}}})
}

// awaitSegments returns the segments of a listing that is expected to succeed.
func (j *testJob) awaitSegments(taskID uint64) (segments []*wire.Segment) {
	j.requireOutcome(outcomeDone, j.awaitResult("source", taskID))
	g := j.live["source"]
	j.updateState(func() {
		for _, batch := range g.batches {
			if batch.GetTaskId() == taskID && batch.GetCheckpoint().GetSegmentCount() > uint64(len(segments)) {
				segments = append(segments, batch.GetSegments()...)
			}
		}
		g.directive.SettledTaskIds = []uint64{taskID}
	})
	return segments
}

func (j *testJob) listSegments() []*wire.Segment { return j.awaitSegments(j.startListing()) }

func (j *testJob) startSegment(segment *wire.Segment, inspectFirst bool, dependencyFailure string) uint64 {
	task := &wire.SegmentTask{
		Index: segment.GetIndex(), Digest: segment.GetDigest(), InspectFirst: inspectFirst,
		DependencyFailure: dependencyFailure,
		DependencyCount:   segment.GetDependencyCount(), LostRange: segment.GetLostRange(),
	}
	for _, demand := range segment.GetDemands() {
		task.PayloadBytes += demand.GetPayload().GetBytes()
	}
	return j.startTask("source", &wire.Task{Kind: &wire.Task_Segment{Segment: task}})
}

// passTotals sums the results of a pass. Its arrays are indexed by destination.
type passTotals struct {
	listed                            wire.Volume
	verifiedCounts, receiptFileCounts [2]int64
	// failures holds the causes by key.
	failures map[string]string
}

// transferSegments runs all segments, of which only completion segments wait for others, and expects each to be done.
func (j *testJob) transferSegments(segments []*wire.Segment, inspectFirst bool) *passTotals {
	totals := &passTotals{failures: map[string]string{}}
	var taskIDs []uint64
	for _, segment := range segments {
		totals.listed.Objects += segment.GetListed().GetObjects()
		totals.listed.Bytes += segment.GetListed().GetBytes()
		rangeFailure := ""
		for _, taskID := range taskIDs[len(taskIDs)-int(segment.GetDependencyCount()):] {
			rangeFailure = max(rangeFailure, j.awaitResult("source", taskID).GetRangeFailure())
		}
		if segment.GetHasWork() {
			taskIDs = append(taskIDs, j.startSegment(segment, inspectFirst, rangeFailure))
		}
	}
	for _, taskID := range taskIDs {
		result := j.requireOutcome(outcomeDone, j.awaitResult("source", taskID))
		for index, volume := range result.GetVerified() {
			totals.verifiedCounts[index] += volume.GetObjects()
			totals.receiptFileCounts[index] += min(volume.GetObjects(), 1)
		}
		require.Len(j.t, result.GetFailures(), int(result.GetFailedObjects()))
		for _, failure := range result.GetFailures() {
			totals.failures[string(failure.GetKey())] = failure.GetCause()
		}
	}
	return totals
}

// finishDestination runs a FinishTask, which completes the job unless totals is nil.
func (j *testJob) finishDestination(index int, totals *passTotals) *wire.TaskResult {
	task := &wire.FinishTask{DestinationIndex: uint32(index)}
	if totals != nil {
		task.Complete = true
		task.ReceiptFileCount = totals.receiptFileCounts[index]
		task.Total = &totals.listed
	}
	region := j.assignment.GetSpec().GetDestinations()[index].GetRegion()
	return j.awaitResult(region, j.startTask(region, &wire.Task{Kind: &wire.Task_Finish{Finish: task}}))
}

// requireCompleteCopy finishes the job, and expects every source object at both destinations.
func (j *testJob) requireCompleteCopy(totals *passTotals) {
	j.t.Helper()
	require.Empty(j.t, totals.failures)
	for index := range destinationRegions {
		j.requireOutcome(outcomeDone, j.finishDestination(index, totals))
		keys, summary := j.verifyReceipts(index)
		require.Len(j.t, keys, len(j.contents))
		require.True(j.t, summary.IsComplete(), "%+v", summary)
	}
}

// verifyReceipts returns the keys that have a receipt, and expects each to have the content that writeSource wrote.
func (j *testJob) verifyReceipts(destinationIndex int) (keys []string, summary receipt.Summary) {
	directory := j.destinationDirectories[destinationIndex]
	summary, err := receipt.Verify(j.t.Context(), j.openDirectory(directory), receipt.Scope{}, 4,
		func(result receipt.Result) error {
			keys = append(keys, result.Key)
			content, err := os.ReadFile(filepath.Join(directory, result.Key))
			if err == nil && (result.Status.IsProblem() || !bytes.Equal(content, j.contents[result.Key])) {
				return fmt.Errorf("%q has status %v or differs from the source", result.Key, result.Status)
			}
			return err
		})
	require.NoError(j.t, err)
	return keys, summary
}

func (j *testJob) requireReceipts(destinationIndex int, expectedKeys ...string) {
	j.t.Helper()
	keys, _ := j.verifyReceipts(destinationIndex)
	require.Equal(j.t, expectedKeys, keys)
}

func (j *testJob) openDirectory(directory string) store.Store {
	opened, err := backend.Open(context.Background(), directory, store.Options{})
	require.NoError(j.t, err)
	j.t.Cleanup(func() { require.NoError(j.t, opened.Close()) })
	return opened
}

// writeSource creates a source object of size random bytes.
func (j *testJob) writeSource(key string, size int) {
	content := make([]byte, size)
	_, _ = j.random.Read(content)
	j.writeSourceContent(key, content)
}

func (j *testJob) writeSourceContent(key string, content []byte) {
	path := filepath.Join(j.sourceDirectory, key)
	require.NoError(j.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(j.t, os.WriteFile(path, content, 0o640))
	j.contents[key] = content
}
