// Package model runs histories on an in-process cluster in virtual time, and checks them against package oracle.
package model

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"lukechampine.com/blake3"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

const (
	// dataPrefix precedes the keys of a history in their bucket.
	dataPrefix     = "data/"
	labelAttribute = "-label"
	markerName     = store.MetadataDirectory + "/complete.json"
	// stepInterval separates the modification times of two steps, which S3 rounds to seconds.
	stepInterval = 2 * time.Second
)

// A world is the cluster, the buckets and the model of one history.
type world struct {
	ctx      context.Context
	logger   *slog.Logger
	coverage *Coverage
	buckets  *membucket.Service
	cluster  *cluster.Cluster
	// isSourceBucket covers all jobs of the history.
	isSourceBucket map[string]bool
	faults         *faultInjector

	// group holds the jobs that joinGroup has not waited for. hasFailedCleanup covers all earlier ones.
	group            []*jobRun
	hasFailedCleanup bool
	// hasWithdrawal means that a job of the history has --delete-excluded.
	hasWithdrawal bool
	// The lock of buckets guards the remaining fields.
	model *oracle.Model
	// jobsByID also has the job that is being submitted, under the empty ID.
	jobsByID           map[string]*oracle.Job
	contentsByHash     map[uint64]history.Content
	contentsByChecksum map[string]history.Content
	bytesByContent     map[history.Content][]byte
	objectChanges      map[objectChange]bool
	hasUnconfirmedCopy map[history.Path]bool
	endedJobs          []endedJob
	// temporaryDirectory is empty until openDirectory has created it.
	temporaryDirectory string
	// lastRows is the report of the last job.
	lastRows map[history.Path]oracle.Row
}

// runHistory must run in a synctest bubble. It writes the product's log and each change of a bucket to log.
func runHistory(
	steps []history.Step,
	log io.Writer,
	coverage *Coverage,
	progress *progress,
) (violation *oracle.Violation) {
	ctx, cancel := context.WithCancel(context.Background())
	w := &world{
		logger: newLogger(log), coverage: coverage, model: oracle.NewModel(), jobsByID: map[string]*oracle.Job{},
		contentsByHash: map[uint64]history.Content{}, contentsByChecksum: map[string]history.Content{},
		bytesByContent: map[history.Content][]byte{}, isSourceBucket: map[string]bool{},
		objectChanges: map[objectChange]bool{}, hasUnconfirmedCopy: map[history.Path]bool{},
	}
	var shardKeyCount int64
	var rangeBytes units.Bytes
	for _, step := range steps {
		switch {
		case step.Verb == history.VerbShards:
			shardKeyCount = int64(step.Seed)
		case step.Verb == history.VerbStream:
			rangeBytes = units.MiB
		case step.Copy != nil:
			w.isSourceBucket[step.Copy.Source.GetBucket()] = true
			w.hasWithdrawal = w.hasWithdrawal || step.Copy.DeletesExcluded
		}
	}
	w.faults = newFaultInjector(w)
	w.buckets = &membucket.Service{
		Intercept:      w.faults.interceptRequest,
		Observe:        w.observeChange,
		ObserveRestore: w.observeRestore,
	}
	for name, region := range regionsByBucket {
		w.buckets.AddBucket(name, region, slices.Contains(history.S3Buckets, name))
	}
	w.buckets.AddBucket(workBucket, "", true) // Without a region, it serves the jobs of every source.
	w.ctx = membucket.WithService(ctx, w.buckets, nil)
	var clock sync.WaitGroup
	clock.Go(func() { progress.recordClock(ctx) })
	defer func() {
		cancel()
		clock.Wait()
		time.Sleep(time.Minute) // The processes unwind.
		_ = os.RemoveAll(w.temporaryDirectory)
	}()
	var err error
	w.cluster, err = cluster.Start(ctx, cluster.Config{
		Profile: networkProfile, Buckets: w.buckets, WorkStoreURL: workStoreURL, Logger: w.logger,
		TinyShardKeyCount: shardKeyCount, TinyRangeBytes: rangeBytes,
	})
	if err != nil {
		return &oracle.Violation{Rule: "cluster start", Detail: err.Error()}
	}
	for _, step := range appendFinalSteps(steps) {
		if step.Verb != history.VerbCopy && step.Verb != history.VerbSleep {
			w.joinGroup()
		}
		if len(w.group) == 0 {
			time.Sleep(stepInterval)
		}
		w.logger.Info("step", "text", step.Text)
		w.runStep(step)
		if w.buckets.RunLocked(func() { violation = w.model.GetViolation() }); violation != nil {
			violation.Detail += fmt.Sprintf(" (in step %q)", step.Text)
			break
		}
	}
	w.joinGroup()
	if violation == nil {
		w.checkReportsAfterEmptying()
		w.buckets.RunLocked(func() { violation = w.model.GetViolation() })
	}
	return violation
}

func newLogger(log io.Writer) *slog.Logger {
	if log == nil {
		return slog.New(slog.DiscardHandler)
	}
	startTime := time.Now()
	return slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, time.Since(startTime))
			}
			return attribute
		},
	}))
}

// appendFinalSteps applies the held requests, and verifies every destination.
func appendFinalSteps(steps []history.Step) []history.Step {
	var roots []history.Path
	for _, step := range steps {
		if step.Copy != nil {
			roots = append(roots, step.Copy.Destinations...)
		}
	}
	slices.Sort(roots)
	steps = append(slices.Clone(steps), history.Step{Text: "final release", Verb: history.VerbRelease})
	for _, root := range slices.Compact(roots) {
		steps = append(steps, history.Step{Text: "final verify " + string(root), Verb: history.VerbVerify, Path: root})
	}
	return steps
}

func (w *world) addViolation(rule, format string, arguments ...any) {
	w.buckets.RunLocked(func() { w.model.AddViolation(rule, format, arguments...) })
}

// runStep also runs the actions that concern neither a request nor a job.
func (w *world) runStep(step history.Step) {
	switch step.Verb {
	case history.VerbCopy:
		w.runCopy(step.Copy)
	case history.VerbVerify:
		w.checkVerification(step.Path)
	case history.VerbVerifyJob:
		w.checkVerificationJob(step.Verification)
	case history.VerbLatency:
		w.faults.setLatencySeed(step.Seed)
	case history.VerbSlowStores:
		w.faults.addedLatency.Store(int64(step.Duration))
	case history.VerbShards, history.VerbStream: // They have configured the cluster.
	case history.VerbLoseMounts:
		w.loseMountRecords(step.Path)
	case history.VerbExpect:
		w.checkExpectation(step)
	case history.VerbSleep:
		time.Sleep(step.Duration)
	case history.VerbRelease:
		w.faults.releaseRequests()
	case history.VerbCorrupt:
		w.corruptCopy(step.Path)
	default:
		w.buckets.RunLocked(func() { w.applyEdit(step) })
	}
}

func (w *world) locatePath(path history.Path) (bucket *membucket.Bucket, name string) {
	bucketName, key, _ := strings.Cut(string(path), "/")
	return w.buckets.GetBucket(bucketName), dataPrefix + key
}

func isMetadata(name string) bool { return strings.Contains("/"+name, "/"+store.MetadataDirectory+"/") }

// applyEdit does nothing if the object that the step needs is absent or archived.
func (w *world) applyEdit(step history.Step) {
	bucket, name := w.locatePath(step.Path)
	object := bucket.GetObject(name)
	switch {
	case step.Verb == history.VerbPut:
		bucket.PutObject(name, w.getBytes(step.Content), setLabel(nil, step.Label))
	case step.Verb == history.VerbRemove,
		step.Verb == history.VerbConsume && bucket.GetObject(name+history.Sentinels[0]) != nil:
		for _, listed := range bucket.ListNames(name) {
			if !isMetadata(listed) && (listed == name || strings.HasSuffix(name, "/")) {
				bucket.DeleteObject(listed)
			}
		}
	case object == nil || object.IsArchived || w.convertObject(object).IsCorrupt:
	case step.Verb == history.VerbEdit:
		bucket.PutObject(name, w.getBytes(step.Content), object.Attributes)
	case step.Verb == history.VerbRelabel:
		bucket.PutObject(name, object.Content, setLabel(object.Attributes, step.Label))
	case step.Verb == history.VerbTouch:
		bucket.PutObject(name, object.Content, object.Attributes)
	case step.Verb == history.VerbArchive && bucket.HasContentTags:
		bucket.ArchiveObject(name)
	}
}

// setLabel returns a copy of attributes with label, or without one if label is empty.
func setLabel(attributes store.Attributes, label string) store.Attributes {
	labeled := store.Attributes{}
	maps.Copy(labeled, attributes)
	if labeled[labelAttribute] = label; label == "" {
		delete(labeled, labelAttribute)
	}
	return labeled
}

// corruptCopy runs verify at once, because no job promises to notice a corruption before that.
// It spares the sources, whose content is assumed to change only with their version.
func (w *world) corruptCopy(path history.Path) {
	root := history.Path(path.GetBucket() + "/")
	w.buckets.RunLocked(func() {
		bucket, name := w.locatePath(path)
		if !w.isSourceBucket[path.GetBucket()] && w.model.CanCorrupt(path, root) && len(bucket.GetObject(name).Content) > 0 {
			bucket.CorruptObject(name)
		}
	})
	w.checkVerification(root)
}

func (w *world) getBytes(content history.Content) []byte {
	if w.bytesByContent[content] == nil {
		generated := content.GenerateBytes()
		checksum := blake3.Sum256(generated)
		w.bytesByContent[content] = generated
		w.contentsByHash[xxhash.Sum64(generated)] = content
		w.contentsByChecksum[hex.EncodeToString(checksum[:])] = content
	}
	return w.bytesByContent[content]
}

// convertObject takes bytes that no step has written for a corruption.
func (w *world) convertObject(object *membucket.Object) *oracle.Object {
	if object == nil {
		return nil
	}
	content, isKnown := w.contentsByHash[xxhash.Sum64(object.Content)]
	if !isKnown {
		content = "corrupt"
	}
	return &oracle.Object{
		Value:      oracle.Value{Content: content, Label: object.Attributes[labelAttribute]},
		Generation: object.Generation, ModTime: object.ModTime, IsArchived: object.IsArchived, IsCorrupt: !isKnown,
	}
}

// observeRestore bills a retrieval, which only a job with --restore-archived may request, and only of its source.
func (w *world) observeRestore(request *membucket.Request, isBulk bool, feeUSD float64) {
	caller := request.Caller.(*cluster.Process)
	w.cluster.BillFee(caller, feeUSD)
	w.coverage.addCase("restore")
	job, path := w.jobsByID[caller.Launch.GetJobId()], request.Bucket.Name+"/"+strings.TrimPrefix(request.Name, dataPrefix)
	if job != nil && (!job.RestoresArchived || !strings.HasPrefix(path, string(job.Source))) {
		w.model.AddViolation("unexpected restore", "of %s", path)
	} else if job != nil && isBulk != (job.RestoreTier == "bulk") {
		w.model.AddViolation("wrong restore tier", "of %s, expected %s", path, job.RestoreTier)
	}
}

// observeChange passes a change of a data object or of a marker to the model.
func (w *world) observeChange(change membucket.Change) {
	key, isData := strings.CutPrefix(change.Name, dataPrefix)
	path := history.Path(change.Bucket.Name + "/" + key)
	var caller *cluster.Process
	if change.Request != nil {
		caller, _ = change.Request.Caller.(*cluster.Process)
	}
	w.logChange(change, caller)
	root, isMarker := strings.CutSuffix(string(path), markerName)
	switch {
	case change.Request == nil && isMetadata(change.Name):
	case change.Request == nil:
		if change.Bucket.Name == history.DirectoryBucket {
			if err := w.mirrorChange(key, change.New); err != nil {
				w.model.AddViolation("directory error", "%v", err)
			}
		}
		w.noteChange("", path, w.convertObject(change.New))
		w.model.RecordEdit(path, w.convertObject(change.New))
	case change.Bucket.Name == workBucket:
	case isMetadata(change.Name) && !isMarker:
		w.observeRangeRecord(change, path)
	case !isData || caller == nil || caller.Launch == nil:
		w.model.AddViolation("write outside a job", "%s", path)
	case isMarker:
		w.findJob(caller).CheckMarker(history.Path(root), change.New != nil)
	case change.Request.Operation == membucket.OperationChangeVersion:
		w.model.RecordVersionChange(path, change.New.Generation, change.New.ModTime)
	default:
		if change.Request.IsLate {
			w.coverage.addCase("late write")
		}
		w.noteChange(caller.Launch.GetJobId(), path, w.convertObject(change.New))
		w.findJob(caller).CheckWrite(oracle.Write{
			Path: path, Object: w.convertObject(change.New), IsLate: change.Request.IsLate, IsRetry: change.Request.IsRetry,
			IsPlainS3Write: change.Bucket.HasContentTags && change.New != nil && change.New.PartCount == 0,
			HasReusedTag: change.Bucket.HasContentTags && change.Old != nil &&
				change.Old.Generation > change.Request.LastGeneration,
		})
	}
}

func (w *world) logChange(change membucket.Change, caller *cluster.Process) {
	if !w.logger.Enabled(w.ctx, slog.LevelInfo) {
		return
	}
	result := "deleted"
	if change.New != nil && isMetadata(change.Name) {
		result = "written"
	} else if change.New != nil {
		result = fmt.Sprint(w.convertObject(change.New).Value)
	}
	attributes := []any{"name", change.Bucket.Name + "/" + strings.TrimPrefix(change.Name, dataPrefix), "result", result}
	if caller != nil {
		attributes = append(attributes, "by", caller.Host.Name, "late", change.Request.IsLate)
	}
	w.logger.Info("change", attributes...)
}

func (w *world) findJob(gateway *cluster.Process) *oracle.Job {
	if job := w.jobsByID[gateway.Launch.GetJobId()]; job != nil {
		return job
	}
	return w.jobsByID[""]
}

func buildLocation(root history.Path) *hopcopyv1.Location {
	name, key, _ := strings.Cut(string(root), "/")
	scheme := "gs://"
	if slices.Contains(history.S3Buckets, name) {
		scheme = "s3://"
	}
	return &hopcopyv1.Location{Region: regionsByBucket[name], Url: strings.TrimSuffix(scheme+name+"/"+dataPrefix+key, "/")}
}
