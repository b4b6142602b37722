package fakecloud

import (
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

// StartStore runs a bucket server that the VMs can reach.
func (c *Cloud) StartStore(scheme, region string) *bucketserver.Server {
	server := *bucketserver.StartForTest(c.t.(*testing.T), scheme, region)
	target := &url.URL{Scheme: "http", Host: server.Address}
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if c.config.ObserveStoreRequest != nil {
			c.config.ObserveStoreRequest(request.In)
		}
		request.SetURL(target)
		if server.Scheme == "s3" {
			request.Out.Host = request.In.Host // It is signed.
		}
	}}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DialContext = bucketserver.DialServer
	proxy.Transport = transport
	proxy.ErrorLog = log.New(io.Discard, "", 0) // VMs die during their requests.
	server.Address = c.StartServer(proxy)
	return &server
}

// StartServer serves HTTP until the test ends, and returns an address that the VMs can reach.
func (c *Cloud) StartServer(handler http.Handler) string {
	listener, err := net.Listen("tcp", net.JoinHostPort(c.Address, "0"))
	require.NoError(c.t, err)
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}
