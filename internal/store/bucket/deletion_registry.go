package bucket

// An S3 ETag depends only on the content and its number of parts. A DELETE that is still in flight would therefore
// remove an equal object that is published after it. So a deletion is recorded until each of its requests has been
// answered, and a key with a record is published in another number of parts.

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// unansweredDirectory holds an empty file KEY_HASH-PART_COUNT.ID for each deletion. A plain write has 0 parts.
const unansweredDirectory = "unanswered-deletions"

// A deletionRegistry keeps the records of the deletions that may still take effect.
type deletionRegistry struct {
	root     *root
	metadata *metadataFiles
	// isSentinel and deletesObjects are those of store.Options.
	isSentinel     func(key string) bool
	deletesObjects bool

	mutex concurrent.IOMutex
	// expiryByForm is the result of the listing that started at listingTime.
	expiryByForm map[string]time.Time
	listingTime  time.Time
}

func formatForm(key string, partCount int) string {
	digest := checksum.HashObject([]byte(key))
	return fmt.Sprintf("%x-%d", digest[:16], partCount)
}

// formatDeletionPrefix returns the start of the names of the records of a deletion of version.
func formatDeletionPrefix(key string, version store.Version) string {
	var partCount int
	_, suffix, _ := strings.Cut(ExtractTag(version), "-")
	_, _ = fmt.Sscan(suffix, &partCount) // The ETag of a plain write has no suffix.
	return joinName(unansweredDirectory, formatForm(key, partCount)+".")
}

// runDeletion calls send, which deletes version of key. It reports whether a request may still be in flight.
func (d *deletionRegistry) runDeletion(
	ctx context.Context, key string, version store.Version, send func(context.Context) error,
) (isInFlight bool, err error) {
	var isUnanswered atomic.Bool
	sendCtx := withReplyTracking(ctx, &isUnanswered)
	if !d.root.conventions.HasContentTags {
		err = send(sendCtx)
		return isUnanswered.Load(), err
	}
	name := formatDeletionPrefix(key, version) + rand.Text()
	if err := d.metadata.WriteMetadata(ctx, name, nil); err != nil {
		return false, err
	}
	err = send(sendCtx)
	if !isUnanswered.Load() {
		_ = d.metadata.deleteFile(ctx, name) // A record that stays only expires later.
	}
	return isUnanswered.Load(), err
}

// refreshForKey reads the records that a publication of key must know. A sentinel is published right after its
// withdrawal. Any other deleted key returns in a later listing pass or a later job.
func (d *deletionRegistry) refreshForKey(ctx context.Context, key string, publicationTime time.Time) error {
	switch {
	case d.isSentinel != nil && d.isSentinel(key):
		return d.refreshRecords(ctx, publicationTime)
	case d.deletesObjects:
		return d.refreshRecords(ctx, publicationTime.Add(-d.root.maxFenceCheckAge))
	}
	return nil
}

// refreshRecords lists the records, unless a listing has started after minTime. It deletes the expired ones.
func (d *deletionRegistry) refreshRecords(ctx context.Context, minTime time.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.root.conventions.HasContentTags || d.listingTime.After(minTime) {
		return nil
	}
	startTime := time.Now()
	expiryByForm := map[string]time.Time{}
	var expiredNames []string
	records := d.root.streamObjects(ListRequest{Prefix: d.root.getMetadataPrefix() + unansweredDirectory + "/"})
	err := records(ctx, func(record store.Object) error {
		form, _, _ := strings.Cut(path.Base(record.Key), ".")
		if expiry := record.ModTime.Add(requestLifetime); expiry.Before(startTime) {
			expiredNames = append(expiredNames, strings.TrimPrefix(record.Key, d.root.getMetadataPrefix()))
		} else if expiry.After(expiryByForm[form]) {
			expiryByForm[form] = expiry
		}
		return nil
	})
	if err != nil {
		return err
	}
	d.expiryByForm, d.listingTime = expiryByForm, startTime
	return pipeline.RunEach(ctx, pipeline.StreamSlice(expiredNames), callConcurrency, d.metadata.deleteFile)
}

// checkForm returns store.ErrOutage while a deletion may remove key if that is published in partCount parts.
func (d *deletionRegistry) checkForm(key string, partCount int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.expiryByForm) == 0 {
		return nil
	}
	if expiry := d.expiryByForm[formatForm(key, partCount)]; time.Now().Before(expiry) {
		return fmt.Errorf("%w: a deletion of %q got no reply, and could remove its new copy until %s",
			store.ErrOutage, key, expiry.UTC().Format(time.RFC3339))
	}
	return nil
}
