package local

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestListingNamesADirectoryThatDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t)
		writeTestFile(t, s, "share/key", "content")
		var share unix.Stat_t
		require.NoError(t, unix.Stat(s.resolvePath("share"), &share))
		var warning atomic.Value
		warned := make(chan struct{})
		s.Warn = func(message string) {
			warning.Store(message)
			close(warned)
		}
		s.readDirent = func(fd int, buffer []byte) (int, error) {
			var status unix.Stat_t
			if unix.Fstat(fd, &status) == nil && status.Ino == share.Ino {
				<-warned
			}
			return unix.ReadDirent(fd, buffer)
		}
		var keys []string
		for object, err := range s.List(t.Context(), store.KeyRange{}) {
			require.NoError(t, err)
			keys = append(keys, object.Key)
		}
		require.Equal(t, []string{"share/key"}, keys)
		require.Contains(t, warning.Load(), strconv.Quote(s.resolvePath("share")))
	})
}
