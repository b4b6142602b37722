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
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

var (
	fleetFlag = flag.String(
		"vms",
		"",
		"VMs in the source, relay and two destination regions of TestChosenFleet: 24,24,24",
	)
	spreadFlag       = flag.Float64("spread", 1, "ratio of a region's highest to its lowest VM rate in TestChosenFleet")
	lossFlag         = flag.Float64("lost", 0, "share of the gateways that fall silent in TestChosenFleet")
	secondsFlag      = flag.Float64("seconds", 30, "duration of the copy of TestChosenFleet at its planned rate")
	seedFlag         = flag.Uint64("fleet-seed", 1, "seed of the object sizes, VM rates and losses in TestChosenFleet")
	fleetLatencyFlag = flag.Duration("fleet-latency", 20*time.Millisecond, "delay of each store request of a fleet")
	fleetRegions     = []string{"aws:source", "aws:relay", "aws:west", "aws:east"}
)

const recoveryTime = 12 * time.Second

// A fleetScenario is one job from a source through a relay region to two destinations. Each region has totalRate, and
// the relays twice that for sending.
type fleetScenario struct {
	sourceCount, relayCount, destinationCount int
	totalRate                                 units.Gbps
	duration                                  time.Duration
	objectBytes                               units.Bytes
	// The VMs of a region have evenly spaced rates in random order, the highest of which is rateSpread times the lowest.
	rateSpread float64
	// lostShare of each region's gateways falls silent after a fifth of the bytes. No replacement boots in time.
	lostShare float64
	seed      uint64
}

func (s fleetScenario) countVMs(region string) int {
	return []int{s.sourceCount, s.relayCount, s.destinationCount, s.destinationCount}[slices.Index(fleetRegions, region)]
}

// computeRates returns the mean egress and ingress rates of a VM.
func (s fleetScenario) computeRates(region string) (egress, ingress units.Gbps) {
	ingress = s.totalRate / units.Gbps(s.countVMs(region))
	if region == "aws:relay" {
		return 2 * ingress, ingress
	}
	return ingress, ingress
}

func (s fleetScenario) buildProfile() *profile.Profile {
	var regions []profile.Region
	var links []profile.Link
	for _, name := range fleetRegions {
		egress, ingress := s.computeRates(name)
		regions = append(regions, profile.Region{
			Name: name, Provider: "aws", MaxVMs: s.countVMs(name), VMEgress: egress, VMIngress: ingress,
			VMPrice: units.USDPerHour(0.15 * ingress),
		})
	}
	for _, name := range []string{"aws:source", "aws:west", "aws:east"} {
		for _, key := range []profile.LinkKey{{Src: name, Dst: "aws:relay"}, {Src: "aws:relay", Dst: name}} {
			_, rate := s.computeRates(key.Src)
			links = append(links, profile.Link{LinkKey: key, RatePerVM: rate, Price: 0.05, RTT: 40 * time.Millisecond})
		}
	}
	return profile.New(regions, links, profile.Tariff{})
}

// A fleetRun holds the gateways of one scenario, and what has reached the destinations.
type fleetRun struct {
	fleetScenario
	t          *testing.T
	buckets    *membucket.Service
	totalBytes units.Bytes
	startTime  time.Time

	mutex  sync.Mutex
	random *rand.Rand
	// rateFactors holds, by region, those of the VMs that have yet to start.
	rateFactors map[string][]float64
	gateways    map[string][]*cluster.Process
	// shares holds the part of totalRate that a destination has received in each second. lossIndex is that of the loss.
	shares    []float64
	lossIndex int
}

func (r *fleetRun) prepareGateway(process *cluster.Process) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	region := process.Launch.GetRegion()
	factors := r.rateFactors[region]
	if len(factors) == 0 {
		process.Host.Isolate(time.Hour)
		return
	}
	egress, ingress := r.computeRates(region)
	process.Host.LimitRates(egress*units.Gbps(factors[0]), ingress*units.Gbps(factors[0]))
	r.rateFactors[region] = factors[1:]
	r.gateways[region] = append(r.gateways[region], process)
}

func (r *fleetRun) generateRateFactors() {
	for _, region := range fleetRegions {
		count := r.countVMs(region)
		for _, index := range r.random.Perm(count) {
			factor := 1 + (r.rateSpread-1)*(float64(index)+0.5)/float64(count)
			r.rateFactors[region] = append(r.rateFactors[region], factor/((1+r.rateSpread)/2))
		}
	}
}

func (r *fleetRun) createBuckets() {
	r.buckets = &membucket.Service{Intercept: r.delayRequest, Observe: func(change membucket.Change) {
		if change.Request != nil && strings.HasPrefix(change.Name, keyPrefix) {
			expected := r.buckets.GetBucket("source").GetObject(change.Name).Content
			assert.True(r.t, bytes.Equal(expected, change.New.Content), "the copy of %s differs", change.Name)
			change.New.Content = expected
		}
	}}
	for _, name := range []string{"source", "west", "east"} {
		r.buckets.AddBucket(name, "aws:"+name, true)
	}
	r.buckets.AddBucket("work", "", true)
	r.totalBytes = putRandomObjects(r.buckets, r.random, r.totalRate.BytesIn(r.duration), r.objectBytes)
}

// putRandomObjects fills the source bucket with at least minBytes, in objects of half to 1.5 times meanBytes. It returns
// their total size.
func putRandomObjects(
	buckets *membucket.Service, random *rand.Rand, minBytes, meanBytes units.Bytes,
) (totalBytes units.Bytes) {
	pool := make([]byte, 2*meanBytes+2*minBytes/meanBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // It never fails.
	for index := 0; totalBytes < minBytes; index++ {
		size := int(meanBytes/2) + random.IntN(int(meanBytes))
		buckets.GetBucket("source").PutObject(fmt.Sprintf("%s%08d", keyPrefix, index), pool[index:][:size], nil)
		totalBytes += units.Bytes(size)
	}
	return totalBytes
}

func (r *fleetRun) delayRequest(ctx context.Context, request *membucket.Request, apply func() error) error {
	delay := computeDelay(request, *fleetLatencyFlag)
	if process, isProcess := request.Caller.(*cluster.Process); isProcess {
		delay += max(process.Host.GetRemainingIsolation(), 0)
	}
	startTime := time.Now()
	err := concurrent.Sleep(ctx, delay)
	if err == nil {
		err = apply()
	}
	traceRequest(request, r.startTime, startTime, err)
	return err
}

// sampleRates runs until ctx ends. It also causes the loss.
func (r *fleetRun) sampleRates(ctx context.Context) {
	var previousBytes units.Bytes
	for concurrent.Sleep(ctx, time.Second) == nil {
		r.mutex.Lock()
		var receivedBytes units.Bytes
		for _, process := range slices.Concat(r.gateways["aws:west"], r.gateways["aws:east"]) {
			receivedBytes += process.Host.GetReceivedBytes() / 2
		}
		r.shares = append(r.shares, float64(receivedBytes-previousBytes)/r.totalRate.BytesPerSecond())
		previousBytes = receivedBytes
		if r.lostShare > 0 && r.lossIndex == 0 && receivedBytes > r.totalBytes/5 {
			r.lossIndex = len(r.shares)
			r.isolateGateways()
		}
		r.mutex.Unlock()
	}
}

func (r *fleetRun) isolateGateways() {
	for _, region := range fleetRegions {
		gateways := r.gateways[region]
		for _, index := range r.random.Perm(len(gateways))[:int(r.lostShare*float64(len(gateways)))] {
			gateways[index].Host.Isolate(time.Hour)
		}
	}
}

// computeSteadyShare averages the seconds from a fifth of the bytes, or from recoveryTime after the loss, to four fifths.
func (r *fleetRun) computeSteadyShare() float64 {
	var receivedSeconds, sum, count float64
	for index, share := range r.shares {
		isRecovered := r.lostShare == 0 || index >= r.lossIndex+int(recoveryTime.Seconds())
		if done := receivedSeconds / r.duration.Seconds(); done >= 0.2 && done <= 0.8 && isRecovered {
			sum += share
			count++
		}
		receivedSeconds += share
	}
	return sum / count / (1 - r.lostShare)
}

// runFleet logs the steady share of the surviving rate, and fails t unless every copy equals its source.
func runFleet(t *testing.T, s fleetScenario) {
	synctest.Test(t, func(t *testing.T) {
		r := &fleetRun{
			fleetScenario: s, t: t, random: rand.New(rand.NewPCG(s.seed, 0)), rateFactors: map[string][]float64{},
			gateways: map[string][]*cluster.Process{}, startTime: time.Now().Add(time.Minute),
		}
		r.createBuckets()
		r.generateRateFactors()
		ctx, cancel := context.WithTimeout(membucket.WithService(t.Context(), r.buckets, nil), 10*time.Minute)
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		started, err := cluster.Start(ctx, cluster.Config{
			Profile: s.buildProfile(), Buckets: r.buckets, WorkStoreURL: "s3://work/cluster",
			Logger: slog.New(slog.DiscardHandler), Network: memnet.Conditions{RoundTripTime: 40 * time.Millisecond},
			PrepareGateway: r.prepareGateway,
		})
		require.NoError(t, err)
		time.Sleep(time.Minute) // The coordinator opens its work store.
		go r.sampleRates(ctx)
		job := r.runJob(ctx, started)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		var timeline []string
		for _, share := range r.shares {
			timeline = append(timeline, fmt.Sprintf("%.0f", 100*share))
		}
		t.Logf("planned %.1f%%, %v, steady %.1f%%, resent %.1f%%, loss after %d s; percent by second: %s",
			100*job.GetAdmittedPlan().GetThroughputGbps()/float64(r.totalRate),
			time.Since(r.startTime).Round(time.Second/10), 100*r.computeSteadyShare(),
			100*float64(job.GetBytesResent())/float64(r.totalBytes), r.lossIndex, strings.Join(timeline, " "))
		for _, event := range job.GetEvents() {
			t.Logf("%.0f s: %s", event.GetTime().AsTime().Sub(r.startTime).Seconds(), event.GetMessage())
		}
	})
}

func (r *fleetRun) runJob(ctx context.Context, started *cluster.Cluster) *hopcopyv1.Job {
	spec := &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Region: "aws:source", Url: "s3://source/data"},
		Destinations: []*hopcopyv1.Location{
			{Region: "aws:west", Url: "s3://west/data"}, {Region: "aws:east", Url: "s3://east/data"},
		},
		MaxCostNanodollars: new(int64(units.RoundUpUSD(1000))),
	}
	job := submitAndWait(ctx, r.t, started, spec)
	r.buckets.RunLocked(func() {
		for _, name := range []string{"west", "east"} {
			assert.Equal(r.t, r.buckets.GetBucket("source").ListNames(keyPrefix), r.buckets.GetBucket(name).ListNames(keyPrefix))
		}
	})
	return job
}

func TestChosenFleet(t *testing.T) {
	if *fleetFlag == "" {
		t.Skip("-vms is not set")
	}
	s := fleetScenario{
		totalRate: units.Gbps(*rateFlag), duration: units.ConvertSeconds(*secondsFlag), objectBytes: units.Bytes(*sizeFlag),
		rateSpread: *spreadFlag, lostShare: *lossFlag, seed: *seedFlag,
	}
	_, err := fmt.Sscanf(*fleetFlag, "%d,%d,%d", &s.sourceCount, &s.relayCount, &s.destinationCount)
	require.NoError(t, err, "-vms must have three counts")
	runFleet(t, s)
}

// More than 8 VMs in a region make the gateways divide the ring.
func TestRingDeliversEveryObject(t *testing.T) {
	for name, s := range map[string]fleetScenario{
		"uneven VMs and losses": {sourceCount: 9, relayCount: 9, destinationCount: 9, rateSpread: 2, lostShare: 0.25},
		"uneven counts":         {sourceCount: 1, relayCount: 10, destinationCount: 2, rateSpread: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s.totalRate = 0.1
			s.duration = 8 * time.Second
			s.objectBytes = units.MiB
			runFleet(t, s)
		})
	}
}
