package hopcopyv1

import "math"

// DivideCost divides nanodollars among the job's destinations, in proportion to what the bytes that it has sent to each
// cost on the direct link from the source. If those cost nothing, the written bytes decide, and without any the shares
// are equal. They are indexed like the destinations of the spec, and add up to nanodollars.
func (j *Job) DivideCost(nanodollars int64) []int64 {
	count := len(j.GetSpec().GetDestinations())
	byteCounts, costs, equalWeights := make([]float64, count), make([]float64, count), make([]float64, count)
	for index := range count {
		equalWeights[index] = 1
		if index < len(j.GetDestinations()) {
			progress := j.GetDestinations()[index]
			byteCounts[index] = float64(progress.countSentBytes() + progress.GetCounts().GetBytesReused())
			if index < len(j.GetDirectUsdPerGb()) {
				costs[index] = float64(progress.countSentBytes()) * j.GetDirectUsdPerGb()[index]
			}
		}
	}
	for _, weights := range [][]float64{costs, byteCounts, equalWeights} {
		if shares := divideByWeights(nanodollars, weights); shares != nil {
			return shares
		}
	}
	return nil
}

func (p *DestinationProgress) countSentBytes() int64 {
	if p.GetCounts() == nil {
		return max(p.GetBytesNeeded()-p.GetBytesReused(), 0)
	}
	return p.GetCounts().GetBytesCopied()
}

// divideByWeights returns nil if all weights are zero. It rounds the running total, so no remainder is left.
func divideByWeights(amount int64, weights []float64) (shares []int64) {
	var total, covered float64
	for _, weight := range weights {
		total += weight
	}
	for index, divided := 0, int64(0); index < len(weights) && total > 0; index++ {
		end := amount
		if covered += weights[index]; covered < total {
			end = min(int64(math.Round(float64(amount)*covered/total)), amount)
		}
		shares, divided = append(shares, end-divided), end
	}
	return shares
}
