// Package fakestore provides an in-memory store for tests of code that reads objects and keeps metadata.
package fakestore

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Store implements the reading and metadata methods of store.Store. Tests add objects with PutObject.
type Store struct {
	// Store is nil, so the methods that concern writers panic.
	store.Store

	// Intercept, if set, is called with the method name and the key or file name before each operation,
	// and for each key that List yields. Its error replaces the result.
	Intercept func(method, name string) error

	mutex        sync.Mutex
	objects      map[string]storedObject
	metadata     map[string][]byte
	versionCount int
}

type storedObject struct {
	store.Object
	content string
}

// New returns an empty store.
func New() *Store { return &Store{objects: map[string]storedObject{}, metadata: map[string][]byte{}} }

// PutObject stores content under a new version.
func (s *Store) PutObject(key, content string) store.Object {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versionCount++
	object := store.Object{
		Key: key, Size: units.Bytes(len(content)), Version: store.Version(fmt.Sprint("v", s.versionCount)),
	}
	s.objects[key] = storedObject{object, content}
	return object
}

// CorruptObject replaces the content of an object with content of the same length, and keeps its version.
func (s *Store) CorruptObject(key, content string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[key] = storedObject{s.objects[key].Object, content}
}

// DeleteObject removes an object.
func (s *Store) DeleteObject(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, key)
}

// GetContent returns the content of an object without calling Intercept.
func (s *Store) GetContent(key string) (content string, found bool) {
	stored, err := lookupValue(s, s.objects, key)
	return stored.content, err == nil
}

// List implements store.Store.
func (s *Store) List(_ context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for _, key := range sortKeys(s, s.objects) {
			stored, err := lookupValue(s, s.objects, key)
			if err == nil && keys.Contains(key) && !yield(stored.Object, s.callIntercept("List", key)) {
				return
			}
		}
	}
}

// Stat implements store.Store.
func (s *Store) Stat(_ context.Context, key string) (store.Object, error) {
	if err := s.callIntercept("Stat", key); err != nil {
		return store.Object{}, err
	}
	stored, err := lookupValue(s, s.objects, key)
	return stored.Object, err
}

// CheckObject implements store.Store.
func (s *Store) CheckObject(store.Object) error { return nil }

// ReadRange implements store.Store.
func (s *Store) ReadRange(
	_ context.Context, object store.Object, offset units.Bytes, buffer []byte,
) (store.Attributes, error) {
	if err := s.callIntercept("ReadRange", object.Key); err != nil {
		return nil, err
	}
	stored, err := lookupValue(s, s.objects, object.Key)
	if err != nil || stored.Version != object.Version {
		return nil, store.ErrChanged
	}
	copy(buffer, stored.content[offset:])
	return nil, nil
}

// ReadMetadata implements store.Metadata.
func (s *Store) ReadMetadata(_ context.Context, name string) ([]byte, error) {
	if err := s.callIntercept("ReadMetadata", name); err != nil {
		return nil, err
	}
	content, err := lookupValue(s, s.metadata, name)
	return slices.Clone(content), err
}

// WriteMetadata implements store.Metadata.
func (s *Store) WriteMetadata(_ context.Context, name string, content []byte) error {
	return s.updateMetadata("WriteMetadata", name, func() error {
		s.metadata[name] = slices.Clone(content)
		return nil
	})
}

// CreateMetadata implements store.Metadata.
func (s *Store) CreateMetadata(_ context.Context, name string, content []byte) error {
	return s.updateMetadata("CreateMetadata", name, func() error {
		if _, exists := s.metadata[name]; exists {
			return store.ErrExists
		}
		s.metadata[name] = slices.Clone(content)
		return nil
	})
}

// DeleteMetadata implements store.Metadata.
func (s *Store) DeleteMetadata(_ context.Context, name string) error {
	return s.updateMetadata("DeleteMetadata", name, func() error {
		maps.DeleteFunc(s.metadata, func(stored string, _ []byte) bool { return strings.HasPrefix(stored+"/", name+"/") })
		return nil
	})
}

// ListMetadata implements store.Metadata.
func (s *Store) ListMetadata(_ context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, name := range s.GetMetadataNames(directory) {
			if !yield(name, nil) {
				return
			}
		}
	}
}

// GetMetadataNames returns the sorted names of the metadata files below directory.
func (s *Store) GetMetadataNames(directory string) []string {
	return slices.DeleteFunc(sortKeys(s, s.metadata), func(name string) bool {
		return directory != "" && !strings.HasPrefix(name, directory+"/")
	})
}

func (s *Store) callIntercept(method, name string) error {
	if s.Intercept == nil {
		return nil
	}
	return s.Intercept(method, name)
}

func (s *Store) updateMetadata(method, name string, update func() error) error {
	if err := s.callIntercept(method, name); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return update()
}

func lookupValue[V any](s *Store, values map[string]V, key string) (V, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, found := values[key]
	if !found {
		return value, store.ErrNotFound
	}
	return value, nil
}

func sortKeys[V any](s *Store, values map[string]V) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(values))
}
