package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"
)

// unresponsiveTimeout bounds connecting, the handshake and the answer to a ping.
const unresponsiveTimeout = 2 * time.Second

// NewTransport returns an HTTP/2 transport to servers whose identity satisfies accept.
// It pings idle connections, so a request to a frozen or disconnected server fails within a few seconds.
func (c *Credentials) NewTransport(accept func(Identity) bool) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: unresponsiveTimeout}).DialContext,
		TLSClientConfig:     c.ClientConfig(accept),
		TLSHandshakeTimeout: unresponsiveTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: unresponsiveTimeout},
	}
}

// IsForeignCluster reports whether err means that the server's certificate is not of the client's cluster.
func IsForeignCluster(err error) bool {
	_, isForeign := errors.AsType[*tls.CertificateVerificationError](err)
	return isForeign
}
