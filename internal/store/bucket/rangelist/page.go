package rangelist

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"sync"
	"time"
	"unsafe"

	"github.com/klauspost/compress/zstd"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/store"
)

// codecConcurrency bounds the memory of the codecs.
const codecConcurrency = 4

// A pageCodec allocates nothing until a listing has enough waiting pages to compress one.
type pageCodec struct {
	getEncoder func() *zstd.Encoder
	getDecoder func() *zstd.Decoder
}

// newPageCodec ignores the errors of the constructors, which fail only for invalid options.
func newPageCodec() (codec pageCodec) {
	codec.getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10),
			zstd.WithEncoderConcurrency(codecConcurrency))
		return encoder
	})
	codec.getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(codecConcurrency))
		return decoder
	})
	return codec
}

// A bufferedPage waits for the consumer, either as objects or compressed to about a sixth of their memory.
type bufferedPage struct {
	objects    []store.Object
	compressed []byte
	sizeBytes  int
}

func (c pageCodec) bufferPage(objects []store.Object, compresses bool) bufferedPage {
	sizeBytes := len(objects) * int(unsafe.Sizeof(store.Object{}))
	for i := range objects {
		sizeBytes += len(objects[i].Key) + len(objects[i].Version)
	}
	if !compresses {
		return bufferedPage{objects: objects, sizeBytes: sizeBytes}
	}
	encoded, output := buffer.Get(sizeBytes+binary.MaxVarintLen64), buffer.Get(sizeBytes+binary.MaxVarintLen64)
	defer encoded.Release()
	defer output.Release()
	compressed := c.getEncoder().EncodeAll(appendObjects(encoded.Bytes()[:0], objects), output.Bytes()[:0])
	return bufferedPage{compressed: bytes.Clone(compressed), sizeBytes: len(compressed)}
}

func (c pageCodec) restorePage(page bufferedPage) ([]store.Object, error) {
	if page.compressed == nil {
		return page.objects, nil
	}
	encoded, err := c.getDecoder().DecodeAll(page.compressed, nil)
	if err != nil {
		return nil, err
	}
	return decodeObjects(encoded)
}

// appendObjects encodes every field.
func appendObjects(output []byte, objects []store.Object) []byte {
	output = binary.AppendUvarint(output, uint64(len(objects)))
	previous := &store.Object{}
	for i := range objects {
		object := &objects[i]
		output = varfield.AppendDelta(output, previous.Key, object.Key)
		output = varfield.AppendString(output, string(object.Version))
		output = binary.AppendUvarint(output, uint64(object.Size))
		output = binary.AppendUvarint(output, uint64(object.Kind))
		output = binary.AppendUvarint(output, uint64(object.Class))
		output = binary.AppendUvarint(output, uint64(object.Archive))
		if output = append(output, 0); object.IsRestoring {
			output[len(output)-1] = 1
		}
		output = binary.AppendUvarint(output, uint64(object.Mode))
		output = varfield.AppendString(output, string(object.ParentModes))
		output = binary.AppendUvarint(output, uint64(object.ModTime.Unix()))
		output = binary.AppendUvarint(output, uint64(object.ModTime.Nanosecond()))
		previous = object
	}
	return output
}

func decodeObjects(encoded []byte) ([]store.Object, error) {
	decoder := varfield.NewDecoder(encoded)
	objects := make([]store.Object, decoder.ReadCount())
	previousKey := ""
	for i := range objects {
		objects[i] = store.Object{
			Key:         decoder.ReadDelta(previousKey),
			Version:     store.Version(decoder.ReadString()),
			Size:        units.Bytes(decoder.ReadInteger(math.MaxUint64)),
			Kind:        store.Kind(decoder.ReadInteger(math.MaxUint8)),
			Class:       store.StorageClass(decoder.ReadInteger(math.MaxUint8)),
			Archive:     store.Archive(decoder.ReadInteger(math.MaxUint8)),
			IsRestoring: decoder.ReadInteger(1) == 1,
			Mode:        fs.FileMode(decoder.ReadInteger(math.MaxUint32)),
			ParentModes: store.DirectoryModes(decoder.ReadString()),
			ModTime:     time.Unix(int64(decoder.ReadInteger(math.MaxUint64)), int64(decoder.ReadInteger(math.MaxInt64))).UTC(),
		}
		previousKey = objects[i].Key
	}
	if !decoder.IsConsumed() {
		return nil, errors.New("a buffered page of the listing is corrupt")
	}
	return objects, nil
}
