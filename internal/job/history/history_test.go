package history

import (
	"context"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	_ "github.com/hopcopy/hopcopy/internal/base/rapidseed"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

var testDigest = checksum.HashObject([]byte("content"))

func buildJob(id string) *Job {
	return &Job{ID: id, Source: "aws:a=/source", SourceID: "0123456789abcdef", Destinations: []Destination{
		{
			Partner: "ghent",
			Region:  "gcp:b",
			URL:     "gs://b",
		},
		{Partner: "seoul", Region: "azure:c", URL: "az://c", Service: "c"},
	}}
}

func buildEntry(key string, change Change) Entry {
	entry := Entry{Object: store.Object{Key: key, Size: 7, Version: "v1"}, Outcomes: []Outcome{{Change: change}}}
	if change == Copied {
		entry.Checksum = testDigest
	}
	return entry
}

func writeKeys(
	t require.TestingT,
	work store.Metadata,
	jobID string,
	seconds int,
	change Change,
	keys ...string,
) []string {
	var entries []Entry
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		entries = append(entries, buildEntry(key, change))
	}
	names, err := WriteEntries(context.Background(), work, buildJob(jobID), time.Unix(int64(seconds), 0), entries)
	require.NoError(t, err)
	return names
}

func searchRows(t require.TestingT, work store.Metadata, query Query) (lines []string, _ error) {
	search, err := query.Compile()
	require.NoError(t, err)
	err = search.StreamRows(work)(context.Background(), func(rows []Row) error {
		for _, row := range rows {
			lines = append(lines,
				fmt.Sprintf("%s %s %s %v", row.Key, row.Job.ID, row.Change.GetStatus(), row.Checksum == testDigest))
		}
		return nil
	})
	return lines, err
}

func TestFileKeepsEveryField(t *testing.T) {
	expected := &file{job: buildJob("job-1"), time: time.Unix(1e9, 5).UTC(), entries: []Entry{
		{
			Object:   store.Object{Key: "a\xff\x00", Size: 1 << 50, Version: "v", Mode: 0o640, ModTime: time.Unix(-5, 7).UTC()},
			Checksum: testDigest, Attributes: EncodeAttributes(store.Attributes{"t": "text/plain", "-x": ""}),
			Outcomes: []Outcome{{0, Reused, "d0"}, {1, Adopted, "d1"}},
		},
		{Object: store.Object{Key: "b/", Kind: store.KindDirectory}, Outcomes: []Outcome{{1, UnconfirmedDeletion, ""}}},
	}}
	decoded, err := decodeFile(expected.encode())
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	require.Equal(t, store.Attributes{"t": "text/plain", "-x": ""}, decoded.entries[0].Attributes.Decode())
}

func TestEntriesWithLargeAttributesSpanSeveralFiles(t *testing.T) {
	work := fakestore.New()
	entries := make([]Entry, 3000)
	for i := range entries {
		entries[i] = buildEntry(fmt.Sprintf("%04d", i), Copied)
		entries[i].Attributes = EncodeAttributes(store.Attributes{"-x": strings.Repeat(entries[i].Key, 2000)})
	}
	_, err := WriteEntries(t.Context(), work, buildJob("job-1"), time.Now(), entries)
	require.NoError(t, err)
	lines, err := searchRows(t, work, Query{Glob: "*"})
	require.NoError(t, err)
	require.Len(t, lines, len(entries))
}

func TestSearchAndLookupAgreeWithAScanOfAllKeys(t *testing.T) {
	longName := strings.Repeat("n", maxFirstKeyBytes+maxLastSuffixBytes)
	drawPath := func(names ...string) *rapid.Generator[string] {
		return rapid.Map(
			rapid.SliceOfN(rapid.SampledFrom(names), 1, 5),
			func(names []string) string { return strings.Join(names, "/") },
		)
	}
	keyGenerator := drawPath("a", "a", "b", "ab", "a\x00", "e\u0301", "\xff", longName+"a", longName+"b")
	globGenerator := drawPath("a", "b", "a*", "*", "**", "a**", "{a/b,b}", "[ab]", "\u00e9", longName+"b")
	rapid.Check(t, func(t *rapid.T) {
		work := fakestore.New()
		query := Query{Glob: rapid.SampledFrom([]string{"", "/", "./"}).Draw(t, "anchor") + globGenerator.Draw(t, "glob") +
			rapid.SampledFrom([]string{"", "/"}).Draw(t, "suffix")}
		search, err := query.Compile()
		if err != nil {
			t.Skip(err)
		}
		var expected, allKeys []string
		jobIDsByKey := map[string][]string{}
		for index, keys := range rapid.SliceOfN(rapid.SliceOfN(keyGenerator, 1, 4), 1, 30).Draw(t, "files") {
			jobID := fmt.Sprint("job-", index)
			for _, name := range writeKeys(t, work, jobID, index, Copied, keys...) {
				require.LessOrEqual(t, len(path.Base(name))+len("job-0123456789ab")-len(jobID), 255)
			}
			for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
				allKeys, jobIDsByKey[key] = append(allKeys, key), append(jobIDsByKey[key], jobID)
			}
		}
		index := NewIndex(work, buildJob("").SourceID)
		for _, key := range slices.Compact(slices.Sorted(slices.Values(allKeys))) {
			for i := 0; i < len(jobIDsByKey[key]) && search.matcher.IsIncluded(key, false); i++ {
				expected = append(expected, key+" "+jobIDsByKey[key][i]+" copied true")
			}
			var jobIDs []string
			require.NoError(t, index.RunLookup(context.Background(), Lookup{
				Keys: []string{key}, IsSelected: func(string, time.Time) bool { return true },
				Visit: func(_ int, match Match) bool {
					jobIDs = slices.Insert(jobIDs, 0, match.Job.ID)
					return false
				},
			}))
			require.Equal(t, jobIDsByKey[key], jobIDs)
		}
		lines, err := searchRows(t, work, query)
		require.NoError(t, err)
		require.Equal(t, expected, lines)
	})
}

// A countingStore counts the listed names and the reads.
type countingStore struct {
	store.Metadata
	nameCount, readCount atomic.Int64
}

func (s *countingStore) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		s.Metadata.ListMetadata(ctx, directory)(func(name string, err error) bool {
			s.nameCount.Add(1)
			return yield(name, err)
		})
	}
}

func (s *countingStore) ReadMetadata(ctx context.Context, name string) ([]byte, error) {
	s.readCount.Add(1)
	return s.Metadata.ReadMetadata(ctx, name)
}

func TestNarrowGlobReadsOnlyItsFiles(t *testing.T) {
	work := fakestore.New()
	for run := range 2000 {
		writeKeys(t, work, fmt.Sprint("job-", run), run, Copied,
			fmt.Sprintf("run%d/S%d/reads", run, run), fmt.Sprintf("run%d/S%d/reads", run, run+1))
	}
	counted := &countingStore{Metadata: work}
	for glob, expected := range map[string][3]int64{
		"/run77/": {2, 2 * 1, 1}, "run77/**": {2, 2 * 2000, 1}, "S77/": {2, 2 * 2000, 2}, // A search lists twice.
	} {
		lines, err := searchRows(t, counted, Query{Glob: glob})
		require.NoError(t, err)
		require.Equal(t, expected, [3]int64{int64(len(lines)), counted.nameCount.Swap(0), counted.readCount.Swap(0)}, glob)
	}
}

func TestRepeatedTasksAndIntentsAreResolved(t *testing.T) {
	work := fakestore.New()
	for seconds, step := range []struct {
		jobID  string
		change Change
		keys   []string
	}{
		{"job-1", UnconfirmedCopy, []string{"a", "b"}},
		{"job-1", UnconfirmedCopy, []string{"a", "b"}},
		{"job-1", Copied, []string{"a"}},
		{"job-1", Adopted, []string{"a"}},
		{"job-2", Adopted, []string{"a", "b"}},
		{"job-3", UnconfirmedDeletion, []string{"a", "b"}},
		{"job-3", Deleted, []string{"a"}},
		{"job-3", Copied, []string{"a"}},
		{"job-3", Deleted, []string{"a"}},
		{"job-3", Deleted, []string{"a"}},
	} {
		writeKeys(t, work, step.jobID, seconds, step.change, step.keys...)
	}
	lines, err := searchRows(t, work, Query{Glob: "*"})
	require.NoError(t, err)
	require.Equal(t, []string{
		"a job-1 copied true", "a job-2 adopted true", "a job-3 deleted true", "a job-3 copied true", "a job-3 deleted true",
		"b job-1 unconfirmed_copy false", "b job-2 adopted false", "b job-3 unconfirmed_deletion false",
	}, lines)
	lines, err = searchRows(t, work, Query{Glob: "b", Since: time.Unix(4, 0), JobID: "job-2"})
	require.NoError(t, err)
	require.Equal(t, []string{"b job-2 adopted false"}, lines)
}

func TestCorruptFileIsReportedAfterTheRowsOfTheOthers(t *testing.T) {
	work, export := fakestore.New(), fakestore.New()
	name := writeKeys(t, work, "job-1", 1, Copied, "a")[0]
	writeKeys(t, work, "job-1", 2, Copied, "b")
	require.NoError(t, work.WriteMetadata(t.Context(), name, []byte("damaged")))
	fileCount, err := Export(t.Context(), work, export)
	require.NoError(t, err)
	require.Equal(t, 2, fileCount)
	lines, err := searchRows(t, export, Query{Glob: "*"})
	require.ErrorIs(t, err, recordfile.ErrCorrupt)
	require.ErrorContains(t, err, name)
	require.Equal(t, []string{"b job-1 copied true"}, lines)
}
