package driver

import (
	"context"
	"fmt"
)

// StartCluster starts the processes of the local cluster that are not running, and leaves them in the background.
func (c CLI) StartCluster(ctx context.Context, flags ...string) error {
	_, err := Query[Status](ctx, c, append([]string{"cluster", "up", "--detach"}, flags...)...)
	return err
}

// StopCluster stops the local cluster. It takes no context, because it also cleans up after a cancellation.
func (c CLI) StopCluster() error {
	if result := c.RunCommand(context.Background(), "cluster", "down"); result.ExitCode != 0 {
		return fmt.Errorf("cluster down exited with code %d: %s", result.ExitCode, result.Stderr)
	}
	return nil
}
