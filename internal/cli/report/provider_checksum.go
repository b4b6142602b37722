package report

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const checksumRequestConcurrency = 128

// AddProviderChecksums makes one request for each proven copy in a bucket of stores, which ReportedIndex indexes.
// A copy that has been replaced or deleted since gets no checksum.
func AddProviderChecksums(objects pipeline.Stream[[]Result], stores []store.Store) pipeline.Stream[[]Result] {
	addChecksums := func(ctx context.Context, results []Result) ([]Result, error) {
		for index, result := range results {
			provider, isBucket := stores[result.ReportedIndex].(store.ProviderChecker)
			if !isBucket || result.version == "" {
				continue
			}
			object := store.Object{Key: result.Text, Size: result.Size, Version: result.version}
			switch crc, err := provider.ReadProviderCRC(ctx, object); {
			case errors.Is(err, store.ErrChanged) || errors.Is(err, store.ErrNotFound):
			case err != nil:
				return nil, err
			case crc.Algorithm != nil:
				results[index].ProviderChecksum = formatCRC(crc)
			}
		}
		return results, nil
	}
	return pipeline.Map(objects, checksumRequestConcurrency, addChecksums)
}

// formatCRC encodes the value as the providers' tools show it.
func formatCRC(crc checksum.CRC) string {
	sum := binary.BigEndian.AppendUint64(nil, crc.Value)
	sum = sum[len(sum)-crc.Algorithm.NewHash().Size():]
	return crc.Algorithm.Name + ":" + base64.StdEncoding.EncodeToString(sum)
}
