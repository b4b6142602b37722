package topology

import (
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// The joins of a ramp are batched, because each update is billed once per gateway and moves its neighbors. A batch
// lasts joinIntervalPerPeer for each gateway, within the bounds.
const (
	minJoinInterval     = 50 * time.Millisecond
	maxJoinInterval     = time.Second
	joinIntervalPerPeer = 2 * time.Millisecond
)

// Publisher holds a job's overlay, and replaces it when the peers, the plan or the usable links change.
// The zero value has an overlay without gateways.
type Publisher struct {
	overlay    Overlay
	isStale    bool
	lastUpdate time.Time
	// periodStart is when the current slotRetention period began.
	periodStart time.Time
	// plan, peerChanges and cuts are those that overlay was built from.
	plan        *replan.Plan
	peerChanges fleet.PeerChanges
	cuts        []profile.LinkKey
}

// Overlay returns the overlay in force, which the caller must not modify.
func (p *Publisher) Overlay() *Overlay { return &p.overlay }

// Plan returns the plan of the overlay, or nil.
func (p *Publisher) Plan() *replan.Plan { return p.plan }

// Cuts returns the cut links that the overlay avoids.
func (p *Publisher) Cuts() []profile.LinkKey { return p.cuts }

// InvalidateOverlay makes the next UpdateOverlay replace the overlay.
func (p *Publisher) InvalidateOverlay() { p.isStale = true }

// CheckLinks invalidates the overlay if links were cut, have healed or have passed their handshake.
func (p *Publisher) CheckLinks(spec *hopcopyv1.JobSpec, links *estimator.Estimator) {
	if !slices.Equal(p.cuts, links.ListCuts()) ||
		p.plan != nil && !slices.Equal(p.overlay.Routes, p.overlay.selectRoutes(p.plan, spec, links)) {
		p.InvalidateOverlay()
	}
}

// UpdateOverlay calls buildOverlay if the overlay is out of date. plan may be nil. See PlaceMembers for startsPeriod.
func (p *Publisher) UpdateOverlay(
	now time.Time, plan *replan.Plan, gateways *fleet.Fleet, links *estimator.Estimator,
	buildOverlay func(startsPeriod bool) Overlay,
) {
	if !p.overlay.hasFormerSlots {
		p.periodStart = now
	}
	startsPeriod := now.Sub(p.periodStart) >= slotRetention
	if startsPeriod {
		p.periodStart = now
	}
	if startsPeriod || p.isDue(now, plan, gateways) {
		*p = Publisher{
			lastUpdate: now, periodStart: p.periodStart, plan: plan, peerChanges: gateways.PeerChanges(),
			cuts: links.ListCuts(), overlay: p.overlay,
		}
		p.overlay = buildOverlay(startsPeriod)
	}
}

func (p *Publisher) isDue(now time.Time, plan *replan.Plan, gateways *fleet.Fleet) bool {
	changes := gateways.PeerChanges()
	if p.lastUpdate.IsZero() || p.isStale || p.plan != plan || changes.DepartureCount != p.peerChanges.DepartureCount {
		return true
	}
	joinInterval := min(max(joinIntervalPerPeer*time.Duration(len(p.overlay.byGatewayID)), minJoinInterval),
		maxJoinInterval)
	return changes != p.peerChanges &&
		(now.Sub(p.lastUpdate) >= joinInterval || !gateways.Contains((*fleet.Gateway).IsBooting))
}
