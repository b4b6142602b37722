package verification

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

func TestFindingsKeepEveryField(t *testing.T) {
	invalid := fieldtest.FillFields[receipt.Finding]()
	conclusion := receipt.Finding{Prefix: invalid.Prefix, Conclusion: invalid.Conclusion}
	invalid.Conclusion, invalid.CorruptVersion = nil, ""
	expected := findingsFile{position{1, "start"}, []receipt.Finding{invalid, conclusion}}
	content, err := expected.encode()
	require.NoError(t, err)
	actual, err := decodeFindings(content)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
