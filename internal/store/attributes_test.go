package store

import (
	"testing"
	"time"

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

func TestNumericModTimeCoversTheYearsOfRFC3339(t *testing.T) {
	for text, expected := range map[string]string{
		"-11644473600": "1601-01-01T00:00:00Z", "-0.25": "1969-12-31T23:59:59.75Z", "010": "1970-01-01T00:00:10Z",
		"1700000000.1234567891": "2023-11-14T22:13:20.123456789Z", "253402300799": "9999-12-31T23:59:59Z",
		"1700000000000": "", "1e9": "", "1-2": "", ".": "",
	} {
		parsed, isValid := parseTime(text)
		if require.Equal(t, expected != "", isValid, text); isValid {
			require.Equal(t, expected, parsed.Format(time.RFC3339Nano), text)
		}
	}
}
