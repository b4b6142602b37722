package store

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func TestHashIgnoresTheDefaultValueOnlyAsAContentType(t *testing.T) {
	const value = "application/octet-stream"
	require.Equal(t, Attributes{}.ComputeHash(), Attributes{ContentTypeAttribute: value}.ComputeHash())
	require.NotEqual(t, Attributes{}.ComputeHash(), Attributes{"-format": value}.ComputeHash())
}

func TestHeaderValueHasNoTab(t *testing.T) {
	for _, test := range []struct{ attribute, value, expected string }{
		{"-read-group", "@RG\tID:1", "=?UTF-8?q?@RG=09ID:1?="},
		{"-read-group", "a=00\tb", "=?UTF-8?q?a=3D00=09b?="},
		{"-read-group", "\x00\té", "=?UTF-8?q?=00=09=C3=A9?="},
		{"-read-group", "\ta b\t", "a b"},
		{ContentTypeAttribute, "text/plain;\tcharset=utf-8", "text/plain; charset=utf-8"},
		{DispositionAttribute, "attachment; filename=\"a\tb\"", "attachment; filename=\"a b\""},
	} {
		encoded := EncodeHeaderValue(test.attribute, test.value)
		require.Equal(t, test.expected, encoded)
		require.Equal(
			t,
			Attributes{test.attribute: test.value}.ComputeHash(),
			Attributes{test.attribute: encoded}.ComputeHash(),
		)
	}
}

// Receipts store this hash, so it must not depend on how a copy encodes the tab.
func TestHashOfUserMetadataIsOfItsLiteralTab(t *testing.T) {
	require.Equal(
		t,
		xxhash.Sum64String("-read-group\x00@RG\tID:1")|1,
		Attributes{"-read-group": "@RG\tID:1"}.ComputeHash(),
	)
}
