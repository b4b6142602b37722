package compare

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// NestedRoots is the set of the source's subdirectories that are copies, or lead into one. The listing of a pass
// stores it in the work store, so that no segment task has to probe the directories of its keys.
// It is safe for concurrent use.
type NestedRoots struct {
	work      store.Metadata
	directory string

	mutex concurrent.IOMutex
	// names holds the result of formatRootName for each subdirectory. It is nil until the work store has been read.
	names map[string]bool
}

// NewNestedRoots reads nothing.
func NewNestedRoots(work store.Metadata, jobID string, pass uint32) *NestedRoots {
	return &NestedRoots{work: work, directory: manifest.FormatPassDirectory(jobID, pass) + "/copies"}
}

func formatRootName(prefix string, evidence copyEvidence) string {
	digest := checksum.HashObject([]byte(prefix))
	return fmt.Sprintf("v1-%x-%d", digest[:16], evidence)
}

// loadNames requires mutex.
func (n *NestedRoots) loadNames(ctx context.Context) (err error) {
	if n.names == nil {
		n.names, err = listBaseNames(ctx, n.work, n.directory)
	}
	return err
}

// addRoot stores the subdirectory at prefix, which is empty or ends in "/", unless it is covered already.
func (n *NestedRoots) addRoot(ctx context.Context, prefix string, evidence copyEvidence) error {
	if evidence == evidenceNone {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.loadNames(ctx); err != nil || n.coversKey(prefix, evidence) {
		return err
	}
	name := formatRootName(prefix, evidence)
	if err := n.work.WriteMetadata(ctx, n.directory+"/"+name, nil); err != nil {
		return fmt.Errorf("record the copy at %q in the work store: %w", prefix, err)
	}
	n.names[name] = true
	return nil
}

// coversKey requires mutex.
func (n *NestedRoots) coversKey(key string, evidence copyEvidence) bool {
	for end := range len(key) + 1 {
		if (end == 0 || key[end-1] == '/') && n.names[formatRootName(key[:end], evidence)] {
			return true
		}
	}
	return false
}

// selectCovered groups the elements of entryIndexes whose keys are below a subdirectory by its evidence.
func (n *NestedRoots) selectCovered(ctx context.Context, entries []manifest.Entry, entryIndexes []int,
) (map[copyEvidence][]int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.loadNames(ctx); err != nil || len(n.names) == 0 {
		return nil, err
	}
	covered := map[copyEvidence][]int{}
	for _, entryIndex := range entryIndexes {
		for _, evidence := range []copyEvidence{evidenceStrong, evidenceWeak, evidenceHidden} {
			if n.coversKey(entries[entryIndex].Key, evidence) {
				covered[evidence] = append(covered[evidence], entryIndex)
				break
			}
		}
	}
	return covered, nil
}

// readNestedEvidence returns the evidence for all keys below a root whose receipts no task looks up.
func readNestedEvidence(ctx context.Context, directory store.Metadata, ownID receipt.SourceID) (copyEvidence, error) {
	var root copyRoot
	if err := root.readMetadata(ctx, directory, ownID); err != nil {
		return evidenceStrong, selectTransientError(err)
	}
	if root.evidence == evidenceWeak && len(root.sources) > 0 {
		return evidenceStrong, nil
	}
	return root.evidence, nil
}

// A subdirectoryMetadata reads the metadata directory at prefix, whose files are objects of Store. It must not write.
type subdirectoryMetadata struct {
	store.Store
	prefix string
}

func (m subdirectoryMetadata) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	object, err := m.Stat(ctx, m.prefix+name)
	if err != nil {
		return nil, err
	}
	if limit := store.GetMetadataLimit(name); int64(object.Size) > int64(limit) {
		return nil, fmt.Errorf("%q has %d bytes, expected at most %d", object.Key, object.Size, limit)
	}
	content := make([]byte, object.Size)
	_, err = m.ReadRange(ctx, object, 0, content)
	return content, err
}

func (m subdirectoryMetadata) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	prefix := m.prefix + directory + "/"
	return func(yield func(string, error) bool) {
		for object, err := range m.List(ctx, findPredecessor(prefix)) {
			if objectErr, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
				object.Key = objectErr.Key
			} else if err != nil {
				yield("", err)
				return
			}
			isBelow := strings.HasPrefix(object.Key, prefix)
			if isBelow && !yield(object.Key[len(m.prefix):], err) || !isBelow && object.Key > prefix {
				return
			}
		}
	}
}

// addNestedRoot records the subdirectory whose metadata directory contains key, once for consecutive keys.
func (l *sourceLister) addNestedRoot(ctx context.Context, key string) error {
	directory, _, isMetadata := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	if !isMetadata || directory == l.lastNestedRoot {
		return nil
	}
	l.lastNestedRoot = directory
	sourceURL, _ := storeurl.GetDirectory(l.spec.GetSource().GetUrl())
	location := &hopcopyv1.Location{}
	proto.Merge(location, l.spec.GetSource())
	location.Url = strings.TrimSuffix(sourceURL, "/") + "/" + directory
	metadata := subdirectoryMetadata{l.Source, directory + "/" + store.MetadataDirectory + "/"}
	evidence, err := readNestedEvidence(ctx, metadata, receipt.ComputeSourceID(location))
	if err != nil {
		return err
	}
	return l.nestedRoots.addRoot(ctx, directory+"/", evidence)
}
