// Package config reads and updates the configuration file: HOPCOPY_NAME=value lines, and then INI sections.
// A section [NAME] is a remote. Any other kind of section is named [KIND NAME].
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/joho/godotenv"
	"gopkg.in/ini.v1"
)

const (
	// PathVariable names the file if no flag does.
	PathVariable = "HOPCOPY_CONFIG"
	maxFileBytes = 1 << 20
	dollarMask   = "\x00"
	// spaceClass matches what godotenv skips within a line.
	spaceClass = `[\t\v\f\x{85}\p{Z}]`
	// assignmentSyntax matches a setting up to its value.
	assignmentSyntax = `(?:export` + spaceClass + `+)?[\w.]+` + spaceClass + `*[=:]`
)

var (
	sectionPattern = regexp.MustCompile(`(?m)^[ \t]*\[`)
	settingPattern = regexp.MustCompile(
		`(?im)^` + spaceClass + `*(?:export` + spaceClass + `+)?(HOPCOPY_\w+)` + spaceClass + `*[=:]`)
	// secondSettingPattern matches a setting after a quoted value, which settingPattern misses, or after an unquoted
	// one, of which godotenv makes it a part.
	secondSettingPattern = regexp.MustCompile(`(?m)^` + spaceClass + `*` + assignmentSyntax + `(?:` +
		spaceClass + `*(?:"(?:[^"\\]|\\+[^\\])*"|'(?:[^'\\]|\\+[^\\])*')` + spaceClass + `*` + assignmentSyntax + `|` +
		`(?:` + spaceClass + `*[^\s"'#]\S*(?:` + spaceClass + `+[^\s#]\S*)*)?` + spaceClass + `+HOPCOPY_\w+=)`)
	// loneReturnPattern matches a line end at which godotenv ends a value, but neither parser ends a comment.
	loneReturnPattern    = regexp.MustCompile(`\r+([^\r\n])`)
	inlineCommentPattern = regexp.MustCompile(`\s[#;]`)
	quotedPattern        = regexp.MustCompile(`^("[^"]*"|'[^']*')$`)
	// amountPattern matches a "$" that godotenv would expand to nothing, and dollarPattern every "$".
	amountPattern = regexp.MustCompile(`\\?\$(\d)`)
	dollarPattern = regexp.MustCompile(`\\?\$()`)
	// A secret may contain "#" or ";", or end in a backslash.
	iniOptions = ini.LoadOptions{IgnoreInlineComment: true, IgnoreContinuation: true, KeyValueDelimiters: "="}
)

// File is a parsed configuration file.
type File struct {
	Path string
	// Settings holds the lines before the first section.
	Settings map[string]string

	preamble, sectionText []byte
	sections              *ini.File
}

// ResolvePath returns path, or else $HOPCOPY_CONFIG, or else the default path, which is empty without a home directory.
func ResolvePath(path string) (_ string, isDefault bool) {
	path = cmp.Or(path, os.Getenv(PathVariable))
	if path != "" {
		return path, false
	}
	directory, err := os.UserConfigDir()
	if err != nil {
		return "", true
	}
	return filepath.Join(directory, "hopcopy", "hopcopy.conf"), true
}

// Load reads the file that ResolvePath selects. Only the default file may be missing.
func Load(path string) (*File, error) { return readFile(ResolvePath(path)) }

func readFile(path string, mayBeMissing bool) (*File, error) {
	opened, err := os.Open(path)
	if mayBeMissing && errors.Is(err, fs.ErrNotExist) {
		return parseFile(path, nil)
	} else if err != nil {
		return nil, err
	}
	defer opened.Close()
	content, err := io.ReadAll(io.LimitReader(opened, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxFileBytes)
	}
	return parseFile(path, content)
}

func parseFile(path string, content []byte) (*File, error) {
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	content = loneReturnPattern.ReplaceAll(content, []byte("\n$1"))
	end := len(content)
	if match := sectionPattern.FindIndex(content); match != nil {
		end = match[0]
	}
	settings, settingsErr := parseSettings(content[:end], amountPattern)
	sections, sectionsErr := ini.LoadSources(iniOptions, content[end:])
	if settingsErr != nil || sectionsErr != nil {
		// The parsers' errors quote the file, which may hold secrets.
		return nil, fmt.Errorf("%s is not a file of NAME=value lines and [SECTION] headers", path)
	}
	if match := settingPattern.FindSubmatch(content[end:]); match != nil {
		return nil, fmt.Errorf("%s: %s is inside a section; move it above the first [SECTION] header", path, match[1])
	}
	if err := cmp.Or(checkRepeatedSettings(content[:end]), checkSections(content[end:])); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	unexpanded, _ := parseSettings(content[:end], dollarPattern) // Its syntax is that of settings.
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if settings[name] != unexpanded[name] {
			return nil, fmt.Errorf(
				"%s: %s refers to a variable; write out its value, or enclose it in single quotes",
				path,
				name,
			)
		}
	}
	return &File{
		Path:        path,
		Settings:    settings,
		preamble:    content[:end:end],
		sectionText: content[end:],
		sections:    sections,
	}, nil
}

// parseSettings keeps each "$" that literalPattern matches, because godotenv cannot be told not to expand it.
func parseSettings(content []byte, literalPattern *regexp.Regexp) (map[string]string, error) {
	settings, err := godotenv.UnmarshalBytes(literalPattern.ReplaceAll(content, []byte(dollarMask+"$1")))
	for name, value := range settings {
		settings[name] = strings.ReplaceAll(value, dollarMask, "$")
	}
	return settings, err
}

// checkRepeatedSettings rejects a name of which godotenv would keep only the last value, and a line with several settings.
func checkRepeatedSettings(content []byte) error {
	if match := secondSettingPattern.FindIndex(content); match != nil {
		return fmt.Errorf("line %d has several settings; put each on its own line, or quote the whole value",
			1+bytes.Count(content[:match[1]], []byte("\n")))
	}
	names := map[string]bool{}
	for _, match := range settingPattern.FindAllSubmatch(content, -1) {
		name := string(match[1])
		if names[name] {
			return fmt.Errorf("%s is set twice; keep one line, with commas between the items of a list", name)
		}
		names[name] = true
	}
	return nil
}

// checkSections rejects what the INI parser would merge, drop or take for a part of a value.
func checkSections(content []byte) error {
	options := iniOptions
	options.AllowNonUniqueSections = true
	options.AllowShadows = true
	options.PreserveSurroundedQuote = true
	unmerged, err := ini.LoadSources(options, content)
	if err != nil {
		return errors.New("a section repeats a key")
	}
	names := map[string]bool{}
	for _, section := range unmerged.Sections()[1:] {
		if names[section.Name()] || section.Name() == ini.DefaultSection {
			return fmt.Errorf("the section name %.64q is repeated or reserved; rename it", section.Name())
		}
		names[section.Name()] = true
		for _, key := range section.Keys() {
			if len(key.ValueWithShadows()) > 1 {
				return fmt.Errorf("[%.64s] has several values of %.24q", section.Name(), key.Name())
			}
			// The parser always removes triple quotes, in which it writes a value with a backtick.
			if value := key.Value(); inlineCommentPattern.MatchString(value) && !quotedPattern.MatchString(value) &&
				!bytes.Contains(content, []byte(`"""`+value+`"""`)) {
				return fmt.Errorf("[%.64s] has a comment after the value of %.24q; move it to its own line, or quote the value",
					section.Name(), key.Name())
			}
		}
	}
	return nil
}

// ListSections returns the names of the sections in file order.
func (f *File) ListSections() []string { return f.sections.SectionStrings()[1:] }

// HasSection reports whether the file has the section.
func (f *File) HasSection(name string) bool { return slices.Contains(f.ListSections(), name) }

// DecodeSection sets the fields of the structs that targets point to, by their "ini" tags. It rejects any other key,
// and does nothing if the section is missing.
func (f *File) DecodeSection(name string, targets ...any) error {
	if !f.HasSection(name) {
		return nil
	}
	section := f.sections.Section(name)
	var knownKeys []string
	for _, target := range targets {
		for field := range reflect.TypeOf(target).Elem().Fields() {
			key := field.Tag.Get("ini")
			if key != "" && key != "-" {
				knownKeys = append(knownKeys, key)
			}
			// StrictMapTo reads a number without a unit as nanoseconds.
			if field.Type == reflect.TypeFor[time.Duration]() && section.HasKey(key) && section.Key(key).String() != "" {
				if _, err := section.Key(key).Duration(); err != nil {
					return fmt.Errorf("%s: [%s]: %s: %w", f.Path, name, key, err)
				}
			}
		}
		if err := section.StrictMapTo(target); err != nil {
			return fmt.Errorf("%s: [%s]: %w", f.Path, name, err)
		}
	}
	for _, key := range section.KeyStrings() {
		if !slices.Contains(knownKeys, key) {
			return fmt.Errorf("%s: [%s] has the unknown key %.24q, expected one of %v", f.Path, name, key, knownKeys)
		}
	}
	return nil
}

// SetValues updates the file that ResolvePath selects, or creates it for its owner only. It keeps other values and
// comments. An empty sectionName selects the Settings.
func SetValues(path, sectionName string, values map[string]string) error {
	path, _ = ResolvePath(path)
	file, err := readFile(path, true)
	if err != nil {
		return err
	}
	options := iniOptions
	options.PreserveSurroundedQuote = true
	sections, err := ini.LoadSources(options, file.sectionText)
	if err != nil {
		return fmt.Errorf("%s has an invalid section", file.Path) // The parser's error may quote a secret.
	}
	for _, section := range sections.Sections() {
		for _, key := range section.Keys() {
			if strings.Contains(key.Value(), "`") { // The writer adds its own quotes to such a value.
				key.SetValue(file.sections.Section(section.Name()).Key(key.Name()).Value())
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if sectionName != "" {
			sections.Section(sectionName).Key(key).SetValue(quoteValue(values[key]))
			continue
		}
		line, err := godotenv.Marshal(map[string]string{key: values[key]})
		if err != nil {
			return err
		}
		previousLine := regexp.MustCompile(`(?m)^(export )?` + regexp.QuoteMeta(key) + ` *=.*\n?`)
		remainder := bytes.TrimSpace(previousLine.ReplaceAll(file.preamble, nil))
		file.preamble = bytes.TrimLeft(fmt.Appendf(remainder, "\n%s\n\n", line), "\n")
	}
	content := bytes.NewBuffer(file.preamble)
	if _, err := sections.WriteTo(content); err != nil {
		return err
	}
	if _, err := parseFile(path, content.Bytes()); err != nil {
		return fmt.Errorf("the update was not saved, because it would be unreadable: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if _, err := os.Readlink(path); err == nil { // The rename would replace the link instead of its target.
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return renameio.WriteFile(path, content.Bytes(), 0o600)
}

// quoteValue adds the quotes that checkSections requires.
func quoteValue(value string) string {
	switch {
	case !inlineCommentPattern.MatchString(value):
		return value
	case strings.Contains(value, `"`):
		return "'" + value + "'"
	default:
		return `"` + value + `"`
	}
}
