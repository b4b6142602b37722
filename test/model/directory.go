package model

import (
	"errors"
	"os"
	"path/filepath"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/membucket"
)

// The steps edit history.DirectoryBucket like any bucket. A temporary directory mirrors it, and jobs read that.

// openDirectory returns the root of the mirror, which it creates at the first call.
func (w *world) openDirectory() (root string, err error) {
	if w.temporaryDirectory == "" {
		if w.temporaryDirectory, err = os.MkdirTemp("", "hopcopy-model-"); err != nil {
			return "", err
		}
	}
	root = filepath.Join(w.temporaryDirectory, "source")
	return root, os.MkdirAll(root, 0o755)
}

// mirrorChange replaces the file of key atomically, or removes it together with the directories that it empties.
func (w *world) mirrorChange(key string, object *membucket.Object) error {
	root, err := w.openDirectory()
	if err != nil {
		return err
	}
	if object == nil {
		for key != "." && os.Remove(filepath.Join(root, key)) == nil {
			key = filepath.Dir(key)
		}
		return nil
	}
	path, stagedPath := filepath.Join(root, key), filepath.Join(w.temporaryDirectory, "staged")
	return errors.Join(os.WriteFile(stagedPath, object.Content, 0o644), os.MkdirAll(filepath.Dir(path), 0o755),
		os.Rename(stagedPath, path))
}

// locateDirectory gives source the path of the mirror if it names history.DirectoryBucket.
func (w *world) locateDirectory(root history.Path, source *hopcopyv1.Location) (err error) {
	if root.GetBucket() == history.DirectoryBucket {
		w.buckets.RunLocked(func() { source.Url, err = w.openDirectory() })
	}
	return err
}

// loseMountRecords deletes what the destination at root has recorded of its sources' mounts.
func (w *world) loseMountRecords(root history.Path) {
	w.buckets.RunLocked(func() {
		bucket, prefix := w.locatePath(root)
		for _, name := range bucket.ListNames(prefix + store.MetadataDirectory + "/" + identity.MountDirectory + "/") {
			bucket.DeleteObject(name)
		}
		w.model.RecordMountLoss(root)
	})
}
