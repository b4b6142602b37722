package socketio

import (
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minSpliceBytes = 128 << 10
	pipeBytes      = 1 << 20
)

// A spliceStream passes large buffers to the socket by reference. It is a prototype: it never closes its pipe,
// and a retransmission can read a buffer that has been reused.
type spliceStream struct {
	rawStream
	pipe [2]int
}

func (s *spliceStream) WriteBuffers(buffers net.Buffers) (int, error) {
	for index, content := range buffers {
		if len(content) < minSpliceBytes {
			continue
		}
		headSize, err := s.spliceContent(buffers[:index], content)
		if err != nil {
			return 0, err
		}
		tailSize, err := s.rawStream.WriteBuffers(buffers[index+1:])
		return headSize + len(content) + tailSize, err
	}
	return s.rawStream.WriteBuffers(buffers)
}

func (s *spliceStream) spliceContent(head net.Buffers, content []byte) (headSize int, err error) {
	if s.pipe[0] == 0 {
		if err := unix.Pipe2(s.pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
			return 0, err
		}
		_, _ = unix.FcntlInt(uintptr(s.pipe[0]), unix.F_SETPIPE_SZ, pipeBytes)
	}
	for _, section := range head {
		if _, err := unix.Write(s.pipe[1], section); err != nil {
			return 0, err
		}
		headSize += len(section)
	}
	var errno syscall.Errno
	pipedSize := uintptr(headSize)
	err = s.socket.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && (len(content) > 0 || pipedSize > 0); {
			if len(content) > 0 {
				vector := unix.Iovec{Base: &content[0]}
				vector.SetLen(len(content))
				size, _, pipeErrno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(s.pipe[1]), uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0)
				if pipeErrno == 0 {
					content, pipedSize = content[size:], pipedSize+size
				}
			}
			var size uintptr
			if size, _, errno = unix.RawSyscall6(unix.SYS_SPLICE, uintptr(s.pipe[0]), 0, descriptor, 0, pipedSize, unix.SPLICE_F_NONBLOCK); errno == 0 {
				pipedSize -= size
			}
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("splice", errno)
	}
	return headSize, err
}
