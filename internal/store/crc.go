package store

import (
	"context"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func formatCRC(crc checksum.CRC) string { return fmt.Sprintf("%s:%x", crc.Algorithm.Name, crc.Value) }

// DescribeProviderCRC returns the algorithm and the value of the provider's CRC of object, or "" if there is none.
func DescribeProviderCRC(ctx context.Context, objects Store, object Object) (string, error) {
	reporter, isSupported := objects.(CRCReporter)
	if !isSupported {
		return "", nil
	}
	crc, err := reporter.ReadProviderCRC(ctx, object)
	if err != nil || crc.Algorithm == nil {
		return "", err
	}
	return formatCRC(crc), nil
}

// HasCRC reads object, and reports whether its content has expected, a result of DescribeProviderCRC.
func HasCRC(ctx context.Context, objects Store, object Object, expected string) (bool, error) {
	var crc checksum.CRC
	for _, algorithm := range []*checksum.CRCAlgorithm{checksum.CRC32, checksum.CRC32C, checksum.CRC64NVME} {
		if strings.HasPrefix(expected, algorithm.Name+":") {
			crc.Algorithm = algorithm
		}
	}
	if crc.Algorithm == nil {
		return false, fmt.Errorf("the CRC %q has an unknown algorithm", expected)
	}
	offsets := func(_ context.Context, emit func(units.Bytes) error) (err error) {
		for offset := units.Bytes(0); offset < object.Size && err == nil; offset += HashRangeBytes {
			err = emit(offset)
		}
		return err
	}
	algorithm, remainingBytes := crc.Algorithm, object.Size
	hashRange := func(ctx context.Context, offset units.Bytes) (uint64, error) {
		content := buffer.Get(int(min(HashRangeBytes, object.Size-offset)))
		defer content.Release()
		_, err := objects.ReadRange(ctx, object, offset, content.Bytes())
		hash := algorithm.NewHash()
		hash.Write(content.Bytes())
		return algorithm.DecodeSum(hash.Sum(nil)).Value, err
	}
	err := pipeline.Map(offsets, HashConcurrency, hashRange)(ctx, func(value uint64) error {
		crc.AppendRange(value, min(HashRangeBytes, remainingBytes))
		remainingBytes -= HashRangeBytes
		return nil
	})
	return err == nil && formatCRC(crc) == expected, err
}
