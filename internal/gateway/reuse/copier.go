package reuse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// partConcurrency bounds the parts that all copies of a Copier hold or wait for, so that chunks get memory too.
const partConcurrency = 32

// maxWholeCopyBytes is the largest object that is copied within a bucket by one request instead of an upload, whose
// requests would cost several percent of sending it.
const maxWholeCopyBytes = 32 * units.MiB

// ErrOriginUnusable means that the origin is missing, unreadable or has other content. Nothing was published.
var ErrOriginUnusable = errors.New("the origin does not have the expected content")

// ErrSupplierDown is ErrOriginUnusable for a supplier that does not answer.
var ErrSupplierDown = fmt.Errorf("%w: its supplier is down", ErrOriginUnusable)

// A Request describes an object to publish with the content of OriginKey.
type Request struct {
	Source     store.Object
	Attributes store.Attributes
	// Checksum was computed from the source object.
	Checksum  checksum.Digest
	OriginKey string
	// Supplier, if set, is the store of the origin. Only the content that has Checksum is taken from it.
	Supplier store.Store
	// MD5 is as in store.Upload. If it is empty, a store that keeps one gets that of the origin.
	MD5       []byte
	StoresMD5 bool
	// The other fields are as in store.WholeObject.
	Guard              store.PublishGuard
	KeepsExisting      bool
	ReplaceableVersion store.Version
	IsEdited           store.EditCheck
}

// ReserveFunc blocks until size bytes of memory are available, and holds them until release is called.
type ReserveFunc func(ctx context.Context, size units.Bytes) (release func(), err error)

// A Copier reads objects of a store and publishes their content under other keys. It writes as a transfer does,
// so each copy is fenced, metered, verified and independent of its origin. It is safe for concurrent use.
type Copier struct {
	layout        manifest.Layout
	memoryLimit   units.Bytes
	reserveMemory ReserveFunc
	partSlots     *semaphore.Weighted
}

// NewCopier returns a copier that writes parts of layout. memoryLimit is the capacity of reserveMemory.
func NewCopier(layout manifest.Layout, memoryLimit units.Bytes, reserveMemory ReserveFunc) *Copier {
	return &Copier{layout, memoryLimit, reserveMemory, semaphore.NewWeighted(partConcurrency)}
}

func (c *Copier) choosePartSize(size units.Bytes) units.Bytes {
	if c.layout.HasBucket && size <= min(maxWholeCopyBytes, c.memoryLimit) {
		return maxWholeCopyBytes
	}
	return c.layout.PartSize(size)
}

// An objectCopy executes one Request.
type objectCopy struct {
	*Copier
	Request
	target store.Store
	writer store.Writer
}

// CopyObject returns the version of the published object. A repeated call does not publish it again.
func (c *Copier) CopyObject(ctx context.Context, target store.Store, writer store.Writer, request Request,
) (store.Version, error) {
	o := objectCopy{c, request, target, writer}
	if version, err := o.findPublished(ctx); version != "" || ignoreUnreadable(err) != nil {
		return version, err
	}
	origin, err := statOrigin(ctx, o.getOriginStore(), request.OriginKey, request.Source.Size)
	switch {
	case err != nil:
		return "", o.convertReadError(o.getOriginStore(), err)
	case origin.Size > c.choosePartSize(origin.Size):
		return o.copyParts(ctx, origin)
	default:
		return o.copyWhole(ctx, origin)
	}
}

func (o *objectCopy) getOriginStore() store.Store { return cmp.Or(o.Supplier, o.target) }

func (o *objectCopy) convertReadError(from store.Store, err error) error {
	if from == o.Supplier && errors.Is(err, store.ErrOutage) {
		return ErrSupplierDown
	}
	if err != nil && ignoreUnreadable(err) == nil {
		return fmt.Errorf("%w: %s", ErrOriginUnusable, err.Error())
	}
	return err
}

// findPublished returns the version that an earlier call has published, or "".
func (o *objectCopy) findPublished(ctx context.Context) (store.Version, error) {
	published, err := statOrigin(ctx, o.target, o.Source.Key, o.Source.Size)
	if err != nil {
		return "", err
	}
	if mayBeOwn, err := o.mayBeOwnWrite(ctx, published); !mayBeOwn || err != nil {
		return "", err
	}
	attributes, err := o.target.ReadRange(ctx, published, 0, nil)
	if err != nil || attributes != nil && o.Source.Mode == 0 && attributes.ComputeHash() != o.Attributes.ComputeHash()|1 {
		return "", err
	}
	digests := make([]checksum.Digest, o.buildUpload().CountParts())
	err = pipeline.VisitIndexes(ctx, len(digests), partConcurrency, func(ctx context.Context, i int) error {
		return o.readPart(ctx, o.target, published, i, func(part store.Part, _ []byte) error {
			digests[i] = part.Digest
			return nil
		})
	})
	if len(digests) > 1 {
		digests[0] = checksum.CombineParts(digests)
	}
	if err != nil || digests[0] != o.Checksum {
		return "", err
	}
	if syncer, isSupported := o.writer.(store.ObjectSyncer); isSupported {
		err = syncer.SyncObjects(ctx, []string{published.Key})
	}
	return published.Version, err
}

// mayBeOwnWrite reports whether published counts as the job's write if its content is equal. With KeepsExisting, that
// requires the store's evidence of a Writer, because --delete must keep another program's object.
func (o *objectCopy) mayBeOwnWrite(ctx context.Context, published store.Object) (bool, error) {
	if !o.KeepsExisting {
		return o.Source.Mode == 0 || published.HasModeAndTimeOf(o.Source), nil
	}
	recognizer, isSupported := o.target.(store.WriteRecognizer)
	if !isSupported {
		return false, nil
	}
	anyTime := []store.Period{{Start: time.Unix(1, 0), End: time.Now().AddDate(1, 0, 0)}}
	return recognizer.IsWrittenDuring(ctx, published, o.Source, anyTime)
}

func (o *objectCopy) buildUpload() store.Upload {
	return store.Upload{Source: o.Source, Attributes: o.Attributes, PartSize: o.choosePartSize(o.Source.Size)}
}

// readPart passes one part of object.Version to consume. The digest of an only part is the object's checksum.
func (o *objectCopy) readPart(ctx context.Context, from store.Store, object store.Object, partIndex int,
	consume func(part store.Part, content []byte) error,
) error {
	partSize := o.choosePartSize(object.Size)
	part := store.Part{Offset: units.Bytes(partIndex) * partSize}
	part.Length = min(partSize, object.Size-part.Offset)
	if err := o.partSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer o.partSlots.Release(1)
	release, err := o.reserveMemory(ctx, part.Length)
	if err != nil {
		return err
	}
	defer release()
	pooled := buffer.Get(int(part.Length))
	defer pooled.Release()
	if _, err := from.ReadRange(ctx, object, part.Offset, pooled.Bytes()); err != nil {
		return o.convertReadError(from, err)
	}
	if part.Length == object.Size {
		part.Digest = checksum.HashObject(pooled.Bytes())
	} else {
		part.Digest = checksum.HashPart(pooled.Bytes(), part.Offset)
	}
	return consume(part, pooled.Bytes())
}

func (o *objectCopy) copyWhole(ctx context.Context, origin store.Object) (version store.Version, err error) {
	err = o.readPart(ctx, o.getOriginStore(), origin, 0, func(part store.Part, content []byte) error {
		if part.Digest != o.Checksum {
			return ErrOriginUnusable
		}
		results, err := o.writer.PutObjects(ctx, []store.WholeObject{{
			Source: o.Source, Attributes: o.Attributes, Checksum: o.Checksum, Content: content,
			Guard: o.Guard, KeepsExisting: o.KeepsExisting, ReplaceableVersion: o.ReplaceableVersion, IsEdited: o.IsEdited,
		}})
		if err != nil {
			return err
		}
		version = results[0].Version
		return results[0].Err
	})
	return version, err
}

func (o *objectCopy) copyParts(ctx context.Context, origin store.Object) (version store.Version, err error) {
	upload := o.buildUpload()
	// The parts are unverified until all are read, so they must not share their upload with those of a transfer.
	upload.Source.Version = upload.Source.Version.AppendOrigin(origin)
	upload.MD5 = o.MD5
	if reporter, isSupported := o.target.(store.MD5Reporter); isSupported && o.StoresMD5 && o.Supplier == nil &&
		len(o.MD5) == 0 {
		if upload.MD5, err = reporter.ReadMD5(ctx, origin); err != nil {
			return "", o.convertReadError(o.target, err)
		}
	}
	if err = o.stageParts(ctx, upload, origin); err == nil {
		upload.KeepsExisting, upload.ReplaceableVersion, upload.IsEdited = o.KeepsExisting, o.ReplaceableVersion, o.IsEdited
		upload.Guard = func(ctx context.Context, digest checksum.Digest) error {
			if digest != o.Checksum {
				return &store.ObjectError{Key: o.Source.Key, Err: ErrOriginUnusable}
			}
			return o.Guard.Wait(ctx, digest)
		}
		version, _, err = o.writer.CompleteUpload(ctx, upload)
	}
	if errors.Is(err, ErrOriginUnusable) || store.IsObjectError(err) {
		_ = o.writer.AbortUpload(ctx, upload) // After an error the parts remain until the job finishes.
	}
	return version, err
}

// stageParts skips the parts that an earlier call has staged.
func (o *objectCopy) stageParts(ctx context.Context, upload store.Upload, origin store.Object) error {
	staged, err := o.writer.ListParts(ctx, upload)
	if err != nil {
		return err
	}
	isStaged := make([]bool, upload.CountParts())
	for _, part := range staged {
		isStaged[part.Offset/upload.PartSize] = true
	}
	return pipeline.VisitIndexes(ctx, len(isStaged), partConcurrency, func(ctx context.Context, i int) error {
		if isStaged[i] {
			return nil
		}
		return o.readPart(ctx, o.getOriginStore(), origin, i, func(part store.Part, content []byte) error {
			return o.writer.PutPart(ctx, upload, part, store.Bytes(content))
		})
	})
}
