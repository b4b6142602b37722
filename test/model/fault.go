package model

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

const (
	maxLatency = 30 * time.Millisecond
	// requestLifetime is how long S3 accepts a signed request.
	requestLifetime = 15 * time.Minute
)

var errConnectionReset = errors.New("connection reset")

// A faultInjector runs the events of the current job when the requests of the cluster trigger them.
type faultInjector struct {
	world *world
	// addedLatency precedes every request of the cluster, in nanoseconds.
	addedLatency atomic.Int64

	mutex sync.Mutex
	// jobs holds the unfinished ones, in submit order.
	jobs []*jobRun
	held []heldRequest
	// latencySeed and countsByName determine the latencies.
	latencySeed  int
	countsByName map[string]int
	outageEnds   map[*membucket.Bucket]time.Time
	// readStalls holds the delay of some of a bucket's reads until the job ends.
	readStalls map[*membucket.Bucket]time.Duration
	// unansweredTime is that of the last change of a data object that got no reply.
	unansweredTime time.Time
}

// A heldRequest has been sent, and has not reached the server.
type heldRequest struct {
	apply    func() error
	sendTime time.Time
}

func newFaultInjector(w *world) *faultInjector {
	return &faultInjector{
		world: w, countsByName: map[string]int{}, outageEnds: map[*membucket.Bucket]time.Time{},
		readStalls: map[*membucket.Bucket]time.Duration{},
	}
}

func (f *faultInjector) addJob(job *jobRun) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	job.countsByTrigger = map[history.Trigger]int{}
	f.jobs = append(f.jobs, job)
	for _, running := range f.jobs {
		job.nearbyEvents = append(job.nearbyEvents, running.spec.Events...)
		if running != job {
			running.nearbyEvents = append(running.nearbyEvents, job.spec.Events...)
		}
	}
}

func (f *faultInjector) removeJob(job *jobRun) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.jobs = slices.DeleteFunc(f.jobs, func(other *jobRun) bool { return other == job })
	clear(f.readStalls)
}

// findJob returns the unfinished job with jobID, or else the last one unless that is waiting, or nil.
func (f *faultInjector) findJob(jobID string) *jobRun {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, job := range f.jobs {
		isLast := index == len(f.jobs)-1
		if job.id == jobID && jobID != "" || isLast && len(job.predecessors) == 0 {
			return job
		}
	}
	return nil
}

func (f *faultInjector) setLatencySeed(seed int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.latencySeed = seed
}

// drawLatency depends neither on the IDs of jobs and gateways, nor on the order of requests for different names.
// Most runs of a history therefore order their requests alike.
func (f *faultInjector) drawLatency(request *membucket.Request) time.Duration {
	name := request.Name
	if _, metadataName, isInMetadata := strings.Cut(name, store.MetadataDirectory+"/"); isInMetadata {
		name, _, _ = strings.Cut(metadataName, "/")
	}
	name = request.Bucket.Name + "/" + name
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.countsByName[name]++
	return time.Duration(xxhash.Sum64String(fmt.Sprint(f.latencySeed, name, f.countsByName[name])) % uint64(maxLatency))
}

// fireTrigger returns the actions of job, which may be nil, for this occurrence of trigger.
func (f *faultInjector) fireTrigger(job *jobRun, trigger history.Trigger) (actions []history.Step) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if job == nil {
		return nil
	}
	job.countsByTrigger[trigger]++
	for _, event := range job.spec.Events {
		if event.Trigger == trigger && event.Ordinal == job.countsByTrigger[trigger] {
			f.world.logger.Info("event", "trigger", trigger, "action", event.Action.Text)
			f.world.coverage.addCase("trigger " + string(trigger))
			f.world.coverage.addCase("action " + string(event.Action.Verb))
			actions = append(actions, event.Action)
		}
	}
	return actions
}

// classifyRequest returns the triggers before and after the server applies request. Either may be empty.
func classifyRequest(request *membucket.Request) (before, after history.Trigger) {
	isChange := request.Operation >= membucket.OperationPublish
	switch {
	case request.Bucket.Name == workBucket && isChange:
		return history.TriggerWork, ""
	case isMetadata(request.Name) && isChange:
		return history.TriggerRecord, history.TriggerRecorded
	case isMetadata(request.Name) || !strings.HasPrefix(request.Name, dataPrefix):
		return "", ""
	case request.Operation == membucket.OperationDelete:
		return history.TriggerDelete, history.TriggerDeleted
	case isChange:
		return history.TriggerWrite, history.TriggerWritten
	}
	return [...]history.Trigger{
		membucket.OperationStat: history.TriggerStat, membucket.OperationList: history.TriggerList,
		membucket.OperationRead: history.TriggerRead, membucket.OperationUpload: history.TriggerUpload,
		membucket.OperationRestore: history.TriggerRead,
	}[request.Operation], ""
}

// interceptRequest implements membucket.Interceptor. The requests of the test's own commands have no faults.
func (f *faultInjector) interceptRequest(ctx context.Context, request *membucket.Request, apply func() error) error {
	caller, isProcess := request.Caller.(*cluster.Process)
	switch {
	case !isProcess:
		return apply()
	case caller.HasCrashed() || ctx.Err() != nil:
		return errConnectionReset
	case caller.Launch != nil:
		if job := f.findJob(caller.Launch.GetJobId()); job != nil {
			job.waitForTurn(ctx)
		}
		f.world.cluster.BillRequest(caller, request.Bucket.Region, request.Usage)
	}
	f.world.coverage.addCase("store request")
	if latency := time.Duration(f.addedLatency.Load()); latency > 0 &&
		(concurrent.Sleep(ctx, latency) != nil || caller.HasCrashed()) {
		return errConnectionReset
	}
	before, after := classifyRequest(request)
	if f.hasOutage(request.Bucket) {
		return membucket.StatusError(http.StatusServiceUnavailable)
	}
	if err := f.stallRead(ctx, request); err != nil {
		return err
	}
	exchange := exchange{ctx: ctx, injector: f, caller: caller, request: request, apply: apply}
	if err := exchange.runActions(before); err != nil {
		return err
	}
	err := apply()
	exchange.apply = nil
	if replyErr := exchange.runActions(after); replyErr != nil {
		return replyErr
	}
	return err
}

// stallRead delays one in readsPerStall of the first attempts of reads and listings, after the action stall-reads.
func (f *faultInjector) stallRead(ctx context.Context, request *membucket.Request) error {
	const readsPerStall = 8
	f.mutex.Lock()
	delay := f.readStalls[request.Bucket]
	f.mutex.Unlock()
	if delay == 0 || request.Operation > membucket.OperationRead || request.IsRetry ||
		f.drawLatency(request)%readsPerStall != 0 || concurrent.Sleep(ctx, delay) == nil {
		return nil
	}
	if errors.Is(context.Cause(ctx), bucket.ErrHedged) {
		f.world.coverage.addCase("hedged read")
	}
	return errConnectionReset
}

// An exchange is one request of a process. apply is nil once the server has applied it.
type exchange struct {
	ctx      context.Context
	injector *faultInjector
	caller   *cluster.Process
	request  *membucket.Request
	apply    func() error
}

// runActions also adds the latency of one direction. It returns an error if the request or the reply is lost.
func (e *exchange) runActions(trigger history.Trigger) (err error) {
	if trigger == "" {
		return nil
	}
	f := e.injector
	delay := f.drawLatency(e.request)
	job := f.findJob(e.caller.Launch.GetJobId())
	for _, action := range f.fireTrigger(job, trigger) {
		switch action.Verb {
		case history.VerbStall:
			delay += action.Duration
		case history.VerbStallReads:
			f.mutex.Lock()
			f.readStalls[e.request.Bucket] = action.Duration
			f.mutex.Unlock()
		case history.VerbReject:
			err = membucket.StatusError(http.StatusInternalServerError)
		case history.VerbHold:
			f.holdRequest(e.request, e.apply)
			err = errConnectionReset
		case history.VerbOutage:
			f.startOutage(e.request.Bucket, action.Duration)
		case history.VerbIsolate:
			e.caller.Host.Isolate(action.Duration)
		case history.VerbCrash:
			if e.caller.Launch != nil {
				e.caller.Crash()
			} else {
				f.world.cluster.RestartCoordinator(time.Second, false)
			}
		default:
			job.runAction(action)
		}
	}
	if concurrent.Sleep(e.ctx, delay) != nil || e.caller.HasCrashed() {
		err = errConnectionReset
		if errors.Is(context.Cause(e.ctx), bucket.ErrHedged) && e.request.Operation >= membucket.OperationPublish {
			f.world.coverage.addCase("hedged write")
			f.holdRequest(e.request, e.apply)
		}
	} else if err == nil && e.apply != nil && delay > maxLatency && e.caller.Host.GetRemainingIsolation() > 0 {
		e.request.IsLate = true // The job has gone on without the sender.
	}
	if err != nil && e.request.Operation >= membucket.OperationPublish && !isMetadata(e.request.Name) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.unansweredTime = time.Now()
	}
	return err
}

// getRemainingWait returns how long a job may still wait for an unanswered request to expire.
func (f *faultInjector) getRemainingWait() time.Duration {
	const maxWait = 21 * time.Minute
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(0, time.Until(f.unansweredTime.Add(maxWait)))
}

// runAction runs an action that does not concern a request.
func (j *jobRun) runAction(action history.Step) {
	switch w := j.world; action.Verb {
	case history.VerbPause, history.VerbCancel:
		j.commands.Go(func() { j.stopJob(action.Verb) })
	case history.VerbCrashAll:
		w.cluster.CrashGateways(func(*wire.Launch) bool { return true })
	case history.VerbCrashRelays:
		w.cluster.CrashGateways(func(launch *wire.Launch) bool { return !launch.GetNeedsStoreAccess() })
	case history.VerbRestart:
		w.cluster.RestartCoordinator(action.Duration, false)
	case history.VerbLoseState:
		w.cluster.RestartCoordinator(time.Second, true)
	default:
		w.runStep(action)
	}
}

func (f *faultInjector) startOutage(bucket *membucket.Bucket, duration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.outageEnds[bucket] = time.Now().Add(duration)
}

func (f *faultInjector) hasOutage(bucket *membucket.Bucket) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Now().Before(f.outageEnds[bucket])
}

// holdRequest does nothing if apply is nil.
func (f *faultInjector) holdRequest(request *membucket.Request, apply func() error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if apply != nil && !request.IsLate {
		request.IsLate = true
		f.held = append(f.held, heldRequest{apply, time.Now()})
	}
}

func (f *faultInjector) releaseRequests() {
	f.mutex.Lock()
	held := f.held
	f.held = nil
	f.mutex.Unlock()
	for _, request := range held {
		if time.Since(request.sendTime) < requestLifetime {
			f.world.logger.Info("late request", "error", request.apply())
		}
	}
}
