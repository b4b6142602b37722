package local

import (
	"encoding/binary"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func encodeNFSACL(entries ...shareACE) []byte {
	acl := binary.BigEndian.AppendUint32(nil, uint32(len(entries)))
	for _, entry := range entries {
		for _, field := range []uint32{entry.kind, entry.flags, entry.mask, uint32(len(entry.principal))} {
			acl = binary.BigEndian.AppendUint32(acl, field)
		}
		acl = append(acl, entry.principal...)
		acl = append(acl, make([]byte, -len(acl)&3)...)
	}
	return acl
}

func encodeSMBACL(entries ...shareACE) []byte {
	acl := append(make([]byte, 16), 20, 0, 0, 0, 2, 0, 0, 0, byte(len(entries)), 0, 0, 0)
	for _, entry := range entries {
		acl = append(acl, byte(entry.kind), byte(entry.flags), byte(8+len(entry.principal)), 0)
		acl = append(binary.LittleEndian.AppendUint32(acl, entry.mask), entry.principal...)
	}
	return acl
}

// newShareACLReader stands for a file system that supports only the attribute supportedName.
func newShareACLReader(supportedName string, acl []byte) aclReader {
	return func(name string, buffer []byte) (int, error) {
		if name != supportedName {
			return -1, unix.EOPNOTSUPP
		}
		copy(buffer, acl)
		return len(acl), nil
	}
}

func TestShareACLRestrictsTheModeOfACopy(t *testing.T) {
	const all = aceRead | aceExecute
	for name, share := range map[string]struct {
		encode         func(...shareACE) []byte
		everyone, user string
	}{
		nfsACLName: {encodeNFSACL, nfsEveryone, "guest@example.org"},
		smbACLName: {encodeSMBACL, smbEveryone, "\x01\x02\x00\x00\x00\x00\x00\x05\x20\x00\x00\x00\x22\x02\x00\x00"},
	} {
		public := shareACE{aceAllow, 0, all, share.everyone}
		for _, test := range []struct {
			entries  []shareACE
			expected fs.FileMode
		}{
			{[]shareACE{public}, 0o775},
			{[]shareACE{{aceDeny, aceInheritOnly, all, share.user}, public}, 0o775},
			{[]shareACE{{aceDeny, 0, aceRead, share.user}, public}, 0o711},
			{[]shareACE{{aceDeny, 0, all, share.user}, public}, 0o700},
			{[]shareACE{{aceAllow, 0, all, share.user}}, 0o700},
			{[]shareACE{{aceAllow, aceInheritOnly, all, share.everyone}}, 0o700},
		} {
			require.Equal(t, test.expected, restrictMode(0o775, newShareACLReader(name, share.encode(test.entries...))),
				"%s %v", name, test.entries)
		}
		for acl := share.encode(public); len(acl) > 1; {
			acl = acl[:len(acl)-1]
			require.Equal(t, fs.FileMode(0o700), restrictMode(0o775, newShareACLReader(name, acl)), "%s %x", name, acl)
		}
	}
	require.Equal(t, fs.FileMode(0o775), restrictMode(0o775, newShareACLReader("", nil)))
}

func TestInheritedNFSEntryExposesFiles(t *testing.T) {
	modeEntries := []shareACE{{aceAllow, 0, aceRead, nfsOwner}, {aceAllow, 0, aceRead, nfsGroup}}
	require.False(t, hasNamedReader(newShareACLReader("", nil)))
	require.False(t, hasNamedReader(newShareACLReader(nfsACLName, encodeNFSACL(modeEntries...))))
	require.True(t, hasNamedReader(func(string, []byte) (int, error) { return -1, unix.EIO }))
	inherited := slices.Concat(modeEntries, []shareACE{{aceAllow, 0, aceRead, "staff@example.org"}})
	require.True(t, hasNamedReader(newShareACLReader(nfsACLName, encodeNFSACL(inherited...))))
}
