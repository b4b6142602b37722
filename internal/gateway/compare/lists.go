package compare

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
)

var errFileListEnded = errors.New("the file list has no more keys")

// nestedRecordFailure is the cause of a listed key for which selection.IsNestedMetadata holds.
const nestedRecordFailure = "a job with a file list copies nothing from a nested .hopcopy/, whose records may name " +
	"unlisted keys; remove the key from the list, or pass --exclude .hopcopy/"

// A listedObject holds the fields of an entry that the source's listing and the job's lists set. It has less than half
// of an entry's size, which shortens the one stage that lists the source. See journal/listing-cpu.md.
type listedObject struct {
	store.Object
	failure string
	// hasUnknownKind and isMissing are as in manifest.Entry.
	hasUnknownKind, isMissing bool
	// isUnlisted marks a sentinel that the file list does not name.
	isUnlisted bool
	digests    []keylist.Digest
}

func (o listedObject) countTextBytes() int {
	total := len(o.Key) + len(o.Version) + len(o.ParentModes) + len(o.failure)
	for _, digest := range o.digests {
		total += len(digest)
	}
	return total
}

// buildEntries releases objects to buffers. Until the inventories are read, each decision is decision.Inspect.
func (c *Config) buildEntries(objects []listedObject, buffers pipeline.BufferPool[listedObject]) []manifest.Entry {
	defer buffers.ReleaseBuffer(objects)
	entries := make([]manifest.Entry, len(objects))
	count := len(c.Destinations)
	decisions := slices.Repeat([]decision.Decision{{Action: decision.Inspect}}, count*len(objects))
	for i := range objects {
		entries[i].Object = objects[i].Object
		entries[i].Decisions, decisions = decisions[:count:count], decisions[count:]
		entries[i].ListedDigests, entries[i].IsMissing = objects[i].digests, objects[i].isMissing
		if objects[i].isUnlisted {
			clear(entries[i].Decisions)
			entries[i].ListedDigests = nil
		} else if objects[i].failure != "" {
			failSource(&entries[i], objects[i].failure)
			entries[i].HasUnknownKind = objects[i].hasUnknownKind
		}
	}
	return entries
}

// selectEntries streams the source's entries that the job's lists select, in key order.
// The checksum list is joined first, so that a missing key fails only if it is selected.
func (c *Config) selectEntries() pipeline.Stream[[]manifest.Entry] {
	lister := &sourceLister{Config: c}
	objects := pipeline.Stream[listedObject](lister.listObjects)
	if c.ChecksumList != nil {
		objects = (&listJoin{config: c}).joinObjects(objects, c.ChecksumList)
	}
	if c.FileList != nil {
		join := &listJoin{config: c, isFileList: true}
		lister.getNextListedKey = join.getNextKey
		objects = join.joinObjects(objects, c.FileList)
	}
	buffers := make(pipeline.BufferPool[listedObject], c.scaleWindow(prefetchedBatchCount))
	batches := pipeline.BatchWithAllocator(objects, batchEntryCount, batchTextBytes, listedObject.countTextBytes,
		func(int) []listedObject { return buffers.TakeBuffer(batchEntryCount) })
	return pipeline.Map(batches, c.scaleWindow(prefetchedBatchCount), func(_ context.Context, batch []listedObject,
	) ([]manifest.Entry, error) {
		return c.buildEntries(batch, buffers), nil
	})
}

// listJoin is a merge join of the source's entries with a sorted list. It adds a failed entry for each listed key
// that the source lacks. With a file list it drops the other keys, and with a checksum list it sets ListedDigests.
type listJoin struct {
	config     *Config
	cursor     *keylist.Cursor
	isFileList bool
	emit       func(listedObject) error
	// failedDirectory is the last directory that could not be listed.
	failedDirectory listedObject
	// directoryKeys holds the directories that the file list names without a final "/" and that the source's
	// listing has not reached. The lowest key is last.
	directoryKeys []string
}

// getNextKey returns a lower bound on the keys that the list still selects.
func (j *listJoin) getNextKey() string {
	if len(j.directoryKeys) > 0 {
		return j.directoryKeys[len(j.directoryKeys)-1]
	}
	return j.cursor.Key
}

func (j *listJoin) joinObjects(objects pipeline.Stream[listedObject], list *hopcopyv1.ListReference,
) pipeline.Stream[listedObject] {
	return func(ctx context.Context, emit func(listedObject) error) error {
		j.emit = emit
		err := j.openCursor(ctx, list)
		if err == nil {
			err = objects(ctx, func(object listedObject) error { return j.addObject(ctx, object) })
		}
		for next := j.config.getKeyAfterShard(); err == nil && j.cursor.Key != "" && (next == "" || j.cursor.Key < next); {
			err = j.skipListedKey(ctx, next)
		}
		if errors.Is(err, errFileListEnded) {
			return nil
		}
		return err
	}
}

// openCursor continues after the checkpoint. A listed name such as "a" precedes a checkpoint at "a-b", although its
// directory "a/" follows it, so such prefixes of the checkpoint are looked up again.
func (j *listJoin) openCursor(ctx context.Context, list *hopcopyv1.ListReference) (err error) {
	lastKey := string(j.config.Checkpoint.GetLastKey())
	for length := 1; j.isFileList && length <= len(lastKey); length++ {
		name := lastKey[:length]
		if name+"/" <= lastKey {
			continue
		}
		cursor, err := keylist.OpenCursor(ctx, j.config.Work, list, name)
		if err != nil {
			return err
		}
		if cursor.Key == name {
			j.directoryKeys = append(j.directoryKeys, name+"/")
		}
	}
	j.cursor, err = keylist.OpenCursor(ctx, j.config.Work, list, lastKey)
	if err == nil && lastKey != "" && j.cursor.Key == lastKey {
		err = j.cursor.AdvanceKey(ctx)
	}
	return err
}

func (j *listJoin) addObject(ctx context.Context, object listedObject) error {
	if j.isFileList && j.cursor.Key == "" && len(j.directoryKeys) == 0 && maySkipAfter(object.Key) &&
		!j.config.hasSentinelGlobs() {
		return errFileListEnded
	}
	for j.cursor.Key != "" && j.cursor.Key < object.Key {
		if err := j.skipListedKey(ctx, object.Key); err != nil {
			return err
		}
	}
	if object.failure != "" && strings.HasSuffix(object.Key, "/") {
		j.failedDirectory = object
	}
	isListed := j.cursor.Key == object.Key
	if isListed {
		object.digests = append(object.digests, j.cursor.Digests...)
		if err := j.cursor.AdvanceKey(ctx); err != nil {
			return err
		}
	}
	for last := len(j.directoryKeys) - 1; last >= 0 && j.directoryKeys[last] <= object.Key; last-- {
		isListed = isListed || j.directoryKeys[last] == object.Key
		j.directoryKeys = j.directoryKeys[:last]
	}
	object.isUnlisted = j.isFileList && !isListed
	if object.isUnlisted && (object.isMissing || !j.config.isMatchedSentinel(object.Key)) {
		return nil
	}
	if j.isFileList && selection.IsNestedMetadata(object.Key) {
		if strings.HasSuffix(object.Key, "/") && object.failure == "" { // A directory selects nothing.
			return nil
		}
		object.failure = nestedRecordFailure
	}
	return j.emit(object)
}

// skipListedKey advances past a listed key that the source's listing lacks. nextKey is the source's next key, or "".
func (j *listJoin) skipListedKey(ctx context.Context, nextKey string) error {
	missing := listedObject{Object: store.Object{Key: j.cursor.Key}, isMissing: true}
	if err := j.cursor.AdvanceKey(ctx); err != nil {
		return err
	}
	// If the source is itself a copy, find also names hopcopy's files, which are never data.
	if strings.HasPrefix(missing.Key+"/", store.MetadataDirectory+"/") || !j.isFileList && isTransientKey(missing.Key) {
		return nil
	}
	// The output of find names directories too. They select nothing below them, and are not missing.
	if j.isFileList && strings.HasPrefix(nextKey, missing.Key) {
		directoryKey := strings.TrimSuffix(missing.Key, "/") + "/"
		var err error
		if !strings.HasPrefix(nextKey, directoryKey) { // A bucket needs no marker of a directory with keys.
			_, err = j.config.Source.Stat(ctx, directoryKey)
		}
		if err == nil {
			j.directoryKeys = append(j.directoryKeys, directoryKey)
			return nil
		} else if !isObjectFailure(err) {
			return fmt.Errorf("stat source directory %q: %w", directoryKey, err)
		}
	}
	switch parent := &j.failedDirectory; {
	case parent.Key != "" && strings.HasPrefix(missing.Key, parent.Key):
		missing.failure, missing.isMissing = parent.failure, false
	case isTransientKey(missing.Key): // The listing omits it even if the source has it.
		missing.failure = nestedRecordFailure
	case strings.TrimSpace(missing.Key) != missing.Key:
		missing.failure = "the listed key is not in the source; the spaces at its ends are part of it"
	case j.isFileList:
		missing.failure = "the key is in the file list but not in the source"
	default:
		missing.failure = "the key is in the checksum list but not in the source"
	}
	return j.emit(missing)
}
