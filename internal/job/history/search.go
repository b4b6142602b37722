package history

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A Query selects changes. Each field but Glob may be zero.
type Query struct {
	// Glob has the syntax of --include.
	Glob  string
	JobID string
	Since time.Time
	// IsReported selects destinations. Calls may be concurrent.
	IsReported func(Destination) bool
}

// A Search is a compiled Query.
type Search struct {
	query   Query
	matcher *selection.Matcher
	// directories holds names that each matching key has.
	directories directoryFilter
}

// Compile returns an error for an invalid glob.
func (q Query) Compile() (*Search, error) {
	rules := &hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: q.Glob}}}
	if err := selection.Validate(rules); err != nil {
		return nil, err
	}
	matcher, err := selection.Compile(rules)
	search := &Search{query: q, matcher: matcher}
	for _, name := range listRequiredDirectories(q.Glob) {
		search.directories.addName(name)
	}
	return search, err
}

// listRequiredDirectories returns names of directories that each match of glob has. It omits a name that is not ASCII,
// which has several encodings, and all of them if a "/" may be part of a class or an alternative.
func listRequiredDirectories(glob string) []string {
	if end := strings.IndexAny(glob, `{[\`); end >= 0 {
		glob = glob[:end]
	}
	names := strings.Split(glob, "/")
	return slices.DeleteFunc(names[:len(names)-1], func(name string) bool {
		return name == "" || name == "." ||
			strings.ContainsFunc(name, func(c rune) bool { return c == '*' || c == '?' || c > '~' })
	})
}

func (s *Search) mayMatchFile(name *fileName) bool {
	if s.query.JobID != "" && name.jobID != s.query.JobID || time.Unix(0, name.unixNanos).Before(s.query.Since) ||
		!name.directories.containsAll(&s.directories) {
		return false
	}
	candidate, exists := s.matcher.FindCandidate(name.lowerBound)
	return exists && !name.endsBefore(candidate)
}

// listCandidates returns the files that may have a match.
func (s *Search) listCandidates(ctx context.Context, work store.Metadata) ([]storedFile, error) {
	return listFiles(ctx, work, listDirectories(s.matcher.FindSharedPrefix()), s.mayMatchFile)
}

// HasCandidates reports whether work has a file that the search would read.
func (s *Search) HasCandidates(ctx context.Context, work store.Metadata) (bool, error) {
	files, err := s.listCandidates(ctx, work)
	return len(files) > 0, err
}

// fileMatches holds the matches of one file as sort records.
type fileMatches struct {
	*fileName
	records []string
	// corruption is why the file could not be decoded, or nil.
	corruption error
}

// StreamRows streams the rows of each matching key, in key order and then in time order. Its memory holds the names of
// the candidate files, and it sorts the rows of files whose keys overlap in a temporary file. A corrupt file is reported
// after the rows of all others.
func (s *Search) StreamRows(workStores ...store.Metadata) pipeline.Stream[[]Row] {
	return func(ctx context.Context, emit func([]Row) error) error {
		var files []candidate
		for _, work := range workStores {
			listed, err := (&candidateLister{search: s, work: work}).listInitialFiles(ctx)
			if err != nil {
				return err
			}
			files = append(files, listed...)
		}
		slices.SortFunc(files, func(a, b candidate) int { return compareLowerBounds(a.storedFile, b.storedFile) })
		jobs := &jobTable{}
		sorter := rowSorter{jobs: jobs, emit: emit, records: extsort.New(extsort.DefaultRunBytes)}
		defer func() { sorter.records.Close() }()
		var corruptions []error
		err := pipeline.Map(pipeline.StreamSlice(files), requestConcurrency,
			func(ctx context.Context, stored candidate) (fileMatches, error) {
				return s.readMatches(ctx, stored, jobs)
			},
		)(ctx, func(matches fileMatches) error {
			if matches.corruption != nil {
				corruptions = append(corruptions, matches.corruption)
			}
			return sorter.addFile(matches)
		})
		if err == nil {
			err = sorter.flushRows()
		}
		return errors.Join(append(corruptions, err)...)
	}
}

func (s *Search) readMatches(ctx context.Context, stored candidate, jobs *jobTable) (fileMatches, error) {
	matches := fileMatches{fileName: stored.fileName}
	files, err := stored.readCurrentFiles(ctx)
	if errors.Is(err, recordfile.ErrCorrupt) {
		matches.corruption, err = err, nil
	}
	for _, f := range files {
		s.appendMatches(&matches, f, jobs)
	}
	return matches, err
}

func (s *Search) appendMatches(matches *fileMatches, f *file, jobs *jobTable) {
	var reportedMask uint32
	for index, destination := range f.job.Destinations {
		if s.query.IsReported == nil || s.query.IsReported(destination) {
			reportedMask |= 1 << index
		}
	}
	var header, record []byte
	for i := range f.entries {
		entry := &f.entries[i]
		if reportedMask == 0 || !s.matcher.IsIncluded(entry.Key, false) {
			continue
		}
		if header == nil {
			header = binary.BigEndian.AppendUint64(nil, uint64(f.time.UnixNano()))
			header = binary.AppendUvarint(header, uint64(jobs.internJob(f.job)))
		}
		record = appendSortRecord(record[:0], header, entry, reportedMask)
		matches.records = append(matches.records, string(record))
	}
}
