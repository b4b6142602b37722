package deliveryfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

const exampleFile = `source = "aws:us-west-2=s3://lab/runs"
max_cost = 0.000001
publish_last = ["CopyComplete.txt", "done"]
deliver_once = true

[partners.zürich-2]
destination = "gcp:europe-west1=gs://zurich/runs"
filter = ["+ **"] # everything

[partners.seoul]
destination = "azure:koreacentral=az://seoul/runs"
filter = ["+ S1/", "- **"]
`

func TestParseKeepsTheOrderInEachEncodingAndNotation(t *testing.T) {
	quoted := strings.Replace(exampleFile, "zürich-2", `"zürich-2"`, 1)
	windowsText := strings.ReplaceAll(quoted, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	head, _, _ := strings.Cut(quoted, "[partners")
	for name, text := range map[string]string{
		"UTF-8": quoted, "byte-order mark and CRLF": "\ufeff" + windowsText, "UTF-16": utf16Text,
		"inline tables and dotted keys": head + `[partners]
"zürich-2" = {destination = "gcp:europe-west1=gs://zurich/runs", filter = ["+ **"]}
seoul.destination = "azure:koreacentral=az://seoul/runs"
seoul.filter = ["+ S1/", "- **"]`,
	} {
		file, err := Parse(strings.NewReader(text))
		require.NoError(t, err, name)
		require.Equal(t, &File{
			Source: "aws:us-west-2=s3://lab/runs",
			Flags: []Flag{
				{Key: "max_cost", Line: 2, Values: []string{"0.000001"}},
				{Key: "publish_last", Line: 3, Values: []string{"CopyComplete.txt", "done"}, IsArray: true},
				{Key: "deliver_once", Line: 4, Values: []string{"true"}, IsBoolean: true},
			},
			Partners: []Partner{
				{Name: "zürich-2", Destination: "gcp:europe-west1=gs://zurich/runs", Rules: []*hopcopyv1.FilterRule{{Glob: "**"}}},
				{
					Name: "seoul", Destination: "azure:koreacentral=az://seoul/runs",
					Rules: []*hopcopyv1.FilterRule{{Glob: "S1/"}, {Glob: "**", Exclude: true}},
				},
			},
		}, file, name)
	}
}

func TestParseNamesTheLineOfAnError(t *testing.T) {
	valid := strings.Replace(exampleFile, "zürich-2", "ghent", 1)
	for _, test := range []struct{ old, replacement, expected string }{
		{"partners.seoul", "partners.ghent", "line 10: table ghent already exists"},
		{"partners.seoul", "partners.Ghent", "line 10: partner Ghent is repeated"},
		{"partners.seoul", "partners.2", `line 10: partner name is "2"`},
		{"partners.seoul", "partner.seoul", `line 10: unknown table "partner"`},
		{"[partners.seoul]", "[[partners.seoul]]", "line 10: partners.seoul must be a table"},
		{"[partners.seoul]", "", "line 11: key destination is already defined"},
		{`filter = ["+ S1/", "- **"]`, "", "line 10: partner seoul has no filter"},
		{`["+ S1/", "- **"]`, "[]", "line 10: partner seoul has no filter"},
		{`["+ S1/", "- **"]`, `"+ S1/"`, "line 12: filter must be an array"},
		{`"- **"]`, `"**"]`, `line 12: rule 2 of the filter: found "**"`},
		{`"+ S1/", "- **"`, `"- **", "+ S1/"`, "line 12: the filter: --include 'S1/' can never apply"},
		{`filter = ["+ S1/"`, `filters = ["+ S1/"`, `line 12: partner seoul has the unknown key "filters"`},
		{`filter = ["+ S1/"`, "supplies = 1\n" + `filter = ["+ S1/"`, "line 12: supplies must be true or false"},
		{`destination = "azure`, `# "azure`, "line 10: partner seoul has no destination"},
		{`"aws:us-west-2=s3://lab/runs"`, "3", "line 1: source must be a string"},
		{"0.000001", "2027-01-01", "line 2: max_cost must be a string, a number"},
		{"0.000001", "$3", "line 2: "},
		{"source =", "# source =", "the file has no source"},
	} {
		_, err := Parse(strings.NewReader(strings.Replace(valid, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestPartnerMaySupplyOthers(t *testing.T) {
	file, err := Parse(strings.NewReader(strings.Replace(exampleFile, "zürich-2", "zurich", 1) + "supplies = true\n"))
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{file.Partners[0].Supplies, file.Partners[1].Supplies})
}

func TestSyntaxErrorNamesTheWholeCharacter(t *testing.T) {
	for line, expected := range map[string]string{
		"source = “runs”":         "U+201C '“'",
		"source = \u00a0\"runs\"": `U+00A0`,
		`source = "é" €`:          "U+20AC '€'",
		`source = "a\€"`:          "U+20AC '€'",
		"試料 = 1":                  "U+8A66 '試'",
		"source = <runs>":         "U+003C '<'",
		"source = \x93runs\x94":   "0x93 (not UTF-8)",
	} {
		_, err := Parse(strings.NewReader("# “comment”\n" + line + "\n"))
		require.ErrorContains(t, err, "line 2: ")
		require.ErrorContains(t, err, expected)
	}
}
