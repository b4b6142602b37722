package coordinator

import (
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// workStoreIdentityKey holds, in the replicated state, the identity of the work store that the last term used.
const workStoreIdentityKey = "work-store-identity"

// loadRecordedIdentity returns the zero value if no term has recorded an identity.
func loadRecordedIdentity(ctx context.Context, term replicated.Term) (recorded workstore.Identity, _ error) {
	err := term.LoadState(ctx, workStoreIdentityKey, func(_ string, value []byte) (err error) {
		recorded, err = workstore.DecodeIdentity(value)
		return err
	})
	return recorded, err
}

// resolveIdentity returns the identity of work if coordinators that have recorded the identity recorded may use it.
// It creates a missing one only where no mount can be hiding the real work store.
func resolveIdentity(
	ctx context.Context, config Config, work workStore, recorded workstore.Identity,
) (workstore.Identity, error) {
	url := config.Machine.WorkStoreURL
	identity, err := workstore.ReadIdentity(ctx, work, url)
	if errors.Is(err, workstore.ErrNoIdentity) {
		_, isDirectory := storeurl.GetDirectory(url)
		switch isFirstUse := recorded == (workstore.Identity{}); {
		case isFirstUse && (config.OwnsWorkStore || !isDirectory):
			identity, err = workstore.CreateIdentity(ctx, work, url, workstore.NewIdentity())
		case config.OwnsWorkStore:
			identity, err = workstore.CreateIdentity(ctx, work, url, recorded.DeclareLoss())
		}
	}
	if err != nil {
		return workstore.Identity{}, err
	}
	return identity, identity.CheckAgainst(recorded, url)
}

// bindWorkStore records the work store's identity. From then on, an access to a directory without it ends the term.
func (l *leader) bindWorkStore() error {
	recorded, err := loadRecordedIdentity(l.ctx, l.term)
	if err != nil {
		return err
	}
	identity, err := resolveIdentity(l.ctx, l.config, l.work, recorded)
	if err != nil {
		return err
	}
	l.config.Machine.WorkStoreLossUnixNanos = identity.LossUnixNanos
	pinned, err := workstore.Pin(l.ctx, l.work.Store, l.config.Machine.WorkStoreURL, identity, func(cause error) {
		if errors.Is(cause, workstore.ErrNoIdentity) || errors.Is(cause, workstore.ErrIdentityChanged) {
			l.cancel(cause)
		}
	})
	if err != nil {
		return err
	}
	l.work.Store = pinned
	if identity == recorded {
		return nil
	}
	return l.term.CommitWrites(l.ctx, []replicated.Write{{Key: workStoreIdentityKey, Value: identity.Encode()}})
}

// probeIdentity returns the identity of work if a term of this coordinator would accept it.
func (c *Coordinator) probeIdentity(ctx context.Context, work workStore) (workstore.Identity, error) {
	var recorded workstore.Identity
	value, err := c.config.ReadLocalValue(ctx, workStoreIdentityKey)
	if err == nil && value != nil {
		recorded, err = workstore.DecodeIdentity(value)
	}
	if err != nil {
		return workstore.Identity{}, err
	}
	return resolveIdentity(ctx, c.config, work, recorded)
}
