package e2e

import (
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// faultyShare adds the faults of network file systems to a FUSE mount.
type faultyShare struct {
	fuse.RawFileSystem
	// missingPrefix, if set, selects the names that readdir returns and whose lookups give ENOENT.
	missingPrefix    string
	renumbersInodes  bool
	deniesAttributes bool
	// cachesAttributes gives each new link a node of its own whose attributes the kernel caches, as libfuse does.
	cachesAttributes bool
	// linkedNodes maps the node ID of such a link to that of its file.
	linkedNodes sync.Map

	lastInode atomic.Uint64
	// syncGate stalls each fsync while it is locked.
	syncGate sync.RWMutex
	// syncCount counts the syncs that have started, and stalledSyncCount those that are waiting for syncGate.
	syncCount, stalledSyncCount atomic.Int64
}

// mountShare serves the content of the directory at path, which is created if needed, through share.
func (f *fixture) mountShare(path string, share *faultyShare) {
	require.NoError(f.T, os.MkdirAll(path, 0o755))
	require.NoError(f.T, os.Rename(path, path+"-backing"))
	f.serveShare(path+"-backing", path, share)
}

// serveShare mounts the directory backing at path through share. It creates both if needed.
func (f *fixture) serveShare(backing, path string, share *faultyShare) {
	require.NoError(f.T, os.MkdirAll(backing, 0o755))
	require.NoError(f.T, os.MkdirAll(path, 0o755))
	root, err := fs.NewLoopbackRoot(backing)
	require.NoError(f.T, err)
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableReadDirPlus: true}}
	share.RawFileSystem = fs.NewNodeFS(root, options)
	server, err := fuse.NewServer(share, path, &options.MountOptions)
	if err != nil {
		f.T.Skip("cannot mount a FUSE file system:", err)
	}
	go server.Serve()
	f.T.Cleanup(func() { require.NoError(f.T, syscall.Unmount(path, syscall.MNT_DETACH)) })
	require.NoError(f.T, server.WaitMount())
}

func (s *faultyShare) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if s.missingPrefix != "" && strings.HasPrefix(name, s.missingPrefix) {
		return fuse.ENOENT
	}
	return s.RawFileSystem.Lookup(cancel, in, name, out)
}

func (s *faultyShare) Link(cancel <-chan struct{}, in *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	status := s.RawFileSystem.Link(cancel, in, name, out)
	if s.cachesAttributes && status.Ok() {
		nodeID := math.MaxUint32 + s.lastInode.Add(1)
		s.linkedNodes.Store(nodeID, out.NodeId)
		out.NodeId = nodeID
		out.Ctime-- // The unlink that follows changes the ctime, however fine the clock is.
		out.SetEntryTimeout(time.Hour)
		out.SetAttrTimeout(time.Hour)
	}
	return status
}

func (s *faultyShare) Forget(nodeID, lookupCount uint64) {
	if _, isLinked := s.linkedNodes.Load(nodeID); !isLinked {
		s.RawFileSystem.Forget(nodeID, lookupCount)
	}
}

func (s *faultyShare) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if nodeID, isLinked := s.linkedNodes.Load(in.NodeId); isLinked {
		in.NodeId = nodeID.(uint64)
	}
	status := s.RawFileSystem.GetAttr(cancel, in, out)
	if s.renumbersInodes {
		out.Ino = s.lastInode.Add(1)
	}
	return status
}

func (s *faultyShare) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if s.deniesAttributes && in.Valid&fuse.FATTR_SIZE == 0 {
		return fuse.EPERM
	}
	return s.RawFileSystem.SetAttr(cancel, in, out)
}

func (s *faultyShare) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	s.syncCount.Add(1)
	s.stalledSyncCount.Add(1)
	s.syncGate.RLock()
	s.stalledSyncCount.Add(-1)
	defer s.syncGate.RUnlock()
	return s.RawFileSystem.Fsync(cancel, in)
}
