package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxConflictCount bounds the attempts on a key that other clients keep replacing.
const maxConflictCount = 16

type writer struct {
	root        *root
	reader      *objectReader
	metadata    *metadataFiles
	uploads     *uploadRegistry
	writers     *writerRegistry
	deletions   *deletionRegistry
	permissions permissionNames
	fence       *writerFence
	faults      keyFaultDetector
	server      *serverCheck
	staging     *stagedWriter
	revocations revocationLog
	// needsClaim reports whether key is published at most once for each source version.
	needsClaim       func(key string) bool
	batchRevocations singleflight.Group
	// claimSearch guards hasClaims, which is nil until findClaims has succeeded.
	claimSearch concurrent.IOMutex
	hasClaims   *bool

	jobID, gatewayID string
	// claimTime is zero if it is unknown.
	openTime, claimTime time.Time
	absence             *absenceAssumption

	batchMutex sync.Mutex
	// batches holds the newest open batch of each upload directory.
	batches map[string]*partBatch
}

// A publication is one conditional write of a data key.
type publication struct {
	key    string
	source store.Object
	write  func(ctx context.Context, precondition store.Version) (store.Version, error)
	guard  store.PublishGuard
	digest checksum.Digest
	// whole is nil for an upload of several parts. staged is set in a round that publishes whole by a staged write.
	whole  *store.WholeObject
	staged *stagedWrite
	// providerChecksum is Target.Checksum of whole.
	providerChecksum []byte
	// shared is nil for a whole object.
	shared *Upload
	// needsClaim is the result of writer.needsClaim. previous is read in each round that follows a failed write.
	needsClaim bool
	previous   claimedDelivery
	// isUnanswered is set if a write of this round got no reply.
	isUnanswered atomic.Bool
	// keepsExisting, replaceableVersion and isEdited are those of store.WholeObject.
	isEdited           store.EditCheck
	keepsExisting      bool
	replaceableVersion store.Version
	// keepDuplicate sets result if another gateway's write of the same content has created existing, which may have a
	// receipt.
	keepDuplicate func(ctx context.Context, existing store.Object) error
	// observed is the key's version in this round, or empty if it has not been read.
	observed store.Version
	// failedVersions holds the precondition of each write that has failed it.
	failedVersions []store.Version
	result         *store.PutResult
}

// describeConflicts returns the cause of a key whose conditional writes have all failed.
func (p *publication) describeConflicts() error {
	// The first write may only assume that the key is absent.
	if versions := slices.Compact(p.failedVersions[min(1, len(p.failedVersions)):]); len(versions) == 1 {
		return errors.New("the server fails each conditional write although the key keeps its version; " +
			"it must accept If-None-Match: * and a quoted ETag in If-Match")
	}
	return fmt.Errorf("%d conditional writes failed because the destination object changed", maxConflictCount)
}

func (p *publication) describeDelivery(conventions Conventions) delivery {
	upload := Dereference(p.shared)
	if p.staged != nil {
		upload = p.staged.upload
	}
	isShared := p.shared != nil || p.isReplacement() && conventions.HoldsPartsInObject
	return delivery{Key: p.key, UploadID: upload.ID, StagingPrefix: upload.StagingPrefix, IsShared: isShared}
}

func (p *publication) isReplacement() bool { return p.observed != "" && p.observed != VersionAbsent }

func (p *publication) isDone() bool { return p.result.Version != "" || p.result.Err != nil }

// recordError keeps an error that concerns only this key, and returns any other.
func (p *publication) recordError(err error) error {
	if objectErr, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
		p.result.Err = &store.ObjectError{Key: p.key, Err: objectErr.Err}
		return nil
	}
	return err
}

func (w *writer) PutObjects(ctx context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	results := make([]store.PutResult, len(objects))
	publications := make([]*publication, len(objects))
	for index, object := range objects {
		key := object.Source.Key
		result := &results[index]
		result.Err = w.root.CheckObject(object.Source)
		p := &publication{
			key: key, result: result, whole: &objects[index], guard: object.Guard, digest: object.Checksum,
			source: object.Source, keepsExisting: object.KeepsExisting, replaceableVersion: object.ReplaceableVersion,
			isEdited: object.IsEdited, needsClaim: w.needsClaim(key),
		}
		if result.Err == nil {
			p.providerChecksum, result.Err = verifyObject(w.root.client, p.whole)
		}
		publications[index] = p
		p.write = func(ctx context.Context, precondition store.Version) (store.Version, error) {
			return w.writeObject(ctx, p, precondition)
		}
		p.keepDuplicate = func(ctx context.Context, existing store.Object) error {
			attributes := w.root.buildObjectTarget(w.jobID, p.whole).Attributes
			isDuplicate, err := w.mayBeDuplicate(ctx, p, existing, attributes)
			if isDuplicate && err == nil {
				isDuplicate, err = w.isEqualCopy(ctx, existing, object.Source, object.Checksum, object.Attributes)
			}
			if isDuplicate && err == nil {
				result.Version = existing.Version
			}
			return err
		}
	}
	// Quotes cover a read of each key, but few failed writes. Without KeepsExisting, an object has a Guard if it may
	// replace another. A staged write fails only after all of its requests.
	statFirst := slices.ContainsFunc(objects, func(o store.WholeObject) bool {
		return o.ReplaceableVersion != "" || o.Guard != nil && !o.KeepsExisting || w.staging.prefersStaging(o.Source)
	})
	return results, w.publishObjects(ctx, publications, statFirst)
}

func (w *writer) writeObject(ctx context.Context, p *publication, precondition store.Version) (store.Version, error) {
	if p.staged != nil {
		return p.staged.completeUpload(ctx, w.root.client, precondition)
	}
	target := w.root.buildObjectTarget(w.jobID, p.whole)
	target.Precondition, target.Checksum = precondition, p.providerChecksum
	if p.needsClaim {
		// A plain write cannot be revoked, so a second one could deliver the object twice.
		ctx = withWriteGuard(ctx, func(ctx context.Context) error {
			if p.isUnanswered.Load() {
				return store.ErrChanged // The key is read again.
			}
			return w.fence.refreshCheck(ctx)
		})
	}
	return w.root.client.PutObject(ctx, target, p.whole.Content)
}

// publishObjects reads versions, then checks the fence, and then writes on the condition that the versions still hold.
// Whatever is written after this writer was fenced has another version, so this writer cannot replace it.
// A key that is assumed to be new needs no read: its condition is that it is absent.
func (w *writer) publishObjects(ctx context.Context, pending []*publication, statFirst bool) error {
	if err := w.server.requireSafeServer(ctx, w.jobID); err != nil {
		return err
	}
	for range maxConflictCount {
		pending = slices.DeleteFunc(pending, (*publication).isDone)
		if len(pending) == 0 {
			return nil
		}
		if statFirst || !w.absence.isActive() {
			if err := VisitConcurrently(ctx, pending, w.observeVersion); err != nil {
				return err
			}
		}
		for _, p := range pending {
			if err := p.guard.Wait(ctx, p.digest); err != nil {
				return err
			}
		}
		if err := w.writeUnlessFenced(ctx, pending); err != nil {
			return err
		}
		statFirst = true
	}
	for _, p := range slices.DeleteFunc(pending, (*publication).isDone) {
		p.result.Err = &store.ObjectError{Key: p.key, Err: p.describeConflicts()}
	}
	return nil
}

func (w *writer) writeUnlessFenced(ctx context.Context, pending []*publication) error {
	startTime := time.Now()
	for _, p := range pending {
		if err := w.deletions.refreshForKey(ctx, p.key, startTime); err != nil {
			return err
		}
	}
	if err := w.staging.discardAbandoned(ctx); err != nil {
		return err
	}
	return w.staging.writeInGroups(ctx, pending, w.writeGroup)
}

// recordGroup creates the uploads of pending, and returns them with the name of their replacement record.
// It outlives ctx by a grace period, because no cleanup finds an S3 upload whose ID was not received and recorded.
func (w *writer) recordGroup(ctx context.Context, pending []*publication) (*stagedBatch, string, error) {
	if err := ctx.Err(); err != nil {
		return nil, "", err
	}
	graceCtx, cancel := withGracePeriod(ctx, w.root.creationGracePeriod)
	defer cancel()
	batch, err := w.staging.createUploads(graceCtx, pending)
	if batch != nil {
		ctx = graceCtx
	}
	var replacementName string
	if err == nil {
		replacementName, err = w.recordReplacements(ctx, listReplacements(pending), batch)
	}
	if err != nil {
		w.staging.abortUnrecorded(ctx, batch)
	}
	return batch, replacementName, err
}

// writeGroup keeps its replacement record after a failed write, which may still take effect.
func (w *writer) writeGroup(ctx context.Context, pending []*publication) error {
	batch, replacementName, err := w.recordGroup(ctx, pending)
	if err != nil {
		return err
	}
	// The parts precede the check, so a later fence finds them.
	if err := w.staging.stageContent(withFence(ctx, w.fence), pending); err != nil {
		return w.staging.discardUnpublished(ctx, batch, pending, err)
	}
	fenceErr := w.fence.checkOpen(ctx)
	if fenceErr == nil {
		err = VisitConcurrently(withWriteGuard(ctx, w.fence.refreshCheck), pending,
			func(ctx context.Context, p *publication) error { return w.writeConditionally(ctx, p, replacementName) })
	}
	if err = w.staging.discardUnpublished(ctx, batch, pending, err); err == nil && replacementName != "" {
		unanswered := slices.DeleteFunc(slices.Clone(pending), func(p *publication) bool { return !p.isUnanswered.Load() })
		if err = w.writers.recordUnrevoked(ctx, replacementName, listReplacements(unanswered)); err == nil {
			err = w.metadata.deleteFile(ctx, replacementName)
		}
	}
	return cmp.Or(fenceErr, err)
}

// observeVersion sets p.observed, or the result of a publication that must not write.
func (w *writer) observeVersion(ctx context.Context, p *publication) (err error) {
	if p.needsClaim && len(p.failedVersions) > 0 {
		if p.previous, err = w.readDelivery(ctx, p.source, p.digest); err != nil {
			return err
		}
	}
	for range maxConflictCount {
		existing, err := w.root.client.StatObject(ctx, w.root.prefix+p.key)
		if errors.Is(err, store.ErrNotFound) {
			w.absence.recordAbsentKey()
			return p.recordError(p.observeAbsence())
		} else if err != nil {
			return p.recordError(err)
		}
		existing.Key = p.key
		w.absence.recordExistingKey()
		if err := w.inspectExisting(ctx, p, existing); !isConflict(err) {
			return p.recordError(err)
		}
	}
	return p.recordError(&store.ObjectError{Key: p.key, Err: fmt.Errorf(
		"the destination object changed during each of %d reads", maxConflictCount)})
}

func (p *publication) observeAbsence() error {
	p.observed = VersionAbsent
	if p.previous.state == stateUnknown {
		return p.previous.checkExpired(p.key)
	}
	if p.previous.state == statePublished && p.previous.digest == p.digest {
		p.result.Version = store.VersionConsumed
	}
	return nil
}

func (w *writer) inspectExisting(ctx context.Context, p *publication, existing store.Object) error {
	p.observed = ""
	if err := p.keepDuplicate(ctx, existing); err != nil || p.isDone() {
		return err
	}
	if p.keepsExisting {
		isReplaceable, err := w.revocations.matchesVersion(ctx, p.key, p.replaceableVersion, existing.Version)
		if isReplaceable && p.isEdited != nil {
			var isEdited bool
			isEdited, err = p.isEdited(ctx, existing)
			isReplaceable = !isEdited && err == nil
		}
		if !isReplaceable {
			return cmp.Or[error](err, &store.ObjectError{Key: p.key, Err: store.ErrExists})
		}
	}
	p.observed = existing.Version
	return nil
}

// writeConditionally leaves p pending if its precondition failed, or is likely to.
func (w *writer) writeConditionally(ctx context.Context, p *publication, replacementName string) error {
	if p.isDone() || p.observed == "" && !w.absence.isActive() {
		return nil
	}
	precondition := cmp.Or(p.observed, VersionAbsent)
	var version store.Version
	if p.needsClaim {
		if err := w.claimDelivery(ctx, p, replacementName); isConflict(err) {
			p.failedVersions = append(p.failedVersions, precondition)
			return nil
		} else if err != nil {
			return err
		}
	}
	err := w.runKeyRequest(ctx, p.key, func() (err error) {
		writeCtx := withReplyTracking(ctx, &p.isUnanswered)
		if p.observed == "" {
			writeCtx = withGate(writeCtx, w.absence.newGate())
		}
		version, err = p.write(writeCtx, precondition)
		return err
	})
	if p.needsClaim && errors.Is(err, store.ErrIncomplete) {
		p.result.Err = err // The batch gets its outcome before the caller stages parts again.
		return nil
	}
	if errors.Is(err, store.ErrChanged) || errors.Is(err, store.ErrNotFound) && precondition != VersionAbsent {
		w.absence.recordExistingKey()
		p.failedVersions = append(p.failedVersions, precondition)
		return nil
	}
	// The credentials still work, so the cause is the object's own hold, retention or ACL.
	if errors.Is(err, ErrDenied) && precondition != VersionAbsent && w.fence.checkOpen(ctx) == nil {
		err = describeDeniedObject(p.key, err)
	}
	if err == nil {
		p.result.Version = version
		w.absence.recordWrite()
	}
	return p.recordError(err)
}

// SetModeAndTime implements store.ModeTimeWriter. A bucket keeps the time that it got with the content.
func (w *writer) SetModeAndTime(
	_ context.Context, updates []store.ModeTimeUpdate,
) (results []store.PutResult, _ error) {
	for _, update := range updates {
		results = append(results, store.PutResult{Version: update.Version})
	}
	return results, nil
}

func (w *writer) Close() error { return nil }
