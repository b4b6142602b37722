package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestSampleKeyIsNoDirectory(t *testing.T) {
	for _, needMask := range []uint32{0, 1} {
		file := newEntry(0, 1, needMask)
		directory := BuildKeyEntry("later/", RoleWhole, buildDecisions(needMask)...)
		directory.Kind = store.KindDirectory
		output := Output{Segment: Segment{Entries: []Entry{file, directory}}}
		require.Equal(t, [][]byte{[]byte(file.Key), []byte(file.Key)}, output.Summarize(directoryLayout).SampleKeys)
	}
}
