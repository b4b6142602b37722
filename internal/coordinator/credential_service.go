package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// delegationTimeout is how long a gateway's request waits for a client that has just submitted or found the leader.
	delegationTimeout      = 10 * time.Second
	delegationPollInterval = 10 * time.Millisecond
	maxCredentialBytes     = 2 * bucket.MaxCABundleBytes
)

type delegationKey struct {
	jobID         string
	locationIndex uint32
}

// A DelegationTable holds the credentials of clients. They are never written to a disk.
type DelegationTable struct {
	credentials sync.Map
	// issuers holds a *locationIssuer for each delegationKey.
	issuers sync.Map
}

// A locationIssuer gives all gateways of a location one token until that is due, so a denial does not look like a
// renewal.
type locationIssuer struct {
	location *hopcopyv1.Location
	issue    store.CredentialLoader
}

// A delegation is a client's credential.
type delegation struct {
	store.Credential
	// precedesPause means that the job has paused since, possibly because the credential was revoked.
	precedesPause bool
}

// An exportedDelegation is one entry of a DelegationTable.
type exportedDelegation struct {
	JobID         string
	LocationIndex uint32
	Credential    store.Credential
	PrecedesPause bool
}

// Export returns the credentials for Import in another process. Equal tables have equal results.
func (t *DelegationTable) Export() []byte {
	entries := map[string]exportedDelegation{}
	for stored, value := range t.credentials.Range {
		key, found := stored.(delegationKey), value.(delegation)
		entries[fmt.Sprint(key)] = exportedDelegation{key.jobID, key.locationIndex, found.Credential, found.precedesPause}
	}
	encoded, _ := json.Marshal(entries) // Each credential was decoded from JSON.
	return encoded
}

// Import adds the credentials of a result of Export.
func (t *DelegationTable) Import(encoded []byte) error {
	var entries map[string]exportedDelegation
	err := json.Unmarshal(encoded, &entries)
	for _, entry := range entries {
		t.credentials.Store(
			delegationKey{entry.JobID, entry.LocationIndex},
			delegation{entry.Credential, entry.PrecedesPause},
		)
	}
	return err
}

// findCredential ignores an expired credential.
func (t *DelegationTable) findCredential(key delegationKey) (_ delegation, isValid bool) {
	value, isFound := t.credentials.Load(key)
	found, _ := value.(delegation)
	return found, isFound && (found.Expiry.IsZero() || time.Now().Before(found.Expiry))
}

// dropEndedJobs forgets the credentials of each job as soon as it ends, and marks those of a paused job, until ctx ends.
func (t *DelegationTable) dropEndedJobs(ctx context.Context, status *statusTable) {
	for ctx.Err() == nil {
		changed := status.watchChanges()
		for _, table := range []*sync.Map{&t.credentials, &t.issuers} {
			for key := range table.Range {
				if !status.getSnapshot(key.(delegationKey).jobID).Job.GetState().IsUnfinished() {
					table.Delete(key)
				}
			}
		}
		for key, value := range t.credentials.Range {
			if status.getSnapshot(key.(delegationKey).jobID).Job.GetState() == hopcopyv1.JobState_JOB_STATE_PAUSED {
				t.credentials.CompareAndSwap(key, value, delegation{value.(delegation).Credential, true})
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// DelegateCredential keeps a client's credential for one location of a job.
func (c *Coordinator) DelegateCredential(_ context.Context, request *connect.Request[wire.DelegateCredentialRequest],
) (*connect.Response[emptypb.Empty], error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	key := delegationKey{request.Msg.GetJobId(), request.Msg.GetLocationIndex()}
	spec := l.status.getSnapshot(key.jobID).Job.GetSpec()
	encoded := request.Msg.GetCredential().GetEncoded()
	var credential store.Credential
	if spec == nil || int(key.locationIndex) > len(spec.Destinations) ||
		len(encoded) > maxCredentialBytes || json.Unmarshal(encoded, &credential) != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("expected a location of a job and a credential of at most %d bytes", maxCredentialBytes))
	}
	c.delegations.credentials.Store(key, delegation{Credential: credential})
	for jobID, index := range request.Msg.GetOtherLocationIndexes() {
		if job := l.status.getSnapshot(jobID).Job; job.GetState().IsActive() && int(index) <= len(job.Spec.Destinations) {
			c.delegations.credentials.Store(delegationKey{jobID, index}, delegation{Credential: credential})
		}
	}
	return connect.NewResponse(&emptypb.Empty{}), nil
}

// FetchCredential issues the credential of a location to a gateway that serves it.
func (c *Coordinator) FetchCredential(ctx context.Context, request *connect.Request[wire.FetchCredentialRequest],
) (*connect.Response[wire.StoreCredential], error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	identity, _ := pki.IdentityFromContext(ctx)
	key := delegationKey{identity.JobID, request.Msg.GetLocationIndex()}
	var location *hopcopyv1.Location
	err = l.commitCommand(ctx, func() error {
		location = proto.CloneOf(l.machine.FindServedLocation(identity.Name, int(key.locationIndex)))
		return nil
	})
	if err != nil {
		return nil, err
	}
	provider, _, isBucket := backend.FindProvider(location.GetUrl())
	if !isBucket || location.GetRemote() == "" && !c.config.SharesCredentials {
		return nil, connect.NewError(connect.CodePermissionDenied,
			fmt.Errorf("gateway %s gets no credential for location %d", identity.Name, key.locationIndex))
	}
	issued, err := c.getIssuer(key, location, provider)(ctx)
	if errors.Is(err, store.ErrOutage) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	encoded, err := json.Marshal(issued)
	return connect.NewResponse(&wire.StoreCredential{Encoded: encoded}), err
}

// getIssuer replaces the issuer of key if a resumed job has changed its location.
func (c *Coordinator) getIssuer(key delegationKey, location *hopcopyv1.Location, provider bucket.Provider,
) store.CredentialLoader {
	loadOwn := c.config.Remotes.NewLoader(location)
	load := func(ctx context.Context) (store.Credential, error) {
		return c.loadCredential(ctx, key, location, loadOwn)
	}
	created := &locationIssuer{location, provider.NewIssuer(load, remote.ExtractOptions(location).Binding)}
	stored, _ := c.delegations.issuers.LoadOrStore(key, created)
	if issuer := stored.(*locationIssuer); proto.Equal(issuer.location, location) {
		return issuer.issue
	}
	c.delegations.issuers.Store(key, created)
	return created.issue
}

// loadCredential prefers a client's credential to the coordinator's own, unless it precedes a pause.
func (c *Coordinator) loadCredential(
	ctx context.Context, key delegationKey, location *hopcopyv1.Location, loadOwn store.CredentialLoader,
) (credential store.Credential, err error) {
	if found, isValid := c.delegations.findCredential(key); isValid && !found.precedesPause {
		return found.Credential, nil
	}
	hasDelegation := func() bool {
		found, isValid := c.delegations.findCredential(key)
		credential = found.Credential
		return isValid
	}
	if credential, err = loadOwn(ctx); err == nil {
		err = bucket.CheckBinding(credential, remote.ExtractOptions(location).Binding)
	}
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	if err == nil || concurrent.PollUntil(ctx, delegationPollInterval, hasDelegation) {
		return credential, nil
	}
	return store.Credential{}, fmt.Errorf("the leader has no valid credentials for %q; "+
		"run cp or 'job resume' where they are configured: %w", location.GetUrl(), err)
}
