package server

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/metrics"
	"github.com/hopcopy/hopcopy/internal/coordinator/server/web"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const (
	maxRequestBytes = 16 << 20
	// maxRelayReportBytes fits a link to each of 1,000 regions.
	maxRelayReportBytes = 128 << 10
)

// readOnlyJobProcedures are the calls of JobService that accept the read token.
var readOnlyJobProcedures = []string{
	hopcopyv1connect.JobServiceGetJobProcedure,
	hopcopyv1connect.JobServiceListJobsProcedure,
	hopcopyv1connect.JobServiceGetClusterProcedure,
}

// buildHandler defines every route and who may use it. TLS admits peers without a certificate,
// so each route other than the health checks must check credentials.
func buildHandler(status monitor, tokens tokenService, routes []Route) http.Handler {
	mux := http.NewServeMux()
	member := status.member
	apiOptions := connect.WithOptions(connect.WithReadMaxBytes(maxRequestBytes), withStrictCodecs)

	path, handler := hopcopyv1connect.NewJobServiceHandler(status.service, apiOptions)
	handler = requireLeadership(member, handler)
	mux.Handle(path, requireRole(pki.RoleClient, handler))
	for _, procedure := range readOnlyJobProcedures {
		mux.Handle(procedure, requireReadAccess(tokens, handler))
	}
	path, handler = buildControlHandler(status.service)
	mux.Handle(path, requireRole(pki.RoleGateway, handler))
	// A delegated credential may hold a CA bundle.
	_, handler = wireconnect.NewCredentialServiceHandler(status.service, connect.WithReadMaxBytes(maxRequestBytes))
	mux.Handle(wireconnect.CredentialServiceDelegateCredentialProcedure, requireRole(pki.RoleClient, handler))
	_, handler = wireconnect.NewCredentialServiceHandler(status.service, connect.WithReadMaxBytes(maxRelayReportBytes))
	mux.Handle(wireconnect.CredentialServiceFetchCredentialProcedure, requireRole(pki.RoleGateway, handler))
	path, handler = wireconnect.NewTokenServiceHandler(tokens, apiOptions)
	mux.Handle(path, requireRole(pki.RoleClient, handler))
	mux.Handle(consensus.HandlerPath+"/", requireRole(pki.RoleCoordinator, member.Handler()))
	for _, route := range routes {
		if route.RequiresLeadership {
			route.Handler = requireLeadership(member, route.Handler)
		}
		if !route.ChecksOwnToken {
			route.Handler = requireRole(route.Role, route.Handler)
		}
		mux.Handle(route.Path, route.Handler)
	}

	path, handler = hopcopyv1connect.NewMonitorServiceHandler(status, apiOptions)
	mux.Handle(path, requireReadAccess(tokens, handler))
	mux.Handle("GET /metrics", requireReadAccess(tokens, metrics.NewHandler(status.listStatuses)))
	mux.Handle(web.Pattern, requireReadAccess(tokens, http.HandlerFunc(web.ServeAsset)))
	mux.Handle("GET /{$}", requireReadAccess(tokens, redirectToPage(tokens)))
	mux.Handle("/", requireReadAccess(tokens, http.NotFoundHandler()))

	mux.HandleFunc("GET /healthz", serveLiveness)
	mux.HandleFunc("GET /readyz", status.serveReadiness)
	return mux
}

// buildControlHandler reads less from a relay, which has no listing or result to report.
func buildControlHandler(service *coordinator.Coordinator) (string, http.Handler) {
	path, endpointHandler := wireconnect.NewControlServiceHandler(service, connect.WithReadMaxBytes(maxRequestBytes))
	_, relayHandler := wireconnect.NewControlServiceHandler(service, connect.WithReadMaxBytes(maxRelayReportBytes))
	return path, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, _ := pki.IdentityFromContext(request.Context()); identity.IsRelay {
			relayHandler.ServeHTTP(writer, request)
		} else {
			endpointHandler.ServeHTTP(writer, request)
		}
	})
}

func redirectToPage(tokens tokenService) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		token, err := tokens.deriveToken(request.Context())
		if err != nil {
			writeError(writer, request, connect.CodeUnavailable, err)
			return
		}
		http.Redirect(writer, request, web.FormatPath(token), http.StatusSeeOther)
	})
}
