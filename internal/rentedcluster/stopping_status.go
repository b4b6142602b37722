package rentedcluster

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"strings"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
)

// serveStoppingStatus answers heartbeats on the port that the stopped coordinator has closed. During an outage of the
// work store, the liveness record stays the same, so a command would otherwise classify the VM as hung.
// closePort is valid also with an error.
func serveStoppingStatus(content launchConfig, authority *pki.Authority) (closePort func(), _ error) {
	status := supervisorStatus{IsStopping: true, HasPendingNotification: content.Supervision.WebhookURL != ""}
	server := &http.Server{
		ReadHeaderTimeout: exchangeTimeout,
		ErrorLog:          log.New(io.Discard, "", 0), // The remaining gateways fail their handshakes.
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !strings.HasPrefix(request.URL.Path, statusPath) {
				http.Error(writer, "the coordinator is stopping", http.StatusServiceUnavailable)
				return
			}
			_ = json.NewEncoder(writer).Encode(status) // The client repeats its request.
		}),
	}
	closePort = func() { server.Close() }
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator, Name: content.Name})
	if err != nil {
		return closePort, err
	}
	tlsConfig := credentials.ServerConfig(pki.HasRole(pki.RoleClient))
	listener, err := tls.Listen("tcp", fmt.Sprint(":", cloud.CoordinatorPort), tlsConfig)
	if err != nil {
		return closePort, err
	}
	go func() { _ = server.Serve(listener) }() // It returns after closePort.
	return closePort, nil
}
