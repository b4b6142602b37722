package destination

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// expectationConcurrency bounds the files of expectations that are read at a time.
const expectationConcurrency = 8

func formatExpectationDirectory(jobID string, pass *wire.Pass) string {
	return fmt.Sprintf("%s/%s/%d", receipt.ExpectationDirectory, jobID, pass.GetNumber())
}

func formatFailedKeyDirectory(jobID string, pass *wire.Pass) string {
	return formatExpectationDirectory(jobID, pass) + "-failed"
}

// recordExpectations keeps the completion marker, because the job may still be refused. It writes nothing to a
// destination that the listing has not claimed, which has no receipts.
func (d *Destination) recordExpectations(
	ctx context.Context, target store.Store, pass *wire.Pass, request *wire.RecordExpectationsRequest,
) error {
	writer, err := d.writers.getListingWriter(ctx, target)
	if writer == nil || err != nil {
		return err
	}
	name := formatExpectationDirectory(d.config.JobID, pass) + "/" + recordfile.FormatIndex(request.GetSegmentIndex())
	if request.GetHasFailedKeys() { // The listing and each task of a segment may have their own.
		name = fmt.Sprintf("%s/%x", formatFailedKeyDirectory(d.config.JobID, pass), sha256.Sum256(request.GetSegment()))
	}
	return writer.WriteMetadata(ctx, name, request.GetSegment())
}

// listExpectations returns the files of the pass with deferred or unchanged keys.
func (f *finisher) listExpectations(ctx context.Context) (scan.Names, error) {
	return f.snapshot.expectationNames.Load(f.state.SnapshotId, func() (names scan.Names, _ error) {
		for name, err := range f.target.ListMetadata(ctx, formatExpectationDirectory(f.config.JobID, f.pass)) {
			if err != nil {
				return nil, err
			}
			names = append(names, name)
		}
		return names, nil
	})
}

// readSegmentFile returns manifest.ErrSegmentLost for a file that is missing, corrupt or of another release.
func readSegmentFile(ctx context.Context, target store.Metadata, name string) (segment manifest.Segment, _ error) {
	content, err := target.ReadMetadata(ctx, name)
	if err == nil {
		segment, err = manifest.DecodeSegment(content)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, recordfile.ErrCorrupt) ||
		errors.Is(err, recordfile.ErrVersion) {
		err = fmt.Errorf("%w: %s: %w", manifest.ErrSegmentLost, name, err)
	}
	return segment, err
}

func readExpectations(ctx context.Context, target store.Metadata, name string, isDeferred bool,
) (keys []string, _ error) {
	segment, err := readSegmentFile(ctx, target, name)
	for i := range segment.Entries {
		if entry := &segment.Entries[i]; (entry.GetMask(decision.Defer) != 0) == isDeferred {
			keys = append(keys, entry.Key)
		}
	}
	return keys, err
}

// iterateUnchangedReceipts yields the receipts of the unchanged keys that the files of names in slice record.
// Their keys ascend, except for those of sentinels.
func (f *finisher) iterateUnchangedReceipts(
	ctx context.Context,
	table *receipt.Table,
	names scan.Names,
	slice *scan.Slice,
) iter.Seq2[receipt.Receipt, error] {
	return func(yield func(receipt.Receipt, error) bool) {
		for _, name := range names.SelectRange(slice.Keys) {
			keys, err := readExpectations(ctx, f.target, name, false)
			var receipts []receipt.Receipt
			if err == nil {
				receipts, err = table.LookupKeys(ctx, keys)
			}
			index := slices.IndexFunc(receipts, func(r receipt.Receipt) bool { return r.Key == "" })
			if err == nil && index >= 0 {
				err = fmt.Errorf("%w: unchanged key %q has no receipt", receipt.ErrLost, keys[index])
			}
			if err != nil {
				yield(receipt.Receipt{}, err)
				return
			}
			for _, stored := range receipts {
				if !yield(stored, nil) {
					return
				}
			}
			if slice.EndsAfter(name, scan.KeysPerName) {
				return
			}
		}
	}
}

// readDeferredKeys returns a function that reports whether the pass has deferred a key. It keeps 8 bytes for each.
func (f *finisher) readDeferredKeys(ctx context.Context) (isDeferred func(key string) bool, _ error) {
	var hashes []uint64
	seed := maphash.MakeSeed()
	if f.task.GetHasOmissions() {
		names, err := f.listExpectations(ctx)
		if err != nil {
			return nil, err
		}
		readKeys := func(ctx context.Context, name string) ([]string, error) {
			return readExpectations(ctx, f.target, name, true)
		}
		err = pipeline.Map(pipeline.StreamSlice(names), expectationConcurrency, readKeys)(ctx, func(keys []string) error {
			for _, key := range keys {
				hashes = append(hashes, maphash.String(seed, key))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(hashes)
	return func(key string) bool {
		_, isFound := slices.BinarySearch(hashes, maphash.String(seed, key))
		return isFound
	}, nil
}

// readFailedKeys returns a function that reports whether a key has failed at this destination in the pass, or is below
// one that has failed in its listing. It keeps up to 16 bytes for each failed key.
func (f *finisher) readFailedKeys(ctx context.Context) (isFailed func(key string) bool, _ error) {
	var keyHashes, directoryHashes []uint64
	seed := maphash.MakeSeed()
	err := visitFailedKeys(ctx, f.target, f.config.JobID, f.pass, func(entry *manifest.Entry) {
		keyHashes = append(keyHashes, maphash.String(seed, entry.Key))
		if entry.HasReason(decision.SourceFailure) {
			directoryHashes = append(directoryHashes, maphash.String(seed, strings.TrimSuffix(entry.Key, "/")))
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(keyHashes)
	slices.Sort(directoryHashes)
	return func(key string) bool {
		_, isFound := slices.BinarySearch(keyHashes, maphash.String(seed, key))
		for end := len(key) - 1; end > 0 && !isFound; end-- {
			if key[end] == '/' {
				_, isFound = slices.BinarySearch(directoryHashes, maphash.String(seed, key[:end]))
			}
		}
		return isFound
	}, nil
}

// HasFreedName reports whether a key that has failed in pass because its name was taken could be published now.
func (d *Destination) HasFreedName(ctx context.Context, pass *wire.Pass) (hasFreedName bool, _ error) {
	target, err := d.config.GetStore()
	if err == nil {
		err = visitFailedKeys(ctx, target, d.config.JobID, pass, func(entry *manifest.Entry) {
			hasFreedName = hasFreedName ||
				entry.HasReason(decision.NameTaken) && !store.IsNameTaken(target.CheckObject(entry.Object))
		})
	}
	if err != nil {
		return false, d.annotateError(err)
	}
	return hasFreedName, nil
}

func visitFailedKeys(
	ctx context.Context, target store.Metadata, jobID string, pass *wire.Pass, visit func(*manifest.Entry),
) error {
	for name, err := range target.ListMetadata(ctx, formatFailedKeyDirectory(jobID, pass)) {
		var segment manifest.Segment
		if err == nil {
			segment, err = readSegmentFile(ctx, target, name)
		}
		if err != nil {
			return err
		}
		for i := range segment.Entries {
			visit(&segment.Entries[i])
		}
	}
	return nil
}
