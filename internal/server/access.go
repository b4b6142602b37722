package server

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/consensus"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// requireRole admits callers whose certificate has the role, and records their identity in the context.
func requireRole(role pki.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := pki.PeerIdentity(*request.TLS)
		if identity.Role != role {
			writeError(writer, request, connect.CodePermissionDenied, fmt.Errorf("the %q role is required", role))
			return
		}
		next.ServeHTTP(writer, request.WithContext(pki.ContextWithIdentity(request.Context(), identity)))
	})
}

// requireLeadership keeps a deposed leader that has not noticed yet from answering with stale state.
func requireLeadership(member *consensus.Member, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := member.ConfirmLeadership(request.Context()); err != nil {
			writeError(writer, request, connect.CodeUnavailable, err)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func writeError(writer http.ResponseWriter, request *http.Request, code connect.Code, err error) {
	// A failed write means that the caller has disconnected.
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, err))
}
