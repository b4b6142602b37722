package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/system"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/destination"
	"github.com/hopcopy/hopcopy/internal/gateway/probe"
	"github.com/hopcopy/hopcopy/internal/gateway/source"
	"github.com/hopcopy/hopcopy/internal/job/verification"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// The assignment's buffer is divided by these to give the memory of a source's segment entries, and of
	// the decrypted chunks of all destinations. The overlay gets the rest. An entry is held for two round trips
	// to the farthest destination, so the source's share limits the rate of small objects. See journal/scale.md.
	sourceMemoryDivisor      = 4
	destinationMemoryDivisor = 4
	// The parts that are held whole take the buffer divided by heldPartMemoryDivisor. Their ranges are copied on
	// arrival, and so leave most of the overlay's share unused.
	heldPartMemoryDivisor = 2
	// runtimeMemoryBytes is the Go memory beyond the buffer. With the mapped executable it stays under 100 MiB.
	runtimeMemoryBytes = 64 * units.MiB
	// gcPercent is high because each collection empties the buffer pools, and the memory limit bounds the heap.
	gcPercent = 400
)

// roles holds the components that depend on the assignment.
type roles struct {
	assignment *wire.Assignment
	node       *overlay.Node
	// source is nil outside the source region.
	source *source.Source
	// destinations holds those of the gateway's region, by destination index.
	destinations map[int]*destination.Destination
	stores       *storeOpener
	// getVerifier is nil unless the job is a verification.
	getVerifier func() (*verification.Verifier, error)
}

// computeBufferBytes leaves half of the machine's memory to the kernel's buffers and to garbage. The leader knows only
// the VM's rate.
func computeBufferBytes(assignment *wire.Assignment) units.Bytes {
	return min(units.Bytes(assignment.GetBufferBytes()), system.ReadMemoryLimit()/2)
}

// startRoles starts the overlay node and the roles that assignment gives to the gateway's region.
func (g *gateway) startRoles(assignment *wire.Assignment) (_ *roles, err error) {
	launch := g.config.Launch
	spec := assignment.GetSpec()
	bufferBytes := computeBufferBytes(assignment)
	r := &roles{assignment: assignment, stores: &storeOpener{
		ctx: g.ctx, config: g.config, assignment: assignment, meter: g.meter, session: g.session,
		checker: g.checker, warnings: &g.warnings,
	}}
	overlayBytes := bufferBytes
	var key *chunk.Key
	if spec.GetVerification() != nil {
		r.getVerifier = r.stores.prepareVerifier()
	} else if len(assignment.GetJobKey()) > 0 && spec.GetProbe() == nil {
		if key, err = chunk.NewKey(assignment.GetJobKey()); err != nil {
			return nil, err
		}
		if r.destinations, err = g.createDestinations(r, assignment, key); err != nil {
			return nil, err
		}
	}
	isSource := key != nil && spec.GetSource().GetRegion() == launch.GetRegion()
	if isSource {
		overlayBytes -= bufferBytes / sourceMemoryDivisor
	}
	if len(r.destinations) > 0 {
		overlayBytes -= bufferBytes / destinationMemoryDivisor
	}
	handleChunk := routeRequests(
		r,
		func(d *destination.Destination, ctx context.Context, pieces [][]byte) ([]byte, error) {
			return d.HandleChunk(ctx, pieces...)
		},
	)
	handleCall := routeRequests(r, (*destination.Destination).HandleCall)
	if spec.GetProbe() != nil {
		handleChunk = probe.DiscardPayload
		handleCall = probe.DiscardPayload
	}
	r.node, err = overlay.NewNode(overlay.Config{
		Credentials: g.credentials, Region: launch.GetRegion(), Listener: g.config.Listener, Dial: g.config.Dial,
		Meter: g.meter, BufferBytes: overlayBytes, FullPoolWindows: g.config.FullPoolWindows, Logger: g.config.Logger,
		HandleChunk: handleChunk, HandleCall: handleCall,
		TLSPayload: g.config.TLSPayload, JobKey: assignment.GetJobKey(),
	})
	if err != nil {
		return nil, err
	}
	if isSource {
		getSourceStore := r.stores.prepareStore(spec.GetSource())
		r.source = source.New(source.Config{
			JobID: launch.GetJobId(), GatewayID: launch.GetGatewayId(), Assignment: assignment, Key: key, Network: r.node,
			GetSourceStore:   getSourceStore,
			GetAncestorStore: r.stores.prepareAncestorStores(spec.GetSource(), getSourceStore),
			GetWorkStore:     r.stores.prepareStore(&hopcopyv1.Location{Url: assignment.GetWorkStoreUrl()}),
			MemoryLimit:      bufferBytes / sourceMemoryDivisor, RequestReport: g.session.RequestReport,
			LeaderRoundTripTime: time.Duration(g.dialNanos.Load()),
		})
	}
	if g.config.OwnsProcess {
		debug.SetMemoryLimit(int64(bufferBytes + runtimeMemoryBytes))
		debug.SetGCPercent(gcPercent)
	}
	return r, nil
}

func (g *gateway) createDestinations(r *roles, assignment *wire.Assignment, key *chunk.Key,
) (_ map[int]*destination.Destination, err error) {
	launch := g.config.Launch
	locations := map[int]*hopcopyv1.Location{}
	for index, location := range assignment.GetSpec().GetDestinations() {
		if location.GetRegion() == launch.GetRegion() {
			locations[index] = location
		}
	}
	destinations := map[int]*destination.Destination{}
	storeGetters := map[int]func() (store.Store, error){}
	heldParts := destination.NewHeldPartPool(computeBufferBytes(assignment) / heldPartMemoryDivisor)
	for index, location := range locations {
		getStore := r.stores.prepareStore(location)
		storeGetters[index] = getStore
		destinations[index], err = destination.New(destination.Config{
			JobID: launch.GetJobId(), GatewayID: launch.GetGatewayId(), Index: index, Assignment: assignment, Key: key,
			ClusterID:        g.computeClusterID(assignment),
			GetStore:         getStore,
			GetSupplierStore: func(index int) (store.Store, error) { return storeGetters[index]() },
			OpenAncestor: func(ctx context.Context, url string) (store.Store, error) {
				return r.stores.openRelatedStore(ctx, url, location, getStore)
			},
			MemoryLimit: computeBufferBytes(assignment) / units.Bytes(destinationMemoryDivisor*len(locations)),
			HeldParts:   heldParts,
			Logger:      g.config.Logger,
			Warn:        g.warnings.addWarning,
		})
		if err != nil {
			return nil, err
		}
	}
	return destinations, nil
}

// computeClusterID returns an ID that all jobs of one cluster share. Clusters with the same credentials differ in
// their work stores.
func (g *gateway) computeClusterID(assignment *wire.Assignment) string {
	workStore := assignment.GetWorkStoreService() + assignment.GetWorkStoreUrl()
	digest := checksum.HashObject(append(g.credentials.AuthorityPEM(), workStore...))
	return hex.EncodeToString(digest[:8])
}

// routeRequests returns a handler that calls method on the addressed destination.
func routeRequests[Payload any](
	r *roles, method func(*destination.Destination, context.Context, Payload) ([]byte, error),
) func(context.Context, int, Payload) ([]byte, error) {
	return func(ctx context.Context, destinationIndex int, payload Payload) ([]byte, error) {
		target := r.destinations[destinationIndex]
		if target == nil {
			return nil, fmt.Errorf("the gateway does not serve destination index %d", destinationIndex)
		}
		return method(target, ctx, payload)
	}
}

// closeStores requires that no task or handler is running.
func (r *roles) closeStores() (err error) {
	for _, target := range r.destinations {
		err = errors.Join(err, target.Close())
	}
	return errors.Join(err, r.stores.closeStores())
}
