package cli

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestFullDemandCoversTheLargestDestinationInventory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root,
		fstest.MapFS{"source/z": {}, "large/a": {}, "large/b": {}, "large/c": {}, "small/a": {}, "small/b": {}}))
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: root + "/source"}}
	for _, name := range []string{"/absent", "/large", "/small"} {
		spec.Destinations = append(spec.Destinations, &hopcopyv1.Location{Url: root + name})
	}
	demand, err := measureFullDemand(t.Context(), spec)
	require.NoError(t, err)
	require.EqualValues(t, 3, demand.GetPayload().GetObjects())
}

func TestFullDemandIncludesTheComparisonOfCopiesThatMayExist(t *testing.T) {
	const content = "content"
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root,
		fstest.MapFS{"source/object": {Data: []byte(content)}, "seeded/object": {Data: []byte(content)}}))
	for url, expectedBytes := range map[string]int{
		root + "/absent": 0, root + "/seeded": 2 * len(content), "s3://bucket/prefix": 2 * len(content),
	} {
		demand, err := measureFullDemand(t.Context(), &hopcopyv1.JobSpec{
			Source: &hopcopyv1.Location{Url: root + "/source"}, Destinations: []*hopcopyv1.Location{{Url: url}},
		})
		require.NoError(t, err)
		require.EqualValues(t, expectedBytes, demand.GetComparedBytes(), url)
		require.EqualValues(t, len(content), demand.GetPayload().GetBytes(), url)
	}
}
