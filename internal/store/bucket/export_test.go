package bucket

import (
	"testing"
	"time"
)

// SetMaxFenceCheckAge replaces maxFenceCheckAge until the test ends.
func SetMaxFenceCheckAge(t *testing.T, age time.Duration) {
	previous := maxFenceCheckAge
	maxFenceCheckAge = age
	t.Cleanup(func() { maxFenceCheckAge = previous })
}
