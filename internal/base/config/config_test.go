package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sample = "\ufeff# cluster\r\nHOPCOPY_SERVER=old:1\r\n\r\n[partner]\r\n# from them\r\nkey = a#b;$c=\r\n"

func TestUpdateKeepsOtherValuesAndComments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte(sample), 0o600))
	require.NoError(t, SetValues(path, "", map[string]string{"HOPCOPY_SERVER": "new:1"}))
	require.NoError(t, SetValues(path, "cloud aws", map[string]string{"profile": "lab"}))

	file, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"HOPCOPY_SERVER": "new:1"}, file.Settings)
	require.Equal(t, []string{"partner", "cloud aws"}, file.ListSections())
	var section struct {
		Key string `ini:"key"`
	}
	require.NoError(t, file.DecodeSection("partner", &section))
	require.Equal(t, "a#b;$c=", section.Key)
	require.ErrorContains(t, file.DecodeSection("cloud aws", &section), `unknown key "profile"`)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, `(?s)# cluster.*# from them`, string(content))
}

func FuzzParseErrorDoesNotQuoteTheFile(f *testing.F) {
	f.Add(sample)
	f.Add("[partner]\nSECRET")
	f.Fuzz(func(t *testing.T, content string) {
		if _, err := parseFile("path", []byte(content)); err != nil {
			require.NotContains(t, err.Error(), "SECRET")
		}
	})
}

func TestDollarSignInASettingIsText(t *testing.T) {
	for line, expected := range map[string]string{
		`$2500`: "$2500", `"$20.50"`: "$20.50", `'$5'`: "$5", `\$5`: "$5", `'https://h/${A}$B' # note`: "https://h/${A}$B",
	} {
		file, err := parseFile("path", []byte("HOPCOPY_VALUE="+line))
		require.NoError(t, err)
		require.Equal(t, expected, file.Settings["HOPCOPY_VALUE"], line)
	}
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, SetValues(path, "", map[string]string{"HOPCOPY_VALUE": `a\$B$C`}))
	file, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, `a\$B$C`, file.Settings["HOPCOPY_VALUE"])
}

func TestSettingAfterASectionIsRejectedByName(t *testing.T) {
	for _, prefix := range []string{"", "export "} {
		_, err := parseFile("path", []byte(sample+prefix+"HOPCOPY_MONTHLY_BUDGET=1\n"))
		require.ErrorContains(t, err, "HOPCOPY_MONTHLY_BUDGET is inside a section")
	}
}

func TestAmbiguousSectionIsRejectedByName(t *testing.T) {
	for content, expectedError := range map[string]string{
		"[boston]\nurl = a\n[seoul]\n[boston]\nurl = b\n": `"boston" is repeated`,
		"[DEFAULT]\nregion = a\n[boston]\n":               `"DEFAULT" is repeated or reserved`,
		"[boston]\nurl = a\nurl = b\n":                    `[boston] has several values of "url"`,
		"[boston]\nurl = s3://data/run  # Boston\n":       `[boston] has a comment after the value of "url"`,
	} {
		_, err := parseFile("path", []byte(content))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestSettingThatRefersToAVariableIsRejectedByName(t *testing.T) {
	for _, value := range []string{"$HOME/state", `"${HOPCOPY_PROFILE}/state"`} {
		_, err := parseFile("path", []byte("HOPCOPY_PROFILE=/p\nHOPCOPY_STATE_DIR="+value))
		require.ErrorContains(t, err, "HOPCOPY_STATE_DIR refers to a variable")
	}
}

func TestQuotedValueMayContainACommentCharacter(t *testing.T) {
	file, err := parseFile("path", []byte("[boston]\nurl = \"s3://data/Run #12\"\n"))
	require.NoError(t, err)
	require.Equal(t, "s3://data/Run #12", file.sections.Section("boston").Key("url").Value())
}

func TestRepeatedSettingIsRejectedByName(t *testing.T) {
	for _, line := range []string{"HOPCOPY_DENY_REGION=east", "export HOPCOPY_DENY_REGION =", "HOPCOPY_DENY_REGION: east"} {
		_, err := parseFile("path", []byte("HOPCOPY_DENY_REGION=west\r\n"+line))
		require.ErrorContains(t, err, "HOPCOPY_DENY_REGION is set twice")
	}
}

func TestRepeatedSettingIsRejectedAfterAnyLineEndOrIndentation(t *testing.T) {
	for _, separator := range []string{"\r", "\n\r", "\r# comment\r", "\n\u00a0", "\n\f", "\nexport\u00a0"} {
		_, err := parseFile("path", []byte("HOPCOPY_DENY_REGION=west"+separator+"HOPCOPY_DENY_REGION=east"))
		require.ErrorContains(t, err, "HOPCOPY_DENY_REGION is set twice", "%q", separator)
	}
}

func TestCarriageReturnEndsAComment(t *testing.T) {
	file, err := parseFile("path", []byte("# comment\rHOPCOPY_DENY_REGION=west\r[boston]\rurl = s3://data\r"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"HOPCOPY_DENY_REGION": "west"}, file.Settings)
	require.Equal(t, "s3://data", file.sections.Section("boston").Key("url").Value())
}

func TestUpdateKeepsAValueThatNeedsQuotes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte("[partner]\ntags = \"order=PO #42\"\nnote = '\"a\" ;b'\n"), 0o600))
	for range 2 {
		require.NoError(t, SetValues(path, "partner", map[string]string{"url": "s3://data/Run #12"}))
	}
	file, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"tags": "order=PO #42", "note": `"a" ;b`, "url": "s3://data/Run #12"},
		file.sections.Section("partner").KeysHash())
}

func TestUpdateKeepsAQuotedValueWithABacktick(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte("[partner]\nkey = \"a`b\"\nsecret = \"a`b #c\"\n"), 0o600))
	require.NoError(t, SetValues(path, "cloud aws", map[string]string{"profile": "lab"}))
	file, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, "a`b", file.sections.Section("partner").Key("key").Value())
	require.Equal(t, "a`b #c", file.sections.Section("partner").Key("secret").Value())
}

func TestUpdateKeepsALinkedFileLinked(t *testing.T) {
	target := filepath.Join(t.TempDir(), "managed.conf")
	link := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.Symlink(target, link))
	values := map[string]string{"HOPCOPY_SERVER": "new:1"}
	require.ErrorIs(t, SetValues(link, "", values), os.ErrNotExist)
	require.NoError(t, os.WriteFile(target, []byte(sample), 0o600))
	require.NoError(t, SetValues(link, "", values))
	file, err := Load(target)
	require.NoError(t, err)
	require.Equal(t, values, file.Settings)
}

func TestDurationWithoutAUnitIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hopcopy.conf")
	require.NoError(t, os.WriteFile(path, []byte("[bare]\nlifetime = 12\n[hours]\nlifetime = 12h\n"), 0o600))
	file, err := Load(path)
	require.NoError(t, err)
	var section struct {
		Lifetime time.Duration `ini:"lifetime"`
	}
	require.ErrorContains(t, file.DecodeSection("bare", &section), `lifetime: time: missing unit in duration "12"`)
	require.NoError(t, file.DecodeSection("hours", &section))
	require.Equal(t, 12*time.Hour, section.Lifetime)
}

func TestSecondSettingOnALineIsRejected(t *testing.T) {
	for _, line := range []string{
		`HOPCOPY_DENY_REGION="west" HOPCOPY_DENY_REGION="east"`,
		`HOPCOPY_DENY_REGION='west'HOPCOPY_DENY_REGION: east`,
		`HOPCOPY_LABEL="a\" #b" export HOPCOPY_MONTHLY_BUDGET=`,
		`export HOPCOPY_STATE_DIR=/state#1 HOPCOPY_MONTHLY_BUDGET=5`,
		`HOPCOPY_LABEL= HOPCOPY_MONTHLY_BUDGET=5`,
	} {
		_, err := parseFile("path", []byte("# comment\n"+line))
		require.Error(t, err, line)
		require.Regexp(
			t,
			`line 2: HOPCOPY_\w+ (shares its line with HOPCOPY_|lacks its closing quote, or has text)`,
			err,
			line,
		)
	}
}

func TestCommentOrQuotedValueMayContainASetting(t *testing.T) {
	for value, expected := range map[string]string{
		`a # HOPCOPY_B=1`: "a", `"a" # HOPCOPY_B=1`: "a", `"env HOPCOPY_B=1"`: "env HOPCOPY_B=1",
		`"a\" HOPCOPY_B=1"`: `a" HOPCOPY_B=1`, `'env HOPCOPY_B=1'`: "env HOPCOPY_B=1", `run --a b=c`: "run --a b=c",
	} {
		file, err := parseFile("path", []byte("HOPCOPY_A="+value+"\nHOPCOPY_C=2"))
		require.NoError(t, err, value)
		require.Equal(t, map[string]string{"HOPCOPY_A": expected, "HOPCOPY_C": "2"}, file.Settings)
	}
}

// Whatever precedes a setting, and whatever separates the two, the file has that setting or is rejected.
func TestSettingIsNeverSwallowedByThePrecedingText(t *testing.T) {
	prefixes := []string{
		"HOPCOPY_A=http://host/path", "HOPCOPY_A=", `HOPCOPY_A="a"`, "HOPCOPY_A='a'", `HOPCOPY_A="a`, "HOPCOPY_A: a",
		"[boston]", "[boston]\nurl = a", "[boston]\nurl = \"a\"", "[boston]\nurl = `a`", "[boston]\nurl = `a",
		`[boston]` + "\n" + `url = """a`,
	}
	separators := []string{
		"",
		";",
		"; ",
		" ;",
		",",
		"&",
		" && ",
		"|",
		"\t",
		`\n`,
		"\\\n",
		"\u00a0",
		"\u2028",
		"\u200b",
		"\n",
	}
	for _, prefix := range prefixes {
		for _, separator := range separators {
			for _, setting := range []string{"HOPCOPY_BUDGET=5", "HOPCOPY_BUDGET = 5", "export HOPCOPY_BUDGET: 5"} {
				content := prefix + separator + setting + "\nHOPCOPY_Z=\"\n"
				for _, content := range []string{content, strings.TrimSuffix(content, "HOPCOPY_Z=\"\n")} {
					if file, err := parseFile("path", []byte(content)); err == nil {
						require.Equal(t, "5", file.Settings["HOPCOPY_BUDGET"], "%q", content)
					}
				}
			}
		}
	}
}

func TestSettingAfterASemicolonIsRejectedByName(t *testing.T) {
	_, err := parseFile("path", []byte("\nHOPCOPY_WEBHOOK=https://host/SECRET;HOPCOPY_MONTHLY_BUDGET=5"))
	require.ErrorContains(t, err, "line 2: HOPCOPY_WEBHOOK shares its line with HOPCOPY_MONTHLY_BUDGET")
	require.NotContains(t, err.Error(), "SECRET")
}

func TestTextThatAParserWouldDropIsRejected(t *testing.T) {
	for content, expectedError := range map[string]string{
		"HOPCOPY_STATE_DIR=/state ; weekly": `line 1: HOPCOPY_STATE_DIR has a ";" after its value`,
		"[boston] region = a":               "line 1: expected a [SECTION] header on a line of its own",
		"[boston]\nregion = a\nregion =":    `line 3: [boston] has several values of "region"`,
		"[boston]\nkey = `a\nregion = b`":   `line 2: [boston] has a value of "key" that lacks its closing quote`,
		"[boston]\nkey = `a` region = b":    `line 2: [boston] has a value of "key" that lacks its closing quote`,
		"[boston]\nkey = \"a\" url = \"b\"": `line 2: [boston] has a value of "key" that lacks its closing quote`,
	} {
		_, err := parseFile("path", []byte(content))
		require.ErrorContains(t, err, expectedError, content)
	}
}

func TestSecondKeyOnALineIsRejectedByName(t *testing.T) {
	var section struct {
		Tags   string `ini:"tags"`
		Region string `ini:"region"`
	}
	for value, isRejected := range map[string]bool{
		"a=b;region=c": true, "a=b; region = c": true, "a=b region=c": true,
		"region=c": false, "a=b,region=c": false, "a=b, region=c": false, `"a=b;region=c"`: false,
	} {
		file, err := parseFile("path", []byte("[boston]\ntags = "+value))
		require.NoError(t, err, value)
		if err := file.DecodeSection("boston", &section); isRejected {
			require.ErrorContains(t, err, "[boston] has region on the line of tags", value)
		} else {
			require.NoError(t, err, value)
		}
	}
}

func TestFileIsReadAsEditorsSaveIt(t *testing.T) {
	const content = "# a # b\nHOPCOPY_A=x y # c # d\n; e\nHOPCOPY_B=\"5\"\n\n[boston] # f\nurl = s3://data\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	require.NoError(t, err)
	for _, variant := range []string{
		content, "\ufeff" + content, utf16, strings.TrimSpace(content), strings.ReplaceAll(content, "\n", "\r\n"),
		strings.ReplaceAll(content, "\n", " \t\n  "), strings.ReplaceAll(content, "=", " = "),
	} {
		file, err := parseFile("path", []byte(variant))
		require.NoError(t, err, "%q", variant)
		require.Equal(t, map[string]string{"HOPCOPY_A": "x y", "HOPCOPY_B": "5"}, file.Settings, "%q", variant)
		require.Equal(t, "s3://data", file.sections.Section("boston").Key("url").Value(), "%q", variant)
	}
}

func TestSettingThatAnEarlierReleaseWroteIsDecoded(t *testing.T) {
	file, err := parseFile("path", []byte("HOPCOPY_A=\"a\\!\\$B\\`\\\"\\\\\"\nHOPCOPY_B=5\n"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"HOPCOPY_A": "a!$B`\"\\", "HOPCOPY_B": "5"}, file.Settings)
}
