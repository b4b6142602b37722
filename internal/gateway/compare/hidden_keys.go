package compare

// No request lists the keys that a store.KeyHider hides, so only a receipt can name one.
// See journal/bug-474-hidden-keys.md.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A hiddenKeyFinder looks up keys that a listing has omitted. They should ascend. It is not safe for concurrent use.
type hiddenKeyFinder struct {
	root  store.Store
	hider store.KeyHider
	// checked holds the last result of IsHiddenPrefix at each depth.
	checked []checkedPrefix
}

type checkedPrefix struct {
	prefix   string
	isHidden bool
}

// newHiddenKeyFinder returns nil, which finds nothing, unless root hides keys. hider is that of root, or nil.
func newHiddenKeyFinder(root store.Store, hider store.KeyHider) *hiddenKeyFinder {
	if hider != nil && hider.HidesKeys() {
		return &hiddenKeyFinder{root: root, hider: hider}
	}
	return nil
}

// findObject makes one request for each directory above key, and one for a key that is below an object.
func (f *hiddenKeyFinder) findObject(ctx context.Context, key string) (_ store.Object, isFound bool, _ error) {
	if f == nil {
		return store.Object{}, false, nil
	}
	for depth, prefix := range slices.AppendSeq([]string{""}, manifest.IterateParents(key)) {
		if depth == len(f.checked) || f.checked[depth].prefix != prefix {
			isHidden, err := f.hider.IsHiddenPrefix(ctx, prefix)
			if err != nil {
				return store.Object{}, false, fmt.Errorf("look for an object that hides %q: %w", key, err)
			}
			f.checked = append(f.checked[:depth], checkedPrefix{prefix, isHidden})
		}
		if f.checked[depth].isHidden {
			object, err := f.root.Stat(ctx, key)
			if errors.Is(err, store.ErrNotFound) {
				return object, false, nil
			}
			return object, err == nil, err
		}
	}
	return store.Object{}, false, nil
}

// listSource is Source.List with the hidden keys that the source's own receipts name, if it is a copy.
func (c *Config) listSource(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	finder := newHiddenKeyFinder(c.Source, c.KeyHider)
	if finder == nil {
		return c.Source.List(ctx, keys)
	}
	// The listing of a bucket has no *store.ObjectError, so any error may end it.
	return pipeline.Stream[store.Object](func(ctx context.Context, emit func(store.Object) error) error {
		nextKey, stop := iter.Pull2(c.streamSourceReceiptKeys(keys).Iterate(ctx))
		defer stop()
		receiptKey, err, _ := nextKey()
		// emitHidden passes the receipts up to listedKey, or all if that is "".
		emitHidden := func(listedKey string) error {
			for ; err == nil && receiptKey != "" && (listedKey == "" || receiptKey <= listedKey); receiptKey, err, _ = nextKey() {
				if receiptKey == listedKey {
					continue
				}
				object, isFound, err := finder.findObject(ctx, receiptKey)
				if isFound {
					err = emit(object)
				}
				if err != nil {
					return err
				}
			}
			return err
		}
		for object, err := range c.Source.List(ctx, keys) {
			if err == nil {
				c.warnOfBareMarker(object)
				err = emitHidden(object.Key)
			}
			if err == nil {
				err = emit(object)
			}
			if err != nil {
				return err
			}
		}
		return emitHidden("")
	}).Iterate(ctx)
}

// streamSourceReceiptKeys streams the keys that were delivered to the source. A job needs no access to those receipts.
func (c *Config) streamSourceReceiptKeys(keys store.KeyRange) pipeline.Stream[string] {
	return func(ctx context.Context, emit func(string) error) error {
		handleError := func(err error) error {
			if errors.Is(err, store.ErrOutage) || outcome.ClassifyError(err) == outcome.Interrupted {
				return err
			}
			c.warnOnce(nil, "the source's receipts are unreadable, so the job may omit keys that its server hides: %v", err)
			return nil
		}
		table, err := c.getSourceTable()
		if err != nil {
			return handleError(err)
		}
		for stored, err := range table.Iterate(ctx, keys.StartAfter, keys.LastKey) {
			if err != nil {
				return handleError(err)
			} else if stored.State.IsTombstone() || keys.EndsBefore(stored.Key) {
				continue
			} else if err := emit(stored.Key); err != nil {
				return err
			}
		}
		return nil
	}
}

// warnOfBareMarker takes an object of a source that hides keys.
func (c *Config) warnOfBareMarker(object store.Object) {
	if object.Size == 0 && object.Kind == store.KindFile && path.Ext(object.Key) == "" &&
		(c.PublishLast == nil || !c.PublishLast(object.Key)) {
		c.warnOnce(nil, "the source's server lists no key below the name of an object; if an empty object such as %q "+
			"marks a directory, delete it, with all of its versions and delete markers, and repeat the command, "+
			"because the job finds only the keys below it that hopcopy has written there", object.Key)
	}
}

// failHiddenKey outputs a failure, instead of a removal, for a key that a destination has received and the source hides.
func (m *absentMerger) failHiddenKey(ctx context.Context, key string, records []keyRecord) (isHidden bool, _ error) {
	object, isHidden, err := m.hiddenKeys.findObject(ctx, key)
	if !isHidden {
		return false, err
	}
	entry := m.buildEntry(key)
	entry.Object, entry.Role = object, manifest.RoleWhole
	for index := range records {
		if records[index].key != "" || key == m.needed.Key && shard.WasNeeded(m.needed.Decisions[index]) {
			entry.FailDestinations(1<<index, decision.SourceFailure,
				"the source does not list the key, because a directory above it is also an object; delete that object, "+
					"with all of its versions and delete markers")
		}
	}
	if entry.IsSelected() {
		m.output = append(m.output, entry)
	}
	return true, nil
}
