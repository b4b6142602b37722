package synthetic_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

func openStore(t testing.TB, location string) store.Store {
	opened, err := synthetic.Open(location)
	require.NoError(t, err)
	t.Cleanup(func() { opened.Close() })
	return opened
}

func findNextObject(t testing.TB, source store.Store, startAfter string) store.Object {
	for object, err := range source.List(t.Context(), store.KeyRange{StartAfter: startAfter}) {
		require.NoError(t, err)
		return object
	}
	return store.Object{}
}

func readObject(t *testing.T, source store.Store, object store.Object) store.WholeObject {
	content := make([]byte, object.Size)
	_, err := source.ReadRange(t.Context(), object, 0, content)
	require.NoError(t, err)
	return storetest.NewObject(object.Key, content)
}

func TestConformance(t *testing.T) {
	const query = "?objects=40&size=64&spread=1&large_objects=1&large_size=8189"
	source := openStore(t, "synthetic://"+query)
	var dataset []store.WholeObject
	for _, object := range storetest.CollectItems(t, source.List(t.Context(), store.KeyRange{})) {
		dataset = append(dataset, readObject(t, source, object))
	}
	storetest.RunSuite(t, storetest.Config{PartSize: units.KiB, FixedDataset: dataset,
		OpenStore: func(t *testing.T) store.Store {
			return openStore(t, "synthetic://"+t.TempDir()+query)
		}})
}

func TestKeysAreOrderedAndSizesAreSkewed(t *testing.T) {
	source := openStore(t, "synthetic://?objects=50000&size=1000&large_objects=3&large_size=1TB")
	var sizes []units.Bytes
	previousKey := ""
	for _, object := range storetest.CollectItems(t, source.List(t.Context(), store.KeyRange{})) {
		require.Less(t, previousKey, object.Key)
		previousKey = object.Key
		sizes = append(sizes, object.Size)
	}
	slices.Sort(sizes)
	require.Len(t, sizes, 50000)
	require.InDelta(t, 1000, int(sizes[25000]), 50)
	require.Greater(t, sizes[49500], 20*sizes[25000])
	require.Equal(t, 49997, slices.Index(sizes, units.TB))
}

func TestListingResumesInLargeDataset(t *testing.T) {
	source := openStore(t, "synthetic://?objects=10000000000")
	require.Contains(t, findNextObject(t, source, "run-33/shard-500000/").Key, "/5000000000-")
}

func TestRangesMatchWholeContent(t *testing.T) {
	source := openStore(t, "synthetic://?objects=1&size=100&spread=0")
	object := findNextObject(t, source, "")
	expected := readObject(t, source, object).Content
	rapid.Check(t, func(t *rapid.T) {
		offset := rapid.IntRange(0, 100).Draw(t, "offset")
		content := make([]byte, rapid.IntRange(0, 100-offset).Draw(t, "length"))
		_, err := source.ReadRange(t.Context(), object, units.Bytes(offset), content)
		require.NoError(t, err)
		require.Equal(t, expected[offset:][:len(content)], content)
	})
	reseeded := openStore(t, "synthetic://?objects=1&size=100&spread=0&seed=1")
	require.NotEqual(t, expected, readObject(t, reseeded, findNextObject(t, reseeded, "")).Content)
}

func TestSummaryCombinesWritesOfSeparateMappings(t *testing.T) {
	const query = "?objects=4&size=2048&spread=0"
	directory := t.TempDir()
	source := openStore(t, "synthetic://"+query)
	location := "synthetic://" + directory + query
	objects := storetest.CollectItems(t, source.List(t.Context(), store.KeyRange{}))
	reader := openStore(t, location)
	require.Empty(t, storetest.ListKeys(t, reader, ""))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	first, second := storetest.OpenWriter(t, openStore(t, location), "first"), storetest.OpenWriter(t,
		openStore(t, location), "second")
	for range 8 { // 16 writes would overflow a 4-bit count into the next object's.
		storetest.PutObjects(t, first, readObject(t, source, objects[0]))
		storetest.PutObjects(t, second, readObject(t, source, objects[0]))
	}
	multipart := storetest.SplitObject(readObject(t, source, objects[2]), units.KiB)
	multipart.PutParts(t, first, 0)
	multipart.PutParts(t, second, 0, 1)
	multipart.CompleteUpload(t, first)
	wrongContent := storetest.NewObject(objects[3].Key, readObject(t, source, objects[1]).Content)
	results, err := first.PutObjects(t.Context(), []store.WholeObject{wrongContent, storetest.NewObject("unknown", nil)})
	require.NoError(t, err)
	storetest.RequireObjectError(t, results[0].Err, objects[3].Key)
	storetest.RequireObjectError(t, results[1].Err, "unknown")

	require.Equal(t, []string{objects[0].Key, objects[2].Key}, storetest.ListKeys(t, reader, ""))
	summary, err := synthetic.ReadSummary(location)
	require.NoError(t, err)
	require.Equal(t, synthetic.Summary{
		TotalObjects: 4, TotalBytes: 4 * 2048, ArrivedObjects: 2, ArrivedParts: 2, ArrivedBytes: 2 * 2048,
		RewrittenObjects: 1, WrittenParts: 3, WrittenBytes: 16*2048 + 3*1024, RejectedWrites: 2,
	}, summary)
}

func TestInvalidURLNamesTheCause(t *testing.T) {
	for suffix, expected := range map[string]string{
		"":                           "objects is required",
		"?objects=-1":                "invalid parameter objects",
		"?objects=1&objects=2":       "invalid parameter objects",
		"?objects=1&sizes=2":         "invalid parameter sizes",
		"?objects=1&spread=NaN":      "from 0 to 5",
		"?objects=1&size=6TiB":       "at most",
		"?objects=1&large_objects=2": "exceeds objects",
		"relative/path?objects=1":    "synthetic:///DIRECTORY",
	} {
		_, err := synthetic.Open("synthetic://" + suffix)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add("objects=9&size=5TiB&spread=5&large_objects=2&large_size=0&seed=7")
	f.Fuzz(func(t *testing.T, query string) {
		source, err := synthetic.Open("synthetic://?" + query)
		if err != nil {
			return
		}
		if listed := findNextObject(t, source, ""); listed.Key != "" {
			object, err := source.Stat(t.Context(), listed.Key)
			require.NoError(t, err)
			require.Equal(t, listed, object)
			require.GreaterOrEqual(t, object.Size, units.Bytes(0))
		}
	})
}

func BenchmarkList(b *testing.B) {
	source := openStore(b, "synthetic://?objects=1000000")
	keyCount := 0
	for b.Loop() {
		for _, err := range source.List(b.Context(), store.KeyRange{}) {
			if err != nil {
				b.Fatal(err)
			}
			keyCount++
		}
	}
	b.ReportMetric(float64(keyCount)/b.Elapsed().Seconds(), "keys/s")
}

func BenchmarkReadRange(b *testing.B) {
	source := openStore(b, "synthetic://?objects=1&size=1TB&spread=0")
	object := findNextObject(b, source, "")
	content := make([]byte, 4*units.MiB)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		_, err := source.ReadRange(b.Context(), object, 0, content)
		require.NoError(b, err)
	}
}
