package profile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The checks of this file reject a table whose unknown columns could hold a price, a limit or a part of one.

var (
	notePattern     = regexp.MustCompile(`^(note|comment)`)
	integerPattern  = regexp.MustCompile(`^\$?\d+$`)
	fractionPattern = regexp.MustCompile(`^\d+\$?$`)
	numberPattern   = regexp.MustCompile(`^\$? ?\d*[.,]?\d+ ?\$?$`)
)

func hasColumn(columns []column, name string) bool {
	return slices.ContainsFunc(columns, func(c column) bool { return c.name == name })
}

// isUnexplained reports whether name is neither that of a column nor that of a note.
func isUnexplained(name string, columns []column) bool {
	return name != "" && !hasColumn(columns, name) && !notePattern.MatchString(name)
}

func checkWideningColumns(header []string, columns []column) error {
	index := slices.IndexFunc(header, func(name string) bool { return isUnexplained(name, columns) })
	for _, absent := range columns {
		if index >= 0 && absent.presence == widening && !slices.Contains(header, absent.name) {
			return fmt.Errorf("unknown column %q, and no column %s; rename it to %[2]s, or to note", header[index], absent.name)
		}
	}
	return nil
}

// checkIgnoredNumbers rejects a number that could be meant for a numeric column that the header lacks.
func checkIgnoredNumbers(record, header []string, columns []column) error {
	isAbsent := func(c column) bool { return c.cell.isNumeric && !slices.Contains(header, c.name) }
	for index, name := range header[:min(len(header), len(record))] {
		if isUnexplained(name, columns) && numberPattern.MatchString(strings.TrimSpace(record[index])) &&
			slices.ContainsFunc(columns, isAbsent) {
			return fmt.Errorf("unknown column %q holds a number; use a name that 'profile export' writes, or note_%s",
				name, name)
		}
	}
	return nil
}

// checkSplitNumbers rejects two comma-separated fields that could be one number with an unquoted decimal comma.
func checkSplitNumbers(record, header []string, columns []column) error {
	for index := 1; index < min(len(header), len(record)); index++ {
		whole, fraction := strings.TrimSpace(record[index-1]), strings.TrimSpace(record[index])
		if !hasColumn(columns, header[index-1]) || !integerPattern.MatchString(whole) ||
			!fractionPattern.MatchString(fraction) {
			continue
		}
		if !hasColumn(columns, header[index]) || len(fraction) > 1 && fraction[0] == '0' {
			return fmt.Errorf(`"%s,%s" is ambiguous; write %[1]s.%[2]s if it is the %s, or else %[1]s.0,%[2]s`,
				whole, fraction, header[index-1])
		}
	}
	return nil
}
