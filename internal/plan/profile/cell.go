package profile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// cell converts one field of a row from and to text.
type cell struct {
	parse     func(text string, decimalMark rune) error
	format    func() string
	isNumeric bool
}

var (
	// namePattern does not limit the length, because a counted repetition takes 10 ms to compile in every command.
	namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN:._-]*$`)
	// ambiguousNumberPattern matches a number whose comma is either a decimal or a thousands separator.
	ambiguousNumberPattern = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}$`)
	commaGroupedPattern    = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	pointGroupedPattern    = regexp.MustCompile(`^[1-9]\d{0,2}(\.\d{3})+,\d+$`)
	decimalCommaPattern    = regexp.MustCompile(`\d,\d`)
	// decimalPointPattern matches a semicolon-separated cell whose point cannot separate thousands.
	decimalPointPattern  = regexp.MustCompile(`(?m)(^|;)[ "$]*(0\.\d+|\d+\.(\d\d?|\d{4,}))[ "$]*(;|$)`)
	groupingSpaceRemover = strings.NewReplacer("\u00a0", "", "\u202f", "")
)

func bindText(field *string) cell {
	return cell{
		parse:  func(text string, _ rune) error { *field = text; return nil },
		format: func() string { return *field },
	}
}

// bindName accepts identifiers that are safe in locations, globs, node IDs and terminal output.
func bindName(field *string) cell {
	name := bindText(field)
	name.parse = func(text string, _ rune) error {
		if !namePattern.MatchString(text) || utf8.RuneCountInString(text) > 128 {
			return errors.New(`expected at most 128 letters, digits and ":._-", starting with a letter or digit`)
		}
		*field = text
		return nil
	}
	return name
}

func bindCountry(field *string) cell {
	country := bindText(field)
	country.parse = func(text string, _ rune) (err error) {
		*field, err = parseCountry(text)
		return err
	}
	return country
}

func bindBoolean(field *bool) cell {
	return cell{
		parse: func(text string, _ rune) error {
			switch strings.ToLower(text) {
			case "true", "yes", "1":
				*field = true
			case "false", "no", "0":
				*field = false
			default:
				return errors.New("expected true or false")
			}
			return nil
		},
		format: func() string { return strconv.FormatBool(*field) },
	}
}

// bindMonth also accepts a date, into which a spreadsheet converts a month.
func bindMonth(field *string) cell {
	month := bindText(field)
	month.parse = func(text string, _ rune) error {
		*field = text[:min(len(text), len(monthLayout))]
		if _, err := time.Parse(monthLayout, *field); err != nil {
			return errors.New("expected a month such as 2027-01")
		}
		return nil
	}
	return month
}

func bindNumber[Number ~float64](field *Number, minimum, maximum float64) cell {
	return cell{
		isNumeric: true,
		parse: func(text string, decimalMark rune) error {
			value, err := parseNumber(text, decimalMark, minimum, maximum)
			*field = Number(value)
			return err
		},
		format: func() string {
			if float64(*field) == 0 && minimum > 0 {
				return ""
			}
			return formatNumber(float64(*field))
		},
	}
}

// bindQuantity stores the cell's value times unit. With a unit of 1 the value must be an integer.
func bindQuantity[Integer ~int | ~int64](field *Integer, unit Integer, maximum float64) cell {
	return cell{
		isNumeric: true,
		parse: func(text string, decimalMark rune) error {
			value, err := parseNumber(text, decimalMark, 0, maximum)
			if unit == 1 && value != math.Trunc(value) {
				return errors.New("expected an integer")
			}
			*field = Integer(math.Round(value * float64(unit)))
			return err
		},
		format: func() string { return formatNumber(float64(*field) / float64(unit)) },
	}
}

// volumeUnit is the meaning of "gb" in the prices and volumes of one row.
type volumeUnit struct{ isBinary bool }

// getGigabytes returns the size of the unit in GB.
func (u *volumeUnit) getGigabytes() float64 {
	if u.isBinary {
		return units.GiB.Gigabytes()
	}
	return 1
}

func (u *volumeUnit) convertPrice(price units.USDPerGB) units.USDPerGB {
	return price / units.USDPerGB(u.getGigabytes())
}

func (u *volumeUnit) convertVolume(volume units.Bytes) units.Bytes {
	return units.Bytes(math.Round(float64(volume) * u.getGigabytes()))
}

func (u *volumeUnit) bindColumn() column {
	return column{"unit", optional, cell{
		parse: func(text string, _ rune) error {
			u.isBinary = strings.EqualFold(text, "GiB")
			if !u.isBinary && !strings.EqualFold(text, "GB") {
				return errors.New("expected GB or GiB")
			}
			return nil
		},
		format: func() string { return "GB" },
	}}
}

const unknownDecimalMark rune = 0

// detectDecimalMark returns the decimal mark of a table. Locales with a decimal comma use the delimiter ';'.
func detectDecimalMark(content []byte, delimiter rune) rune {
	switch {
	case delimiter == ';' && decimalCommaPattern.Match(content):
		return ','
	case delimiter == ';' && !decimalPointPattern.Match(content):
		return unknownDecimalMark
	}
	return '.'
}

// parseNumber reads a number as a spreadsheet formats it. decimalMark is the one that the file uses.
func parseNumber(text string, decimalMark rune, minimum, maximum float64) (float64, error) {
	text = strings.TrimSpace(groupingSpaceRemover.Replace(strings.Trim(text, "$")))
	switch {
	case decimalMark == '.' && !strings.Contains(text, ","): // Most cells need no pattern.
	case pointGroupedPattern.MatchString(text):
		text = strings.ReplaceAll(text, ".", "")
	case decimalMark == ',' && strings.Contains(text, "."):
		return 0, errors.New(
			"the point is ambiguous in a file with decimal commas; use one decimal mark and no thousands separator",
		)
	case decimalMark == unknownDecimalMark && ambiguousNumberPattern.MatchString(strings.Replace(text, ".", ",", 1)):
		return 0, fmt.Errorf("the point is ambiguous; write %s0 or %s", text, strings.Replace(text, ".", "", 1))
	case ambiguousNumberPattern.MatchString(text):
		if decimalMark != ',' {
			return 0, fmt.Errorf("the comma is ambiguous; write %s or %s",
				strings.Replace(text, ",", ".", 1), strings.Replace(text, ",", "", 1))
		}
	case commaGroupedPattern.MatchString(text):
		text = strings.ReplaceAll(text, ",", "")
	}
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil || math.IsNaN(value) || value < minimum || value > maximum {
		return 0, fmt.Errorf("expected a number from %s to %s", formatNumber(minimum), formatNumber(maximum))
	}
	return value, nil
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
