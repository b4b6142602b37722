package selection

// minZeroRunLength is the least number of zeros whose varints are longer than that of one negative number.
const minZeroRunLength = 11

// compressZeros returns a copy of counts with -N for each long run of N zeros. A shard matches few rules of a large
// filter, and the leader stores the counters of each shard.
func compressZeros(counts []int64) (compressed []int64) {
	for len(counts) > 0 {
		runLength := 0
		for runLength < len(counts) && counts[runLength] == 0 {
			runLength++
		}
		if runLength >= minZeroRunLength {
			compressed = append(compressed, -int64(runLength))
		} else {
			runLength = max(runLength, 1)
			compressed = append(compressed, counts[:runLength]...)
		}
		counts = counts[runLength:]
	}
	return compressed
}

// expandZeros inverts compressZeros. It returns nil for a run that ends beyond maxLength.
func expandZeros(compressed []int64, maxLength int) (counts []int64) {
	for _, count := range compressed {
		switch {
		case count >= 0:
			counts = append(counts, count)
		case count < int64(len(counts)-maxLength):
			return nil
		default:
			counts = append(counts, make([]int64, -count)...)
		}
	}
	return counts
}
