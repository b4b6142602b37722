package solver

import "github.com/hopcopy/hopcopy/internal/base/units"

const loadCacheBits = 12

// modelCommodity is a commodity with a direct-mapped cache of its load factors.
type modelCommodity struct {
	commodity
	// totalSize is the wire size of all commodities.
	totalSize units.Bytes
	cache     []loadCacheEntry
}

type loadCacheEntry struct {
	mask   uint32
	factor float64
}

func newModelCommodity(c commodity, totalSize units.Bytes) *modelCommodity {
	result := &modelCommodity{commodity: c, totalSize: totalSize}
	if len(c.demands) > 1 {
		result.cache = make([]loadCacheEntry, 1<<loadCacheBits)
	}
	return result
}

// getLoadFactor returns the fraction of all data that crosses a link to the destinations of mask.
// It is monotone and subadditive, and zero only for an empty mask.
func (c *modelCommodity) getLoadFactor(mask uint32) float64 {
	if c.cache == nil {
		return c.computeLoadFactor(mask)
	}
	const fibonacciMultiplier = 2654435769
	entry := &c.cache[mask*fibonacciMultiplier>>(32-loadCacheBits)]
	if entry.mask != mask {
		*entry = loadCacheEntry{mask, c.computeLoadFactor(mask)}
	}
	return entry.factor
}

func (c *modelCommodity) computeLoadFactor(mask uint32) float64 {
	switch {
	case mask == 0:
		return 0
	case c.totalSize == 0:
		return 1
	default:
		return max(minLoadFactor, float64(sumWireSize(c.demands, mask))/float64(c.totalSize))
	}
}
