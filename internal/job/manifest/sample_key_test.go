package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestSampleKeyIsNoDirectory(t *testing.T) {
	for _, needMask := range []uint32{0, 1} {
		file := newEntry(0, 1, needMask)
		directory := Entry{Object: store.Object{Key: "later/", Kind: store.KindDirectory}, NeedMask: needMask}
		output := Output{Segment: Segment{Entries: []Entry{file, directory}}}
		require.Equal(t, [][]byte{[]byte(file.Key)}, output.Summarize(directoryLayout, 1).SampleKeys)
	}
}
