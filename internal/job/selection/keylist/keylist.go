// Package keylist parses the user's file lists and checksum lists, sorts them in bounded memory,
// and stores them in pieces in the work store. internal/job/README.md specifies the pieces.
package keylist

import (
	"context"
	"fmt"
	"strings"

	"lukechampine.com/blake3"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/varfield"
)

const (
	listIDSize        = 16
	uploadConcurrency = 8
	// recordSeparator follows the key in a sorted value. It precedes every byte of a key, so values sort by key.
	recordSeparator = "\x00"
)

// Record is one line of a list. A key has one record for each algorithm that lists it.
type Record struct {
	Key string
	// Digest is empty in a file list.
	Digest Digest
}

// List is a parsed and sorted list. It must be closed.
type List struct {
	// Reference depends only on the set of records, not on their order or spelling.
	Reference *hopcopyv1.ListReference
	sorter    *extsort.Sorter
}

// Close releases the list's temporary file.
func (l *List) Close() { l.sorter.Close() }

// streamRecords streams the distinct records in key order.
func (l *List) streamRecords(ctx context.Context, emit func(Record) error) error {
	// sameKey holds the records of the previous key.
	var sameKey []Record
	return l.sorter.VisitValues(func(value string) error {
		key, digest, _ := strings.Cut(value, recordSeparator)
		record := Record{key, Digest(digest)}
		if len(sameKey) > 0 && sameKey[0].Key != key {
			sameKey = sameKey[:0]
		}
		for _, other := range sameKey {
			if other == record {
				return nil
			}
			if len(other.Digest) == len(digest) {
				return fmt.Errorf("key %q is listed with two different checksums, %x and %x", key, other.Digest, digest)
			}
		}
		sameKey = append(sameKey, record)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return emit(record)
	})
}

type piece struct {
	index   uint32
	records []Record
}

func (l *List) streamPieces(ctx context.Context, emit func(piece) error) error {
	var pieceCount uint32
	batches := pipeline.Batch(l.streamRecords, recordfile.MaxRecords, recordfile.TargetTextBytes,
		func(r Record) int { return len(r.Key) })
	return batches(ctx, func(records []Record) error {
		pieceCount++
		return emit(piece{pieceCount - 1, records})
	})
}

func (l *List) computeReference(ctx context.Context) (*hopcopyv1.ListReference, error) {
	reference := &hopcopyv1.ListReference{}
	hash := blake3.New(listIDSize, nil)
	var encoded []byte
	err := l.streamPieces(ctx, func(p piece) error {
		encoded = encoded[:0]
		for _, record := range p.records {
			encoded = varfield.AppendString(varfield.AppendString(encoded, record.Key), string(record.Digest))
		}
		reference.PieceCount++
		reference.RecordCount += int64(len(p.records))
		_, err := hash.Write(encoded)
		return err
	})
	reference.Id = hash.Sum(nil)
	return reference, err
}

// UploadPieces passes each piece to upload, which it calls concurrently.
func (l *List) UploadPieces(ctx context.Context, upload func(context.Context, *hopcopyv1.ListPiece) error) error {
	return pipeline.RunEach(ctx, l.streamPieces, uploadConcurrency, func(ctx context.Context, p piece) error {
		return upload(ctx, &hopcopyv1.ListPiece{List: l.Reference, Index: p.index, Content: encodePiece(p.records)})
	})
}
