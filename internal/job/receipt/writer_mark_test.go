package receipt

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/local"
)

// publishContent writes content as scopeID, in parts if it exceeds 1 MiB, and returns its receipt.
func publishContent(t *testing.T, destination store.Store, scopeID, key string, content []byte) Receipt {
	writer, err := destination.OpenWriter(t.Context(), scopeID, "gateway")
	require.NoError(t, err)
	defer writer.Close()
	source := store.Object{Key: key, Size: units.Bytes(len(content)), ModTime: time.Unix(1e9, 0)}
	stored := Receipt{Key: key, Size: source.Size, Checksum: checksum.HashObject(content), JobID: scopeID}
	if source.Size <= units.MiB {
		results, err := writer.PutObjects(t.Context(),
			[]store.WholeObject{{Source: source, Checksum: stored.Checksum, Content: content}})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
		stored.DestinationVersion = results[0].Version
		return stored
	}
	upload := store.Upload{Source: source, PartSize: units.MiB}
	for offset := units.Bytes(0); offset < source.Size; offset += units.MiB {
		data := content[offset:min(offset+units.MiB, source.Size)]
		part := store.Part{Offset: offset, Length: units.Bytes(len(data)), Digest: checksum.HashPart(data, offset)}
		require.NoError(t, writer.PutPart(t.Context(), upload, part, store.Bytes(data)))
	}
	stored.DestinationVersion, _, err = writer.CompleteUpload(t.Context(), upload)
	require.NoError(t, err)
	return stored
}

func TestVerifyAcceptsAFileThatAnUnfinishedJobHasMarked(t *testing.T) {
	root := t.TempDir()
	if err := unix.Setxattr(root, "user.probe", []byte{1}, 0); err != nil {
		t.Skipf("%s has no extended attributes: %v", root, err)
	}
	opened, err := local.Open(root, local.SyncFiles)
	require.NoError(t, err)
	destination := backend.WrapStore(opened, nil)
	defer destination.Close()
	var receipts []Receipt
	for _, key := range []string{"edited", "multipart", "other-job", "whole"} {
		receipts = append(receipts, publishContent(t, destination, "job-1", key, []byte("old")))
	}
	require.NoError(t, WriteFile(t.Context(), destination, newFileID(1, 0), receipts))

	require.NoError(t, WriteOwner(t.Context(), destination.WriteMetadata, Owner{Origin: Origin{JobID: "job-2"}}))
	publishContent(t, destination, "job-2", "edited", []byte("second"))
	require.NoError(t, os.WriteFile(filepath.Join(root, "edited"), []byte("partner"), 0o644))
	publishContent(t, destination, "job-2.3", "multipart", make([]byte, units.MiB+1))
	publishContent(t, destination, "job-0", "other-job", []byte("second"))
	publishContent(t, destination, "job-2", "whole", []byte("second"))
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"edited altered", "multipart verified", "other-job altered", "whole verified"}, outcomes)

	require.NoError(t, WriteMarker(t.Context(), unfencedWriter{destination}, Marker{Origin: Origin{JobID: "job-1"}}))
	_, outcomes = runVerify(t, destination)
	require.Equal(t, []string{"edited altered", "multipart altered", "other-job altered", "whole altered"}, outcomes)
}
