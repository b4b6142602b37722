package workstore

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// GuardDirectory returns work, the store at url, with a call of checkIdentity before each change of a directory's
// metadata. A bucket needs none, because it cannot be unmounted.
func GuardDirectory(work store.Store, url string, checkIdentity func(context.Context) error) store.Store {
	if _, isDirectory := storeurl.GetDirectory(url); !isDirectory {
		return work
	}
	return guardedDirectory{work, checkIdentity}
}

type guardedDirectory struct {
	store.Store
	checkIdentity func(context.Context) error
}

func (d guardedDirectory) WriteMetadata(ctx context.Context, name string, content []byte) error {
	if err := d.checkIdentity(ctx); err != nil {
		return err
	}
	return d.Store.WriteMetadata(ctx, name, content)
}

func (d guardedDirectory) CreateMetadata(ctx context.Context, name string, content []byte) error {
	if err := d.checkIdentity(ctx); err != nil {
		return err
	}
	return d.Store.CreateMetadata(ctx, name, content)
}

func (d guardedDirectory) DeleteMetadata(ctx context.Context, name string) error {
	if err := d.checkIdentity(ctx); err != nil {
		return err
	}
	return d.Store.DeleteMetadata(ctx, name)
}

// VisitChildren implements store.DirectoryLister.
func (d guardedDirectory) VisitChildren(ctx context.Context, directory string, visit func(key string)) error {
	return store.VisitChildren(ctx, d.Store, directory, visit)
}
