package linerate

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

var (
	sourceVMsFlag = flag.Int("source-vms", 0, "source VMs of TestChosenFaultSequence, which has six times as many in all")
	bootFlag      = flag.Duration("boot", 0, "boot time of a VM in TestChosenFaultSequence")
)

// leaderChangeTime is what three coordinators need to replace a dead leader.
const leaderChangeTime = 2 * time.Second

// A faultSequence is a job on profiletest.BuildChain. A quarter of its gateways die after 20% of the bytes, a relay
// region is cut off after 50%, and the leader dies after 75%. bench/recovery runs the same on processes.
type faultSequence struct {
	sourceVMCount int
	vmRate        units.Gbps
	objectBytes   units.Bytes
	// duration is that of the dataset at the source's limit.
	duration, bootTime time.Duration
	seed               uint64
}

type faultSequenceRun struct {
	faultSequence
	t          *testing.T
	buckets    *membucket.Service
	cluster    *cluster.Cluster
	totalBytes units.Bytes

	mutex      sync.Mutex
	random     *rand.Rand
	gateways   []*cluster.Process
	isRelayCut bool
	// writtenBytes sums the objects of all destinations.
	writtenBytes units.Bytes
	timeline     []string
}

func (s faultSequence) computeLimit() units.Gbps { return units.Gbps(s.sourceVMCount) * s.vmRate }

func formatBucketName(region string) string { return strings.Split(region, ":")[1] }

func (r *faultSequenceRun) createBuckets() {
	r.buckets = &membucket.Service{
		Intercept: func(ctx context.Context, request *membucket.Request, apply func() error) error {
			if err := concurrent.Sleep(ctx, computeDelay(request, *fleetLatencyFlag)); err != nil {
				return err
			}
			return apply()
		},
		Observe: func(change membucket.Change) {
			if change.Request != nil && strings.HasPrefix(change.Name, keyPrefix) {
				expected := r.buckets.GetBucket("source").GetObject(change.Name).Content
				assert.True(r.t, bytes.Equal(expected, change.New.Content), "the copy of %s differs", change.Name)
				change.New.Content = expected
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.writtenBytes += units.Bytes(len(expected))
			}
		},
	}
	for _, region := range profiletest.ChainEndpoints {
		r.buckets.AddBucket(formatBucketName(region), region, true)
	}
	r.buckets.AddBucket("work", "", true)
	r.totalBytes = putRandomObjects(r.buckets, r.random, r.computeLimit().BytesIn(r.duration), r.objectBytes)
}

func (r *faultSequenceRun) prepareGateway(process *cluster.Process) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	process.Host.LimitRates(r.vmRate, r.vmRate)
	r.gateways = append(r.gateways, process)
	if r.isRelayCut && process.Launch.GetRegion() == profiletest.ChainRelays[0] {
		process.Crash() // It never reports. Unlike an isolated VM, it can be stopped.
	}
}

func (r *faultSequenceRun) cutRelayRegion() {
	r.isRelayCut = true
	for _, process := range r.gateways {
		if process.Launch.GetRegion() == profiletest.ChainRelays[0] {
			process.Host.Isolate(time.Hour)
		}
	}
}

func (r *faultSequenceRun) killQuarter() {
	running := slices.DeleteFunc(slices.Clone(r.gateways), (*cluster.Process).HasCrashed)
	slices.SortStableFunc(running, func(a, b *cluster.Process) int {
		return strings.Compare(a.Launch.GetRegion(), b.Launch.GetRegion())
	})
	for _, index := range r.random.Perm(len(running))[:len(running)/4] {
		running[index].Crash()
	}
}

// injectFaults also records the percentage of the limit that is written in each second, until ctx ends.
func (r *faultSequenceRun) injectFaults(ctx context.Context) {
	type fault struct {
		name         string
		writtenShare float64
		inject       func()
	}
	faults := []fault{
		{"kill", 0.2, r.killQuarter},
		{"cut", 0.5, r.cutRelayRegion},
		{"leader", 0.75, func() { r.cluster.RestartCoordinator(leaderChangeTime, false) }},
	}
	var previousBytes float64
	for concurrent.Sleep(ctx, time.Second) == nil {
		r.mutex.Lock()
		meanBytes := float64(r.writtenBytes) / float64(len(profiletest.ChainEndpoints)-1)
		r.timeline = append(r.timeline, fmt.Sprintf("%.0f", 100*(meanBytes-previousBytes)/r.computeLimit().BytesPerSecond()))
		previousBytes = meanBytes
		if len(faults) > 0 && meanBytes >= faults[0].writtenShare*float64(r.totalBytes) {
			r.timeline = append(r.timeline, fmt.Sprintf("\n%s at %d s:", faults[0].name, len(r.timeline)+len(faults)-3))
			faults[0].inject()
			faults = faults[1:]
		}
		r.mutex.Unlock()
	}
}

// runFaultSequence returns the part of the source's limit that the job reaches from submit to done. It fails t unless
// every copy equals its source.
func runFaultSequence(t *testing.T, s faultSequence) (limitShare float64) {
	synctest.Test(t, func(t *testing.T) {
		r := &faultSequenceRun{faultSequence: s, t: t, random: rand.New(rand.NewPCG(s.seed, 0))}
		r.createBuckets()
		ctx, cancel := context.WithTimeout(membucket.WithService(t.Context(), r.buckets, nil), 30*time.Minute)
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		var err error
		r.cluster, err = cluster.Start(ctx, cluster.Config{
			Profile: profiletest.BuildChain(s.vmRate, s.sourceVMCount, s.bootTime), Buckets: r.buckets,
			WorkStoreURL: "s3://work/cluster", Logger: slog.New(slog.DiscardHandler),
			Network: memnet.Conditions{RoundTripTime: 60 * time.Millisecond}, PrepareGateway: r.prepareGateway,
		})
		require.NoError(t, err)
		time.Sleep(time.Minute) // The coordinator opens its work store.
		var locations []*hopcopyv1.Location
		for _, region := range profiletest.ChainEndpoints {
			locations = append(locations, &hopcopyv1.Location{Region: region, Url: "s3://" + formatBucketName(region) + "/data"})
		}
		startTime := time.Now()
		go r.injectFaults(ctx)
		job := submitAndWait(ctx, t, r.cluster, &hopcopyv1.JobSpec{
			Source: locations[0], Destinations: locations[1:], MaxCostNanodollars: new(int64(units.RoundUpUSD(1000))),
		})
		elapsed := time.Since(startTime)
		limitShare = float64(units.ComputeRate(r.totalBytes, elapsed) / s.computeLimit())
		r.buckets.RunLocked(func() {
			for _, region := range profiletest.ChainEndpoints[1:] {
				assert.Equal(t, r.buckets.GetBucket("source").ListNames(keyPrefix),
					r.buckets.GetBucket(formatBucketName(region)).ListNames(keyPrefix))
			}
		})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		t.Logf("%.1f%% of the limit in %v, resent %.1f%%; percent by second:\n%s", 100*limitShare,
			elapsed.Round(time.Second/10), 100*float64(job.GetBytesResent())/float64(r.totalBytes),
			strings.Join(r.timeline, " "))
		for _, event := range job.GetEvents() {
			t.Logf("%.1f s: %s", event.GetTime().AsTime().Sub(startTime).Seconds(), event.GetMessage())
		}
	})
	return limitShare
}

func TestChosenFaultSequence(t *testing.T) {
	if *sourceVMsFlag == 0 {
		t.Skip("-source-vms is not set")
	}
	runFaultSequence(t, faultSequence{
		sourceVMCount: *sourceVMsFlag, vmRate: units.Gbps(*rateFlag), objectBytes: units.Bytes(*sizeFlag),
		duration: units.ConvertSeconds(*secondsFlag), bootTime: *bootFlag, seed: *seedFlag,
	})
}
