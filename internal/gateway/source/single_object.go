package source

import (
	"context"
	"os"
	"path"
	"strings"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ExplainListingFailure returns a result that marks the source as one file or object, if it is one and listErr has
// ended the job's listing before its first key. Otherwise it returns nil.
func (s *Source) ExplainListingFailure(ctx context.Context, task *wire.ListTask, listErr error) *wire.TaskResult {
	if outcome.ClassifyError(listErr) != outcome.Fatal || task.GetCheckpoint().GetSegmentCount() > 0 ||
		!s.isSingleObject(ctx) {
		return nil
	}
	result := outcome.BuildResult(listErr)
	result.IsSingleObject = true
	return result
}

func (s *Source) isSingleObject(ctx context.Context) bool {
	location := s.config.Assignment.GetSpec().GetSource()
	if location.GetObjectKey() != "" {
		return false
	}
	if filePath, isDirectory := storeurl.GetDirectory(location.GetUrl()); isDirectory {
		info, err := os.Stat(filePath)
		return err == nil && info.Mode().IsRegular()
	}
	parentURL, key := path.Split(location.GetUrl())
	if key == "" || len(storeurl.ListAncestors(location.GetUrl())) == 0 {
		return false
	}
	parent, err := s.config.GetAncestorStore(strings.TrimSuffix(parentURL, "/"))
	if err != nil {
		return false
	}
	object, err := parent.Stat(ctx, key)
	return err == nil && object.Kind == store.KindFile
}
