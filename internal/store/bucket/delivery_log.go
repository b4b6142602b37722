package bucket

// With store.Options.DeliversOnce, an absent key does not show that its object was never published. A writer therefore
// claims each publication before its request, and the staged batch of the claim gets an outcome before any of its
// uploads is discarded. Below store.PublicationDirectory:
//
//	claims/HASH   the newest deliveryClaim of the key that HASH identifies
//	outcomes/ID   the batchOutcome of a stagedBatch
//
// See journal/unanswered-writes.md.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	deliveryFormatVersion = 1
	// minUploadLifetime is below the one day after which a lifecycle rule can discard an upload.
	minUploadLifetime = 12 * time.Hour
	// defaultOutcomeTimeout is how long a writer waits for another writer's batch before it revokes that.
	defaultOutcomeTimeout = 10 * time.Second
	outcomePollInterval   = 250 * time.Millisecond
)

// A deliveryState is what is known about the request of one publication.
type deliveryState string

const (
	stateUnpublished deliveryState = "unpublished"
	statePublished   deliveryState = "published"
	stateUnknown     deliveryState = "unknown"
)

// A delivery is a publication of a stagedBatch that is claimed before its request.
type delivery struct {
	Key string `json:"key"`
	// UploadID is empty for a plain write. StagingPrefix is that of the Upload.
	UploadID      string `json:"upload_id,omitempty"`
	StagingPrefix string `json:"staging_prefix,omitempty"`
	// IsShared marks an upload that another writer or a consumer can discard without an outcome.
	IsShared bool `json:"shared,omitempty"`
	// answer is set by the batch's writer, unless a request got no reply.
	answer deliveryState
}

type deliveryClaim struct {
	FormatVersion int `json:"format_version"`
	// RecordName is the replacement record of the batch. Its last component is the batch's ID.
	RecordName string `json:"record"`
	// Source is the result of hashSourceVersion.
	Source   []byte `json:"source"`
	Checksum []byte `json:"checksum"`
}

type batchOutcome struct {
	FormatVersion int                      `json:"format_version"`
	States        map[string]deliveryState `json:"states"`
	// Expiry is the time after which no request of the batch takes effect.
	Expiry time.Time `json:"expiry"`
}

// A claimedDelivery is the earlier attempt at a publication. It is zero if there was none.
type claimedDelivery struct {
	claimVersion store.Version
	digest       checksum.Digest
	state        deliveryState
	expiry       time.Time
}

// checkExpired fails key while the request of c may still take effect.
func (c claimedDelivery) checkExpired(key string) error {
	if !time.Now().Before(c.expiry) {
		return nil
	}
	return &store.ObjectError{Key: key, Err: fmt.Errorf("%w; a job that starts after %s sends it again",
		store.ErrUnresolved, c.expiry.UTC().Format(time.RFC3339))}
}

func formatClaimName(key string) string {
	digest := checksum.HashObject([]byte(key))
	return joinName(store.PublicationDirectory, "claims", fmt.Sprintf("%x", digest[:16]))
}

func formatOutcomeName(batchID string) string {
	return joinName(store.PublicationDirectory, "outcomes", batchID)
}

// claimDelivery returns store.ErrChanged unless the claim still has the version that p has read, or is absent.
func (w *writer) claimDelivery(ctx context.Context, p *publication, recordName string) error {
	source := hashSourceVersion(p.source)
	encoded, err := json.Marshal(deliveryClaim{deliveryFormatVersion, recordName, source[:], p.digest[:]})
	if err != nil {
		return err
	}
	precondition := cmp.Or(p.previous.claimVersion, VersionAbsent)
	return w.metadata.putMetadata(ctx, formatClaimName(p.key), encoded, precondition)
}

// deleteClaim precedes the deletion of a copy, after which the same source version may be delivered again.
// The claim may be that of an earlier job, whatever the options of this one.
func (w *writer) deleteClaim(ctx context.Context, key string) error {
	if !w.needsClaim(key) {
		if hasClaims, err := w.findClaims(ctx); !hasClaims {
			return err
		}
	}
	if err := w.fence.refreshCheck(ctx); err != nil {
		return err
	}
	return w.metadata.deleteFile(ctx, formatClaimName(key))
}

// findClaims sends one request for the lifetime of w.
func (w *writer) findClaims(ctx context.Context) (bool, error) {
	w.claimSearch.Lock()
	defer w.claimSearch.Unlock()
	if w.hasClaims == nil {
		hasClaims, err := w.root.hasClaims(ctx)
		if err != nil {
			return false, err
		}
		w.hasClaims = &hasClaims
	}
	return *w.hasClaims, nil
}

func (r *root) hasClaims(ctx context.Context) (bool, error) {
	page, err := r.client.ListPage(ctx, ListRequest{Prefix: r.getMetadataPrefix() + store.PublicationDirectory + "/"})
	return len(page.Objects) > 0 || page.NextToken != "", err
}

// RemoveClaims implements store.ClaimRemover.
func (s *Store) RemoveClaims(ctx context.Context, keys []string) error {
	if hasClaims, err := s.root.hasClaims(ctx); !hasClaims || err != nil {
		return err
	}
	return VisitConcurrently(ctx, keys,
		func(ctx context.Context, key string) error { return s.deleteFile(ctx, formatClaimName(key)) })
}

// readDelivery returns the earlier attempt to publish the version of source or the content digest, once that has an
// outcome. digest is zero if it is not known.
// A claim or an outcome that cannot be decoded, such as an archived one, shows nothing.
func (w *writer) readDelivery(ctx context.Context, source store.Object, digest checksum.Digest,
) (claimedDelivery, error) {
	name, sourceHash := formatClaimName(source.Key), hashSourceVersion(source)
	file, err := w.root.client.StatObject(ctx, w.root.getMetadataPrefix()+name)
	if err != nil {
		return claimedDelivery{}, ignoreNotFound(err)
	}
	claimed := claimedDelivery{claimVersion: file.Version}
	content, err := w.metadata.ReadMetadata(ctx, name)
	var claim deliveryClaim
	if err != nil || json.Unmarshal(content, &claim) != nil || claim.FormatVersion != deliveryFormatVersion ||
		!strings.HasPrefix(claim.RecordName, replacementsDirectory+"/") ||
		!bytes.Equal(claim.Source, sourceHash[:]) && !bytes.Equal(claim.Checksum, digest[:]) {
		return claimed, ignoreNotFound(err)
	}
	outcome, err := w.awaitOutcome(ctx, claim.RecordName)
	copy(claimed.digest[:], claim.Checksum)
	claimed.state, claimed.expiry = outcome.States[source.Key], outcome.Expiry
	return claimed, ignoreNotFound(err)
}

// awaitOutcome revokes a batch that stays open. It returns store.ErrNotFound if the batch's files have been deleted.
func (w *writer) awaitOutcome(ctx context.Context, recordName string) (batchOutcome, error) {
	batchID := path.Base(recordName)
	for deadline := time.Now().Add(w.root.outcomeTimeout); time.Now().Before(deadline); {
		if outcome, err := w.uploads.readOutcome(ctx, batchID); !errors.Is(err, store.ErrNotFound) {
			return outcome, err
		}
		if err := concurrent.Sleep(ctx, outcomePollInterval); err != nil {
			return batchOutcome{}, err
		}
	}
	// The publications of one call share a batch, and so its revocation.
	return shareKeyedCall(ctx, &w.batchRevocations, recordName, func() (batchOutcome, error) {
		if err := w.writers.revokeNamedRecord(ctx, recordName, w.revocations.changeVersion); err != nil {
			return batchOutcome{}, err
		}
		return w.uploads.readOutcome(ctx, batchID)
	})
}

func (u *uploadRegistry) readOutcome(ctx context.Context, batchID string) (outcome batchOutcome, err error) {
	content, err := u.metadata.ReadMetadata(ctx, formatOutcomeName(batchID))
	if err != nil || json.Unmarshal(content, &outcome) != nil || outcome.FormatVersion != deliveryFormatVersion {
		return batchOutcome{}, err
	}
	return outcome, nil
}

// recordOutcome must precede the discarding of batch. The first outcome holds, because a later caller may have seen
// uploads that were discarded. Only the replies that the batch's writer has received overrule it.
func (u *uploadRegistry) recordOutcome(ctx context.Context, batch *stagedBatch) error {
	if len(batch.Deliveries) == 0 {
		return nil
	}
	outcome := batchOutcome{deliveryFormatVersion, map[string]deliveryState{}, time.Now().Add(requestLifetime)}
	answers := map[string]deliveryState{}
	var mutex sync.Mutex
	err := VisitConcurrently(ctx, batch.Deliveries, func(ctx context.Context, d delivery) (err error) {
		state := d.answer
		if state == "" {
			state, err = u.inferState(ctx, d, batch.CreationTime)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if outcome.States[d.Key] = state; d.answer != "" {
			answers[d.Key] = state
		}
		return err
	})
	if err != nil {
		return err
	}
	batchID := path.Base(batch.Directory)
	if err = writeOutcome(ctx, u.metadata.CreateMetadata, batchID, outcome); !errors.Is(err, store.ErrExists) {
		return err
	}
	if len(answers) == 0 {
		return nil
	}
	first, err := u.readOutcome(ctx, batchID)
	if err != nil || first.States == nil {
		return ignoreNotFound(err)
	}
	maps.Copy(first.States, answers)
	return writeOutcome(ctx, u.metadata.WriteMetadata, batchID, first)
}

func writeOutcome(
	ctx context.Context, write func(context.Context, string, []byte) error, batchID string, outcome batchOutcome,
) error {
	encoded, err := json.Marshal(outcome)
	if err != nil {
		return err
	}
	return write(ctx, formatOutcomeName(batchID), encoded)
}

// inferState relies on a completion that consumes its upload. The state of a delivery without a claim is never read,
// and a claim follows the staging of the content.
func (u *uploadRegistry) inferState(ctx context.Context, d delivery, creationTime time.Time) (deliveryState, error) {
	if d.UploadID == "" {
		return stateUnknown, nil
	}
	upload := Upload{Target: u.root.buildTarget(d.Key, nil), ID: d.UploadID, StagingPrefix: d.StagingPrefix}
	_, existsWithoutParts := u.root.client.(UploadLister)
	if existsWithoutParts {
		upload.StagingPrefix = "" // The part records need no listing.
	}
	parts, err := u.root.client.ListParts(ctx, upload)
	switch {
	case err == nil && (len(parts) > 0 || existsWithoutParts):
		return stateUnpublished, nil
	case IsRefusal(err):
		return stateUnknown, nil
	case ignoreNotFound(err) != nil:
		return "", err
	case d.IsShared || time.Since(creationTime) > minUploadLifetime:
		return stateUnknown, nil
	default:
		return statePublished, nil
	}
}
