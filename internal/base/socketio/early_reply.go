package socketio

import (
	"net"
	"sync"
	"time"
)

// maxWriteErrorDelay ends the wait of a writer that closes the connection itself, as a tls.Conn on top of it does.
const maxWriteErrorDelay = time.Second

// DeferWriteErrors returns a connection whose failed Write waits for Close. It is for an http.Transport,
// which closes a connection once it has read a reply or an error. A server that rejects a request before it has read
// the body resets the connection, and the transport would otherwise discard the reply because of the write error.
func DeferWriteErrors(conn net.Conn) net.Conn {
	closed := make(chan struct{})
	return &deferringConn{Conn: conn, closed: closed, markClosed: sync.OnceFunc(func() { close(closed) })}
}

type deferringConn struct {
	net.Conn
	closed     <-chan struct{}
	markClosed func()
}

func (c *deferringConn) Write(data []byte) (int, error) {
	writtenBytes, err := c.Conn.Write(data)
	if err != nil {
		select {
		case <-c.closed:
		case <-time.After(maxWriteErrorDelay):
		}
	}
	return writtenBytes, err
}

func (c *deferringConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}
