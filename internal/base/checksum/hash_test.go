package checksum_test

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	return content
}

func TestHashObjectMatchesReferenceAtTreeBoundaries(t *testing.T) {
	content := generateContent(3<<20 + 1)
	for shift := range 21 {
		for _, size := range []int{1<<shift - 1, 1 << shift, 1<<shift + 1, 3 << shift, 3<<shift + 1} {
			require.EqualValues(t, blake3.Sum256(content[:size]), checksum.HashObject(content[:size:size]), "size %d", size)
		}
	}
}

func TestHashObjectMatchesB3sum(t *testing.T) {
	if _, err := exec.LookPath("b3sum"); err != nil {
		t.Skip("b3sum is not installed")
	}
	for _, size := range []int{0, 4096, 5_000_001} {
		content := generateContent(size)
		command := exec.Command("b3sum", "--raw")
		command.Stdin = bytes.NewReader(content)
		expected, err := command.Output()
		require.NoError(t, err)
		require.Equal(t, checksum.Digest(expected), checksum.HashObject(content))
	}
}

func TestCombinePartsMatchesHashObject(t *testing.T) {
	data := generateContent(3 << 20)
	rapid.Check(t, func(t *rapid.T) {
		partSize := 1 << rapid.IntRange(10, 20).Draw(t, "partShift")
		content := data[:rapid.IntRange(partSize+1, min(len(data), 40*partSize)).Draw(t, "size")]
		var parts []checksum.Digest
		var hasher checksum.PartHasher
		for offset := 0; offset < len(content); offset += partSize {
			part := content[offset:min(offset+partSize, len(content))]
			parts = append(parts, checksum.HashPart(part, units.Bytes(offset)))
			hasher.AddBlock(units.Bytes(offset), part)
		}
		require.Equal(t, checksum.HashPart(content, 0), hasher.ComputeDigest())
		require.EqualValues(t, blake3.Sum256(content), checksum.CombineParts(parts))
	})
}

func BenchmarkHashObject(b *testing.B) {
	for _, size := range []int{100, 4 << 10, 64 << 10, 4 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			content := generateContent(size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				checksum.HashObject(content)
			}
		})
	}
}

func TestObjectHasherMatchesHashObjectAfterARestart(t *testing.T) {
	const blockSize = 2048
	for _, size := range []int{0, 1, blockSize, blockSize + 1, 2 * blockSize, 5*blockSize - 1} {
		content := generateContent(size)
		hasher := checksum.ObjectHasher{Size: units.Bytes(size)}
		hasher.AddBlock(0, make([]byte, min(size, blockSize)))
		for offset := 0; offset < size; offset += blockSize {
			hasher.AddBlock(units.Bytes(offset), content[offset:min(offset+blockSize, size)])
		}
		require.Equal(t, checksum.HashObject(content), hasher.ComputeDigest(), "size %d", size)
	}
}
