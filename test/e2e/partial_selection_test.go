package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestUnselectedSentinelIsWithdrawnWhereItsDirectoryChanges(t *testing.T) {
	for name, buildFlags := range map[string]func(f *fixture) []string{
		"file list": func(f *fixture) []string { return []string{"--files-from", f.writeList("run/new\nshared/new\n")} },
		"exclude":   func(*fixture) []string { return []string{"--exclude", "*.done", "--delete"} },
		"include":   func(*fixture) []string { return []string{"--include", "/run/new", "--include", "/shared/new"} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("a.done", "other/a.done", "run/a.done", "run/z.done", "shared/edited.done", "z.done")
			common := []string{"--max-cost", "1", "--publish-last", "*.done"}
			f.runCopy(0, common...)
			f.writeSourceKeys("run/new", "shared/new", "shared/foreign.done")
			for _, destination := range f.destinations {
				for _, key := range []string{"shared/edited.done", "shared/foreign.done"} {
					require.NoError(t, os.WriteFile(filepath.Join(destination, key), []byte("partner"), 0o644))
				}
			}
			f.runCopy(0, append(buildFlags(f), common...)...)
			f.requirePublishedFiles("other/a.done", "run/new", "shared/edited.done", "shared/foreign.done", "shared/new")
			f.runCopy(0, append(common, "--existing", "replace")...)
			for _, destination := range f.destinations {
				requireContent(t, "run/z.done", destination, "run/z.done")
				harness.RequireDocument[verification](f, 0, "verify", destination)
			}
		})
	}
}

func TestPartialListingOfTheParentOfACopyKeepsTheOriginals(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("week/-edited", []byte("old"))
	for index := range 1000 { // These keys precede ".hopcopy", and fill the interval between two looks for a gap.
		f.writeSourceFile(fmt.Sprintf("week/-other-%d", index), nil)
	}
	original := sourceRegion + "=" + f.source
	copied := sourceRegion + "=" + f.destinations[0]
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.StartCluster()
	f.copyLocations(0, original+"/week", copied+"/week")
	f.writeSourceFile("week/-edited", []byte("new"))
	f.copyLocations(1, copied, original, "--files-from", f.writeList("week/-edited\n"))
	f.copyLocations(1, copied, original, "--include", "/week/-edited")
	requireContent(t, "new", f.source, "week/-edited")
}
