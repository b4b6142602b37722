package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/store"
)

// maxLoadAge is how long other jobs reuse a load. Its sum with 1.5 delegationInterval must stay below the 5 s for which a
// gateway waits for the successor of a revoked credential.
const maxLoadAge = time.Second

// A loaderPool makes the rate of credential loads independent of the number of jobs. A load may parse the SDK's
// configuration and call a token service.
type loaderPool struct {
	// loaders holds a *sharedLoader for each location.
	loaders sync.Map
	// renewals holds a *renewalGroup for each location.
	renewals sync.Map
}

// A sharedLoader holds the last result for one location.
type sharedLoader struct {
	mutex      concurrent.IOMutex
	load       store.CredentialLoader
	loadTime   time.Time
	credential store.Credential
	err        error
}

func formatLoaderKey(location *hopcopyv1.Location) string {
	return fmt.Sprintf("%q %q %t", location.GetRemote(), location.GetUrl(), location.GetOptions().GetAnonymous())
}

// getRenewalGroup returns the group of all jobs that have the credential of location. A nil pool shares none.
func (p *loaderPool) getRenewalGroup(location *hopcopyv1.Location) *renewalGroup {
	if p == nil {
		return &renewalGroup{}
	}
	stored, _ := p.renewals.LoadOrStore(formatLoaderKey(location), &renewalGroup{})
	return stored.(*renewalGroup)
}

// shareLoader makes load the loader of all jobs with location, so a job that starts or resumes gets no cached token.
func (p *loaderPool) shareLoader(location *hopcopyv1.Location, load store.CredentialLoader) store.CredentialLoader {
	stored, _ := p.loaders.LoadOrStore(formatLoaderKey(location), &sharedLoader{})
	shared := stored.(*sharedLoader)
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	shared.load, shared.loadTime = load, time.Time{}
	return shared.loadCredential
}

func (l *sharedLoader) loadCredential(ctx context.Context) (store.Credential, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= maxLoadAge {
		credential, err := l.load(ctx)
		if ctx.Err() != nil { // The cancellation concerns only the caller's job.
			return credential, err
		}
		l.credential, l.err, l.loadTime = credential, err, time.Now()
	}
	return l.credential, l.err
}
