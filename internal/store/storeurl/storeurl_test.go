package storeurl

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAzureURLWithoutAnAccountMayBeInAny(t *testing.T) {
	for _, test := range []struct {
		outer, inner string
		isInside     bool
	}{
		{"az://data/run", "az://data@lab/run/lane", true},
		{"az://data@lab/run", "az://data/run/lane", true},
		{"az://data@lab/run", "az://data@other/run/lane", false},
		{"az://data/run", "az://data2@lab/run/lane", false},
		{"az://data@lab/run", "s3://data/run/lane", false},
		{"s3://data/run", "s3://data@lab/run/lane", false},
	} {
		prefix, isInside := CutLocation(test.outer, test.inner)
		require.Equal(t, test.isInside, isInside, test)
		require.Equal(t, test.isInside, prefix == "lane/", test)
		require.False(t, ContainsSpelling(test.outer, test.inner), test)
	}
}

// listConcatenations returns all concatenations of up to maxCount elements of tokens.
func listConcatenations(tokens []string, maxCount int) []string {
	texts := []string{""}
	if maxCount > 0 {
		for _, suffix := range listConcatenations(tokens, maxCount-1) {
			for _, token := range tokens {
				texts = append(texts, token+suffix)
			}
		}
	}
	return texts
}

func TestParseSchemeFollowsTheSyntaxOfRFC3986(t *testing.T) {
	pattern := regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+.-]*)://`)
	tokens := []string{"a", "z", "A", "Z", "0", "9", "+", ".", "-", "_", ":", "/", "://", "é", "\xff"}
	for _, location := range listConcatenations(tokens, 4) {
		expected := ""
		if match := pattern.FindStringSubmatch(location); match != nil {
			expected = match[1]
		}
		require.Equal(t, expected, ParseScheme(location), "location %q", location)
	}
}

func TestContainsLocationAgreesWithCutLocation(t *testing.T) {
	var locations []string
	for _, scheme := range []string{"", "file://", "s3://", "az://"} {
		for _, path := range listConcatenations([]string{"a", "/", "@b", "%61"}, 3) {
			locations = append(locations, scheme+path)
		}
	}
	for _, outer := range locations {
		for _, inner := range locations {
			_, expected := CutLocation(outer, inner)
			require.Equal(t, expected, ContainsLocation(outer, inner), "outer %q, inner %q", outer, inner)
		}
	}
}
