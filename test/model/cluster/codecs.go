package cluster

import (
	"github.com/hopcopy/hopcopy/internal/base/recordfile/recordfiletest"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
)

// InitializeCodecs uses the process's shared zstd codecs outside any bubble, because they create their channels on
// first use, and a channel of one bubble crashes all others.
func InitializeCodecs() error {
	recordfiletest.InitializeCodecs()
	key, err := chunk.NewKey(make([]byte, 32))
	if err != nil {
		return err
	}
	const size = 64 << 10
	compressor := chunk.NewCompressor()
	compressor.SetRequired(true)
	builder := chunk.NewBuilder(key, compressor, size, 1024)
	clear(builder.Content())
	object := store.WholeObject{Source: store.Object{Key: "zeros", Size: size}, Content: builder.Content()}
	_, err = key.OpenChunk(builder.Seal(chunk.Body{Objects: []store.WholeObject{object}}).Frame.Bytes())
	return err
}
