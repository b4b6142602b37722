package machine

import (
	"math"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// autonomyMargin covers the transit of a gateway's last directive, and of its last store requests.
const autonomyMargin = 10 * time.Second

// addLostWriter records that g, which gets no further directive, may go on publishing objects.
func addLostWriter(j *job, g *fleet.Gateway) {
	if g.IsBooting() && !g.IsUnverified() {
		return
	}
	recordLostWriter(j, &wire.Peer{Id: g.ID, Region: g.Region}, g.Account.LeaseDeadline().UnixNano())
}

// addForgottenWriters does the same for the destination gateways of a limit record, whose records are lost, and stops
// them.
func addForgottenWriters(j *job, peers []*wire.Peer) {
	for _, peer := range peers {
		recordLostWriter(j, peer, math.MaxInt64)
		j.cluster.output.Stops = append(j.cluster.output.Stops, peer.Id)
		j.cluster.output.requireCommit()
	}
}

func recordLostWriter(j *job, peer *wire.Peer, leaseDeadlineUnixNanos int64) {
	writer := &wire.LostWriter{GatewayId: peer.Id, ExpiryUnixNanos: min(
		leaseDeadlineUnixNanos, j.cluster.clock.Now().Add(wire.MaxAutonomy+autonomyMargin).UnixNano())}
	for index, region := range j.getSpec().ListDestinationRegions() {
		if region == peer.Region {
			writer.DestinationMask |= 1 << index
		}
	}
	pruneLostWriters(j)
	j.record.LostWriters = append(j.record.LostWriters, writer)
}

// removeLostWriter follows the provider's confirmation that a gateway's VM has stopped.
func removeLostWriter(j *job, gatewayID string) {
	j.record.LostWriters = slices.DeleteFunc(j.record.LostWriters,
		func(writer *wire.LostWriter) bool { return writer.GatewayId == gatewayID })
}

// fenceLostWriters follows a finish task that has fenced all writers of the job at a destination.
func fenceLostWriters(j *job, destinationIndex uint32) {
	for _, writer := range j.record.LostWriters {
		writer.DestinationMask &^= 1 << destinationIndex
	}
}

func pruneLostWriters(j *job) {
	j.record.LostWriters = slices.DeleteFunc(j.record.LostWriters, func(writer *wire.LostWriter) bool {
		return writer.DestinationMask == 0 || writer.ExpiryUnixNanos <= j.cluster.clock.Now().UnixNano()
	})
}

// awaitsLostWriters reports whether a job that is paused or canceled could still change a destination.
func awaitsLostWriters(j *job) bool {
	pruneLostWriters(j)
	return len(j.record.LostWriters) > 0 && (j.record.Outcome == statePaused || j.record.Outcome == stateCanceled)
}
