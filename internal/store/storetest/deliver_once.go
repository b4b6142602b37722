package storetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

// RunDeliverOnce checks the contract of store.Options.DeliversOnce. config.OpenStore must set that option, and
// removeObject removes an object as a consumer does.
func RunDeliverOnce(t *testing.T, config Config, removeObject func(t *testing.T, key string)) {
	for name, isUpload := range map[string]bool{"WholeObject": false, "Upload": true} {
		t.Run(name, func(t *testing.T) {
			target := config.OpenStore(t)
			t.Cleanup(func() { require.NoError(t, target.Close()) })
			object := GenerateObject(name, config.PartSize+1)
			object.KeepsExisting = true
			publishObject := func(writer store.Writer) store.Version {
				if !isUpload {
					return PutObjects(t, writer, object)[0].Version
				}
				large := SplitObject(object, config.PartSize)
				large.Upload.KeepsExisting, large.Upload.ReplaceableVersion = true, object.ReplaceableVersion
				large.PutParts(t, writer, 0, 1)
				return large.CompleteUpload(t, writer)
			}
			first := OpenWriter(t, target, "first")
			version, firstChecksum := publishObject(first), object.Checksum
			require.Equal(t, version, RequireObject(t, target, object).Version)

			// A new source version replaces the copy, and is then consumed.
			object.Content = corruptContent(object.Content)
			object.Checksum = NewObject(name, object.Content).Checksum
			object.Source.Version, object.ReplaceableVersion = "second-version", version
			publishObject(first)
			RequireObject(t, target, object)
			removeObject(t, name)
			requireConsumed := func(writer store.Writer) {
				require.Equal(t, store.VersionConsumed, publishObject(writer))
				_, err := target.Stat(t.Context(), name)
				require.ErrorIs(t, err, store.ErrNotFound)
			}
			requireConsumed(first)
			second := OpenWriter(t, target, "second")
			requireConsumed(second)
			if isUpload {
				version, digest, err := second.CompleteUpload(t.Context(), SplitObject(object, config.PartSize).Upload)
				require.NoError(t, err, "a repeated completion needs no parts")
				require.Equal(t, store.VersionConsumed, version)
				require.Equal(t, object.Checksum, digest)
			}
			require.NoError(t, target.FenceWriter(t.Context(), JobID, "first"))
			requireConsumed(second)
			require.NoError(t, target.FinishJob(t.Context(), JobID))
			next, err := target.OpenWriter(t.Context(), fmt.Sprint(JobID, "-next"), "gateway")
			require.NoError(t, err)
			defer next.Close()
			requireConsumed(next)

			// A source version with the consumed content, as after a touch, is no new delivery.
			object.Source.Version = "touched-version"
			requireConsumed(next)

			// Content that a later delivery has superseded is a new delivery.
			object.Content = corruptContent(object.Content)
			object.Checksum = NewObject(name, object.Content).Checksum
			require.Equal(t, firstChecksum, object.Checksum)
			object.Source.Version = "third-version"
			require.NoError(t, next.DeleteObject(t.Context(), store.Deletion{Key: name, Version: publishObject(next)}))
			publishObject(next)
			RequireObject(t, target, object)
			removeObject(t, name)
			require.NoError(t, target.(store.ClaimRemover).RemoveClaims(t.Context(), []string{"unclaimed"}))
			requireConsumed(next)
			require.NoError(t, target.(store.ClaimRemover).RemoveClaims(t.Context(), []string{name}))
			publishObject(next)
			RequireObject(t, target, object)
			removeObject(t, name)
			require.NoError(t, next.DeleteMetadata(t.Context(), store.PublicationDirectory))
			publishObject(next)
			RequireObject(t, target, object)
		})
	}
}
