package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

const (
	testInterval = time.Minute
	jobDuration  = 10*time.Minute + time.Second

	stateRunning  = hopcopyv1.JobState_JOB_STATE_RUNNING
	statePaused   = hopcopyv1.JobState_JOB_STATE_PAUSED
	stateDone     = hopcopyv1.JobState_JOB_STATE_DONE
	stateFailed   = hopcopyv1.JobState_JOB_STATE_FAILED
	stateRefused  = hopcopyv1.JobState_JOB_STATE_REFUSED
	stateCanceled = hopcopyv1.JobState_JOB_STATE_CANCELED
)

// A countingSource counts the requests that a bucket would get.
type countingSource struct {
	*fakestore.Store
	requestCount atomic.Int64
}

func (s *countingSource) Stat(ctx context.Context, key string) (store.Object, error) {
	s.requestCount.Add(1)
	return s.Store.Stat(ctx, key)
}

func (s *countingSource) VisitChildren(ctx context.Context, directory string, visit func(string)) error {
	s.requestCount.Add(1)
	for object, err := range s.List(ctx, store.KeyRange{StartAfter: directory}) {
		rest, isBelow := strings.CutPrefix(object.Key, directory)
		if err != nil || !isBelow {
			return err
		}
		visit(directory + strings.SplitAfterN(rest, "/", 2)[0])
	}
	return nil
}

// A fixture is a cluster whose jobs take jobDuration, also while no watch runs.
type fixture struct {
	t      *testing.T
	spec   *hopcopyv1.JobSpec
	source *countingSource
	work   *fakestore.Store
	// expectedErr is what ends each watch.
	expectedErr error

	mutex sync.Mutex
	// endJob, if set, may replace the state done.
	endJob         func(*hopcopyv1.Job)
	available      units.Money
	jobs           []*hopcopyv1.Job
	stateReadCount int
	answersLookups bool
	// submissions holds each submit as "DIRECTORIES to PARTNERS".
	submissions, log []string
	stopWatch        func() Summary
}

func runInBubble(t *testing.T, run func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, source: &countingSource{Store: fakestore.New()}, work: fakestore.New(), available: 100 * units.Dollar,
			spec: &hopcopyv1.JobSpec{
				Source: &hopcopyv1.Location{Region: "source", Url: "/runs"}, MaxCostNanodollars: new(int64(10 * units.Dollar)),
				Selection: &hopcopyv1.Selection{PublishLast: []string{"done"}},
			},
		}
		f.addPartner("a", "**")
		f.addPartner("b", "**")
		defer func() { f.stopWatch() }()
		run(f)
	})
}

func (f *fixture) addPartner(name, glob string) {
	f.spec.Destinations = append(f.spec.Destinations, &hopcopyv1.Location{
		Partner: name, Region: "west", Url: "/" + name, Rules: []*hopcopyv1.FilterRule{{Glob: glob}},
	})
}

// finishRuns writes runs of size bytes. A job costs as much to start as 200 bytes cost to send.
func (f *fixture) finishRuns(size int, runs ...string) {
	for _, run := range runs {
		f.source.PutObject(run+"/reads", strings.Repeat("x", size))
		f.source.PutObject(run+"/done", "")
	}
}

// restartWatch kills the running watch, if there is one.
func (f *fixture) restartWatch() {
	if f.stopWatch != nil {
		f.stopWatch()
	}
	network := profiletest.Mesh{
		Names:  []string{"source", "west"},
		Region: profile.Region{MaxVMs: 1, VMEgress: 1, VMIngress: 1, VMPrice: 3.6},
		Link:   profile.Link{RatePerVM: 1, Price: 1e5},
	}.BuildProfile()
	spec := proto.CloneOf(f.spec)
	config := Config{
		Spec: spec, Cluster: watchClient{f, spec}, Source: f.source, Profile: network,
		Interval: testInterval, MaxDepth: 2, LookupRegion: f.lookupRegion,
		Log: func(format string, arguments ...any) {
			f.update(func() { f.log = append(f.log, fmt.Sprintf(format, arguments...)) })
		},
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	summaries := make(chan Summary)
	go func() {
		summary, err := Run(ctx, config)
		if !errors.Is(err, f.expectedErr) {
			f.t.Errorf("the watch has ended with %v, expected %v", err, f.expectedErr)
		}
		summaries <- summary
	}()
	f.stopWatch = sync.OnceValue(func() Summary {
		cancel()
		return <-summaries
	})
	synctest.Wait()
}

func (f *fixture) lookupRegion(_ context.Context, location *hopcopyv1.Location) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.answersLookups {
		return store.ErrUnavailable
	}
	location.Region = "west"
	return nil
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// takeSubmissions returns, sorted, those since the last call, once duration has passed.
func (f *fixture) takeSubmissions(duration time.Duration) (taken []string) {
	time.Sleep(duration)
	synctest.Wait()
	f.update(func() { taken, f.submissions = f.submissions, nil })
	slices.Sort(taken)
	return taken
}

func (f *fixture) requireSubmissions(duration time.Duration, expected ...string) {
	f.t.Helper()
	actual := f.takeSubmissions(duration)
	f.update(func() { require.Equal(f.t, expected, actual, "%s", strings.Join(f.log, "\n")) })
}

// A watchClient is the Cluster of one watch.
type watchClient struct {
	*fixture
	watchSpec *hopcopyv1.JobSpec
}

func (c watchClient) ReadState(ctx context.Context) (*hopcopyv1.WatchState, error) {
	listJobs := func(_ context.Context, since time.Time) (jobs []*hopcopyv1.Job, _ error) {
		c.update(func() {
			for _, job := range c.jobs {
				if !job.SubmitTime.AsTime().Before(since) {
					jobs = append(jobs, proto.CloneOf(job))
				}
			}
		})
		return jobs, ctx.Err()
	}
	state, err := delivered.ReadState(ctx, c.work, c.watchSpec, listJobs)
	if err == nil {
		c.update(func() {
			c.stateReadCount++
			state.MonthlyBudgetNanodollars, state.AvailableNanodollars = int64(100*units.Dollar), int64(c.available)
		})
	}
	return state, err
}

func (f *fixture) SubmitJob(ctx context.Context, spec *hopcopyv1.JobSpec) (*hopcopyv1.Job, error) {
	job := &hopcopyv1.Job{Spec: spec, SubmitTime: timestamppb.Now()}
	var partners []string
	for _, destination := range spec.Destinations {
		partners = append(partners, destination.Partner)
		job.Destinations = append(job.Destinations, &hopcopyv1.DestinationProgress{Partner: destination.Partner})
	}
	f.update(func() {
		f.submissions = append(f.submissions,
			strings.Join(spec.Selection.Directories, " ")+" to "+strings.Join(partners, " "))
		if index := slices.IndexFunc(f.jobs, func(other *hopcopyv1.Job) bool {
			return other.State == statePaused && proto.Equal(other.Spec, spec)
		}); index >= 0 {
			job = f.jobs[index]
		} else {
			job.Id, f.jobs = fmt.Sprint("job-", len(f.jobs)), append(f.jobs, job)
		}
		job.State, job.StopCause = stateRunning, ""
	})
	time.AfterFunc(jobDuration, func() {
		f.update(func() {
			if job.State != stateRunning {
				return
			}
			if job.State = stateDone; f.endJob != nil {
				f.endJob(job)
			}
		})
	})
	return f.FollowJob(ctx, job.Id)
}

func (f *fixture) getJob(id string) *hopcopyv1.Job {
	return f.jobs[slices.IndexFunc(f.jobs, func(job *hopcopyv1.Job) bool { return job.Id == id })]
}

func (f *fixture) FollowJob(ctx context.Context, id string) (job *hopcopyv1.Job, _ error) {
	for ; ctx.Err() == nil; time.Sleep(7 * time.Second) {
		if f.update(func() { job = proto.CloneOf(f.getJob(id)) }); !job.State.IsActive() {
			return job, nil
		}
	}
	return nil, ctx.Err()
}

func (f *fixture) CancelJob(ctx context.Context, id string) (*hopcopyv1.Job, error) {
	f.update(func() { f.getJob(id).State = stateCanceled })
	return f.FollowJob(ctx, id)
}
