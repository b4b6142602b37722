package bucket

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const replacementRecordVersion = 1

// A replacementRecord names the versions that a writer is about to replace or delete, and its staged writes. It is
// written before the fence check and deleted after the requests, so whoever fences the writer finds each that may
// still be in flight.
type replacementRecord struct {
	FormatVersion int           `json:"format_version"`
	Replacements  []replacement `json:"replacements"`
	Staged        *stagedBatch  `json:"staged,omitempty"`
	// Expiry is set below unrevokedDirectory.
	Expiry time.Time `json:"expiry,omitzero"`
}

type replacement struct {
	Key        string        `json:"key"`
	Version    store.Version `json:"version"`
	IsDeletion bool          `json:"deletion,omitempty"`
}

func listReplacements(pending []*publication) (replacements []replacement) {
	for _, p := range pending {
		if p.isReplacement() {
			replacements = append(replacements, replacement{Key: p.key, Version: p.observed})
		}
	}
	return replacements
}

// recordReplacements returns the name of the record, or "" if replacements is empty and staged is nil.
func (w *writer) recordReplacements(ctx context.Context, replacements []replacement, staged *stagedBatch,
) (string, error) {
	record := replacementRecord{FormatVersion: replacementRecordVersion, Replacements: replacements, Staged: staged}
	if len(replacements) == 0 && staged == nil {
		return "", nil
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return "", err
	}
	recordID := rand.Text()
	if staged != nil {
		recordID = path.Base(staged.Directory)
	}
	name := joinName(replacementsDirectory, w.jobID, w.gatewayID, recordID)
	return name, w.metadata.WriteMetadata(ctx, name, encoded)
}

// A versionChanger has the contract of Client.ChangeVersion.
type versionChanger func(context.Context, store.Object) (store.Version, error)

type recordNameKey struct{}

func (r *writerRegistry) withRecordName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, recordNameKey{}, r.root.getMetadataPrefix()+name)
}

// GetRecordName returns, within Client.ChangeVersion, the name of the file that has recorded the object. That file has
// what the settings of the object's writer give to a new object.
func GetRecordName(ctx context.Context) string {
	name, _ := ctx.Value(recordNameKey{}).(string)
	return name
}

// revokeReplacements makes every request that is recorded below directory fail. The writers must be fenced.
func (r *writerRegistry) revokeReplacements(ctx context.Context, directory string, change versionChanger) error {
	return pipeline.RunEach(ctx, r.metadata.streamMetadataNames(directory), uploadConcurrency,
		func(ctx context.Context, name string) error { return r.revokeNamedRecord(ctx, name, change) })
}

// readRecord returns an empty record for a file that it cannot decode.
func (r *writerRegistry) readRecord(ctx context.Context, name string) (record replacementRecord, err error) {
	content, err := r.metadata.ReadMetadata(ctx, name)
	if err != nil || json.Unmarshal(content, &record) != nil || record.FormatVersion != replacementRecordVersion {
		return replacementRecord{}, err
	}
	return record, nil
}

func (r *writerRegistry) revokeNamedRecord(ctx context.Context, name string, change versionChanger) error {
	record, err := r.readRecord(ctx, name)
	if err != nil {
		return ignoreNotFound(err)
	}
	if record.Staged != nil && strings.HasPrefix(record.Staged.Directory, stagingDirectory+"/") {
		if err := r.uploads.discardBatch(ctx, record.Staged, runRequestOnce); err != nil {
			return err
		}
	}
	var mutex sync.Mutex
	var unrevoked []replacement
	err = VisitConcurrently(ctx, record.Replacements, func(ctx context.Context, recorded replacement) error {
		object, err := r.root.client.StatObject(ctx, r.root.prefix+recorded.Key)
		if err == nil && object.Version == recorded.Version {
			_, err = change(r.withRecordName(ctx, name), object)
		}
		if !store.IsObjectError(err) && !errors.Is(err, store.ErrChanged) {
			mayRecur := false
			if err = ignoreNotFound(err); err == nil {
				mayRecur, err = r.mayMatchAgain(ctx, recorded)
			}
			if !mayRecur {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		unrevoked = append(unrevoked, recorded)
		return nil
	})
	if err == nil {
		err = r.recordUnrevoked(ctx, name, unrevoked)
	}
	if err != nil {
		return err
	}
	return r.metadata.deleteFile(ctx, name)
}

// mayMatchAgain reports whether a later object of the key can satisfy the condition of a request that is in flight.
func (r *writerRegistry) mayMatchAgain(ctx context.Context, recorded replacement) (bool, error) {
	if !r.root.conventions.HasContentTags || !recorded.IsDeletion {
		return r.root.conventions.HasContentTags, nil
	}
	page, err := r.root.client.ListPage(ctx,
		ListRequest{Prefix: r.root.getMetadataPrefix() + formatDeletionPrefix(recorded.Key, recorded.Version)})
	return len(page.Objects) > 0 || page.NextToken != "", err
}
