package profile

import "time"

// resetOffsets are the times after the start of a UTC month at which a provider may reset its volume tiers:
// midnight in UTC, in Pacific Daylight Time and in Pacific Standard Time.
var resetOffsets = []time.Duration{0, 7 * time.Hour, 8 * time.Hour}

// ResetGuardTime covers clock skew and a report's delay. Bytes that are this close to the start of a billing period
// may belong to either period, so they earn no discount.
const ResetGuardTime = 30 * time.Second

// FindBillingPeriod returns the longest interval around instant within which no provider resets its volume tiers.
func FindBillingPeriod(instant time.Time) (start, end time.Time) {
	year, month, _ := instant.UTC().Date()
	monthStart := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	for _, offset := range resetOffsets {
		reset := monthStart.Add(offset)
		if reset.After(instant) {
			return start, reset
		}
		start = reset
	}
	return start, monthStart.AddDate(0, 1, 0)
}

// SplitAtBillingPeriods returns the fraction of an interval that lies in each billing period, or nil if one holds all.
func SplitAtBillingPeriods(start time.Time, duration time.Duration) (shares []float64) {
	for remaining := duration; remaining > 0; {
		_, end := FindBillingPeriod(start)
		length := min(remaining, end.Sub(start))
		if length == duration {
			return nil
		}
		shares = append(shares, length.Seconds()/duration.Seconds())
		remaining -= length
		start = end
	}
	return shares
}
