package chunk

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func addBlocks(builder *Builder, content []byte) {
	for position := 0; position < len(content); position += blockSize {
		builder.AddBlock(units.Bytes(position), content[position:min(position+blockSize, len(content))])
	}
}

// readPart returns the blocks that the chunk yields before its first error.
func readPart(pieces ...[]byte) (content []byte, err error) {
	opened, err := testKey.OpenChunk(pieces...)
	if err != nil {
		return nil, err
	}
	defer opened.Release()
	err = opened.GetPartContent().ReadBlocks(func(block []byte) error {
		content = append(content, block...)
		return nil
	})
	return content, err
}

func TestPartIsCompressedIfAnyBlockIsCompressible(t *testing.T) {
	random := generateRandom(4*blockSize + 1)
	text := generateFASTQ(blockSize)
	rapid.Check(t, func(t *rapid.T) {
		blockCount := rapid.IntRange(1, 4).Draw(t, "blockCount")
		content := slices.Clone(random[:blockCount*blockSize+rapid.IntRange(-1, 1).Draw(t, "excessSize")])
		textIndex := rapid.IntRange(-2, blockCount-1).Draw(t, "textIndex")
		expectedCodec := CodecNone
		if textIndex >= 0 {
			expectedCodec = CodecS2
			copy(content[textIndex*blockSize:], text)
		} else if len(content) > blockSize {
			expectedCodec = codecBlocks
		}
		sealed := sealPart(content, createFixedCompressor(CodecS2))
		require.Equal(t, expectedCodec, Codec(sealed[codecOffset]))

		blocks, err := readPart(sealed)
		require.NoError(t, err)
		require.Equal(t, content, blocks)
		requirePart(t, content, sealed)
	})
}

func TestRepeatedReadUsesAnotherKeystream(t *testing.T) {
	content := generateRandom(3 * blockSize)
	builder := NewBuilder(testKey, nil, units.Bytes(len(content)), 0)
	addBlocks(builder, content[:2*blockSize])
	firstCiphertext := slices.Clone(getFrameBody(builder.frame)[:64])
	addBlocks(builder, content)
	sealed := builder.Seal(Body{Part: createPart(len(content), builder.Content())}).Frame
	require.NotEqual(t, firstCiphertext, getFrameBody(sealed)[:64])
	requirePart(t, content, sealed.Bytes())
}

func TestOnlyAuthenticBlocksAreYielded(t *testing.T) {
	content := generateRandom(3*blockSize + 100)
	sealed := sealPart(content, nil)
	other := sealPart(content, nil)
	getBlock := func(sealed []byte, index int) []byte {
		return sealed[chunkHeaderSize+index*sealedBlockSize:][:sealedBlockSize]
	}
	header := sealed[:chunkHeaderSize]
	tail := sealed[chunkHeaderSize+3*sealedBlockSize:]
	first := getBlock(sealed, 0)
	second := getBlock(sealed, 1)
	third := getBlock(sealed, 2)
	for name, altered := range map[string][]byte{
		"bit flip":            slices.Concat(header, first, []byte{second[0] ^ 1}, second[1:], third, tail),
		"swapped blocks":      slices.Concat(header, first, third, second, tail),
		"another chunk":       slices.Concat(header, first, getBlock(other, 1), third, tail),
		"missing block":       slices.Concat(header, first, second, tail),
		"reduced block count": slices.Concat(header[:chunkHeaderSize-1], []byte{2}, first, second, tail),
	} {
		blocks, err := readPart(altered)
		require.ErrorIs(t, err, ErrInvalid, name)
		require.LessOrEqual(t, len(blocks), blockSize, name)
		if len(blocks) > 0 {
			require.Equal(t, content[:blockSize], blocks, name)
			require.ErrorIs(t, err, store.ErrCorrupt, "%s: a store would retry the error", name)
		}
	}
}

func FuzzOpenChunk(f *testing.F) {
	content := generateRandom(100)
	f.Add(sealPart(content, nil))
	f.Add(append([]byte{0: formatVersion, codecOffset: byte(codecBlocks), chunkHeaderSize - 1: 1}, content...))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if blocks, err := readPart(sealed); err != nil {
			require.ErrorIs(t, err, ErrInvalid)
		} else {
			require.Equal(t, content, blocks)
		}
	})
}

func TestChunkOpensFromAnyPieces(t *testing.T) {
	for _, content := range [][]byte{generateRandom(100), generateRandom(3*blockSize + 1), generateFASTQ(2 * blockSize)} {
		sealed := sealPart(content, createFixedCompressor(CodecS2))
		rapid.Check(t, func(t *rapid.T) {
			offsets := rapid.SliceOfN(rapid.IntRange(0, len(sealed)), 1, 6).Draw(t, "offsets")
			offsets = slices.Sorted(slices.Values(append(offsets, 0, len(sealed))))
			var pieces [][]byte
			for index, end := range offsets[1:] {
				pieces = append(pieces, sealed[offsets[index]:end])
			}
			actual, err := readPart(pieces...)
			require.NoError(t, err)
			require.True(t, slices.Equal(content, actual))
			if last := pieces[len(pieces)-1]; len(last) > 0 {
				_, err = readPart(pieces[:len(pieces)-1]...)
				require.ErrorIs(t, err, ErrInvalid)
			}
		})
	}
}
