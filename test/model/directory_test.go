package model

import (
	"testing"

	"github.com/hopcopy/hopcopy/test/model/history"
)

func TestGeneratedDirectoryHistories(t *testing.T) {
	const directoryHistoriesPerCore = 4
	runGeneratedHistories(t, history.GenerateDirectory, directoryHistoriesPerCore,
		[]string{"row deleted", "row removed_at_source"})
}
