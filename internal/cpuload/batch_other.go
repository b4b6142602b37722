//go:build !linux

package cpuload

// UseBatchScheduling does nothing, because only Linux has that policy.
func UseBatchScheduling() {}
