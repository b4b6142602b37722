package control

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestCrashLogFindsTheMessageAndTheInnermostFunction(t *testing.T) {
	const trace = `

goroutine 7 [running]:
panic({0x18cd020?, 0x15f7e2e3af30?})
	runtime/panic.go:860 +0x13a
github.com/hopcopy/hopcopy/internal/gateway/compare.(*sourceLister).findGapEnd(0x1, {0x0, 0x0})
	github.com/hopcopy/hopcopy/internal/gateway/compare/seek.go:190 +0x1d
github.com/hopcopy/hopcopy/internal/gateway/compare.Run(...)
`
	const function = ", in compare.(*sourceLister).findGapEnd"
	long := "panic: " + strings.Repeat("x", 2*maxCrashLineBytes)
	for log, expected := range map[string]string{
		"level=WARN msg=\"panic: of a user's key\"\nError: the gateway's lease has expired\n": "",
		"level=INFO\npanic: index out of range" + trace:                                       "panic: index out of range" + function,
		"fatal error: concurrent map writes" + trace:                                          "fatal error: concurrent map writes" + function,
		"SIGILL: illegal instruction\n":                                                       "SIGILL: illegal instruction",
		long + trace:                                                                          long[:maxCrashLineBytes] + function,
	} {
		for _, input := range []io.Reader{strings.NewReader(log), iotest.OneByteReader(strings.NewReader(log))} {
			var crashLog CrashLog
			_, err := io.Copy(&crashLog, input)
			require.NoError(t, err)
			require.Equal(t, expected, crashLog.DescribeCrash())
		}
	}
}
