package store

import "context"

// MetadataWriter changes metadata through a Writer, so each method returns ErrFenced once that writer is fenced.
type MetadataWriter interface {
	// WriteMetadata is Metadata.WriteMetadata. In a bucket, a request in flight can still create an absent name.
	WriteMetadata(ctx context.Context, name string, content []byte) error
	// WriteRevocableMetadata is WriteMetadata for a name whose absence has a meaning. A fence also revokes
	// a request in flight, for which a bucket needs several more requests. Calls must not overlap.
	WriteRevocableMetadata(ctx context.Context, name string, content []byte) error
	// DeleteMetadata is Metadata.DeleteMetadata. It never removes a version that was written after the fence.
	DeleteMetadata(ctx context.Context, name string) error
}

// A PreparedChange checks the writer's fence, and then makes a change whose other requests have been sent.
type PreparedChange func(ctx context.Context) error

// MetadataPreparer is implemented by a MetadataWriter whose changes take several requests, of which only the last has an
// effect. The others can overlap the caller's earlier steps.
type MetadataPreparer interface {
	// PrepareFileDeletion and PrepareDirectoryDeletion read what name holds. Their result may leave what is written later,
	// and sends no request if name was absent.
	PrepareFileDeletion(ctx context.Context, name string) (PreparedChange, error)
	PrepareDirectoryDeletion(ctx context.Context, name string) (PreparedChange, error)
	// WriteRevocableAfter is WriteRevocableMetadata that publishes content only after a call of wait has returned nil.
	WriteRevocableAfter(ctx context.Context, name string, content []byte, wait func() error) error
}

// GetPreparer returns writer, or an adapter that prepares nothing.
func GetPreparer(writer MetadataWriter) MetadataPreparer {
	if preparer, isPreparer := writer.(MetadataPreparer); isPreparer {
		return preparer
	}
	return sequentialPreparer{writer}
}

type sequentialPreparer struct{ writer MetadataWriter }

func (p sequentialPreparer) PrepareFileDeletion(_ context.Context, name string) (PreparedChange, error) {
	return func(ctx context.Context) error { return p.writer.DeleteMetadata(ctx, name) }, nil
}

func (p sequentialPreparer) PrepareDirectoryDeletion(ctx context.Context, name string) (PreparedChange, error) {
	return p.PrepareFileDeletion(ctx, name)
}

func (p sequentialPreparer) WriteRevocableAfter(ctx context.Context, name string, content []byte, wait func() error,
) error {
	if err := wait(); err != nil {
		return err
	}
	return p.writer.WriteRevocableMetadata(ctx, name, content)
}

// DeleteMetadataFile is writer.DeleteMetadata for a name that is no directory. It need not return ErrFenced if name is
// absent.
func DeleteMetadataFile(ctx context.Context, writer MetadataWriter, name string) error {
	deleteFile, err := GetPreparer(writer).PrepareFileDeletion(ctx, name)
	if err != nil {
		return err
	}
	return deleteFile(ctx)
}

// Deletion selects the object that Writer.DeleteObject removes.
type Deletion struct {
	Key     string
	Version Version
	// KeptDepth is the number of leading directories of Key that remain even if they become empty.
	KeptDepth int
}

// FenceMetadata returns target with its WriteMetadata and DeleteMetadata methods replaced by those of writer.
func FenceMetadata(target Store, writer MetadataWriter) Store { return fencedStore{target, writer} }

type fencedStore struct {
	Store
	writer MetadataWriter
}

func (s fencedStore) WriteMetadata(ctx context.Context, name string, content []byte) error {
	return s.writer.WriteMetadata(ctx, name, content)
}

func (s fencedStore) DeleteMetadata(ctx context.Context, name string) error {
	return s.writer.DeleteMetadata(ctx, name)
}
