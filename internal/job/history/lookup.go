package history

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// An Index finds keys in the files of the jobs from one source. It lists each part of the record on first use, and
// once. It is safe for concurrent use.
type Index struct {
	work     store.Metadata
	sourceID receipt.SourceID

	mutex concurrent.IOMutex
	// filesByNode holds, newest first, the files in the subtree of a node and above it.
	filesByNode map[string][]storedFile
}

// NewIndex makes no request.
func NewIndex(work store.Metadata, sourceID receipt.SourceID) *Index {
	return &Index{work: work, sourceID: sourceID, filesByNode: map[string][]storedFile{}}
}

func (x *Index) listFiles(ctx context.Context, prefix string) ([]storedFile, error) {
	// A job's keys lie in few top-level directories, but in any number of deeper ones.
	prefix = prefix[:strings.IndexByte(prefix, '/')+1]
	nodes := listNodes(prefix)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, node := range slices.Backward(nodes) {
		if files, isListed := x.filesByNode[node]; isListed {
			return files, nil
		}
	}
	sourceTag := formatSourceTag(x.sourceID)
	files, err := listFiles(
		ctx,
		x.work,
		listDirectories(prefix),
		func(n *fileName) bool { return n.sourceTag == sourceTag },
	)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(files, func(a, b storedFile) int { return cmp.Compare(b.unixNanos, a.unixNanos) })
	x.filesByNode[nodes[len(nodes)-1]] = files
	return files, nil
}

// A Match is an entry with the header of its file. It keeps that whole file in memory.
type Match struct {
	*Entry
	Job  *Job
	Time time.Time
}

// A Lookup is the search for some keys, in the files that IsSelected accepts.
type Lookup struct {
	// Keys ascend.
	Keys       []string
	IsSelected func(jobID string, writeTime time.Time) bool
	// Visit gets the entries of the key at keyIndex, newest first, until it reports that it needs no more.
	Visit func(keyIndex int, match Match) (isResolved bool)
}

// RunLookup reads only the files that may have an unresolved key.
func (x *Index) RunLookup(ctx context.Context, lookup Lookup) error {
	keys := lookup.Keys
	if len(keys) == 0 {
		return nil
	}
	files, err := x.listFiles(ctx, findSharedPrefix(keys[0], keys[len(keys)-1]))
	if err != nil {
		return err
	}
	isResolved := make([]bool, len(keys))
	for _, stored := range files {
		if stored.lowerBound > keys[len(keys)-1] || stored.endsBefore(keys[0]) ||
			!lookup.IsSelected(stored.jobID, time.Unix(0, stored.unixNanos)) {
			continue
		}
		start := sort.SearchStrings(keys, stored.lowerBound)
		end := sort.Search(len(keys), func(i int) bool { return stored.endsBefore(keys[i]) })
		if start >= end || !slices.Contains(isResolved[start:end], false) {
			continue
		}
		f, err := stored.readFile(ctx)
		if err != nil {
			return err
		}
		for i, entries := start, f.entries; i < end && f.job.SourceID == x.sourceID; i++ {
			for len(entries) > 0 && entries[0].Key < keys[i] {
				entries = entries[1:]
			}
			for j := 0; j < len(entries) && entries[j].Key == keys[i] && !isResolved[i]; j++ {
				isResolved[i] = lookup.Visit(i, Match{&entries[j], f.job, f.time})
			}
		}
	}
	return nil
}
