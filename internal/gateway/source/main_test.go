package source

import (
	"testing"

	"github.com/hopcopy/hopcopy/internal/base/recordfile/recordfiletest"
)

func TestMain(m *testing.M) {
	recordfiletest.InitializeCodecs()
	m.Run()
}
