package local

import "golang.org/x/sys/unix"

const errNoAttribute = unix.ENOATTR

// readNoACL stands for a system without POSIX ACLs.
func readNoACL(string, []byte) (int, error) { return 0, errNoAttribute }

func newPathACLReader(string) aclReader { return readNoACL }

func (*directoryTree) newKeyACLReader(confinedPath, string) aclReader { return readNoACL }

func newDescriptorACLReader(int) aclReader { return readNoACL }
