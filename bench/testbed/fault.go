package testbed

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/ctxtime"
	"github.com/hopcopy/hopcopy/internal/units"
	"github.com/hopcopy/hopcopy/test/driver"
)

// IsRelay reports whether node is a gateway outside the job's own regions.
func (r *Run) IsRelay(node driver.Node) bool {
	return node.Role == "gateway" && !slices.Contains(r.Job.Regions, node.Region)
}

// KillFullestNode sends SIGKILL to the first node of FindNodes, and returns it.
func (r *Run) KillFullestNode(ctx context.Context, isMatch func(driver.Node) bool) (driver.Node, error) {
	nodes, err := r.CLI.FindNodes(ctx, isMatch)
	if err != nil {
		return driver.Node{}, err
	}
	return nodes[0], KillNodes(nodes[0])
}

// KillNodes sends SIGKILL to nodes that FindNodes has just returned.
func KillNodes(nodes ...driver.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	return err
}

// MeasurePeakRSS returns the highest resident set size that any gateway reaches before deadline. It requires Linux.
func (r *Run) MeasurePeakRSS(ctx context.Context, deadline time.Time) (peak units.Bytes, err error) {
	for err == nil && time.Now().Before(deadline) {
		var gateways []driver.Node
		gateways, err = r.CLI.FindNodes(ctx, func(node driver.Node) bool { return node.Role == "gateway" })
		for _, gateway := range gateways {
			peak = max(peak, units.Bytes(driver.ReadPeakRSS(gateway.PID)))
		}
		err = errors.Join(err, ctxtime.Sleep(ctx, time.Second))
	}
	return peak, err
}
