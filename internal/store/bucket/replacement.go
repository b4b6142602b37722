package bucket

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strings"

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
}

type replacement struct {
	Key     string        `json:"key"`
	Version store.Version `json:"version"`
}

func listReplacements(pending []*publication) (replacements []replacement) {
	for _, p := range pending {
		if p.isReplacement() {
			replacements = append(replacements, replacement{p.key, p.observed})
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
	name := joinName(replacementsDirectory, w.jobID, w.gatewayID, rand.Text())
	return name, w.metadata.WriteMetadata(ctx, name, encoded)
}

// A versionChanger has the contract of Client.ChangeVersion.
type versionChanger func(context.Context, store.Object) (store.Version, error)

// revokeReplacements makes every request that is recorded below directory fail.
// The writers must be fenced. A record that cannot be decoded is only deleted.
func (r *writerRegistry) revokeReplacements(ctx context.Context, directory string, change versionChanger) error {
	return r.metadata.streamMetadataNames(directory)(ctx, func(name string) error {
		content, err := r.metadata.ReadMetadata(ctx, name)
		if err != nil {
			return ignoreNotFound(err)
		}
		var record replacementRecord
		if json.Unmarshal(content, &record) == nil && record.FormatVersion == replacementRecordVersion {
			if err := r.revokeRecord(ctx, record, change); err != nil {
				return err
			}
		}
		return r.metadata.deleteFile(ctx, name)
	})
}

func (r *writerRegistry) revokeRecord(ctx context.Context, record replacementRecord, change versionChanger) error {
	if record.Staged != nil && strings.HasPrefix(record.Staged.Directory, stagingDirectory+"/") {
		if err := r.uploads.discardBatch(ctx, record.Staged, runRequestOnce); err != nil {
			return err
		}
	}
	return VisitConcurrently(ctx, record.Replacements, func(ctx context.Context, recorded replacement) error {
		return r.revokeReplacement(ctx, recorded, change)
	})
}

// revokeReplacement skips an object that the provider refuses to rewrite, such as an archived one.
func (r *writerRegistry) revokeReplacement(ctx context.Context, recorded replacement, change versionChanger) error {
	object, err := r.root.client.StatObject(ctx, r.root.prefix+recorded.Key)
	if err == nil && object.Version == recorded.Version {
		_, err = change(ctx, object)
	}
	if store.IsObjectError(err) || errors.Is(err, store.ErrChanged) {
		return nil
	}
	return ignoreNotFound(err)
}
