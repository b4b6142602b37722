package receipt

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// OpenFunc opens the subdirectory of a destination whose keys start with prefix, which ends in "/".
type OpenFunc func(ctx context.Context, prefix string) (store.Store, error)

// A Tree is a destination together with its nested deliveries: subdirectories that were the destinations of other jobs.
// It keeps open what the tasks of one verification share. Concurrent tasks must be of one step.
type Tree struct {
	// Ancestors are read only if an object differs from its receipt.
	Ancestors []Ancestor

	root *openDelivery
	open OpenFunc

	mutex concurrent.IOMutex
	// nested is the last nested delivery that was used, or nil.
	nested *openDelivery
}

// An openDelivery is the root or a nested delivery.
type openDelivery struct {
	store.Store
	prefix      string
	table       scan.Cache[*Table]
	recordNames scan.Cache[scan.Names]
	// verifier is shared, so that concurrent tasks keep to one limit on their reads.
	verifier scan.Cache[verifier]
}

// NewTree returns the tree at root. Close does not close root.
func NewTree(root store.Store, open OpenFunc) *Tree {
	return &Tree{root: &openDelivery{Store: root}, open: open}
}

// Close closes the nested delivery that is open. The tree remains usable.
func (t *Tree) Close() (err error) {
	if t.nested != nil {
		err = t.nested.Close()
		t.nested = nil
	}
	return err
}

func annotateError(prefix string, err error) error {
	if err != nil && prefix != "" {
		return fmt.Errorf("nested delivery %q: %w", prefix, err)
	}
	return err
}

// openDelivery closes the nested delivery that was used before, if prefix is of another.
func (t *Tree) openDelivery(ctx context.Context, prefix string) (*openDelivery, error) {
	if prefix == "" {
		return t.root, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.nested == nil || t.nested.prefix != prefix {
		opened, err := t.open(ctx, prefix)
		if err != nil {
			return nil, annotateError(prefix, err)
		}
		_ = t.Close() // Its writes were durable on return.
		t.nested = &openDelivery{Store: opened, prefix: prefix}
	}
	return t.nested, nil
}

// useStore leaves the result of openDelivery open.
func (t *Tree) useStore(ctx context.Context, prefix string, use func(store.Store) error) error {
	if prefix == "" {
		return use(t.root.Store)
	}
	nested, err := t.open(ctx, prefix)
	if err == nil {
		defer nested.Close()
		err = use(nested)
	}
	return annotateError(prefix, err)
}

// A TreeRun builds the steps of one task of a verification. They need neither a cluster nor the source.
type TreeRun struct {
	*Tree
	Scope Scope
	// ReaderCount bounds the concurrent reads, and MemoryLimit their buffers.
	ReaderCount int
	MemoryLimit units.Bytes
	State       *wire.VerifyState
	// Report gets the findings of each slice in key order, and no concurrent calls. Its error ends the task.
	Report func(context.Context, Finding) error
}

// NewRun returns a run of t with the state of task.
func (t *Tree) NewRun(task *scan.Task) *TreeRun {
	if task.State.Verify == nil {
		task.State.Verify = &wire.VerifyState{}
	}
	return &TreeRun{Tree: t, State: task.State.Verify}
}

// listPrefixes ascends from "", which stands for the root.
func (r *TreeRun) listPrefixes() []string {
	prefixes := []string{""}
	for _, prefix := range r.State.NestedPrefixes {
		prefixes = append(prefixes, string(prefix))
	}
	return prefixes
}

// openTable returns the receipts of the delivery at prefix.
func (r *TreeRun) openTable(ctx context.Context, prefix string) (*Table, error) {
	d, err := r.openDelivery(ctx, prefix)
	if err != nil {
		return nil, err
	}
	table, err := d.table.Load(r.State.GetDelivery().GetSnapshotId(),
		func() (*Table, error) { return OpenTable(ctx, d.Store) })
	return table, annotateError(prefix, err)
}
