package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The label leaves no room for the provenance, so only an intent shows who wrote the copies.
func TestWriteWithLargeMetadataStaysItsJobsOwn(t *testing.T) {
	t.Parallel()
	for _, content := range []string{"1", "1L"} {
		require.Nil(t, runText(t, "put A/a "+content+" "+strings.Repeat("x", 2000)+`
put A/z 2
cp A/ G/ --rule=+a
  at written 1 crash-all
expect G/a copied `+content+`
remove A/a
cp A/ G/ --delete
expect G/a deleted none
`, &Coverage{}))
	}
}
