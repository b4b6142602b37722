package s3

// An S3 part cannot carry a label, so each has an entry LABEL.IDENTITY in a record below the StagingPrefix:
//
//	LABEL.IDENTITY.UPLOAD  an empty object
//	parts-HASH.UPLOAD      the entries of several parts, one per line
//
// Parts of one upload that a gateway writes at the same time share a record. See journal/billed-writes.md.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	sharedRecordPrefix = "parts-"
	// A part waits at most maxRecordDelay for others, because its memory is held at both ends until its record exists.
	maxRecordDelay      = 400 * time.Millisecond
	maxRecordEntryCount = 16
	// maxCachedRecordCount covers the shared records of the largest upload, which each of its ranges may list.
	maxCachedRecordCount = store.MaxS3PartCount
)

// formatPartIdentity returns the suffix that ties an entry to one content of one part.
func formatPartIdentity(partNumber int32, etag *string) string {
	return fmt.Sprintf("%d-%x", partNumber, bucket.ParseETag(etag))
}

func formatEntry(label bucket.PartLabel, etag string) string {
	return label.String() + "." + formatPartIdentity(int32(label.Index+1), &etag)
}

func formatSharedName(content []byte) string {
	digest := checksum.HashObject(content)
	return fmt.Sprintf("%s%x", sharedRecordPrefix, digest[:16])
}

// A pendingRecord collects entries. The part that added the first one writes it.
type pendingRecord struct {
	entries []string
	// isFull is closed when no further entry may join, and isWritten once err is set.
	isFull, isWritten chan struct{}
	err               error
}

// A recordTable holds a client's parts in progress by upload ID, and the shared records that it has read.
type recordTable struct {
	mutex         sync.Mutex
	openCounts    map[string]int
	pending       map[string]*pendingRecord
	entriesByName map[string][]string
}

func (t *recordTable) startPart(uploadID string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.openCounts == nil {
		t.openCounts, t.pending = map[string]int{}, map[string]*pendingRecord{}
	}
	t.openCounts[uploadID]++
}

// endPart adds entry to a record, unless it is empty because the part has failed.
func (t *recordTable) endPart(uploadID, entry string) (record *pendingRecord, isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.openCounts[uploadID]--; t.openCounts[uploadID] == 0 {
		delete(t.openCounts, uploadID)
	}
	record = t.pending[uploadID]
	if isFirst = record == nil && entry != ""; isFirst {
		record = &pendingRecord{isFull: make(chan struct{}), isWritten: make(chan struct{})}
		t.pending[uploadID] = record
	}
	if entry != "" {
		record.entries = append(record.entries, entry)
	}
	if record != nil && (t.openCounts[uploadID] == 0 || len(record.entries) == maxRecordEntryCount) {
		t.closeRecord(uploadID, record)
	}
	return record, isFirst
}

// closeRecord requires mutex. It is idempotent.
func (t *recordTable) closeRecord(uploadID string, record *pendingRecord) {
	if t.pending[uploadID] == record {
		delete(t.pending, uploadID)
		close(record.isFull)
	}
}

// stageAndRecord calls stage, which returns the entry of a part, and returns when that is in a durable record.
func (c *client) stageAndRecord(ctx context.Context, upload bucket.Upload, stage func() (string, error)) error {
	c.records.startPart(upload.ID)
	entry, err := stage()
	record, isFirst := c.records.endPart(upload.ID, entry)
	if err != nil {
		return err
	}
	if !isFirst {
		select {
		case <-record.isWritten:
		case <-ctx.Done():
			return ctx.Err()
		}
		if errors.Is(record.err, context.Canceled) { // Only the context of the first part has ended.
			return c.writeRecord(ctx, upload, entry)
		}
		return record.err
	}
	defer close(record.isWritten)
	select {
	case <-record.isFull:
	case <-time.After(maxRecordDelay):
	case <-ctx.Done():
	}
	c.records.mutex.Lock()
	c.records.closeRecord(upload.ID, record)
	c.records.mutex.Unlock()
	record.err = c.writeRecord(ctx, upload, record.entries...)
	return record.err
}

func (c *client) writeRecord(ctx context.Context, upload bucket.Upload, entries ...string) error {
	name, content := entries[0], []byte(nil)
	if len(entries) > 1 {
		content = []byte(strings.Join(entries, "\n"))
		name = formatSharedName(content)
	}
	_, err := c.PutObject(ctx, bucket.Target{Name: upload.StagingPrefix + name + upload.FormatRecordSuffix()}, content)
	return err
}

// readLabels returns the recorded labels of upload by their identities.
func (c *client) readLabels(ctx context.Context, upload bucket.Upload) (map[string]bucket.PartLabel, error) {
	var entries, sharedNames []string
	err := bucket.StreamObjects(c, bucket.ListRequest{Prefix: upload.StagingPrefix})(ctx, func(record store.Object) error {
		if name := strings.TrimPrefix(record.Key, upload.StagingPrefix); strings.HasPrefix(name, sharedRecordPrefix) {
			sharedNames = append(sharedNames, name)
		} else {
			entries = append(entries, name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	err = bucket.VisitConcurrently(ctx, sharedNames, func(ctx context.Context, name string) error {
		shared, err := c.readSharedRecord(ctx, upload, name)
		mutex.Lock()
		defer mutex.Unlock()
		entries = append(entries, shared...)
		return err
	})
	labels := map[string]bucket.PartLabel{}
	for _, entry := range entries {
		text, identity, _ := strings.Cut(entry, ".")
		identity, _, _ = strings.Cut(identity, ".")
		if label, isValid := bucket.ParsePartLabel(text); isValid {
			labels[identity] = label
		}
	}
	return labels, err
}

// readSharedRecord returns no entry of a record that is missing or damaged, so its parts are sent again.
func (c *client) readSharedRecord(ctx context.Context, upload bucket.Upload, name string) ([]string, error) {
	t := &c.records
	t.mutex.Lock()
	entries, isCached := t.entriesByName[name]
	t.mutex.Unlock()
	if isCached {
		return entries, nil
	}
	content, err := c.requester.ReadFile(ctx, c, upload.StagingPrefix+name, store.MaxMetadataBytes)
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrDamaged) {
		return nil, err
	} else if err != nil || !strings.HasPrefix(name, formatSharedName(content)+".") {
		return nil, nil
	}
	entries = strings.Split(string(content), "\n")
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entriesByName == nil || len(t.entriesByName) >= maxCachedRecordCount {
		t.entriesByName = map[string][]string{}
	}
	t.entriesByName[name] = entries
	return entries, nil
}
