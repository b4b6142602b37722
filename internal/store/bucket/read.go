package bucket

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

var errObjectDenied = errors.New("access to the object is denied")

// An objectReader downloads data objects, and checks them against the provider's checksums.
type objectReader struct {
	root   *root
	tags   tagClassifier
	faults keyFaultDetector
}

// ReadRange implements store.Store.
func (r *objectReader) ReadRange(ctx context.Context, object store.Object, offset units.Bytes, content []byte,
) (store.Attributes, error) {
	if len(content) == 0 && object.ValidateRange(offset, 0) == nil {
		return r.readAttributes(ctx, object)
	}
	attributes, _, err := r.readThroughBlock(ctx, object, offset, units.Bytes(len(content)), content, nil)
	return attributes, err
}

// CacheControlReader is implemented by a Client whose downloads do not show an object's Cache-Control.
type CacheControlReader interface {
	// ReadCacheControl returns the stored value of object.Version, or "".
	ReadCacheControl(ctx context.Context, object store.Object) (string, error)
}

// OmitsCacheControl implements store.CacheControlOmitter.
func (r *objectReader) OmitsCacheControl() bool {
	_, needsRequest := r.root.client.(CacheControlReader)
	return needsRequest && r.root.requester.IsSource()
}

// readAttributes returns those of a source as a download has them, and those of a copy in full.
func (r *objectReader) readAttributes(ctx context.Context, object store.Object) (store.Attributes, error) {
	length := min(object.Size, 1) // HTTP has no empty range.
	attributes, _, err := r.readThroughBlock(ctx, object, 0, length, make([]byte, length), nil)
	if reader, canArchive := r.root.client.(AttributeReader); canArchive && errors.Is(err, ErrArchived) &&
		!r.root.requester.IsSource() {
		object.Key = r.root.prefix + object.Key
		return reader.ReadAttributes(ctx, object)
	}
	reader, needsRequest := r.root.client.(CacheControlReader)
	if err != nil || !needsRequest || r.OmitsCacheControl() {
		return attributes, err
	}
	object.Key = r.root.prefix + object.Key
	value, err := reader.ReadCacheControl(ctx, object)
	if value != "" {
		attributes[CacheControl] = value
	}
	return attributes, err
}

// ReadObject implements store.ProviderChecker.
func (r *objectReader) ReadObject(
	ctx context.Context, object store.Object, content []byte, consume func(units.Bytes, []byte),
) (store.Attributes, bool, error) {
	return r.readBody(ctx, object, 0, object.Size, func(body io.Reader) error {
		return store.VisitBlocks(content, func(offset units.Bytes, block []byte) error {
			_, err := io.ReadFull(body, block)
			if err == nil {
				consume(offset, block)
			}
			return err
		})
	})
}

// ReadProviderCRC implements store.ProviderChecker.
func (r *objectReader) ReadProviderCRC(ctx context.Context, object store.Object) (checksum.CRC, error) {
	named := object
	named.Key = r.root.prefix + object.Key
	crc, err := r.root.client.ReadCRC(ctx, named)
	return crc, r.attributeDenial(ctx, object.Key, err)
}

// MD5Reader is implemented by a Client whose objects may have an MD5.
type MD5Reader interface {
	ReadMD5(ctx context.Context, object store.Object) (ProviderChecksum, error)
}

// ReadMD5 implements store.MD5Reporter. It returns the ETag of a compatible server only if another object matches its own.
func (r *objectReader) ReadMD5(ctx context.Context, object store.Object) ([]byte, error) {
	reader, isSupported := r.root.client.(MD5Reader)
	if !isSupported {
		return nil, nil
	}
	key := object.Key
	object.Key = r.root.prefix + key
	found, err := reader.ReadMD5(ctx, object)
	if err != nil || len(found.Sum) != md5.Size {
		return nil, r.attributeDenial(ctx, key, err)
	}
	if found.IsPresumed {
		if hasMD5Tags, err := r.tags.confirmMD5Tags(ctx, r.root); !hasMD5Tags {
			return nil, err
		}
	}
	return found.Sum, nil
}

// ReadBlocks implements store.BlockReader.
func (r *objectReader) ReadBlocks(ctx context.Context, object store.Object, offset, length units.Bytes,
	consume func(units.Bytes, []byte),
) (store.Attributes, error) {
	if length == 0 {
		return r.ReadRange(ctx, object, offset, nil)
	}
	block := buffer.Get(int(store.BlockBytes))
	defer block.Release()
	attributes, _, err := r.readThroughBlock(ctx, object, offset, length, block.Bytes(), consume)
	return attributes, err
}

// readThroughBlock downloads a range, and calls consume whenever block is full or the range ends.
func (r *objectReader) readThroughBlock(
	ctx context.Context, object store.Object, offset, length units.Bytes, block []byte, consume func(units.Bytes, []byte),
) (attributes store.Attributes, isChecked bool, err error) {
	return r.readBody(ctx, object, offset, length, func(body io.Reader) error {
		return store.FillBlocks(offset, length, block, func(block []byte, _ units.Bytes) error {
			_, err := io.ReadFull(body, block)
			return err
		}, consume)
	})
}

// readBody downloads a range. consume reads the body of each attempt.
func (r *objectReader) readBody(
	ctx context.Context, object store.Object, offset, length units.Bytes, consume func(body io.Reader) error,
) (attributes store.Attributes, isChecked bool, err error) {
	if err := object.ValidateRange(offset, int(length)); err != nil {
		return nil, false, err
	}
	// The ETag of a compatible server may miss an edit, and the revision misses one within its own second.
	if _, revision := splitVersion(object.Version); r.root.isCompatible && r.root.requester.IsSource() {
		if err := r.root.requester.clock.waitForSecondEnd(ctx, revision); err != nil {
			return nil, false, err
		}
	}
	check := newDownloadCheck(r.root.prefix+object.Key, object, offset, length)
	if object.Archive != store.ArchiveNone && object.Class != store.ClassOffline && r.root.getCopyingRestorer() != nil {
		check.request.CopyName = r.root.formatRestoredCopyName(object)
	}
	readDownload := func(download Download) error {
		attributes = download.Attributes
		if download.Checksum.IsPresumed && r.tags.skipsComparison() {
			download.Checksum = ProviderChecksum{}
		}
		return check.readBody(download, consume)
	}
	send := func() error { return r.root.client.GetObject(ctx, check.request, readDownload) }
	err = r.faults.runRequest(object.Key, send, func() error { return r.probeReads(ctx, object.Key) })
	bareKey, isDirectory := strings.CutSuffix(object.Key, "/")
	if isDirectory && r.root.conventions.HasBareMarkers &&
		(errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged)) {
		object.Key = bareKey
		_, isChecked, err = r.readBody(ctx, object, offset, length, consume)
		return store.Attributes{}, isChecked, err
	}
	r.tags.recordMatch(&check)
	if check.isPresumed && errors.Is(err, store.ErrDamaged) {
		err = r.tags.excuseMismatch(ctx, r.root, check.request.Name, err)
	}
	return attributes, check.isChecked, r.attributeDenial(ctx, object.Key, err)
}

// attributeDenial turns ErrDenied into an error of the object if the credentials can still list,
// because the cause is then the object's own ACL or encryption key.
func (r *objectReader) attributeDenial(ctx context.Context, key string, err error) error {
	if !errors.Is(err, ErrDenied) {
		return err
	}
	if _, listErr := r.root.client.ListPage(ctx, ListRequest{Prefix: r.root.prefix + key}); listErr != nil {
		return err
	}
	return describeDeniedObject(key, err)
}

func describeDeniedObject(key string, err error) error {
	reason, _ := errors.AsType[sanitizedError](err)
	return &store.ObjectError{Key: key, Err: fmt.Errorf("%w: %w", errObjectDenied, reason)}
}
