package rentedcluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
)

// renewalLead is the remaining validity from which an attached command looks for newer credentials.
const renewalLead = 30 * time.Minute

// credentialSet holds credentials by provider.
type credentialSet map[string]cloud.Credentials

func exportCredentials(ctx context.Context, drivers map[string]cloud.Driver) (credentialSet, error) {
	credentials := credentialSet{}
	for provider, driver := range drivers {
		exported, err := driver.ExportCredentials(ctx)
		if err != nil {
			return nil, fmt.Errorf("credentials for %s: %w", provider, err)
		}
		credentials[provider] = exported
	}
	return credentials, nil
}

// listExpiries omits the providers whose credentials do not expire.
func (s credentialSet) listExpiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for provider, credentials := range s {
		if !credentials.Expiry.IsZero() {
			expiries[provider] = credentials.Expiry
		}
	}
	return expiries
}

// limitByExpiry returns deadline, or the first expiry if that is earlier.
func (s credentialSet) limitByExpiry(deadline time.Time) time.Time {
	for _, expiry := range s.listExpiries() {
		deadline = chooseEarlier(deadline, expiry)
	}
	return deadline
}

func chooseEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// A credentialHolder keeps the newest credentials of a coordinator's VM in the environment of its process.
type credentialHolder struct {
	mutex     sync.Mutex
	installed credentialSet
	// pauseTimes has the providers whose credentials expire.
	pauseTimes map[string]time.Time
}

// installCredentials replaces only credentials that expire, and only with later ones of the same account.
func (h *credentialHolder) installCredentials(offered credentialSet) (err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.installed == nil {
		h.installed, h.pauseTimes = credentialSet{}, map[string]time.Time{}
	}
	for provider, credentials := range offered {
		if present, exists := h.installed[provider]; exists &&
			(present.Expiry.IsZero() || !credentials.Expiry.After(present.Expiry) || credentials.Account != present.Account) {
			continue
		}
		err = errors.Join(err, credentials.Install())
		h.installed[provider] = credentials
		if expiry := credentials.Expiry; !expiry.IsZero() {
			h.pauseTimes[provider] = expiry.Add(-min(maxExpiryLead, time.Until(expiry)/3))
		}
	}
	return err
}

func (h *credentialHolder) getCredentials() credentialSet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.installed)
}

// limitPauseTime returns pauseTime, or the earlier one that the expiry of the credentials requires.
func (h *credentialHolder) limitPauseTime(pauseTime time.Time) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, limit := range h.pauseTimes {
		pauseTime = chooseEarlier(pauseTime, limit)
	}
	return pauseTime
}

// renewCredentials sends the coordinator at address this machine's credentials for each provider whose own end soon.
func (c *Cluster) renewCredentials(ctx context.Context, address string, expiries map[string]time.Time) error {
	var names []string
	for _, provider := range c.Providers {
		if expiry, expires := expiries[provider]; expires && time.Until(expiry) < renewalLead {
			names = append(names, provider)
		}
	}
	// A new driver has no cached credentials.
	drivers, connectErr := providers.ConnectAll(ctx, names, c.authority.DeriveClusterID())
	renewed, err := exportCredentials(ctx, drivers)
	if len(renewed) > 0 {
		_, err = c.callSupervisor(ctx, address, attachPath, renewed)
	}
	return errors.Join(connectErr, err)
}
