package model

import (
	"testing"

	"github.com/hopcopy/hopcopy/test/model/history"
)

// A concurrent history has about three times as many jobs as another.
const concurrentHistoriesPerCore = 8

func TestGeneratedConcurrentHistories(t *testing.T) {
	runGeneratedHistories(t, history.GenerateConcurrent, concurrentHistoriesPerCore, []string{
		"job done", "job canceled", "job paused", "action crash", "concurrent writers", "request after a wait",
		"range compaction",
	})
}
