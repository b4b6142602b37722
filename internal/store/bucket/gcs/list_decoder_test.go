package gcs

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/api/storage/v1"
)

const plainObject = `{"name":"run/é 1","generation":"1767323045000001","metageneration":"2","size":"17",` +
	`"storageClass":"NEARLINE","crc32c":"AAAAAA==","updated":"2026-01-02T03:04:05.678Z"}`

func formatListing(items string) []byte {
	return []byte(`{"kind": "storage#objects","nextPageToken":"CgF4","items":[` + items + "]}\n")
}

func TestUsualPageIsPlain(t *testing.T) {
	require.Len(t, parsePlainListing(formatListing(plainObject+",\n"+plainObject)).objects, 2)
	page := formatListing(plainObject)
	for length := range len(page) - len("\n") {
		require.False(t, parsePlainListing(page[:length]).isPlain, "%s", page[:length])
	}
}

func FuzzPlainDecoderAgreesWithTheSDK(f *testing.F) {
	for _, items := range []string{"", plainObject, plainObject + `,{"name":"a"}`, `{"name":"\u0061"}`, `{"Name":"a"}`} {
		f.Add(formatListing(items))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var expected storage.Objects
		actual := parsePlainListing(body)
		if !actual.isPlain || json.Unmarshal(body, &expected) != nil {
			return
		}
		require.Equal(t, [2]string{expected.Kind, expected.NextPageToken}, [2]string{actual.kind, actual.nextToken})
		require.Len(t, actual.objects, len(expected.Items))
		for i, object := range expected.Items {
			require.Equal(t, describeObject(object), actual.objects[i])
		}
	})
}

func BenchmarkDecodePage(b *testing.B) {
	page := formatListing(strings.Repeat(plainObject+",", 999) + plainObject)
	b.Run("SDK", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, json.Unmarshal(page, &storage.Objects{}))
		}
	})
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			require.True(b, parsePlainListing(page).isPlain)
		}
	})
}
