package web

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/hopcopy/hopcopy/internal/pki"
)

const dialTimeout = 2 * time.Second

// Endpoint is what a client needs to reach a cluster's page.
type Endpoint struct {
	// Addresses holds each coordinator's host and port.
	Addresses        []string
	CACertificatePEM []byte
}

// RunProxy forwards the plain requests of a loopback listener to the first reachable coordinator until ctx ends.
// It verifies the coordinator's certificate and role, which a browser cannot do, and adds no credentials.
func (e Endpoint) RunProxy(ctx context.Context, listener net.Listener) error {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(e.CACertificatePEM) {
		return errors.New("the cluster's CA certificate is not valid PEM")
	}
	dialer := &tls.Dialer{
		NetDialer: &net.Dialer{Timeout: dialTimeout},
		Config: &tls.Config{
			MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: pki.ServerName, NextProtos: []string{"h2", "http/1.1"},
			VerifyConnection: pki.RequireIdentity(pki.HasRole(pki.RoleCoordinator)),
		},
	}
	transport := &http.Transport{
		DialTLSContext:    func(ctx context.Context, _, _ string) (net.Conn, error) { return e.dialCoordinator(ctx, dialer) },
		ForceAttemptHTTP2: true,
		// The pings close the connection to a coordinator that is frozen or cut off.
		HTTP2: &http.HTTP2Config{SendPingTimeout: dialTimeout / 2, PingTimeout: dialTimeout},
	}
	defer transport.CloseIdleConnections()
	server := &http.Server{Handler: &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "https", Host: pki.ServerName}) },
		Transport: retryingTransport{transport},
		// The page reports a failed request and sends another.
		ErrorLog: log.New(io.Discard, "", 0),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
			WriteRetryPage(writer, http.StatusBadGateway, "<p>No coordinator answers. This page reloads until one does.")
		},
	}}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (e Endpoint) dialCoordinator(ctx context.Context, dialer *tls.Dialer) (connection net.Conn, err error) {
	for _, address := range e.Addresses {
		if connection, err = dialer.DialContext(ctx, "tcp", address); err == nil {
			break
		}
	}
	return connection, err
}

// retryingTransport repeats a failed GET on a new connection, because a browser does not repeat a navigation.
type retryingTransport struct{ http.RoundTripper }

func (t retryingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil && request.Method == http.MethodGet {
		return t.RoundTripper.RoundTrip(request)
	}
	return response, err
}
