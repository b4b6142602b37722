package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// delegationInterval is the time in which a new leader, or a renewed file, gets to the gateways.
const delegationInterval = 2 * time.Second

// A delegator sends this machine's credential for one location of a job to the leader.
type delegator struct {
	jobID         string
	locationIndex uint32
	group         *renewalGroup
	// sendCredential also sends it for the locations of otherIndexes, which is keyed by job ID.
	sendCredential func(ctx context.Context, otherIndexes map[string]uint32) error
}

// listDelegators omits the remotes that only the cluster has.
func (c clusterConnection) listDelegators(job *hopcopyv1.Job) (delegators []*delegator) {
	for index, location := range job.GetSpec().ListLocations() {
		if _, _, isBucket := backend.FindProvider(location.GetUrl()); !isBucket ||
			location.GetRemote() == "" && !c.delegatesDefaults {
			continue
		}
		binding := remote.ExtractOptions(location).Binding
		load := c.remotes.NewLoader(location)
		if c.loaders != nil {
			load = c.loaders.shareLoader(location, load)
		}
		sendCredential := func(ctx context.Context, otherIndexes map[string]uint32) error {
			credential, loadErr := load(ctx)
			encoded, err := json.Marshal(credential)
			if errors.Is(loadErr, remote.ErrUnknown) {
				return nil
			} else if err := cmp.Or(loadErr, err, bucket.CheckBinding(credential, binding)); err != nil {
				return err
			}
			_, err = c.DelegateCredential(ctx, connect.NewRequest(&wire.DelegateCredentialRequest{
				JobId: job.GetId(), LocationIndex: uint32(index), Credential: &wire.StoreCredential{Encoded: encoded},
				OtherLocationIndexes: otherIndexes,
			}))
			return err
		}
		delegators = append(delegators,
			&delegator{job.GetId(), uint32(index), c.loaders.getRenewalGroup(location), sendCredential})
	}
	return delegators
}

// startDelegation sends the credentials of an active job, and then renews them until stop is called.
func (c clusterConnection) startDelegation(ctx context.Context, stderr io.Writer, job *hopcopyv1.Job) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if !job.GetState().IsActive() {
		return stop
	}
	for _, member := range c.listDelegators(job) {
		if err := member.sendCredential(ctx, nil); err != nil {
			fmt.Fprintln(stderr, "Warning: credentials were not sent to the cluster:", report.EscapeText(err.Error()))
		}
		go member.group.runRenewals(ctx, member)
	}
	return stop
}
