package bucket

// No fence can falsify the precondition that a key is absent, and a consumer that removes the object makes it true
// again. A staged write publishes a whole object as an upload of one part instead, which completes at most once, and
// not after it has been discarded. See journal/unanswered-writes.md.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

const (
	// unrecordedAbortTimeout bounds the abort of empty uploads, which delays a gateway that is stopping.
	unrecordedAbortTimeout = 2 * time.Second
	// defaultCreationGracePeriod delays a gateway that is stopping only if the store is slow.
	defaultCreationGracePeriod = 2 * time.Second
	// maxOpenUploadCount bounds the staged writes in progress in one writer, which an interruption forfeits.
	maxOpenUploadCount = 4 * bucketusage.StagedGroupSize
)

// A stagedWrite is the upload of one publication in one round. Its ID is empty until it has been created.
type stagedWrite struct {
	upload Upload
	part   StagedPart
}

// A stagedBatch names the uploads of one round.
type stagedBatch struct {
	// Directory holds the Client's objects of all Uploads.
	Directory string         `json:"directory"`
	Uploads   []stagedUpload `json:"uploads"`
	// Deliveries holds the publications that need a claim, with or without an element of Uploads.
	Deliveries   []delivery `json:"deliveries,omitempty"`
	CreationTime time.Time  `json:"creation_time"`
}

type stagedUpload struct {
	Key      string `json:"key"`
	UploadID string `json:"upload_id"`
}

// A keyRequestRunner calls send, and may turn a lasting failure into a *store.ObjectError of key.
type keyRequestRunner func(ctx context.Context, key string, send func() error) error

func runRequestOnce(_ context.Context, _ string, send func() error) error { return send() }

// A stagedWriter makes the staged writes of one writer.
type stagedWriter struct {
	root      *root
	uploads   *uploadRegistry
	deletions *deletionRegistry
	jobID     string
	// isConsumable reports whether a late write of key would do harm. It is nil if that holds for no key.
	isConsumable  func(key string) bool
	runKeyRequest keyRequestRunner
	uploadSlots   *semaphore.Weighted

	mutex concurrent.IOMutex
	// abandoned holds the batches of failed rounds, whose completions may be in flight.
	abandoned []*stagedBatch
}

// prefersStaging reports whether object needs a staged write if its key is absent, and the provider allows one.
func (s *stagedWriter) prefersStaging(object store.Object) bool {
	// A server that keeps objects in a file system has no upload of a directory.
	isRejected := object.Size == 0 && s.root.conventions.RejectsEmptyParts ||
		object.Kind == store.KindDirectory && s.root.isCompatible
	return s.isConsumable != nil && s.isConsumable(object.Key) && !isRejected
}

// writeInGroups calls write for groups of pending, or once for all of it if no publication prefers staging.
// No group starts after ctx has ended.
func (s *stagedWriter) writeInGroups(
	ctx context.Context, pending []*publication, write func(context.Context, []*publication) error,
) error {
	if !slices.ContainsFunc(pending, func(p *publication) bool {
		return p.whole != nil && s.prefersStaging(p.whole.Source)
	}) {
		return write(ctx, pending)
	}
	groups := slices.Collect(slices.Chunk(pending, bucketusage.StagedGroupSize))
	return VisitConcurrently(ctx, groups, func(ctx context.Context, group []*publication) error {
		if err := s.uploadSlots.Acquire(ctx, int64(len(group))); err != nil {
			return err
		}
		defer s.uploadSlots.Release(int64(len(group)))
		return write(ctx, group)
	})
}

// withGracePeriod returns a context that ends gracePeriod after ctx.
func withGracePeriod(ctx context.Context, gracePeriod time.Duration) (context.Context, context.CancelFunc) {
	graceCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(gracePeriod, cancel) })
	return graceCtx, func() {
		stop()
		cancel()
	}
}

// needsStaging also avoids the form with the ETag of an unanswered deletion.
func (s *stagedWriter) needsStaging(p *publication) (bool, error) {
	uploadErr := s.deletions.checkForm(p.key, 1)
	if s.deletions.checkForm(p.key, 0) != nil {
		return true, uploadErr
	}
	return uploadErr == nil && (p.needsClaim || !p.isReplacement()) && s.prefersStaging(p.whole.Source), nil
}

// createUploads sets publication.staged where it is needed, and returns nil if no publication needs that or a claim.
func (s *stagedWriter) createUploads(ctx context.Context, pending []*publication) (*stagedBatch, error) {
	directory := joinName(stagingDirectory, s.jobID, rand.Text())
	for index, p := range pending {
		if p.staged = nil; p.whole == nil || p.isDone() {
			continue
		}
		if isStaged, err := s.needsStaging(p); err != nil {
			return nil, err
		} else if isStaged {
			p.staged = &stagedWrite{upload: Upload{
				Target:        s.root.buildObjectTarget(s.jobID, p.whole),
				StagingPrefix: fmt.Sprintf("%s%s/%d-", s.root.getMetadataPrefix(), directory, index),
			}}
		}
	}
	err := s.sendForEachUpload(ctx, pending, func(ctx context.Context, p *publication) (err error) {
		p.staged.upload.ID, err = s.root.client.CreateUpload(ctx, p.staged.upload.Target)
		return err
	})
	batch := &stagedBatch{Directory: directory, CreationTime: time.Now()}
	for _, p := range pending {
		if p.isUnanswered.Store(false); p.needsClaim && !p.isDone() {
			batch.Deliveries = append(batch.Deliveries, p.describeDelivery(s.root.conventions))
		}
		if p.staged != nil && p.staged.upload.ID != "" {
			batch.Uploads = append(batch.Uploads, stagedUpload{p.key, p.staged.upload.ID})
		}
	}
	if len(batch.Uploads) == 0 && len(batch.Deliveries) == 0 {
		return nil, err
	}
	return batch, err
}

func (s *stagedWriter) stageContent(ctx context.Context, pending []*publication) error {
	return s.sendForEachUpload(ctx, pending, func(ctx context.Context, p *publication) error {
		content := HashContent(s.root.client, p.whole.Content)
		part, err := s.root.client.PutOnlyPart(ctx, p.staged.upload, content)
		if err == nil {
			p.staged.part = part
		}
		return ignoreNotFound(err) // The upload was discarded, so the key has no part in this round.
	})
}

func (s *stagedWriter) sendForEachUpload(
	ctx context.Context, pending []*publication, send func(context.Context, *publication) error,
) error {
	staged := slices.DeleteFunc(slices.Clone(pending), func(p *publication) bool { return p.staged == nil || p.isDone() })
	return VisitConcurrently(ctx, staged, func(ctx context.Context, p *publication) error {
		return p.recordError(s.runKeyRequest(ctx, p.key, func() error { return send(ctx, p) }))
	})
}

func (w *stagedWrite) completeUpload(ctx context.Context, client Client, precondition store.Version,
) (store.Version, error) {
	if w.part.ID == "" {
		return "", store.ErrChanged
	}
	w.upload.Precondition = precondition
	version, err := client.CompleteUpload(ctx, w.upload, []StagedPart{w.part})
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrIncomplete) {
		// The reply to the completion was lost, or the part has been discarded. The key is read again.
		err = store.ErrChanged
	}
	return version, err
}

// discardUnpublished ends the round of batch, which may be nil. roundErr is the error of that round.
func (s *stagedWriter) discardUnpublished(
	ctx context.Context, batch *stagedBatch, pending []*publication, roundErr error,
) error {
	if batch == nil {
		return roundErr
	}
	answers := map[string]deliveryState{}
	for _, p := range pending {
		if p.result.Version != "" {
			answers[p.key] = statePublished
		} else if !p.isUnanswered.Load() {
			answers[p.key] = stateUnpublished
		}
	}
	for index := range batch.Deliveries {
		batch.Deliveries[index].answer = answers[batch.Deliveries[index].Key]
	}
	batch.Uploads = slices.DeleteFunc(batch.Uploads, func(u stagedUpload) bool { return answers[u.Key] == statePublished })
	if roundErr == nil {
		roundErr = s.uploads.discardBatch(ctx, batch, s.runKeyRequest)
	}
	if roundErr != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.abandoned = append(s.abandoned, batch)
	}
	return roundErr
}

// discardAbandoned precedes each round, so that no key is published while an earlier upload of it can complete.
func (s *stagedWriter) discardAbandoned(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; len(s.abandoned) > 0; s.abandoned = s.abandoned[1:] {
		if err := s.uploads.discardBatch(ctx, s.abandoned[0], s.runKeyRequest); err != nil {
			return err
		}
	}
	return nil
}

// abortUnrecorded tries to abort the empty uploads of batch, which may be nil, even if ctx has ended.
func (s *stagedWriter) abortUnrecorded(ctx context.Context, batch *stagedBatch) {
	if _, hasEmptyUploads := s.root.client.(UploadLister); hasEmptyUploads && batch != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unrecordedAbortTimeout)
		defer cancel()
		batch.Deliveries = nil                                 // A claim follows the record.
		_ = s.uploads.discardBatch(ctx, batch, runRequestOnce) // An upload without a part is not billed.
	}
}

// discardBatch makes each completion of batch that is still in flight fail.
func (u *uploadRegistry) discardBatch(ctx context.Context, batch *stagedBatch, runRequest keyRequestRunner) error {
	if err := u.recordOutcome(ctx, batch); err != nil {
		return err
	}
	if uploader, isImplicit := u.root.client.(ImplicitUploader); isImplicit {
		return u.deleteBilledParts(ctx, batch.Directory, uploader)
	}
	return VisitConcurrently(ctx, batch.Uploads, func(ctx context.Context, staged stagedUpload) error {
		// The parts of another writer's delivery are the evidence that it has not been published.
		isDelivery := slices.ContainsFunc(batch.Deliveries, func(d delivery) bool { return d.Key == staged.Key })
		upload := Upload{Target: u.root.buildTarget(staged.Key, nil), ID: staged.UploadID, MustAbort: !isDelivery}
		abort := func() error { return u.root.client.AbortUpload(ctx, upload) }
		if err := runRequest(ctx, staged.Key, abort); !store.IsObjectError(err) {
			return ignoreNotFound(err)
		}
		return nil
	})
}
