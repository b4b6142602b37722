package linerate

import (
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

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

var (
	retainedRunCount = flag.Int("retained-runs", 1500, "run directories that one job for the root delivers")
	singleRunCount   = flag.Int("single-runs", 10, "run directories that a job each delivers after those")
	meanRunObjects   = flag.Int("run-objects", 4, "mean number of objects in a run directory")
)

// probeCount jobs are timed in the first week, and as many at the end.
const probeCount = 15

// A deliveryCost is what one job has taken. The counts are of requests to the destination, as providers price them.
type deliveryCost struct {
	duration              time.Duration
	readCount, writeCount int64
}

// A retentionRun delivers run directories to one root.
type retentionRun struct {
	*jobRun
	ctx     context.Context
	cluster *cluster.Cluster
	random  *rand.Rand

	usageMutex sync.Mutex
	usage      deliveryCost
}

// addRun writes a directory of uneven size, whose name is in no order with those of the earlier ones.
func (r *retentionRun) addRun(objectCount int) (directory string) {
	directory = fmt.Sprintf("instrument%d/run-%08x", r.random.IntN(4), r.random.Uint32())
	r.buckets.RunLocked(func() {
		source := r.buckets.GetBucket("source")
		for index := range objectCount {
			source.PutObject(fmt.Sprintf("data/%s/lane/%d", directory, index), fmt.Append(nil, r.random.Uint64()), nil)
		}
		source.PutObject("data/"+directory+"/DONE", nil, nil)
	})
	return directory
}

func (r *retentionRun) addUnevenRun() string {
	return r.addRun(1 + int(r.random.ExpFloat64()*float64(*meanRunObjects-1)))
}

func (r *retentionRun) countRequest(ctx context.Context, request *membucket.Request, apply func() error) error {
	if _, isProcess := request.Caller.(*cluster.Process); isProcess && request.Bucket.Name == "destination" &&
		!strings.HasPrefix(request.Name, "data/instrument") {
		r.usageMutex.Lock()
		r.usage.readCount += request.Usage.Reads
		r.usage.writeCount += request.Usage.Writes
		r.usageMutex.Unlock()
	}
	return r.delayRequest(ctx, request, apply)
}

func (r *retentionRun) deliverDirectories(directories ...string) (deliveryCost, *hopcopyv1.Job) {
	r.usageMutex.Lock()
	r.usage = deliveryCost{}
	r.usageMutex.Unlock()
	job := submitAndWait(r.ctx, r.t, r.cluster, &hopcopyv1.JobSpec{
		Source:             &hopcopyv1.Location{Region: sourceRegion, Url: "s3://source/data"},
		Destinations:       []*hopcopyv1.Location{{Region: destinationRegion, Url: "s3://destination/data"}},
		MaxCostNanodollars: new(int64(units.RoundUpUSD(1000))),
		Selection: &hopcopyv1.Selection{
			PublishLast: []string{"DONE"}, Directories: selection.NewDirectories(directories...),
		},
	})
	r.usageMutex.Lock()
	defer r.usageMutex.Unlock()
	r.usage.duration = units.ConvertSeconds(job.GetElapsedSeconds())
	return r.usage, job
}

// runProbes returns the costs of probeCount jobs for one directory, by duration.
func (r *retentionRun) runProbes(label string) (costs []deliveryCost) {
	for range probeCount {
		cost, _ := r.deliverDirectories(r.addRun(*meanRunObjects))
		costs = append(costs, cost)
	}
	slices.SortFunc(costs, func(a, b deliveryCost) int { return int(a.duration - b.duration) })
	r.t.Logf("%s: median %+v, slowest %+v, %d receipt files", label, costs[probeCount/2], costs[probeCount-1],
		r.countReceiptFiles())
	return costs
}

func (r *retentionRun) countReceiptFiles() (count int) {
	r.buckets.RunLocked(func() { count = len(r.buckets.GetBucket("destination").ListNames("data/.hopcopy/receipts/")) })
	return count
}

// The VMs have no boot time, so the durations are those of the jobs' requests alone.
func TestJobForOneDirectoryDoesNotSlowDownAsRunsAreRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := scenario{vmRate: 10, storeLatency: 30 * time.Millisecond, roundTripTime: 20 * time.Millisecond}
		r := &retentionRun{jobRun: &jobRun{scenario: s, t: t}, random: rand.New(rand.NewPCG(1, 1))}
		r.createBuckets()
		r.buckets.Intercept = r.countRequest
		ctx, cancel := context.WithCancel(membucket.WithService(t.Context(), r.buckets, nil))
		defer time.Sleep(time.Minute) // The processes unwind.
		defer cancel()
		var err error
		r.ctx = ctx
		r.cluster, err = cluster.Start(ctx, cluster.Config{
			Profile: r.buildProfile(), Buckets: r.buckets, WorkStoreURL: "s3://work/cluster",
			Logger: slog.New(slog.DiscardHandler), Network: memnet.Conditions{RoundTripTime: s.roundTripTime},
		})
		require.NoError(t, err)
		time.Sleep(time.Minute) // The coordinator opens its work store.
		r.startTime = time.Now()

		firstWeek := r.runProbes("first week")
		for range *retainedRunCount {
			r.addUnevenRun()
		}
		rootCost, _ := r.deliverDirectories()
		t.Logf("root job: %+v", rootCost)
		var slowest time.Duration
		for range *singleRunCount {
			cost, _ := r.deliverDirectories(r.addUnevenRun())
			slowest = max(slowest, cost.duration)
		}
		t.Logf("slowest job for one directory: %v", slowest)
		lastWeek := r.runProbes("last week")

		require.LessOrEqual(t, lastWeek[probeCount/2].duration.Seconds(), 1.2*firstWeek[probeCount/2].duration.Seconds())
		quotedReads, quotedWrites := quote.CountClaimRequests(
			&hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{Directories: []string{"run/"}}})
		require.LessOrEqual(t, lastWeek[probeCount/2].readCount, quotedReads)
		require.LessOrEqual(t, lastWeek[probeCount/2].writeCount, quotedWrites)
		_, root := r.deliverDirectories()
		require.Zero(t, root.GetDestinations()[0].GetObjectsNeeded())
		require.Less(t, int64(r.countReceiptFiles()), 64+root.GetObjectsTotal()/1000)
	})
}
