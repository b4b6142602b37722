package receipt

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// documentVersion is the format version of the JSON documents: the owner record and the completion marker.
const documentVersion = 1

// sharedOwnerVersion is that of the owner record of a root that jobs share by range. Earlier builds refuse it.
const sharedOwnerVersion = 2

// readDocument returns the JSON document with the given name, or nil if there is none.
func readDocument[T any](ctx context.Context, destination store.Metadata, name string) (*T, error) {
	content, err := destination.ReadMetadata(ctx, name)
	if errors.Is(err, store.ErrNotFound) {
		return nil, nil
	}
	document := new(T)
	if err == nil {
		err = decodeDocument(content, document)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s/%s: %w", store.MetadataDirectory, name, err)
	}
	return document, nil
}

func decodeDocument(content []byte, document any) error {
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	err := json.Unmarshal(content, &header)
	_, isOwner := document.(*Owner)
	if err == nil && header.FormatVersion != documentVersion && (!isOwner || header.FormatVersion != sharedOwnerVersion) {
		return fmt.Errorf("%w %d, expected %d", recordfile.ErrVersion, header.FormatVersion, documentVersion)
	}
	if err := json.Unmarshal(content, document); err != nil {
		return fmt.Errorf("%w: %w", recordfile.ErrCorrupt, err)
	}
	return nil
}

// isUndecodable reports whether err is about the content of a document, as opposed to access to it.
func isUndecodable(err error) bool {
	return errors.Is(err, recordfile.ErrCorrupt) || errors.Is(err, recordfile.ErrVersion)
}

// WriteFunc is a method that writes or creates a metadata file.
type WriteFunc func(ctx context.Context, name string, content []byte) error

func writeDocument(ctx context.Context, write WriteFunc, name string, document any) error {
	content, err := json.MarshalIndent(document, "", "  ")
	if err == nil {
		err = write(ctx, name, append(content, '\n'))
	}
	if err != nil {
		return fmt.Errorf("write %s/%s: %w", store.MetadataDirectory, name, err)
	}
	return nil
}
