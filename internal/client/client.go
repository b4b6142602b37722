// Package client calls the job API of whichever coordinator is the leader.
package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const (
	// leaderTimeout is how long a call looks for a leader after its first failure.
	leaderTimeout = 45 * time.Second
	// failoverTimeout replaces it once the cluster has answered. A command then outlasts what its job's transfer does.
	failoverTimeout = leaderTimeout + wire.MaxAutonomy
	// workStoreTimeout is how long it waits for a leader without the work store to find it, or to be replaced.
	workStoreTimeout = 5 * time.Second
	// The first retries are frequent, because a coordinator that a command has just started leads within milliseconds.
	minRetryDelay = time.Millisecond / 2
	maxRetryDelay = 15 * time.Millisecond
)

// ErrOtherRelease means that the coordinator has another wire version than the client.
var ErrOtherRelease = errors.New("the cluster runs another release")

// Client is a job API client that retries on the other coordinators. Every call of the API is idempotent.
type Client struct {
	hopcopyv1connect.JobServiceClient
	wireconnect.DeploymentServiceClient
	wireconnect.TokenServiceClient
	wireconnect.CredentialServiceClient
	target        atomic.Pointer[target]
	transport     *http.Transport
	beforeAttempt func() error
	// failureCount selects the coordinator to call.
	failureCount atomic.Int64
	hasAnswered  atomic.Bool
}

// A target is the coordinators that a Client calls. Its ctx ends when they are replaced.
type target struct {
	addresses []string
	ctx       context.Context
	cancel    context.CancelFunc
}

// SetAddresses replaces the coordinators. If they differ, each call in progress is repeated on the new ones.
func (c *Client) SetAddresses(addresses ...string) {
	if current := c.target.Load(); current != nil && slices.Equal(current.addresses, addresses) {
		return
	}
	next := &target{addresses: addresses}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	if previous := c.target.Swap(next); previous != nil {
		previous.cancel()
	}
}

// New returns a client of the coordinators at addresses. If beforeAttempt is not nil, it is called before
// each attempt, and its error ends the call.
func New(addresses []string, credentials *pki.Credentials, beforeAttempt func() error) *Client {
	client := &Client{
		transport:     credentials.NewTransport(pki.HasRole(pki.RoleCoordinator)),
		beforeAttempt: beforeAttempt,
	}
	client.SetAddresses(addresses...)
	retries := connect.WithInterceptors(connect.UnaryInterceptorFunc(client.retryUntilLeaderAnswers))
	client.JobServiceClient = hopcopyv1connect.NewJobServiceClient(client, "https://"+pki.ServerName, retries)
	client.DeploymentServiceClient = wireconnect.NewDeploymentServiceClient(client, "https://"+pki.ServerName, retries)
	client.TokenServiceClient = wireconnect.NewTokenServiceClient(client, "https://"+pki.ServerName, retries)
	client.CredentialServiceClient = wireconnect.NewCredentialServiceClient(client, "https://"+pki.ServerName, retries)
	return client
}

// GetLeaderAddress returns the address of the coordinator that answered the last call.
func (c *Client) GetLeaderAddress() string {
	addresses := c.target.Load().addresses
	return addresses[c.failureCount.Load()%int64(len(addresses))]
}

// Do sends request to the presumed leader.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Host = c.GetLeaderAddress()
	if err := c.checkRelease(request.Context(), request.URL.Host); err != nil {
		return nil, errors.Join(err, request.Body.Close())
	}
	return c.transport.RoundTrip(request)
}

// checkRelease returns ErrOtherRelease unless the coordinator at address has this wire version. It precedes each call,
// because another release could apply the call with another meaning.
func (c *Client) checkRelease(ctx context.Context, address string) error {
	header, _, err := c.fetchHealthCheck(ctx, address, "/healthz")
	if err != nil {
		return err
	}
	if err := wire.CheckVersionHeader(header, "coordinator", "client"); err != nil {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("%w: %w, or restart a local cluster with 'hopcopy cluster down'", ErrOtherRelease, err))
	}
	return nil
}

// IsReady reports whether the coordinator at address leads, or votes and knows the leader.
func (c *Client) IsReady(ctx context.Context, address string) bool {
	_, statusCode, err := c.fetchHealthCheck(ctx, address, "/readyz")
	return err == nil && statusCode == http.StatusOK
}

func (c *Client) fetchHealthCheck(ctx context.Context, address, path string) (_ http.Header, statusCode int, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, 0, err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, 0, err
	}
	return response.Header, response.StatusCode, response.Body.Close()
}

// Close releases the client's connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func (c *Client) retryUntilLeaderAnswers(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		var deadline, workStoreDeadline time.Time
		timeout := leaderTimeout
		if c.hasAnswered.Load() {
			timeout = failoverTimeout
		}
		delays := backoff.ExponentialBackOff{InitialInterval: minRetryDelay, MaxInterval: maxRetryDelay, Multiplier: 1.2}
		for {
			if c.beforeAttempt != nil {
				if err := c.beforeAttempt(); err != nil {
					return nil, err
				}
			}
			called := c.target.Load()
			attemptCtx, cancel := context.WithCancel(ctx)
			stopWatching := context.AfterFunc(called.ctx, cancel)
			response, err := next(attemptCtx, request)
			stopWatching()
			cancel()
			switch {
			case errors.Is(err, ErrOtherRelease):
				return nil, err
			case pki.IsForeignCluster(err) && !c.hasAnswered.Load():
				return nil, fmt.Errorf("the credentials are not of the cluster at %s: %w", c.GetLeaderAddress(), err)
			case err == nil || ctx.Err() != nil || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable:
				c.hasAnswered.Store(true)
				return response, err
			case called.ctx.Err() != nil:
				deadline = time.Time{}
			case lacksWorkStore(err) && workStoreDeadline.IsZero():
				workStoreDeadline = time.Now().Add(workStoreTimeout)
			case lacksWorkStore(err) && time.Now().After(workStoreDeadline):
				return nil, noteUnknownEffect(request, err)
			case deadline.IsZero():
				deadline = time.Now().Add(timeout)
			case time.Now().After(deadline):
				return nil, noteUnknownEffect(request,
					fmt.Errorf("no leader at %s for %v: %w", strings.Join(called.addresses, ", "), timeout, err))
			}
			c.failureCount.Add(1)
			time.Sleep(delays.NextBackOff())
		}
	}
}

// noteUnknownEffect extends the last error of a request that changes a job, because a leader may have committed an
// earlier attempt before its term ended.
func noteUnknownEffect(request connect.AnyRequest, err error) error {
	switch request.Spec().Procedure {
	case hopcopyv1connect.JobServiceSubmitJobProcedure, hopcopyv1connect.JobServiceResumeJobProcedure,
		hopcopyv1connect.JobServicePauseJobProcedure, hopcopyv1connect.JobServiceCancelJobProcedure:
		return fmt.Errorf("%w; the command may still take effect once there is a leader, so check 'hopcopy job list' then",
			err)
	}
	return err
}

func lacksWorkStore(err error) bool {
	apiErr, isAPIError := errors.AsType[*connect.Error](err)
	return isAPIError && apiErr.Meta().Get(wire.MissingWorkStoreHeader) != ""
}
