package local

import (
	"context"
	"errors"
	"io/fs"
)

// These methods rename a file into or out of the writer's directory, so removing that directory fences them.

// WriteMetadata implements store.MetadataWriter.
func (w *Writer) WriteMetadata(_ context.Context, name string, content []byte) error {
	stagingPath := w.generateStagingPath()
	return w.classifyError(w.store.commitMetadata(name, content, func(temporaryPath, finalPath string) error {
		if err := w.store.renamePath(temporaryPath, stagingPath); err != nil {
			return err
		}
		return w.store.renamePath(stagingPath, finalPath)
	}))
}

// WriteRevocableMetadata implements store.MetadataWriter.
func (w *Writer) WriteRevocableMetadata(ctx context.Context, name string, content []byte) error {
	return w.WriteMetadata(ctx, name, content)
}

// DeleteMetadata implements store.MetadataWriter.
func (w *Writer) DeleteMetadata(_ context.Context, name string) error {
	relativePath, err := locateMetadata(name)
	if err == nil {
		err = w.removePath(relativePath)
	}
	return w.classifyRemovalError(err)
}

// classifyRemovalError accepts a missing path unless the writer is fenced.
func (w *Writer) classifyRemovalError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		err = w.CheckFence()
	}
	return w.classifyError(err)
}

func (w *Writer) removePath(relativePath string) error {
	parent, _ := splitKey(relativePath)
	stagingPath := w.generateStagingPath()
	if err := w.store.renamePath(w.store.resolvePath(relativePath), stagingPath); err != nil {
		return err
	}
	if err := w.store.removeTree(stagingPath); err != nil {
		return err
	}
	return w.store.syncPath(w.store.resolvePath(parent))
}
