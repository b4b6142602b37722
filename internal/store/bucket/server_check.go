package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A serverCheck tests an S3-compatible server before the first change of a data key, if no client has done so.
// It does not precede the writes of metadata, so that a job on a refused server can still be canceled.
type serverCheck struct {
	checker        *accessChecker
	deletesObjects bool
	isPending      atomic.Bool
	checks         singleflight.Group
}

// requireSafeServer returns store.ErrUnavailable for a server that ignores a checksum or a precondition.
func (c *serverCheck) requireSafeServer(ctx context.Context, jobID string) error {
	if !c.isPending.Load() {
		return nil
	}
	_, err := shareCall(ctx, &c.checks, func() (struct{}, error) {
		if !c.isPending.Load() {
			return struct{}{}, nil
		}
		err := c.probeServer(ctx, jobID)
		c.isPending.Store(err != nil)
		return struct{}{}, err
	})
	return err
}

func (c *serverCheck) probeServer(ctx context.Context, jobID string) error {
	name := joinName(stagingDirectory, jobID, rand.Text(), "probe") // The end of the job removes it after a crash.
	if err := c.checker.metadata.WriteMetadata(ctx, name, nil); err != nil {
		return err
	}
	target := Target{Name: c.checker.root.getMetadataPrefix() + name}
	err := cmp.Or(c.checker.checkChecksums(ctx, target), c.checker.checkConditions(ctx, target, c.deletesObjects))
	if err != nil && !errors.Is(err, ErrInconclusive) {
		err = fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	}
	return cmp.Or(err, c.checker.metadata.deleteFile(ctx, name))
}
