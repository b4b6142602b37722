package bucket

import (
	"context"
	"net"
	"time"
)

func dialWithStallTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return deadlineConn{conn}, nil
}

// deadlineConn extends the deadline of both directions on each call. SetDeadline fails only if the call itself will.
type deadlineConn struct{ net.Conn }

func (c deadlineConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Read(buffer)
}

func (c deadlineConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout))
	return c.Conn.Write(buffer)
}
