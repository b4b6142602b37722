package gateway

import (
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// sampleDestinations reports a sample of each destination of this gateway, and which are empty, the first time that
// a topology asks. The control streams are already open, so the leader and the source learn of them two handshakes
// before the source's own call could return. It requires the mutex. See journal/ramp-and-tail.md.
func (g *gateway) sampleDestinations() {
	salt := g.topology.GetSampleSalt()
	if salt == 0 {
		g.samples = nil
	}
	if salt == 0 || g.hasSampled {
		return
	}
	g.hasSampled = true
	for index, target := range g.roles.destinations {
		g.workers.Go(func() {
			page, sample := target.SampleInventory(g.ctx, salt)
			g.roles.node.PrepareReply(proto.Size(page))
			if page != nil && len(page.Fingerprints)+len(page.DelegatedPrefixes) == 0 && page.NewestRunStart == 0 &&
				!page.HidesKeys && !page.HasOtherRoots {
				g.emptyDestinationMask.Or(1 << index)
			}
			if sample != nil {
				g.reportSample(sample)
			}
		})
	}
}

func (g *gateway) reportSample(sample *wire.StoreSample) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.samples = append(g.samples, sample)
	g.session.RequestReport()
}
