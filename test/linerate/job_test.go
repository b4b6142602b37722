package linerate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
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
	"github.com/hopcopy/hopcopy/internal/coordinator"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

const (
	sourceRegion      = "aws:source"
	destinationRegion = "aws:destination"
	keyPrefix         = "data/run/"
	// requestBytesPerSecond is the rate of one store request.
	requestBytesPerSecond = 87e6
	// The steady rate is that between these shares of the bytes.
	steadyStartShare, steadyEndShare = 0.4, 0.9
)

// A scenario is one job between two buckets. Its object sizes vary from half to 1.5 times objectBytes.
type scenario struct {
	vmRate                      units.Gbps
	storeLatency, roundTripTime time.Duration
	objectCount                 int
	objectBytes                 units.Bytes
	// connectionRate follows from roundTripTime if it is zero.
	connectionRate units.Gbps
	// requestPriceFactor, unless zero, multiplies the fees of requests.
	requestPriceFactor float64
	// capFactor, unless zero, sets the cap to that multiple of the egress, at a price beside which other costs vanish.
	capFactor float64
	// isForDirectory makes the job claim only the directory of its objects.
	isForDirectory bool
	// injectFault, if set, precedes each request of the job. Its error is the response.
	injectFault func(context.Context, *membucket.Request) error
}

type result struct {
	duration, quotedDuration time.Duration
	steadyRate               units.Gbps
	steadyObjectsPerSecond   float64
	requestCount             int
}

// A write is a request that has stored content at the destination.
type write struct {
	endTime time.Time
	size    units.Bytes
}

// A jobRun holds the buckets of one scenario, and what has reached them.
type jobRun struct {
	scenario
	t          *testing.T
	buckets    *membucket.Service
	startTime  time.Time
	totalBytes units.Bytes

	mutex        sync.Mutex
	writes       []write
	requestCount int
}

// runScenario fails t unless every copy equals its source.
func runScenario(t *testing.T, s scenario) (measured result) {
	synctest.Test(t, func(t *testing.T) {
		run := &jobRun{scenario: s, t: t}
		run.createBuckets()
		ctx, cancel := context.WithTimeout(membucket.WithService(t.Context(), run.buckets, nil), time.Hour)
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		job := run.runJob(ctx)
		run.mutex.Lock()
		measured = run.computeSteadyRates()
		run.mutex.Unlock()
		measured.duration = time.Since(run.startTime)
		measured.quotedDuration = units.ConvertSeconds(job.GetAdmittedPlan().GetDurationSeconds())
		run.buckets.RunLocked(func() {
			assert.Len(t, run.buckets.GetBucket("destination").ListNames(keyPrefix), s.objectCount)
		})
	})
	t.Logf("%v (quoted %v), steady %v and %.0f objects/s, %d requests", measured.duration.Round(time.Millisecond),
		measured.quotedDuration.Round(time.Millisecond), measured.steadyRate, measured.steadyObjectsPerSecond,
		measured.requestCount)
	return measured
}

func (r *jobRun) createBuckets() {
	r.buckets = &membucket.Service{Intercept: r.delayRequest, Observe: r.checkCopy}
	r.buckets.AddBucket("source", sourceRegion, true)
	r.buckets.AddBucket("destination", destinationRegion, true)
	r.buckets.AddBucket("work", "", true)
	// All objects are different slices of one pool.
	pool := make([]byte, 2*int(r.objectBytes)+r.objectCount)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(pool) // It never fails.
	random := rand.New(source)
	for index := range r.objectCount {
		size := int(r.objectBytes/2) + random.IntN(int(r.objectBytes))
		r.buckets.GetBucket("source").PutObject(fmt.Sprintf("%s%08d", keyPrefix, index), pool[index:][:size], nil)
		r.totalBytes += units.Bytes(size)
	}
}

// checkCopy also frees the memory of the copy.
func (r *jobRun) checkCopy(change membucket.Change) {
	if change.Request != nil && strings.HasPrefix(change.Name, keyPrefix) {
		expected := r.buckets.GetBucket("source").GetObject(change.Name).Content
		assert.True(r.t, bytes.Equal(expected, change.New.Content), "the copy of %s differs", change.Name)
		change.New.Content = expected
	}
}

func (r *jobRun) delayRequest(ctx context.Context, request *membucket.Request, apply func() error) error {
	startTime := time.Now()
	var faultErr error
	if r.injectFault != nil && !r.startTime.IsZero() {
		faultErr = r.injectFault(ctx, request)
	}
	err := cmp.Or(concurrent.Sleep(ctx, computeDelay(request, r.storeLatency)), faultErr)
	if err == nil {
		err = apply()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount++
	if err == nil && request.Usage.BytesWritten > 0 && strings.HasPrefix(request.Name, keyPrefix) {
		r.writes = append(r.writes, write{time.Now(), request.Usage.BytesWritten})
	}
	traceRequest(request, r.startTime, startTime, err)
	return err
}

func computeDelay(request *membucket.Request, latency time.Duration) time.Duration {
	if request.Operation == membucket.OperationList {
		latency = cmp.Or(*listLatencyFlag, latency)
	}
	size := request.Usage.BytesRead + request.Usage.BytesWritten
	return latency + units.ConvertSeconds(float64(size)/requestBytesPerSecond)
}

func traceRequest(request *membucket.Request, submitTime, startTime time.Time, err error) {
	if *traceFlag {
		fmt.Printf("%7.3f %7.3f %-11s %s %s/%s %v\n", startTime.Sub(submitTime).Seconds(),
			time.Since(submitTime).Seconds(), describeCaller(request), operationNames[request.Operation],
			request.Bucket.Name, request.Name, err)
	}
}

var operationNames = map[membucket.Operation]string{
	membucket.OperationStat: "stat", membucket.OperationList: "list", membucket.OperationRead: "read",
	membucket.OperationUpload: "upload", membucket.OperationPublish: "write", membucket.OperationDelete: "delete",
	membucket.OperationChangeVersion: "rewrite",
}

func describeCaller(request *membucket.Request) string {
	switch process, isProcess := request.Caller.(*cluster.Process); {
	case !isProcess:
		return "client"
	case process.Launch == nil:
		return "coordinator"
	default:
		return strings.TrimPrefix(process.Launch.GetRegion(), "aws:")
	}
}

func (s scenario) getEgressPrice() units.USDPerGB {
	if s.capFactor > 0 {
		return 50
	}
	return 0.05
}

func (r *jobRun) buildProfile() *profile.Profile {
	var regions []profile.Region
	var links []profile.Link
	names := []string{sourceRegion, destinationRegion}
	for index, name := range names {
		regions = append(regions, profile.Region{
			Name: name, Provider: "aws", MaxVMs: 1, VMEgress: r.vmRate, VMIngress: r.vmRate, VMPrice: 1.5,
			StoreRead:  profile.StoreAccess{USDPerThousandRequests: 0.0004 * cmp.Or(r.requestPriceFactor, 1)},
			StoreWrite: profile.StoreAccess{USDPerThousandRequests: 0.005 * cmp.Or(r.requestPriceFactor, 1)},
		})
		links = append(links, profile.Link{
			LinkKey: profile.LinkKey{Src: name, Dst: names[1-index]}, RatePerVM: r.vmRate, RTT: r.roundTripTime,
			Price: r.getEgressPrice(), ConnectionRate: r.connectionRate,
		})
	}
	return profile.New(regions, links, profile.Tariff{})
}

// runJob does what cp does on a running cluster.
func (r *jobRun) runJob(ctx context.Context) *hopcopyv1.Job {
	return submitAndWait(ctx, r.t, r.startCluster(ctx), r.buildSpec())
}

func (r *jobRun) startCluster(ctx context.Context) *cluster.Cluster {
	network := r.buildProfile()
	started, err := cluster.Start(ctx, cluster.Config{
		Profile: network, Buckets: r.buckets, WorkStoreURL: "s3://work/cluster", Logger: slog.New(slog.DiscardHandler),
		PrepareGateway: func(process *cluster.Process) { process.Host.LimitRates(r.vmRate, r.vmRate) },
		Network: memnet.Conditions{
			RoundTripTime:            r.roundTripTime,
			ConnectionBytesPerSecond: network.ConnectionRate(sourceRegion, destinationRegion).BytesPerSecond(),
		},
	})
	require.NoError(r.t, err)
	r.startTime = time.Now().Add(time.Minute)
	time.Sleep(time.Minute) // The coordinator opens its work store.
	return started
}

func (r *jobRun) buildSpec() *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{
		Source:             &hopcopyv1.Location{Region: sourceRegion, Url: "s3://source/data"},
		Destinations:       []*hopcopyv1.Location{{Region: destinationRegion, Url: "s3://destination/data"}},
		MaxCostNanodollars: new(int64(units.RoundUpUSD(1000))),
	}
	if r.capFactor > 0 {
		spec.MaxCostNanodollars = new(int64(r.getEgressPrice().ComputeCost(r.totalBytes).Scale(r.capFactor)))
	}
	if r.isForDirectory {
		spec.Selection = &hopcopyv1.Selection{Directories: []string{"run/"}}
	}
	return spec
}

// submitAndWait fails t unless the job ends as done.
func submitAndWait(
	ctx context.Context,
	t *testing.T,
	started *cluster.Cluster,
	spec *hopcopyv1.JobSpec,
) *hopcopyv1.Job {
	_, err := jobspec.CheckStores(ctx, spec, "", func(*hopcopyv1.Location) bool { return true })
	require.NoError(t, err)
	job, err := cluster.CallJobAPI(ctx, started, (*coordinator.Coordinator).SubmitJob,
		&hopcopyv1.SubmitJobRequest{Spec: spec, RequestId: fmt.Sprint(rand.Uint64())})
	require.NoError(t, err)
	job = waitForStop(ctx, t, started, job)
	require.Equal(t, hopcopyv1.JobState_JOB_STATE_DONE, job.GetState(), job.GetReason())
	return job
}

func waitForStop(ctx context.Context, t *testing.T, started *cluster.Cluster, job *hopcopyv1.Job) *hopcopyv1.Job {
	var err error
	for err == nil && job.GetState().IsActive() {
		job, err = cluster.CallJobAPI(ctx, started, (*coordinator.Coordinator).GetJob,
			&hopcopyv1.GetJobRequest{Id: job.GetId(), WaitSeconds: 1})
	}
	require.NoError(t, err)
	return job
}

func (r *jobRun) computeSteadyRates() result {
	var writtenBytes, steadyBytes units.Bytes
	var startTime, endTime time.Time
	for _, written := range r.writes {
		writtenBytes += written.size
		if share := float64(writtenBytes) / float64(r.totalBytes); share <= steadyStartShare {
			startTime = written.endTime
		} else if share <= steadyEndShare {
			steadyBytes += written.size
			endTime = written.endTime
		}
	}
	measured := result{requestCount: r.requestCount}
	if duration := endTime.Sub(startTime); !startTime.IsZero() && duration > 0 {
		measured.steadyRate = units.ComputeRate(steadyBytes, duration)
		meanBytes := float64(r.totalBytes) / float64(r.objectCount)
		measured.steadyObjectsPerSecond = measured.steadyRate.BytesPerSecond() / meanBytes
	}
	return measured
}
