package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachDestinationAcceptsAFilterOfTheDocumentedSize(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("WL-0-000007/reads", "WL-1-015000/reads", "other/reads")
	flags := []string{"--max-cost", "1"}
	for index := range f.destinations {
		var file strings.Builder
		for number := 0; file.Len() < 256<<10; number++ {
			fmt.Fprintf(&file, "+ /WL-%d-%06d/\n", index, number)
		}
		require.Equal(t, 256<<10, file.Len())
		flags = append(flags, "--destination-filter", fmt.Sprintf("%d=%s", index+1, f.writeList(file.String())))
	}
	job := f.runCopy(0, flags...)
	for index, key := range []string{"WL-0-000007/reads", "WL-1-015000/reads"} {
		require.Equal(t, map[string]string{key: "copied"}, f.getStatuses(job, index))
		require.NoDirExists(t, filepath.Join(f.destinations[index], "other"))
	}
}
