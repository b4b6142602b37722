// Package deliveryfile parses the TOML file of "cp --delivery". See journal/delivery-file.md.
package deliveryfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/job/spec"
)

// maxFileBytes has room for the largest filter of each of 32 partners.
const maxFileBytes = 16 << 20

// File has its flags and its partners in the order of their lines.
type File struct {
	Source   string
	Flags    []Flag
	Partners []Partner
}

// A Flag is a top-level key other than "source" and "partners". The caller checks its name and its values.
type Flag struct {
	Key  string
	Line int
	// Values holds each value as it would stand on a command line.
	Values             []string
	IsArray, IsBoolean bool
}

// A Partner is one table below "partners".
type Partner struct {
	Name, Destination string
	Rules             []*hopcopyv1.FilterRule
	Supplies          bool
}

// Parse reads a file in UTF-8, or in the encoding of its byte-order mark. An error names its line, if it has one.
func Parse(input io.Reader) (*File, error) {
	content, err := io.ReadAll(
		io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	root, err := decodeDocument(content)
	if decodeErr, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		return nil, convertSyntaxError(content, decodeErr)
	} else if err != nil {
		return nil, err
	}
	file := &File{}
	for _, child := range root.children {
		switch child.name {
		case "source":
			file.Source, err = child.getString()
		case "partners":
			file.Partners, err = parsePartners(child)
		default:
			var flag Flag
			flag, err = parseFlag(child)
			file.Flags = append(file.Flags, flag)
		}
		if err != nil {
			return nil, err
		}
	}
	switch {
	case file.Source == "":
		return nil, errors.New(`the file has no source; add source = "REGION=URL" above the first partner`)
	case len(file.Partners) == 0:
		return nil, errors.New("the file has no partner; add a table [partners.NAME] with a destination and a filter")
	}
	return file, nil
}

// convertSyntaxError adds the line to err. The parser formats the first byte of an unexpected character as a code point,
// so that is replaced by the character of content. In an escape sequence, the position of err is the backslash.
func convertSyntaxError(content []byte, err *toml.DecodeError) error {
	line, column := err.Position()
	message := strings.TrimPrefix(err.Error(), "toml: ")
	for range line - 1 {
		_, content, _ = bytes.Cut(content, []byte("\n"))
	}
	rest := bytes.TrimPrefix(content[column-1:], []byte(`\`))
	if len(rest) > 0 {
		character, size := utf8.DecodeRune(rest)
		description := fmt.Sprintf("%#U", character)
		if character == utf8.RuneError && size == 1 {
			description = fmt.Sprintf("%#x (not UTF-8)", rest[0])
		}
		message = strings.Replace(message, fmt.Sprintf("%#U", rest[0]), description, 1)
	}
	return fmt.Errorf("line %d: %s", line, message)
}

func parseFlag(key *node) (Flag, error) {
	values, isArray := key.value.([]any)
	if !isArray {
		values = []any{key.value}
	}
	flag := Flag{Key: key.name, Line: key.line, IsArray: isArray}
	for _, value := range values {
		switch value := value.(type) {
		case string, int64:
			flag.Values = append(flag.Values, fmt.Sprint(value))
		case float64:
			flag.Values = append(flag.Values, strconv.FormatFloat(value, 'f', -1, 64))
		case bool:
			flag.Values, flag.IsBoolean = append(flag.Values, strconv.FormatBool(value)), true
		case map[string]any:
			return flag, key.newError("unknown table %q; a partner's table is [partners.NAME]", key.name)
		default:
			return flag, key.newError("%s must be a string, a number, true, false or an array of those", key.name)
		}
	}
	return flag, nil
}

func parsePartners(table *node) (partners []Partner, _ error) {
	if !table.isTable() {
		return nil, table.newError("partners must hold one table [partners.NAME] for each partner")
	}
	var names []string
	for _, child := range table.children {
		if err := spec.ValidatePartner(child.name, names); err != nil {
			return nil, child.newError("%w", err)
		}
		partner, err := parsePartner(child)
		if err != nil {
			return nil, err
		}
		partners, names = append(partners, partner), append(names, partner.Name)
	}
	return partners, nil
}

func parsePartner(table *node) (partner Partner, err error) {
	partner.Name = table.name
	if !table.isTable() {
		return partner, table.newError("partners.%s must be a table with a destination and a filter", table.name)
	}
	for _, child := range table.children {
		switch child.name {
		case "destination":
			partner.Destination, err = child.getString()
		case "filter":
			partner.Rules, err = parseFilter(child)
		case "supplies":
			var isBoolean bool
			if partner.Supplies, isBoolean = child.value.(bool); !isBoolean {
				err = child.newError("supplies must be true or false")
			}
		default:
			err = child.newError("partner %s has the unknown key %q; a flag of cp belongs above the first partner",
				table.name, child.name)
		}
		if err != nil {
			return partner, err
		}
	}
	switch {
	case partner.Destination == "":
		return partner, table.newError("partner %s has no destination", table.name)
	case len(partner.Rules) == 0:
		return partner, table.newError(`partner %s has no filter; filter = ["+ **"] selects every key`, table.name)
	}
	return partner, nil
}

func parseFilter(key *node) (rules []*hopcopyv1.FilterRule, _ error) {
	values, isArray := key.value.([]any)
	if !isArray {
		return nil, key.newError(`filter must be an array of rules, such as ["+ S1/", "- **"]`)
	}
	for index, value := range values {
		rule, err := selection.ParseFilterRule(fmt.Sprint(value))
		if err != nil {
			return nil, key.newError("rule %d of the filter: %w", index+1, err)
		}
		rules = append(rules, rule)
	}
	if err := selection.ValidateFilter(rules); err != nil {
		return nil, key.newError("the filter: %w", err)
	}
	return rules, nil
}
