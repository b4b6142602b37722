//go:build !linux

package socketio

import "net"

// NewStream returns the Stream of conn.
func NewStream(conn net.Conn) Stream { return portableStream{conn} }
