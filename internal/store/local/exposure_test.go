package local

import (
	"encoding/binary"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// newTestACLReader returns an ACL with the permissions of mode, whose group bits are the mask, and two more entries.
func newTestACLReader(mode, owningGroup, namedUser fs.FileMode) aclReader {
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for tag, bits := range map[uint64]fs.FileMode{1: mode >> 6, 2: namedUser, 4: owningGroup, 16: mode >> 3, 32: mode} {
		acl = binary.LittleEndian.AppendUint64(acl, tag|uint64(bits&0o7)<<16)
	}
	return func(_ string, buffer []byte) (int, error) {
		copy(buffer, acl)
		return len(acl), nil
	}
}

func TestRestrictedModeGrantsExactlyTheAccessThatAllUsersHave(t *testing.T) {
	readNoACL := func(string, []byte) (int, error) { return -1, errNoAttribute }
	for mode := fs.FileMode(0o400); mode <= 0o777; mode++ {
		requireAccess := func(restricted, common fs.FileMode) {
			if restricted&^mode != 0 || restricted&0o755 != mode&0o700|common&0o5*0o11 {
				t.Fatalf("mode %04o with common bits %o became %04o", mode, common&0o7, restricted)
			}
			require.Equal(t, restricted, restrictMode(restricted, readNoACL))
		}
		requireAccess(restrictMode(mode, readNoACL), mode&(mode>>3))
		requireAccess(restrictMode(mode, func(string, []byte) (int, error) { return -1, unix.EIO }), 0)
		for entries := range fs.FileMode(0o100) {
			owningGroup, namedUser := entries>>3, entries&0o7
			requireAccess(restrictMode(mode, newTestACLReader(mode, owningGroup, namedUser)),
				mode&(mode>>3)&owningGroup&namedUser)
		}
	}
	for _, mode := range []fs.FileMode{0o664, 0o775, 0o777} {
		require.Equal(t, mode, restrictMode(mode, readNoACL))
	}
}

func TestOnlyAFileWithARestrictedModeGetsAnotherVersionAsASource(t *testing.T) {
	s := openTestStore(t)
	for mode, expected := range map[fs.FileMode]fs.FileMode{0o644: 0o644, 0o600: 0o600, 0o640: 0o600} {
		writeTestFile(t, s, "key", "")
		require.NoError(t, os.Chmod(s.resolvePath("key"), mode))
		s.IsSource = false
		stored := statTestKey(t, s, "key")
		s.IsSource = true
		source := statTestKey(t, s, "key")
		require.Equal(t, mode, stored.Mode)
		require.Equal(t, expected, source.Mode)
		require.Equal(t, mode == expected, stored.Version == source.Version)
		storetest.RequireObject(t, s, storetest.NewObject("key", nil))
	}
}

func TestPrivateObjectIsNotStagedWhereEveryFileIsReadable(t *testing.T) {
	s := openTestStore(t)
	writer := storetest.OpenWriter(t, s, "gateway").(*Writer)
	writer.attributes.exposesFiles = true
	for _, test := range []struct {
		mode        fs.FileMode
		parentModes store.DirectoryModes
		isPublic    bool
	}{{0o600, "\055", false}, {0o644, "\000", false}, {0o644, "\055", true}, {0, "", true}} {
		multipart := generateMultipart("key")
		multipart.Upload.Source.Mode, multipart.Upload.Source.ParentModes = test.mode, test.parentModes
		multipart.Object.Source = multipart.Upload.Source
		results, err := writer.PutObjects(t.Context(), []store.WholeObject{multipart.Object})
		require.NoError(t, err)
		part, content := multipart.GetPart(0)
		for _, err := range []error{results[0].Err, writer.PutPart(t.Context(), multipart.Upload, part, store.Bytes(content))} {
			if test.isPublic {
				require.NoError(t, err)
			} else {
				storetest.RequireObjectError(t, err, "key")
				require.ErrorIs(t, err, errExposed)
				require.Empty(t, listFiles(t, s.root))
			}
		}
	}
}

func TestOrdinaryFileSystemExposesNoFiles(t *testing.T) {
	s := openTestStore(t)
	require.NoError(t, os.Chmod(s.root, 0o755))
	require.False(t, storetest.OpenWriter(t, s, "gateway").(*Writer).attributes.exposesFiles)
}
