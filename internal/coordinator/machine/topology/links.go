package topology

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// A link exceeds maxSpareConnectionCount only by requiredConnectionFactor times the connections that its rate needs.
	maxSpareConnectionCount   = 128
	requiredConnectionFactor  = 1.25
	maxListingConnectionCount = 16
	// connectionBytes is the handshake and the retransmission exposure of one connection.
	connectionBytes = 64 * units.KiB
	// connectionSlackShare is the part of the spare slack that all connections together may tie up.
	connectionSlackShare = 0.5
	// listingConnectionShare is the part of the slack that the connections of a listing may tie up.
	// It is small because the slack still includes the cost of the copy.
	listingConnectionShare = 0.001
	// maxChunkSendTime gives a link with a low planned rate enough connections that its last chunk is not late.
	maxChunkSendTime = 500 * time.Millisecond
	// initialCreditShare is the part of a gateway's buffer that all its senders together may use without asking.
	initialCreditShare = 0.125
)

// getMeteredPrice returns the link's price per GB. A planned link that a restart has removed from the profile costs at
// least what the plan states, while the job drains.
func getMeteredPrice(in *Input, key profile.LinkKey) float64 {
	price := float64(in.Profile.CeilingPrice(key.Src, key.Dst))
	if _, exists := in.Profile.LookupLink(key.Src, key.Dst); exists {
		return price
	}
	for _, route := range in.Plan.Message.GetRoutes() {
		for _, link := range route.Links {
			if link.Src == key.Src && link.Dst == key.Dst {
				price = max(price, link.UsdPerGb)
			}
		}
	}
	return price
}

func buildLink(in *Input, key profile.LinkKey, isDialed, isResendLink bool) *wire.OutgoingLink {
	link, _ := in.lookupEitherDirection(key)
	vms := in.Plan.Message.GetVms()
	rate := in.Plan.LinkRates[key] / units.Gbps(max(vms[key.Src], 1))
	outgoing := &wire.OutgoingLink{
		Region:          key.Dst,
		UsdPerGb:        getMeteredPrice(in, key),
		Gbps:            float64(rate),
		RttMs:           link.RTT.Seconds() * 1000,
		ConnectionCount: countMessageConnections(in, key, isResendLink),
		DialsOnDemand:   !isDialed,
	}
	if rate > 0 {
		if in.Spec.Probe == nil {
			outgoing.CapacityGbps = float64(max(in.Estimator.EstimateLinkRate(key), rate))
		}
		outgoing.ConnectionCount = countDataConnections(in, key, rate)
		outgoing.ExpectedPeerCount = countNeighbors(vms, key.Src, key.Dst)
		outgoing.InitialCreditBytes = computeInitialCredit(in, key, rate.BytesIn(link.RTT))
	}
	return outgoing
}

// countAffordableConnections returns one gateway's part of the connections on a link that amount pays for.
func countAffordableConnections(in *Input, key profile.LinkKey, amount units.Money) float64 {
	connectionCost := in.Profile.CeilingPrice(key.Src, key.Dst).ComputeCost(connectionBytes) + 1
	return float64(amount) / float64(max(len(in.Peers), in.Plan.Message.CountVMs())) / float64(connectionCost)
}

// countMessageConnections returns the connections of a link without a planned rate. A listing sends inventories of
// 12 bytes per object, for which one connection is too slow. So is it for resent chunks.
// A gateway dials the others only for a large message or a chunk.
func countMessageConnections(in *Input, key profile.LinkKey, isResendLink bool) int32 {
	connectionRate := in.Profile.ConnectionRate(key.Src, key.Dst)
	if !in.IsListing && !isResendLink || connectionRate <= 0 {
		return 1
	}
	link, _ := in.lookupEitherDirection(key)
	affordableCount := countAffordableConnections(in, key, in.Slack.Scale(listingConnectionShare))
	requiredCount := math.Ceil(float64(link.RatePerVM / connectionRate))
	return int32(policy.Clamp(min(requiredCount, affordableCount), 1, maxListingConnectionCount))
}

// countDataConnections returns the connections on which one gateway sends rate.
func countDataConnections(in *Input, key profile.LinkKey, rate units.Gbps) int32 {
	connectionRate := in.Profile.ConnectionRate(key.Src, key.Dst)
	if connectionRate <= 0 {
		return 1
	}
	// What slows a link also slows each of its connections.
	link, _ := in.lookupEitherDirection(key)
	requiredCount := float64(rate / connectionRate * max(link.RatePerVM/max(in.Estimates.GetLinkProbe(key).Rate, rate), 1))
	// Spare connections also cost CPU time, so they get only the slack that a slow host does not need.
	affordableCount := countAffordableConnections(in, key, in.SpareSlack.Scale(connectionSlackShare))
	chunkBytes := float64(in.ChunkBytes)
	chunkCount := max(rate, in.Estimator.EstimateLinkRate(key)).BytesPerSecond() * in.Plan.Message.DurationSeconds /
		chunkBytes
	if !in.Estimator.IsSlow(key) {
		chunkCount = rate.BytesPerSecond() * in.Plan.Message.DurationSeconds / chunkBytes
	}
	stripeWidth := math.Ceil(chunkBytes / connectionRate.BytesPerSecond() / maxChunkSendTime.Seconds())
	latencyCount := stripeWidth * float64(countNeighbors(in.Plan.Message.Vms, key.Src, key.Dst))
	// A link with few chunks can still use a stripe of connections for each.
	usableCount := max(chunkCount, min(affordableCount, math.Ceil(chunkCount)*stripeWidth))
	spareCount := min(affordableCount, max(2*requiredCount, latencyCount), maxSpareConnectionCount)
	return int32(max(math.Ceil(min(max(spareCount, requiredConnectionFactor*requiredCount), usableCount)), 1))
}

// computeInitialCredit returns one peer's part of a sender's bandwidth-delay product on link, in whole chunks.
func computeInitialCredit(in *Input, link profile.LinkKey, productBytes units.Bytes) uint32 {
	if in.HasDelivered {
		return 0
	}
	vms := in.Plan.Message.Vms
	var senderCount int32
	for key := range in.Plan.LinkRates {
		if key.Dst == link.Dst {
			senderCount += countNeighbors(vms, key.Dst, key.Src)
		}
	}
	chunkBytes := float64(in.computePieceBytes() + buffer.ChunkFramingBytes)
	limit := min(float64(in.ComputeBufferBytes(link.Dst))*initialCreditShare/float64(max(senderCount, 1)), math.MaxUint32)
	chunkCount := math.Ceil(float64(productBytes) / float64(max(countNeighbors(vms, link.Src, link.Dst), 1)) / chunkBytes)
	return uint32(min(chunkCount, math.Floor(limit/chunkBytes)) * chunkBytes)
}
