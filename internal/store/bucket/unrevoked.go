package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// unrevokedDirectory holds a replacementRecord of the unanswered requests whose version exists, or may return.
	unrevokedDirectory = "unrevoked"
	// requestLifetime covers the 15 minutes for which S3 accepts a signed request, and the retries of a request.
	requestLifetime = store.RequestLifetime
)

// recordUnrevoked keeps the replacements of the record named recordName until they have expired.
func (r *writerRegistry) recordUnrevoked(ctx context.Context, recordName string, replacements []replacement) error {
	if len(replacements) == 0 {
		return nil
	}
	encoded, err := json.Marshal(replacementRecord{
		FormatVersion: replacementRecordVersion, Replacements: replacements, Expiry: time.Now().Add(requestLifetime),
	})
	if err != nil {
		return err
	}
	return r.metadata.WriteMetadata(ctx, joinName(unrevokedDirectory, path.Base(recordName)), encoded)
}

// readUnrevoked returns the unexpired requests by key, and deletes the other records.
func (r *writerRegistry) readUnrevoked(ctx context.Context, isSelected func(key string) bool,
) (map[string]*lateRequests, error) {
	requestsByKey := map[string]*lateRequests{}
	err := r.metadata.streamMetadataNames(unrevokedDirectory)(ctx, func(name string) error {
		record, err := r.readRecord(ctx, name)
		if err != nil {
			return ignoreNotFound(err)
		}
		if !time.Now().Before(record.Expiry) {
			_ = r.metadata.deleteFile(ctx, name) // The credentials of a job into another root may only permit reads.
			return nil
		}
		for _, recorded := range record.Replacements {
			if !isSelected(recorded.Key) {
				continue
			}
			if requestsByKey[recorded.Key] == nil {
				requestsByKey[recorded.Key] = &lateRequests{recorded.Key, name, map[store.Version]time.Time{}}
			}
			if expiries := requestsByKey[recorded.Key].expiryByVersion; record.Expiry.After(expiries[recorded.Version]) {
				expiries[recorded.Version] = record.Expiry
			}
		}
		return nil
	})
	return requestsByKey, err
}

// lateRequests holds the versions of key that an unanswered request would replace or delete.
type lateRequests struct {
	key string
	// recordName is one of their records.
	recordName      string
	expiryByVersion map[store.Version]time.Time
}

// CheckLateRequests implements store.LateRequestChecker.
func (r *writerRegistry) CheckLateRequests(ctx context.Context, isSelected func(key string) bool) error {
	requestsByKey, err := r.readUnrevoked(ctx, isSelected)
	if err != nil {
		return err
	}
	var rewrittenKey atomic.Pointer[string]
	err = VisitConcurrently(ctx, slices.Collect(maps.Values(requestsByKey)),
		func(ctx context.Context, requests *lateRequests) error {
			isRewritten, err := r.revokeLateRequests(ctx, requests)
			if isRewritten {
				rewrittenKey.Store(&requests.key)
			}
			return err
		})
	if key := rewrittenKey.Load(); key != nil {
		return fmt.Errorf("%q was rewritten to revoke a request that got no reply: %w", *key, store.ErrChanged)
	}
	return err
}

// revokeLateRequests rewrites an object that has a recorded version, as after an S3 ETag has returned. It leaves a key
// with several recorded versions alone, because the rewrite could give it another of them.
func (r *writerRegistry) revokeLateRequests(ctx context.Context, requests *lateRequests) (isRewritten bool, _ error) {
	object, err := r.root.client.StatObject(ctx, r.root.prefix+requests.key)
	expiry, isRecorded := requests.expiryByVersion[object.Version]
	if err != nil || !isRecorded {
		return false, ignoreNotFound(err)
	}
	if len(requests.expiryByVersion) == 1 && r.root.conventions.HasContentTags {
		version, err := r.root.client.ChangeVersion(r.withRecordName(ctx, requests.recordName), object)
		if err == nil && version != object.Version || errors.Is(err, store.ErrNotFound) {
			return err == nil, nil
		} else if errors.Is(err, store.ErrOutage) || ctx.Err() != nil {
			return false, cmp.Or(err, ctx.Err())
		}
	}
	return false, fmt.Errorf(
		"%w: a request that got no reply could replace or delete %q until %s, and no rewrite revokes it",
		store.ErrOutage,
		requests.key,
		expiry.UTC().Format(time.RFC3339),
	)
}
