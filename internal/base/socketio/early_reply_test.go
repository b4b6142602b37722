package socketio_test

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/socketio"
)

// A tls.Conn writes an alert before it closes its connection, so that write must not wait for the Close.
func TestFailedWriteReturnsWithoutClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		require.NoError(t, server.Close())
		_, err := socketio.DeferWriteErrors(client).Write([]byte("alert"))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
