package bucket

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"github.com/hopcopy/hopcopy/internal/store"
)

const intentRecordVersion = 1

// An intentRecord names the versions that a writer is about to replace. It is written before the fence check and
// deleted after the writes, so whoever fences the writer finds every replacement that may still be in flight.
type intentRecord struct {
	FormatVersion int      `json:"format_version"`
	Replacements  []intent `json:"replacements"`
}

type intent struct {
	Key     string        `json:"key"`
	Version store.Version `json:"version"`
}

// recordIntents returns the name of the record, or "" if all pending keys are new.
func (w *writer) recordIntents(ctx context.Context, pending []*publication) (string, error) {
	record := intentRecord{FormatVersion: intentRecordVersion}
	for _, p := range pending {
		if p.observed != "" && p.observed != VersionAbsent {
			record.Replacements = append(record.Replacements, intent{p.key, p.observed})
		}
	}
	if len(record.Replacements) == 0 {
		return "", nil
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return "", err
	}
	name := joinName(intentsDirectory, w.jobID, w.gatewayID, rand.Text())
	return name, w.store.WriteMetadata(ctx, name, encoded)
}

// revokeIntents makes the precondition of every replacement that is recorded below directory false.
// The writers must be fenced. A record that cannot be decoded is only deleted.
func (s *Store) revokeIntents(ctx context.Context, directory string) error {
	return s.streamMetadataNames(directory)(ctx, func(name string) error {
		content, err := s.ReadMetadata(ctx, name)
		if err != nil {
			return ignoreNotFound(err)
		}
		var record intentRecord
		if json.Unmarshal(content, &record) == nil && record.FormatVersion == intentRecordVersion {
			if err := VisitConcurrently(ctx, record.Replacements, s.revokeIntent); err != nil {
				return err
			}
		}
		return s.deleteFile(ctx, name)
	})
}

// revokeIntent skips an object that the provider refuses to rewrite, such as an archived one.
func (s *Store) revokeIntent(ctx context.Context, replacement intent) error {
	object, err := s.client.StatObject(ctx, s.prefix+replacement.Key)
	if err == nil && object.Version == replacement.Version {
		err = s.client.ChangeVersion(ctx, object)
	}
	if _, isRejected := errors.AsType[*store.ObjectError](err); isRejected || errors.Is(err, store.ErrChanged) {
		return nil
	}
	return ignoreNotFound(err)
}
