package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// metadataFiles implements store.Metadata.
type metadataFiles struct {
	root *root
	// mayBeArchived is true for a destination, whose owner may have lifecycle rules.
	mayBeArchived bool
}

// resolveMetadata returns the name in the bucket of a metadata file or directory.
func (m *metadataFiles) resolveMetadata(name string) (string, error) {
	if !fs.ValidPath(name) || name == "." {
		return "", &store.ObjectError{Key: name, Err: errors.New("invalid metadata name")}
	}
	return m.root.getMetadataPrefix() + name, nil
}

// ReadMetadata implements store.Metadata.
func (m *metadataFiles) ReadMetadata(ctx context.Context, name string) (content []byte, err error) {
	resolved, err := m.resolveMetadata(name)
	if err != nil {
		return nil, err
	}
	content, err = m.root.requester.ReadFile(ctx, m.root.client, resolved, store.GetMetadataLimit(name))
	if errors.Is(err, store.ErrDamaged) {
		return content, nil // The caller's decoder handles damage.
	}
	if errors.Is(err, ErrArchived) {
		return m.readArchived(ctx, resolved)
	}
	return content, err
}

// ReadFile reads one of hopcopy's own files, and meters its bytes as soon as the response reveals their number.
// With store.ErrDamaged it also returns the content, or none for a file of more than maxBytes.
func (r *Requester) ReadFile(
	ctx context.Context, client Client, name string, maxBytes units.Bytes,
) (content []byte, err error) {
	checkSize := func(size int64) error {
		if units.Bytes(size) <= maxBytes {
			return nil
		}
		content = nil
		return &store.ObjectError{Key: name, Err: fmt.Errorf("%w: it has more than %v", store.ErrDamaged, maxBytes)}
	}
	admitBytes := func(count int64) error {
		if err := r.admit.AdmitUsage(ctx, store.Usage{BytesRead: units.Bytes(count)}); err != nil {
			return backoff.Permanent(err)
		}
		return nil
	}
	check := downloadCheck{request: GetRequest{Name: name}}
	err = client.GetObject(ctx, check.request, func(download Download) error {
		declaredLength := max(0, download.Length)
		if err := checkSize(declaredLength); err != nil {
			return err
		}
		if err := admitBytes(declaredLength); err != nil {
			return err
		}
		return check.readBody(download, func(body io.Reader) (err error) {
			content, err = io.ReadAll(io.LimitReader(body, int64(maxBytes)+1))
			return cmp.Or(admitBytes(max(0, int64(len(content))-declaredLength)), err, checkSize(int64(len(content))))
		})
	})
	return content, err
}

// WriteMetadata implements store.Metadata.
func (m *metadataFiles) WriteMetadata(ctx context.Context, name string, content []byte) error {
	return m.putMetadata(ctx, name, content, "")
}

// CreateMetadata implements store.Metadata. After a lost response, the existing file may be the caller's own.
func (m *metadataFiles) CreateMetadata(ctx context.Context, name string, content []byte) error {
	err := m.putMetadata(ctx, name, content, VersionAbsent)
	if errors.Is(err, store.ErrChanged) {
		return fmt.Errorf("%q: %w", name, store.ErrExists)
	}
	return err
}

func (m *metadataFiles) putMetadata(
	ctx context.Context, name string, content []byte, precondition store.Version,
) error {
	if err := store.CheckMetadataSize(name, content); err != nil {
		return err
	}
	name, err := m.resolveMetadata(name)
	if err != nil {
		return err
	}
	target := Target{Name: name, Precondition: precondition, Attributes: m.mirrorContent(content)}
	if _, err = m.root.client.PutObject(ctx, target, content); errors.Is(err, ErrArchived) {
		return m.replaceArchived(ctx, target, content)
	}
	return convertRetention(err)
}

// convertRetention makes the retention of a metadata file an error of the store, because no job can end without
// changing those files.
func convertRetention(err error) error {
	if retained, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError && errors.Is(err, ErrRetained) {
		return fmt.Errorf("%w: a job must replace and delete its files below %s/: %q: %w",
			ErrConfiguration, store.MetadataDirectory, retained.Key, retained.Err)
	}
	return err
}

// ListMetadata implements store.Metadata.
func (m *metadataFiles) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return m.streamMetadataNames(directory).Iterate(ctx)
}

func (m *metadataFiles) hasFiles(ctx context.Context, directory string) (bool, error) {
	for _, err := range m.ListMetadata(ctx, directory) {
		return err == nil, err
	}
	return false, nil
}

func (m *metadataFiles) streamMetadataNames(directory string) pipeline.Stream[string] {
	return func(ctx context.Context, emit func(string) error) error {
		prefix := m.root.getMetadataPrefix()
		if directory != "" {
			resolved, err := m.resolveMetadata(directory)
			if err != nil {
				return err
			}
			prefix = resolved + "/"
		}
		return m.root.streamObjects(ListRequest{Prefix: prefix})(ctx, func(object store.Object) error {
			return emit(strings.TrimPrefix(object.Key, m.root.getMetadataPrefix()))
		})
	}
}

// DeleteMetadata implements store.Metadata. It tests for a file first, because a read costs less than a listing.
func (m *metadataFiles) DeleteMetadata(ctx context.Context, name string) error {
	resolved, err := m.resolveMetadata(name)
	if err != nil {
		return err
	}
	if _, err := m.root.client.StatObject(ctx, resolved); errors.Is(err, store.ErrNotFound) {
		return m.deleteDirectory(ctx, name)
	} else if err != nil {
		return err
	}
	return m.deleteFile(ctx, name)
}

func (m *metadataFiles) deleteFile(ctx context.Context, name string) error {
	return convertRetention(ignoreNotFound(m.root.client.DeleteObject(ctx, m.root.getMetadataPrefix()+name, "")))
}

func (m *metadataFiles) deleteDirectory(ctx context.Context, directory string) error {
	return pipeline.RunEach(ctx, m.streamMetadataNames(directory), callConcurrency, m.deleteFile)
}
