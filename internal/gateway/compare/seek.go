package compare

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

const (
	// seekCheckInterval is the number of source keys between two looks for a gap. It is one page of a bucket.
	seekCheckInterval = 1000
	// maxSeekThreshold is about the number of keys that a running listing passes while a new one reaches its full rate.
	maxSeekThreshold    = 2 << 20
	freeSourceSeekCount = 256
)

// A seekPolicy decides when a listing starts again beyond a gap of useless keys. After freeCount seeks the threshold
// doubles with each, so a few long gaps are skipped at once, and many short ones are listed.
// See journal/parallel-listing.md.
type seekPolicy struct{ freeCount, uselessCount, threshold int }

// addUseless reports whether the listing should seek after keyCount more useless keys.
func (p *seekPolicy) addUseless(keyCount int) bool {
	p.uselessCount += keyCount
	if p.uselessCount < p.threshold {
		return false
	}
	if p.freeCount--; p.freeCount < 0 {
		p.threshold = min(2*p.uselessCount, maxSeekThreshold)
	}
	p.uselessCount = 0
	return true
}

func (p *seekPolicy) endGap() { p.uselessCount = 0 }

// findSeekKey returns the key after which a listing at key continues toward candidate. It enters no directory,
// because the listing must report one that it cannot read. It also precedes the directory's name without the "/",
// which is the key of a link whose lookup fails.
func findSeekKey(key, candidate string) string {
	for end, character := range []byte(candidate) {
		switch {
		case character != '/' || strings.HasPrefix(key, candidate[:end+1]):
		case key < candidate[:end]:
			return split.FindPredecessor(candidate[:end])
		default:
			return split.FindPredecessor(candidate[:end+1])
		}
	}
	return split.FindPredecessor(candidate)
}

// A sourceLister lists the source, except for long gaps in which the job selects nothing.
type sourceLister struct {
	*Config
	// getNextListedKey returns a lower bound on the file list's remaining keys. It is nil without such a list.
	getNextListedKey func() string
	// candidate is the lower bound on the next selected key, as of the last look for a gap.
	candidate string
	policy    seekPolicy
}

// listObjects streams the keys of the source, including those that failed.
func (l *sourceLister) listObjects(ctx context.Context, emit func(listedObject) error) error {
	if l.FileList != nil && l.FileList.RecordCount <= keylist.MaxLookupCount && !l.hasSentinelGlobs() &&
		storeurl.GetFeatures(l.spec.GetSource().GetUrl()).BillsRequests && l.spec.GetSource().GetObjectKey() == "" {
		return l.lookupObjects(ctx, emit)
	}
	l.policy.freeCount = freeSourceSeekCount
	startAfter := string(l.Checkpoint.GetLastKey())
	if l.hasDirectories() {
		if seekKey, _ := l.findGapEnd(startAfter); seekKey > startAfter {
			startAfter = seekKey
		}
	}
	seekKey, err := l.listUntilGap(ctx, startAfter, emit)
	for err == nil && seekKey != "" {
		seekKey, err = l.listUntilGap(ctx, seekKey, emit)
	}
	return err
}

// hasDirectories means that the listing skips every gap, so that its time does not depend on the rest of the source.
func (l *sourceLister) hasDirectories() bool { return !l.matcher.GetDirectories().IsWholeRoot() }

// lookupObjects is listObjects for a short file list.
func (l *sourceLister) lookupObjects(ctx context.Context, emit func(listedObject) error) error {
	// A listed name before the checkpoint may stand for a directory after it.
	cursor, err := keylist.OpenCursor(ctx, l.Work, l.FileList, "")
	if err != nil {
		return err
	}
	keys := store.KeyRange{StartAfter: string(l.Checkpoint.GetLastKey()), LastKey: l.Cursor.GetLastKey()}
	objects, err := cursor.LookupKeys(ctx, l.Source, keys)
	if err != nil {
		return fmt.Errorf("look up the file list's keys in the source: %w", err)
	}
	for i := 0; i < len(objects) && err == nil; i++ {
		err = l.emitObject(ctx, listedObject{Object: objects[i]}, emit)
	}
	return err
}

// listUntilGap lists the keys after lastKey. It returns the key after which to continue, or "" at the end.
func (l *sourceLister) listUntilGap(ctx context.Context, lastKey string, emit func(listedObject) error,
) (seekKey string, _ error) {
	keyCount, prefixEnd := 0, l.findPrefixEnd(lastKey)
	keys := store.KeyRange{StartAfter: lastKey, LastKey: selectLowerKey(prefixEnd, l.Cursor.GetLastKey())}
	for object, err := range l.listSource(ctx, keys) {
		listed := listedObject{Object: object}
		objectErr, isObjectError := errors.AsType[*store.ObjectError](err)
		switch {
		case isObjectError:
			listed.Key = objectErr.Key
			listed.failure = describeFailure(err)
			listed.hasUnknownKind = isLookupFailure(err)
		case err != nil:
			return "", fmt.Errorf("list the source: %w", err)
		case object.Key <= lastKey:
			return "", fmt.Errorf("list the source: key %q follows key %q, expected ascending byte order", object.Key, lastKey)
		default:
			lastKey = object.Key
		}
		if isInside, err := l.Cursor.Advance(ctx, listed.Key); !isInside || err != nil {
			return "", err
		}
		if err := l.emitObject(ctx, listed, emit); err != nil {
			return "", err
		}
		keyCount++
		if keyCount%seekCheckInterval != 0 && l.matcher.GetDirectories().ContainsKey(listed.Key) {
			continue
		}
		if seekKey, isGap := l.findGapEnd(listed.Key); isGap {
			return seekKey, nil
		} else if prefixEnd == "" && !isObjectError && l.findPrefixEnd(listed.Key) != "" {
			return listed.Key, nil
		}
	}
	if end := l.Cursor.GetLastKey(); prefixEnd == "" || end != "" && prefixEnd >= end {
		return "", ctx.Err()
	} else if seekKey, isGap := l.findGapEnd(prefixEnd); isGap {
		return seekKey, ctx.Err()
	}
	return prefixEnd, ctx.Err()
}

// findPrefixEnd returns a key after the listed prefix that key has, or "". It bounds what a listing reads ahead.
func (l *sourceLister) findPrefixEnd(key string) string {
	prefix, _ := l.matcher.FindListedPrefix(key)
	if last := len(prefix) - 1; last >= 0 && prefix[last] < '~' &&
		(l.hasDirectories() || strings.HasPrefix(key, prefix) && l.policy.freeCount > 0) {
		return prefix[:last] + string(rune(prefix[last]+1))
	}
	return ""
}

func (l *sourceLister) emitObject(ctx context.Context, listed listedObject, emit func(listedObject) error) error {
	l.bucketCopies.observeKey(listed.Key)
	if isTransientKey(listed.Key) {
		l.reportUnfinishedCopy(listed.Key)
		return l.refuseOwnIdentity(listed.Key)
	}
	if err := l.knownMounts.failMissingMount(ctx, &listed); err != nil {
		return err
	}
	return emit(listed)
}

// maySkipAfter reports whether the listing may skip the unselected keys after key. It must reach the metadata directory
// of each subdirectory above key, which shows that the keys before it are a copy.
func maySkipAfter(key string) bool {
	for end := range len(key) {
		if key[end] == '/' && key[end+1:] < store.MetadataDirectory+"/" {
			return false
		}
	}
	return true
}

func (l *sourceLister) findGapEnd(key string) (seekKey string, isGap bool) {
	if !maySkipAfter(key) {
		return "", false
	}
	prefix, exists := l.matcher.FindListedPrefix(key)
	if !exists {
		return "", true
	}
	candidate := max(key, prefix)
	if l.getNextListedKey != nil && !l.hasSentinelGlobs() {
		candidate = max(candidate, l.getNextListedKey())
	}
	if candidate != l.candidate {
		l.candidate = candidate
		l.policy.endGap()
	}
	seekKey = findSeekKey(key, candidate)
	return seekKey, seekKey > key && (l.hasDirectories() || l.policy.addUseless(seekCheckInterval))
}
