package bucket

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"time"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// unrevokedDirectory holds a replacementRecord of the requests that a fence could not revoke.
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

// CheckLateRequests implements store.LateRequestChecker. It deletes the records that have expired.
func (r *writerRegistry) CheckLateRequests(ctx context.Context) error {
	return r.metadata.streamMetadataNames(unrevokedDirectory)(ctx, func(name string) error {
		record, err := r.readRecord(ctx, name)
		if err != nil {
			return ignoreNotFound(err)
		}
		if !time.Now().Before(record.Expiry) {
			return r.metadata.deleteFile(ctx, name)
		}
		return VisitConcurrently(ctx, record.Replacements, func(ctx context.Context, recorded replacement) error {
			object, err := r.root.client.StatObject(ctx, r.root.prefix+recorded.Key)
			if err != nil || object.Version != recorded.Version {
				return ignoreNotFound(err)
			}
			return fmt.Errorf("%w: a request that got no reply could replace or delete %q until %s, "+
				"and the bucket has refused the rewrite that revokes it",
				store.ErrOutage, recorded.Key, record.Expiry.UTC().Format(time.RFC3339))
		})
	})
}
