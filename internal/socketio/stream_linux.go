package socketio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount is the number of buffers in one system call.
const maxVectorCount = 8

// A rawStream does not announce its system calls to the Go scheduler, which would wake its monitor thread and hand the
// processor to another thread. That is safe because the socket never blocks. See journal/relay-cpu.md.
type rawStream struct{ socket syscall.RawConn }

// NewStream returns the Stream of conn.
func NewStream(conn net.Conn) Stream {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if socket, err := tcpConn.SyscallConn(); err == nil {
			return rawStream{socket}
		}
	}
	return portableStream{conn}
}

func (s rawStream) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	var size uintptr
	var errno syscall.Errno
	err := s.socket.Read(func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			size, _, errno = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)))
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case size == 0:
		return 0, io.EOF
	}
	return int(size), nil
}

func (s rawStream) WriteBuffers(buffers net.Buffers) (int, error) {
	var totalSize int
	var errno syscall.Errno
	err := s.socket.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 || errno == unix.EINTR; {
			vectors := appendVectors(make([]unix.Iovec, 0, maxVectorCount), buffers, totalSize)
			if len(vectors) == 0 {
				break
			}
			var size uintptr
			size, _, errno = unix.RawSyscall(unix.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)))
			if errno == 0 {
				totalSize += int(size)
			}
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("writev", errno)
	}
	return totalSize, err
}

// appendVectors fills the capacity of vectors with the bytes from offset in the concatenation of buffers.
func appendVectors(vectors []unix.Iovec, buffers net.Buffers, offset int) []unix.Iovec {
	for _, content := range buffers {
		if offset < len(content) && len(vectors) < cap(vectors) {
			vector := unix.Iovec{Base: &content[offset]}
			vector.SetLen(len(content) - offset)
			vectors = append(vectors, vector)
		}
		offset = max(offset-len(content), 0)
	}
	return vectors
}
