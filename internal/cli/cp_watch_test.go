package cli

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/client"
)

func TestWatchIsRestartableAfterAReleaseMismatch(t *testing.T) {
	flags := &watchFlags{}
	mismatch := connect.NewError(connect.CodeInvalidArgument, client.ErrOtherRelease)
	require.Equal(t, exitFailed, getExitCode(flags.reviseExitCode(mismatch)))
	invalidSpec := connect.NewError(connect.CodeInvalidArgument, errors.New("spec has 0 destinations"))
	require.Equal(t, exitUsage, getExitCode(flags.reviseExitCode(invalidSpec)))
}
