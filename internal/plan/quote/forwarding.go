package quote

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// estimateForwardingTime returns what parts add to a plan's transfer time. Every hop stores a part whole before it
// forwards it, and may send it behind another one. The routes are those of the cheapest plan,
// so the result does not depend on the deadline. See journal/bucket-stores.md.
func (c *calculator) estimateForwardingTime() (longest time.Duration) {
	if c.PartBytes == 0 || c.IsBareModel() {
		return 0
	}
	for _, route := range c.cheapest.Routes {
		arrivalTimes := map[string]time.Duration{}
		for _, key := range route.Links {
			link, _ := c.Profile.LookupLink(key.Src, key.Dst)
			sender, _ := c.Profile.LookupRegion(key.Src)
			receiver, _ := c.Profile.LookupRegion(key.Dst)
			rate := min(cmp.Or(c.LinkRates[key], link.RatePerVM), sender.VMEgress, receiver.VMIngress)
			hopTime := units.ConvertSeconds(float64(c.PartBytes) / rate.BytesPerSecond())
			arrivalTimes[key.Dst] = arrivalTimes[key.Src] + 2*hopTime
			longest = max(longest, arrivalTimes[key.Dst])
		}
	}
	return longest
}

// estimateImbalanceTime returns how long one source VM may still send after the others. A plan divides the bytes
// evenly, but each segment goes to one VM.
func (c *calculator) estimateImbalanceTime() time.Duration {
	source, _ := c.Profile.LookupRegion(c.problem.Source)
	vmCount := c.problem.GetVMLimit(source)
	if vmCount <= 1 || c.IsBareModel() {
		return 0
	}
	size := float64(min(c.SegmentBytes, c.sumPayload())) * c.getCompressionRatio()
	return units.ConvertSeconds(size * (1 - 1/float64(vmCount)) / source.VMEgress.BytesPerSecond())
}

// computeTailFactor returns how much faster a running job must be planned, because the VM with its last segment sends
// only its own share of the planned rate.
func (m *timeModel) computeTailFactor() units.Gbps {
	idleCount := m.LiveVMs[m.problem.Source] - 1
	if !m.IsAdmitted || idleCount <= 0 {
		return 1
	}
	payload := max(m.sumPayload(), 1)
	return 1 + units.Gbps(float64(idleCount)*float64(min(m.SegmentBytes, payload))/float64(payload))
}
