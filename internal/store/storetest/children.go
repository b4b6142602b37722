package storetest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func testVisitChildren(t *testing.T, f fixture) {
	for _, key := range []string{"a", "run 1+é/done", "run 1+é/lane/x", "run 1+é/lane/y", "run2/lane/x"} {
		PutObjects(t, f.writer, GenerateObject(key, 1))
	}
	require.NoError(t, f.store.WriteMetadata(t.Context(), "file", nil))
	for directory, expected := range map[string][]string{
		"": {"a", "run 1+é/", "run2/"}, "run 1+é/": {"run 1+é/done", "run 1+é/lane/"}, "missing/": nil, "a/": nil,
	} {
		var keys []string
		require.NoError(
			t,
			store.VisitChildren(t.Context(), f.store, directory, func(key string) { keys = append(keys, key) }),
		)
		slices.Sort(keys)
		require.Equal(t, expected, slices.Compact(keys), directory)
	}
}
