package server

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/web"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// roleAnonymous is the role of a peer that presents no certificate.
const roleAnonymous pki.Role = ""

// The pages for a browser whose token is wrong, or cannot be checked yet.
const (
	rejectionPage = `<p>This link has no valid read token. Run <code>hopcopy cluster page</code> for the current link.`
	retryPage     = `<p>This coordinator has not caught up with the others. This page reloads until it has.`
)

var errNoReadAccess = errors.New(
	"a client certificate or the read token is required; 'hopcopy cluster page' prints the token")

// requireRole admits callers whose certificate has the role, and records that certificate in the context.
func requireRole(role pki.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := pki.PeerIdentity(*request.TLS)
		if identity.Role != role {
			rejectCaller(writer, request, fmt.Errorf("a certificate with the %q role is required", role))
			return
		}
		ctx := pki.ContextWithCertificate(request.Context(), request.TLS.VerifiedChains[0][0])
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// requireReadAccess admits clients, coordinators, and callers with the read token as a bearer token or in the path.
func requireReadAccess(tokens tokenService, next http.Handler) http.Handler {
	canRead := pki.HasRole(pki.RoleClient, pki.RoleCoordinator)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, _ := pki.PeerIdentity(*request.TLS)
		isAdmitted := canRead(identity)
		token := cmp.Or(request.PathValue("token"), strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
		if !isAdmitted && token != "" {
			expected, err := tokens.deriveToken(request.Context())
			if err != nil {
				writeUnavailable(writer, request, err)
				return
			}
			isAdmitted = subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
		}
		if !isAdmitted {
			rejectCaller(writer, request, errNoReadAccess)
			return
		}
		next.ServeHTTP(writer, request.WithContext(pki.ContextWithIdentity(request.Context(), identity)))
	})
}

// rejectCaller also closes the connection of a peer that has no certificate, unless it is a browser,
// whose next navigation would race with that close.
func rejectCaller(writer http.ResponseWriter, request *http.Request, err error) {
	code := connect.CodePermissionDenied
	if _, hasCertificate := pki.PeerIdentity(*request.TLS); !hasCertificate {
		code = connect.CodeUnauthenticated
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	if code == connect.CodeUnauthenticated && acceptsHTML(request) {
		web.WriteErrorPage(writer, http.StatusUnauthorized, rejectionPage)
		return
	}
	if code == connect.CodeUnauthenticated {
		writer.Header().Set("Connection", "close")
	}
	writeError(writer, request, code, err)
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

// writeUnavailable makes a browser repeat its navigation, which it would not do after a JSON error.
func writeUnavailable(writer http.ResponseWriter, request *http.Request, err error) {
	if acceptsHTML(request) {
		web.WriteRetryPage(writer, http.StatusServiceUnavailable, retryPage)
	} else {
		writeError(writer, request, connect.CodeUnavailable, err)
	}
}

func acceptsHTML(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Accept"), "text/html")
}

func writeError(writer http.ResponseWriter, request *http.Request, code connect.Code, err error) {
	// A failed write means that the caller has disconnected.
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, err))
}
