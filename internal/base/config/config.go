// Package config reads and updates the configuration file: HOPCOPY_NAME=value lines, and then INI sections.
// A section [NAME] is a remote. The only other section is ClusterSection.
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
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"gopkg.in/ini.v1"
)

const (
	// PathVariable names the file if no flag does.
	PathVariable = "HOPCOPY_CONFIG"
	// ClusterSection holds the settings of a rented cluster.
	ClusterSection = "cluster rented"
	maxFileBytes   = 1 << 20
)

// A secret may contain "#" or ";", or end in a backslash.
var iniOptions = ini.LoadOptions{IgnoreInlineComment: true, IgnoreContinuation: true, KeyValueDelimiters: "="}

// File is a parsed configuration file.
type File struct {
	Path string
	// Settings holds the lines before the first section.
	Settings map[string]string

	// preamble holds the lines before the first section, and settingLineIndexes the index of each setting in it.
	preamble           []string
	settingLineIndexes map[string]int
	sectionText        []byte
	sections           *ini.File
	unquotedValues     map[string]map[string]string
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
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	s := scanner{
		settings: map[string]string{}, settingLineIndexes: map[string]int{}, unquotedValues: map[string]map[string]string{},
	}
	file := &File{
		Path: path, Settings: s.settings, settingLineIndexes: s.settingLineIndexes, unquotedValues: s.unquotedValues,
	}
	for index, line := range lineEndPattern.Split(string(content), -1) {
		if err := s.scanLine(index, line); err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, index+1, err)
		}
		if s.sectionName == "" {
			file.preamble = append(file.preamble, line)
		} else {
			file.sectionText = fmt.Appendln(file.sectionText, line)
		}
	}
	if file.sections, err = ini.LoadSources(iniOptions, file.sectionText); err != nil {
		return nil, fmt.Errorf("%s has an invalid section", path) // The parser's error may quote a secret.
	}
	return file, nil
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
		if other := findEmbeddedKey(f.unquotedValues[name][key], knownKeys); other != "" {
			return fmt.Errorf("%s: [%s] has %s on the line of %s; put each key on its own line, or quote the whole value",
				f.Path, name, other, key)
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
		} else if index, exists := file.settingLineIndexes[key]; exists {
			file.preamble[index] = formatSetting(key, values[key])
		} else {
			file.preamble = append(file.preamble, formatSetting(key, values[key]))
		}
	}
	content := &bytes.Buffer{}
	if preamble := strings.TrimSpace(strings.Join(file.preamble, "\n")); preamble != "" {
		content.WriteString(preamble + "\n\n")
	}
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
