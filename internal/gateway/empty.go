package gateway

// findEmptyDestinations reports the empty destinations of this gateway, the first time that a topology asks.
// The control streams are already open, so the source learns of them two handshakes before its own call
// could return. It requires the mutex. See journal/ramp-and-tail.md.
func (g *gateway) findEmptyDestinations() {
	if g.topology.EmptyDestinationMask == nil || g.hasCheckedEmptiness {
		return
	}
	g.hasCheckedEmptiness = true
	for index, target := range g.roles.destinations {
		g.workers.Go(func() {
			if target.IsEmpty(g.ctx) {
				g.emptyDestinationMask.Or(1 << index)
				g.session.RequestReport()
			}
		})
	}
}
