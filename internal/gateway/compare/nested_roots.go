package compare

import (
	"context"
	"fmt"
	"path"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// NestedRoots is the set of the source's subdirectories that have been the destination of a job. The listing of a pass
// stores it in the work store, so that no segment task has to probe the directories of its keys.
// It is safe for concurrent use.
type NestedRoots struct {
	work      store.Metadata
	directory string

	mutex sync.Mutex
	// names holds the result of formatRootName for each subdirectory. It is nil until the work store has been read.
	names map[string]bool
}

// NewNestedRoots reads nothing.
func NewNestedRoots(work store.Metadata, jobID string, pass uint32) *NestedRoots {
	return &NestedRoots{work: work, directory: manifest.FormatPassDirectory(jobID, pass) + "/copies"}
}

func formatRootName(prefix string) string {
	digest := checksum.HashObject([]byte(prefix))
	return fmt.Sprintf("v1-%x", digest[:16])
}

// loadNames requires mutex.
func (n *NestedRoots) loadNames(ctx context.Context) error {
	if n.names != nil {
		return nil
	}
	names := map[string]bool{}
	for name, err := range n.work.ListMetadata(ctx, n.directory) {
		if err != nil {
			return fmt.Errorf("list %s in the work store: %w", n.directory, err)
		}
		names[path.Base(name)] = true
	}
	n.names = names
	return nil
}

// addKey stores the subdirectory whose metadata directory contains key, if there is one.
func (n *NestedRoots) addKey(ctx context.Context, key string) error {
	prefix, _, isMetadata := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	if !isMetadata {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	name := formatRootName(prefix)
	if err := n.loadNames(ctx); err != nil || n.names[name] {
		return err
	}
	if err := n.work.WriteMetadata(ctx, n.directory+"/"+name, nil); err != nil {
		return fmt.Errorf("record the copy at %q in the work store: %w", prefix, err)
	}
	n.names[name] = true
	return nil
}

// selectCovered returns the elements of entryIndexes whose keys are below one of the subdirectories.
func (n *NestedRoots) selectCovered(ctx context.Context, entries []manifest.Entry, entryIndexes []int,
) (covered []int, _ error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.loadNames(ctx); err != nil || len(n.names) == 0 {
		return nil, err
	}
	for _, entryIndex := range entryIndexes {
		key := entries[entryIndex].Key
		for end := range len(key) {
			if key[end] == '/' && n.names[formatRootName(key[:end])] {
				covered = append(covered, entryIndex)
				break
			}
		}
	}
	return covered, nil
}
