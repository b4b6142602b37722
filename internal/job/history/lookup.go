package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxSubtreeCount is the number of top-level directories up to which an Index lists each by itself, per lookup.
	maxSubtreeCount = shardCount
	// maxCachedListingCount covers the subtrees of the concurrent lookups of a listing or a report, whose keys ascend.
	maxCachedListingCount = 256
	filesPerBlock         = 128
	// maxProbedFileCount bounds the reads of MayHaveChanged. Names do not tell apart the files below a long prefix.
	maxProbedFileCount = 16
)

// An Index finds keys in the files of the jobs from one source. It lists a part of the record on first use, so it may
// miss later files. It is safe for concurrent use.
type Index struct {
	work     store.Metadata
	sourceID receipt.SourceID
	// hasAllSources overrides sourceID.
	hasAllSources bool

	mutex sync.Mutex
	// listings holds the most recently used last.
	listings []*listing
}

// A listing holds the files below one directory of the record, in the order of their lower bounds.
type listing struct {
	directory string

	mutex    concurrent.IOMutex
	blocks   []fileBlock
	isLoaded bool
}

// A fileBlock lets a lookup skip consecutive files.
type fileBlock struct {
	files []storedFile
	// last is the file whose keys may end last.
	last *fileName
}

// NewIndex makes no request.
func NewIndex(work store.Metadata, sourceID receipt.SourceID) *Index {
	return &Index{work: work, sourceID: sourceID}
}

// NewIndexOfAllSources is NewIndex for the jobs from any source.
func NewIndexOfAllSources(work store.Metadata) *Index { return &Index{work: work, hasAllSources: true} }

// loadBlocks lists directory unless that is cached. It caches no error, which may be that of one caller's ctx.
func (x *Index) loadBlocks(ctx context.Context, directory string) (_ []fileBlock, err error) {
	l := x.getListing(directory)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isLoaded {
		if l.blocks, err = x.listBlocks(ctx, directory); err != nil {
			return nil, err
		}
		l.isLoaded = true
	}
	return l.blocks, nil
}

func (x *Index) getListing(directory string) *listing {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	found := &listing{directory: directory}
	if index := slices.IndexFunc(x.listings, func(l *listing) bool { return l.directory == directory }); index >= 0 {
		found = x.listings[index]
		x.listings = slices.Delete(x.listings, index, index+1)
	} else if len(x.listings) == maxCachedListingCount {
		x.listings = slices.Delete(x.listings, 0, 1)
	}
	x.listings = append(x.listings, found)
	return found
}

func (x *Index) listBlocks(ctx context.Context, directory string) (blocks []fileBlock, _ error) {
	files, err := listFiles(ctx, x.work, []string{directory}, func(n *fileName) bool {
		return x.hasAllSources || n.sourceTag == formatSourceTag(x.sourceID)
	})
	slices.SortFunc(files, compareLowerBounds)
	for chunk := range slices.Chunk(files, filesPerBlock) {
		block := fileBlock{files: chunk, last: chunk[0].fileName}
		for _, file := range chunk {
			// Of two bounds of which one starts with the other, the shorter admits more keys.
			if block.last.endsBefore(file.upperPrefix) || strings.HasPrefix(block.last.upperPrefix, file.upperPrefix) {
				block.last = file.fileName
			}
		}
		blocks = append(blocks, block)
	}
	return blocks, err
}

// listSubtrees returns directories of the record that hold all files with one of keys, which ascend.
func listSubtrees(keys []string) []string {
	directories, previousPrefix := []string{Directory + "/" + fileDirectory}, ""
	for _, key := range keys {
		if prefix := key[:strings.IndexByte(key, '/')+1]; prefix != "" && prefix != previousPrefix {
			if len(directories) > maxSubtreeCount {
				return listDirectories("")
			}
			directories, previousPrefix = append(directories, listNodes(prefix)[1]), prefix
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(directories)))
}

// findFiles returns, newest first, the selected files whose range meets that of the keys.
func (x *Index) findFiles(ctx context.Context, lookup Lookup) (files []storedFile, _ error) {
	first, last := lookup.Keys[0], lookup.Keys[len(lookup.Keys)-1]
	directories := listSubtrees(lookup.Keys)
	blocks := make([][]fileBlock, len(directories))
	err := pipeline.VisitIndexes(ctx, len(directories), requestConcurrency, func(_ context.Context, i int) (err error) {
		blocks[i], err = x.loadBlocks(ctx, directories[i])
		return err
	})
	for _, listed := range blocks {
		for _, block := range listed {
			if block.files[0].lowerBound > last || block.last.endsBefore(first) {
				continue
			}
			for _, file := range block.files {
				if file.lowerBound <= last && !file.endsBefore(first) &&
					lookup.IsSelected(file.jobID, time.Unix(0, file.unixNanos)) {
					files = append(files, file)
				}
			}
		}
	}
	slices.SortFunc(files, func(a, b storedFile) int { return cmp.Compare(b.unixNanos, a.unixNanos) })
	return files, err
}

// A Match is an entry with the header of its file. It keeps that whole file in memory.
type Match struct {
	*Entry
	Job  *Job
	Time time.Time
}

// FindOutcome returns the change at the store of destination, whatever its index in the entry's job was.
func (m Match) FindOutcome(destination Destination) (_ Outcome, isFound bool) {
	for _, outcome := range m.Outcomes {
		if destination.IsSameStore(m.Job.Destinations[outcome.DestinationIndex]) {
			return outcome, true
		}
	}
	return Outcome{}, false
}

// BuildReceipt returns the receipt of outcome, a delivery, without its AttributesHash.
func (m Match) BuildReceipt(outcome Outcome) receipt.Receipt {
	stored := receipt.Receipt{
		Key: m.Key, Size: m.Size, Kind: m.Kind, Checksum: m.Checksum, SourceVersion: m.Version,
		DestinationVersion: outcome.Version, JobID: m.Job.ID, SourceID: m.Job.SourceID, UnixSeconds: m.Time.Unix(),
	}
	switch outcome.Change {
	case Reused:
		stored.Flags = receipt.FlagReused
	case Adopted:
		stored.Flags = receipt.FlagAdopted
	}
	return stored
}

// A Lookup is the search for some keys, in the files that IsSelected accepts.
type Lookup struct {
	// Keys ascend.
	Keys       []string
	IsSelected func(jobID string, writeTime time.Time) bool
	// Visit gets the entries of the key at keyIndex, newest first, until it reports that it needs no more.
	Visit func(keyIndex int, match Match) (isResolved bool)
}

// RunLookup reads only the files that may have an unresolved key. A corrupt or deleted file resolves none.
func (x *Index) RunLookup(ctx context.Context, lookup Lookup) error {
	keys := lookup.Keys
	if len(keys) == 0 {
		return nil
	}
	files, err := x.findFiles(ctx, lookup)
	if err != nil {
		return err
	}
	isResolved := make([]bool, len(keys))
	for _, stored := range files {
		start, end := stored.findKeyRange(keys)
		if start >= end || !slices.Contains(isResolved[start:end], false) {
			continue
		}
		f, err := stored.readFile(ctx)
		if errors.Is(err, recordfile.ErrCorrupt) || errors.Is(err, store.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		for i, entries := start, f.entries; i < end && (x.hasAllSources || f.job.SourceID == x.sourceID); i++ {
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

// findKeyRange returns the indexes of the keys, which ascend, that the file may have.
func (n *fileName) findKeyRange(keys []string) (start, end int) {
	end = sort.Search(len(keys), func(i int) bool { return n.endsBefore(keys[i]) })
	return sort.SearchStrings(keys, n.lowerBound), end
}

// MayHaveChanged returns false only if the job with jobID has recorded neither an intent nor an outcome for any of keys,
// which ascend.
func (x *Index) MayHaveChanged(ctx context.Context, jobID string, keys []string) (bool, error) {
	if len(keys) == 0 {
		return false, nil
	}
	isOfJob := func(id string, _ time.Time) bool { return id == jobID }
	files, err := x.findFiles(ctx, Lookup{Keys: keys, IsSelected: isOfJob})
	files = slices.DeleteFunc(files, func(stored storedFile) bool {
		start, end := stored.findKeyRange(keys)
		return start >= end
	})
	if err != nil || len(files) > maxProbedFileCount {
		return true, err
	}
	for _, stored := range files {
		f, err := stored.readFile(ctx)
		if errors.Is(err, recordfile.ErrCorrupt) || errors.Is(err, store.ErrNotFound) {
			return true, nil
		} else if err != nil {
			return true, err
		}
		for i := range f.entries {
			if _, isFound := slices.BinarySearch(keys, f.entries[i].Key); isFound {
				return true, nil
			}
		}
	}
	return false, nil
}
