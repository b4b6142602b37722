package local

// NFSv4 and SMB shares have no POSIX ACLs. Theirs can deny what the mode grants, and grant what it denies.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strconv"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sys/unix"
)

const (
	nfsACLName = "system.nfs4_acl"
	smbACLName = "system.cifs_acl"

	// These values are the same in both protocols.
	aceAllow, aceDeny   = 0, 1
	aceInheritOnly      = 0x8
	aceRead, aceExecute = 0x1, 0x20

	nfsOwner, nfsGroup, nfsEveryone = "OWNER@", "GROUP@", "EVERYONE@"
	// The encoded SIDs S-1-1-0 and S-1-5-11.
	smbEveryone           = "\x01\x01\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00"
	smbAuthenticatedUsers = "\x01\x01\x00\x00\x00\x00\x00\x05\x0b\x00\x00\x00"

	smbGenericRead, smbGenericExecute, smbGenericAll = 1 << 31, 1 << 29, 1 << 28
)

var errMalformedACL = errors.New("the ACL is malformed")

// A shareACE is an entry of the ACL of an NFSv4 or SMB share.
type shareACE struct {
	kind, flags, mask uint32
	principal         string
}

// getBits returns the read and search permissions of an entry of kind that applies to the file itself, or none.
func (e shareACE) getBits(kind uint32) (bits fs.FileMode) {
	if e.kind != kind || e.flags&aceInheritOnly != 0 {
		return 0
	}
	if e.mask&(aceRead|smbGenericRead|smbGenericAll) != 0 {
		bits |= 0o4
	}
	if e.mask&(aceExecute|smbGenericExecute|smbGenericAll) != 0 {
		bits |= 0o1
	}
	return bits
}

// readCommonShareBits returns the permissions that the ACL of a share grants to everyone and denies to nobody but the
// owner, and none after an error. It does not restrict writing.
func readCommonShareBits(readACL aclReader) fs.FileMode {
	decode := decodeNFSACL
	acl, err := readACL.readAll(nfsACLName)
	if isACLUnsupported(err) {
		decode = decodeSMBACL
		acl, err = readACL.readAll(smbACLName)
	}
	if lacksShareACL(acl, err) {
		return 0o7
	}
	entries, decodeErr := decode(acl)
	if err != nil || decodeErr != nil {
		return 0
	}
	var granted, denied fs.FileMode
	for _, entry := range entries {
		if slices.Contains([]string{nfsEveryone, smbEveryone, smbAuthenticatedUsers}, entry.principal) {
			granted |= entry.getBits(aceAllow)
		}
		if entry.principal != nfsOwner {
			denied |= entry.getBits(aceDeny)
		}
	}
	return granted&^denied | 0o2
}

func lacksShareACL(acl []byte, err error) bool {
	return isACLUnsupported(err) || hasErrno(err, errNoAttribute) || err == nil && len(acl) == 0
}

// hasNamedReader reports whether the NFSv4 ACL of a file that this process has created lets another user or group read
// it, as an inherited entry does whatever the file's mode is. It is true after an error.
func hasNamedReader(readACL aclReader) bool {
	acl, err := readACL.readAll(nfsACLName)
	if lacksShareACL(acl, err) {
		return false
	}
	entries, decodeErr := decodeNFSACL(acl)
	if err != nil || decodeErr != nil {
		return true
	}
	// Some servers name the owner and the group by their IDs.
	modePrincipals := []string{nfsOwner, nfsGroup, strconv.Itoa(unix.Geteuid()), strconv.Itoa(unix.Getegid())}
	return slices.ContainsFunc(entries, func(entry shareACE) bool {
		return entry.getBits(aceAllow)&0o4 != 0 && !slices.Contains(modePrincipals, entry.principal)
	})
}

// decodeNFSACL decodes the XDR array of nfsace4 of RFC 7530.
func decodeNFSACL(acl []byte) (entries []shareACE, _ error) {
	input := cryptobyte.String(acl)
	var entryCount uint32
	if !input.ReadUint32(&entryCount) {
		return nil, errMalformedACL
	}
	for range entryCount {
		var entry shareACE
		var principal []byte
		var length uint32
		if !input.ReadUint32(&entry.kind) || !input.ReadUint32(&entry.flags) || !input.ReadUint32(&entry.mask) ||
			!input.ReadUint32(&length) || !input.ReadBytes(&principal, int(length)) || !input.Skip(int(-length%4)) {
			return nil, errMalformedACL
		}
		entry.principal = string(principal)
		entries = append(entries, entry)
	}
	return entries, nil
}

// decodeSMBACL decodes the discretionary ACL of a self-relative security descriptor.
func decodeSMBACL(descriptor []byte) (entries []shareACE, _ error) {
	var header struct {
		_          [16]byte
		DACLOffset uint32
	}
	if _, err := binary.Decode(descriptor, binary.LittleEndian, &header); err != nil ||
		int(header.DACLOffset) > len(descriptor) {
		return nil, errMalformedACL
	} else if header.DACLOffset == 0 { // A descriptor without an ACL grants everything.
		return []shareACE{{kind: aceAllow, mask: smbGenericAll, principal: smbEveryone}}, nil
	}
	var list struct{ _, _, EntryCount, _ uint16 }
	rest := descriptor[header.DACLOffset:]
	size, err := binary.Decode(rest, binary.LittleEndian, &list)
	if err != nil {
		return nil, errMalformedACL
	}
	for range list.EntryCount {
		var entry struct {
			Kind, Flags uint8
			Size        uint16
			Mask        uint32
		}
		rest = rest[size:]
		sidOffset, err := binary.Decode(rest, binary.LittleEndian, &entry)
		// The other kinds of a discretionary ACL have conditions, which may deny access.
		if size = int(entry.Size); err != nil || size < sidOffset || size > len(rest) || entry.Kind > aceDeny {
			return nil, errMalformedACL
		}
		entries = append(entries, shareACE{uint32(entry.Kind), uint32(entry.Flags), entry.Mask, string(rest[sidOffset:size])})
	}
	return entries, nil
}
