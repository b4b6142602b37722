package bucket

// A lifecycle rule may archive any metadata file. A small text file, such as an owner record, therefore repeats its
// content in an attribute, which stays readable. Any other, such as receipts, which a job can rebuild, is then read as
// an empty, and therefore corrupt, file.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/store"
)

const contentAttribute = userMetadataPrefix + "hopcopycontent"

// ErrArchived means that an object cannot be read until it is restored.
var ErrArchived = errors.New("the object is archived")

// AttributeReader is implemented by a Client whose objects can be archived.
type AttributeReader interface {
	// ReadAttributes returns those of object.Version as a download has them, without reading the content.
	ReadAttributes(ctx context.Context, object store.Object) (store.Attributes, error)
}

// ReadContentChecksum implements store.ContentChecksumReporter. A Client that implements it too takes the object's name.
func (r *objectReader) ReadContentChecksum(ctx context.Context, object store.Object) (store.ContentChecksum, error) {
	reporter, isSupported := r.root.client.(store.ContentChecksumReporter)
	if !isSupported {
		return store.ContentChecksum{}, nil
	}
	key := object.Key
	object.Key = r.root.prefix + key
	found, err := reporter.ReadContentChecksum(ctx, object)
	return found, r.attributeDenial(ctx, key, err)
}

// mirrorContent returns the attributes of a metadata file with content.
func (m *metadataFiles) mirrorContent(content []byte) store.Attributes {
	_, canArchive := m.root.client.(AttributeReader)
	size := len(contentAttribute) + base64.RawURLEncoding.EncodedLen(len(content))
	if !canArchive || !m.mayBeArchived || len(content) == 0 || size > store.MaxAttributeBytes || !utf8.Valid(content) {
		return nil
	}
	return store.Attributes{contentAttribute: base64.RawURLEncoding.EncodeToString(content)}
}

// readArchived returns the mirrored content of the object with that name, or none.
func (m *metadataFiles) readArchived(ctx context.Context, name string) ([]byte, error) {
	m.root.addWarning(fmt.Sprintf("files below %q are archived, so receipts may be rebuilt by reading the source again; "+
		"exempt that prefix from lifecycle rules", m.root.getMetadataPrefix()))
	reader, canArchive := m.root.client.(AttributeReader)
	if !canArchive {
		return nil, nil
	}
	attributes, err := reader.ReadAttributes(ctx, store.Object{Key: name})
	content, _ := base64.RawURLEncoding.DecodeString(attributes[contentAttribute]) // The caller's decoder handles damage.
	return content, ignoreObjectError(err)
}

// replaceArchived completes a write that Azure has refused, because it does not replace an archived blob.
func (m *metadataFiles) replaceArchived(ctx context.Context, target Target, content []byte) error {
	if target.Precondition == VersionAbsent {
		return fmt.Errorf("%q: %w", target.Name, store.ErrChanged)
	}
	// A file whose existence has a meaning is never absent in between.
	if current, err := m.readArchived(ctx, target.Name); err == nil && bytes.Equal(current, content) {
		return nil
	}
	if err := m.deleteArchived(ctx, target.Name, target.Precondition); err != nil {
		return err
	}
	if target.Precondition != "" {
		target.Precondition = VersionAbsent
	}
	_, err := m.root.client.PutObject(ctx, target, content)
	return err
}

// deleteArchived keeps an object that has replaced the archived one. expected may be empty.
func (m *metadataFiles) deleteArchived(ctx context.Context, name string, expected store.Version) error {
	file, err := m.root.client.StatObject(ctx, name)
	if err == nil && file.Class == store.ClassOffline {
		err = m.root.client.DeleteObject(ctx, name, cmp.Or(expected, file.Version))
	}
	if isConflict(err) {
		return nil
	}
	return err
}
