package socketio

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// dialTestServer returns both ends of a TLS connection on loopback.
func dialTestServer(t *testing.T) (client net.Conn, server *tls.Conn) {
	template := httptest.NewTLSServer(nil)
	template.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", template.TLS)
	require.NoError(t, err)
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	server = accepted.(*tls.Conn)
	handshake := make(chan error)
	go func() { handshake <- server.Handshake() }()
	config := &tls.Config{ServerName: "example.com", RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(template.Certificate())
	client, err = NewTLSClient(t.Context(), raw.(*net.TCPConn), config)
	require.NoError(t, errors.Join(err, <-handshake))
	t.Cleanup(func() { _ = errors.Join(client.Close(), server.NetConn().Close()) })
	return client, server
}

func TestBatchingTLSConnEchoesWritesOfAnySize(t *testing.T) {
	client, server := dialTestServer(t)
	go func() { _, _ = io.Copy(server, server) }() // It ends with the test.
	for _, size := range []int{1, maxRecordBytes, maxRecordBytes + 1, batchBytes, batchBytes + 1, 20*batchBytes - 1} {
		sent, received := make([]byte, size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
		written := make(chan error)
		go func() {
			_, err := client.Write(sent)
			written <- err
		}()
		_, err := io.ReadFull(client, received)
		require.NoError(t, errors.Join(err, <-written))
		require.True(t, bytes.Equal(sent, received), "size %d", size)
	}
}

func TestCloseEndsABlockedBatch(t *testing.T) {
	client, server := dialTestServer(t)
	written := make(chan error)
	go func() {
		var err error
		for content := make([]byte, batchBytes); err == nil; {
			_, err = client.Write(content)
		}
		written <- err
	}()
	_, err := server.Read(make([]byte, 1))
	require.NoError(t, errors.Join(err, client.Close()))
	require.ErrorIs(t, <-written, net.ErrClosed)
}
