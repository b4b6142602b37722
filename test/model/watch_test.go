package model

import (
	"testing"

	"github.com/hopcopy/hopcopy/test/model/history"
)

func TestGeneratedWatchHistories(t *testing.T) {
	runGeneratedHistories(t, history.GenerateWatch, 2, []string{"watch job", "watch restart"})
}
