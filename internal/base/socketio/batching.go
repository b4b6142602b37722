package socketio

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
)

const (
	// batchBytes is the content of one system call. It stays in the CPU cache from one copy to the next.
	batchBytes = 256 << 10
	// maxRecordBytes is the largest content of a TLS record.
	maxRecordBytes = 16 << 10
)

// NewTLSClient is tls.Client with a completed handshake, and with many records in each system call.
// Package tls alone reads one or two records at a time, and writes one. See journal/bucket-cpu.md.
func NewTLSClient(ctx context.Context, conn *net.TCPConn, config *tls.Config) (net.Conn, error) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	lower := &recordBatcher{Conn: conn, socket: socket, stream: NewStream(conn)}
	secured := tls.Client(lower, config)
	return &batchingTLSConn{secured, lower}, secured.HandshakeContext(ctx)
}

// A batchingTLSConn supports one reader and one writer at a time.
type batchingTLSConn struct {
	net.Conn
	lower *recordBatcher
}

func (c *batchingTLSConn) Write(content []byte) (writtenBytes int, err error) {
	if len(content) <= maxRecordBytes {
		return c.Conn.Write(content)
	}
	for batch := range slices.Chunk(content, batchBytes) {
		if err := c.lower.writeBatch(c.Conn, batch); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(batch)
	}
	return writtenBytes, nil
}

// Close sends no close_notify alert, which would wait for a blocked Write.
func (c *batchingTLSConn) Close() error { return c.lower.Close() }

// A recordBatcher is the connection below TLS. It holds no buffer while it is idle.
type recordBatcher struct {
	net.Conn
	socket syscall.RawConn
	stream Stream
	// unread is the end of readMemory.
	unread     []byte
	readMemory *buffer.Buffer

	// writeMutex keeps an alert or a key update of the reader behind the batch, which is nil outside writeBatch.
	writeMutex sync.Mutex
	batch      []byte
}

func (b *recordBatcher) Read(destination []byte) (int, error) {
	if len(b.unread) == 0 {
		if err := b.readBatch(); err != nil {
			return 0, err
		}
	}
	size := copy(destination, b.unread)
	if b.unread = b.unread[size:]; len(b.unread) == 0 {
		b.readMemory.Release()
		b.unread, b.readMemory = nil, nil
	}
	return size, nil
}

func (b *recordBatcher) readBatch() error {
	var errno syscall.Errno
	err := b.socket.Read(func(descriptor uintptr) bool {
		memory := buffer.Get(batchBytes)
		var size int
		if size, errno = ReadDescriptor(descriptor, memory.Bytes()); errno == 0 && size > 0 {
			b.unread, b.readMemory = memory.Bytes()[:size], memory
		} else {
			memory.Release()
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return err
	case errno != 0:
		return &net.OpError{
			Op: "read", Net: "tcp", Source: b.LocalAddr(), Addr: b.RemoteAddr(), Err: os.NewSyscallError("read", errno),
		}
	case len(b.unread) == 0:
		return io.EOF
	}
	return nil
}

func (b *recordBatcher) Write(record []byte) (int, error) {
	b.writeMutex.Lock()
	defer b.writeMutex.Unlock()
	if b.batch == nil {
		return b.stream.WriteBuffers(net.Buffers{record})
	}
	b.batch = append(b.batch, record...)
	return len(record), nil
}

// writeBatch sends the records that secured makes of content. After an error, the connection is unusable.
func (b *recordBatcher) writeBatch(secured io.Writer, content []byte) error {
	memory := buffer.Get(batchBytes + buffer.ChunkFramingBytes)
	defer memory.Release()
	b.writeMutex.Lock()
	b.batch = memory.Bytes()[:0]
	b.writeMutex.Unlock()
	_, err := secured.Write(content)
	b.writeMutex.Lock()
	defer b.writeMutex.Unlock()
	if err == nil {
		_, err = b.stream.WriteBuffers(net.Buffers{b.batch})
	}
	b.batch = nil
	return err
}
