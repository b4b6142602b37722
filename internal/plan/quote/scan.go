package quote

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

const (
	// minWorkPerScanVM is the least work for which a VM is rented, however fast it boots.
	minWorkPerScanVM = 2 * time.Second
	// scanEfficiency is the part of their time in which the VMs of a scan process keys.
	scanEfficiency = 0.75
	// maxScannedKeysPerSecond is what one bucket lists for any number of VMs.
	maxScannedKeysPerSecond = 5e6
)

// CountScanVMs returns the number of VMs, from 1 to maxCount, for a scan that would take one of them workTime.
// Each then works for at least overheadTime, so their billed time is at most twice that of a single VM.
func CountScanVMs(workTime, overheadTime time.Duration, maxCount int) int {
	return max(min(int(workTime/max(overheadTime, minWorkPerScanVM)), maxCount), 1)
}

// GetScanOverhead returns the time that a further VM of a scan is billed for beyond its work, at most.
func GetScanOverhead(region profile.Region) time.Duration {
	return max(region.VMBootTime, region.VMMinimumBilling)
}

// EstimateScanTime returns the duration of a scan of keyCount keys in region, which would take one VM workTime.
func EstimateScanTime(workTime time.Duration, keyCount int64, region profile.Region) time.Duration {
	vmCount := CountScanVMs(workTime, GetScanOverhead(region), region.MaxVMs)
	parallelTime := max(time.Duration(float64(workTime)/(scanEfficiency*float64(vmCount))),
		computeListingTime(keyCount, maxScannedKeysPerSecond))
	return min(workTime, region.VMBootTime+parallelTime)
}
