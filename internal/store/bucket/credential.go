package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/retry"
)

const (
	// A credential is renewed after half of its remaining life, but no earlier than this before its expiry.
	maxRenewalMargin = 10 * time.Minute
	// minLoadInterval keeps a run of denied requests from loading the credential for each.
	minLoadInterval   = 250 * time.Millisecond
	credentialTimeout = 45 * time.Second
	// tokenRetryTimeout ends the retries of a token service that fails temporarily.
	tokenRetryTimeout = 10 * time.Second
	// rotationTimeout is how long a request with a revoked credential waits for the next. A client sends it within 2 s.
	rotationTimeout = 5 * time.Second
)

// ErrExpired means that the server no longer accepts a credential that was valid.
var ErrExpired = fmt.Errorf("%w: the credentials have expired", store.ErrUnavailable)

// ErrRevoked is the ErrDenied of a credential that the server does not recognize, whatever its permissions.
var ErrRevoked = fmt.Errorf("%w", ErrDenied)

// ErrTokenOutage marks the error of a ConvertFunc whose token service is unreachable, overloaded or failing.
var ErrTokenOutage = errors.New("the token service has failed")

// MarkTokenOutage adds ErrTokenOutage to err if the HTTP status is transient. Status 0 stands for no response.
func MarkTokenOutage(status int, err error) error {
	if class := ClassifyStatus(status); err == nil || class != nil && !errors.Is(class, ErrThrottled) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrTokenOutage, err)
}

// A ConvertFunc returns the next form of a store.Credential.
type ConvertFunc func(context.Context, store.Credential) (store.Credential, error)

// computeRenewalTime returns the zero time if the credential does not expire.
func computeRenewalTime(credential store.Credential) time.Time {
	if credential.Expiry.IsZero() {
		return time.Time{}
	}
	return credential.Expiry.Add(-min(maxRenewalMargin, time.Until(credential.Expiry)/2))
}

// cacheResult reuses a result with an expiry until it is due or the argument changes. It also classifies errors.
func (convert ConvertFunc) cacheResult() ConvertFunc {
	var mutex sync.Mutex
	var lastInput, lastOutput store.Credential
	var renewalTime time.Time
	return func(ctx context.Context, input store.Credential) (store.Credential, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if input == lastInput && time.Now().Before(renewalTime) {
			return lastOutput, nil
		}
		var output store.Credential
		err := retry.RunAttempts(ctx, tokenRetryTimeout, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, credentialTimeout)
			defer cancel()
			if output, err = convert(ctx, input); err != nil && !errors.Is(err, ErrTokenOutage) {
				return backoff.Permanent(err)
			}
			return err
		})
		if err != nil {
			return output, fmt.Errorf("%w: load the credentials for %s: %w",
				store.ErrUnavailable, input.Endpoint, sanitizedError{err})
		}
		output.Expiry = output.Expiry.UTC() // The monotonic clock stops while a machine sleeps.
		lastInput = input
		lastOutput = output
		renewalTime = computeRenewalTime(output)
		return output, nil
	}
}

// NewLoader returns the loader of the credential that readConfigured returns, or the environment's if that is nil.
func (p Provider) NewLoader(bucketName string, isAnonymous bool, readConfigured func() (store.Credential, error),
) store.CredentialLoader {
	export := p.ExportCredential.cacheResult()
	return func(ctx context.Context) (store.Credential, error) {
		var configured *store.Credential
		if readConfigured != nil {
			credential, err := readConfigured()
			if err != nil {
				return credential, fmt.Errorf("%w: %w", store.ErrUnavailable, err)
			}
			configured = &credential
		}
		credential, err := p.Configure(ctx, bucketName, configured)
		if err != nil || isAnonymous {
			return RemoveSecrets(credential), err
		}
		return export(ctx, credential)
	}
}

// NewIssuer returns a loader of the issued form of load's credential, which must match binding.
func (p Provider) NewIssuer(load store.CredentialLoader, binding store.Binding) store.CredentialLoader {
	issue := p.IssueCredential.cacheResult()
	return func(ctx context.Context) (store.Credential, error) {
		exported, err := load(ctx)
		if err := cmp.Or(err, CheckBinding(exported, binding)); err != nil {
			return store.Credential{}, err
		}
		if !exported.Expiry.IsZero() && time.Now().After(exported.Expiry) {
			return store.Credential{}, fmt.Errorf("%w for %s; renew them and resume the job", ErrExpired, exported.Endpoint)
		}
		return issue(ctx, exported)
	}
}

// RemoveSecrets returns the anonymous credential for the same service.
func RemoveSecrets(credential store.Credential) store.Credential {
	return store.Credential{
		Endpoint:  credential.Endpoint,
		Account:   credential.Account,
		Region:    credential.Region,
		Transport: credential.Transport,
	}
}

// A credentialCache holds the issued credential of one store.
type credentialCache struct {
	load    store.CredentialLoader
	current atomic.Pointer[cachedCredential]

	mutex    concurrent.IOMutex
	loadTime time.Time
	loadErr  error
}

type cachedCredential struct {
	store.Credential
	renewalTime time.Time
}

// getCredential lets one caller renew a credential that is due, while the others use it until it expires.
func (c *credentialCache) getCredential(ctx context.Context) (*store.Credential, error) {
	current := c.current.Load()
	switch now := time.Now(); {
	case current != nil && (current.Expiry.IsZero() || now.Before(current.renewalTime)):
	case current == nil || now.After(current.Expiry):
		if err := c.reloadCredential(ctx); err != nil {
			return nil, err
		}
	case c.mutex.TryLock():
		c.loadUnlessRecent(ctx)
		c.mutex.Unlock()
	}
	return &c.current.Load().Credential, nil
}

func (c *credentialCache) reloadCredential(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.loadUnlessRecent(ctx)
	return cmp.Or(ctx.Err(), c.loadErr)
}

// loadUnlessRecent requires the mutex.
func (c *credentialCache) loadUnlessRecent(ctx context.Context) {
	if time.Since(c.loadTime) < minLoadInterval {
		return
	}
	credential, err := c.load(ctx)
	if ctx.Err() != nil {
		return
	}
	c.loadTime = time.Now()
	c.loadErr = err
	if err == nil {
		c.current.Store(&cachedCredential{credential, computeRenewalTime(credential)})
	}
}

// isReplaced reports whether a credential with which a request has failed has a successor.
func (c *credentialCache) isReplaced(ctx context.Context, used *store.Credential) bool {
	return c.reloadCredential(ctx) == nil && c.current.Load().Credential != *used
}

// GetCredential returns the credential for the request whose context, from RunRequest, is ctx.
func GetCredential(ctx context.Context) *store.Credential {
	return ctx.Value(attemptKey{}).(*attempt).credential
}

// A denialHistory limits how often the denials of one request are taken for a change of credentials.
type denialHistory struct {
	// isRepeated is set after one repetition with a successor, because each load may issue a new token.
	isRepeated     bool
	revocationTime time.Time
}

// isWithinRotation reports whether the first ErrRevoked of the request is more recent than rotationTimeout.
func (h *denialHistory) isWithinRotation() bool {
	h.revocationTime = cmp.Or(h.revocationTime, time.Now())
	return time.Since(h.revocationTime) < rotationTimeout
}

// reviseDenial makes err transient if another credential has replaced the one used, or may be about to.
// A HEAD response has no error code, so any rejection may stand for an expired token.
func (r *Requester) reviseDenial(ctx context.Context, used *store.Credential, history *denialHistory, err error,
) error {
	isExpired := errors.Is(err, ErrExpired)
	if r.credentials.load == nil || !isExpired && !errors.Is(err, ErrDenied) && !store.IsObjectError(err) {
		return err
	}
	cause, hasResponse := errors.AsType[sanitizedError](err)
	if !hasResponse {
		return err
	}
	isReplaced := r.credentials.isReplaced(ctx, used)
	if r.hasSucceeded.Load() && (isExpired || errors.Is(err, ErrRevoked) && history.isWithinRotation()) {
		return cause
	}
	if isReplaced && !history.isRepeated {
		history.isRepeated = true
		return cause
	}
	return err
}
