package bucket

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/socketio"
	"github.com/hopcopy/hopcopy/internal/store"
)

func dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return blockConn{socketio.DeferWriteErrors(conn)}, nil
}

// dialTLSServer is not used for a server behind a proxy, for which package http adds TLS itself.
func dialTLSServer(ctx context.Context, network, address string, rootCAs *x509.CertPool) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	secured, err := socketio.NewTLSClient(ctx, conn.(*net.TCPConn),
		&tls.Config{ServerName: host, RootCAs: rootCAs, DynamicRecordSizingDisabled: true})
	if err != nil {
		_ = conn.Close() // A handshake that has timed out has closed it.
		if errors.Is(err, context.DeadlineExceeded) {
			err = errHandshakeTimeout
		}
		return nil, err
	}
	return blockConn{socketio.DeferWriteErrors(secured)}, nil
}

var errHandshakeTimeout = fmt.Errorf("no TLS handshake within %v", connectTimeout)

type blockConn struct{ net.Conn }

// ReadFrom sends a request body in larger writes than the 32 KiB of io.Copy. Each read asks for a whole block, and a
// short one shares a write with the next.
func (c blockConn) ReadFrom(body io.Reader) (writtenBytes int64, _ error) {
	const minWriteBytes = 16 << 10
	memory := buffer.Get(minWriteBytes + int(store.BlockBytes))
	defer memory.Release()
	for size := 0; ; {
		readBytes, readErr := body.Read(memory.Bytes()[size:][:store.BlockBytes])
		size += readBytes
		if readErr != nil && readErr != io.EOF {
			return writtenBytes, readErr
		}
		if size >= minWriteBytes || readErr == io.EOF && size > 0 {
			if _, err := c.Write(memory.Bytes()[:size]); err != nil {
				return writtenBytes, err
			}
			writtenBytes += int64(size)
			size = 0
		}
		if readErr == io.EOF {
			return writtenBytes, nil
		}
	}
}
