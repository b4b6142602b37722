package profile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	maxFileSize = 128 * units.MiB
	// maxTitleRows bounds the search for the header row.
	maxTitleRows = 20
	maxRowSize   = 64 * units.KiB
)

var errRowTooLong = fmt.Errorf("a row exceeds the limit of %d bytes", maxRowSize)

// rowReader reads CSV records of at most about maxRowSize. A csv.Reader alone holds dozens of bytes per field.
type rowReader struct {
	*csv.Reader
	input *io.LimitedReader
}

func newRowReader(content []byte, delimiter rune) rowReader {
	input := &io.LimitedReader{R: bytes.NewReader(content)}
	reader := csv.NewReader(input)
	reader.Comma = delimiter
	reader.Comment = '#'
	reader.FieldsPerRecord = -1
	reader.TrimLeadingSpace = delimiter != '\t'
	return rowReader{reader, input}
}

func (r rowReader) readRecord() ([]string, error) {
	r.input.N = int64(maxRowSize)
	record, err := r.Read()
	if r.input.N == 0 {
		return nil, errRowTooLong
	}
	return record, err
}

// presence says whether a column and its cells may be absent.
type presence int

const (
	optional presence = iota
	required
	// widening is optional, but its absence applies each row to more than the user may have meant.
	widening
)

// column binds a CSV column to a field of the row being read or written.
type column struct {
	name     string
	presence presence
	cell     cell
}

type fileOpener func(path string) (io.ReadCloser, error)

// readTable calls acceptRow with each data row of the CSV file at path. Errors name the file and the line.
func readTable[Row any](
	openFile fileOpener, path string, bindColumns func(*Row) []column, acceptRow func(Row) error,
) error {
	file, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(
		io.LimitReader(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())), int64(maxFileSize)+1),
	)
	if err != nil {
		return err
	}
	if units.Bytes(len(content)) > maxFileSize {
		return fmt.Errorf("%s: the file exceeds the limit of %v", path, maxFileSize)
	}
	if line, err := parseTable(content, bindColumns, acceptRow); err != nil {
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return nil
}

func parseTable[Row any](
	content []byte, bindColumns func(*Row) []column, acceptRow func(Row) error,
) (line int, err error) {
	var row Row
	columns := bindColumns(&row)
	content = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	reader, header, line, err := findHeader(content, columns)
	if err != nil {
		return line, err
	}
	decimalMark := detectDecimalMark(content, reader.Comma)
	for err == nil {
		var record []string
		if record, err = reader.readRecord(); err != nil {
			break
		}
		line, _ = reader.FieldPos(0)
		if strings.TrimSpace(strings.Join(record, "")) == "" {
			continue
		}
		row = *new(Row)
		err = parseRecord(record, header, columns, decimalMark)
		if err == nil && reader.Comma == ',' {
			err = checkSplitNumbers(record, header, columns)
		}
		if err = cmp.Or(err, checkIgnoredNumbers(record, header, columns)); err == nil {
			err = acceptRow(row)
		}
	}
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return parseError.StartLine, parseError.Err
	}
	if errors.Is(err, errRowTooLong) {
		return line + 1, err
	}
	if errors.Is(err, io.EOF) {
		return 0, nil
	}
	return line, err
}

// findHeader returns a reader positioned after the first row that names every required column.
// Spreadsheets choose the delimiter by locale, and users put titles above the header.
func findHeader(content []byte, columns []column) (reader rowReader, header []string, line int, err error) {
	fewestMissing := listMissingColumns(nil, columns)
	closestLine := 1
	for _, delimiter := range ",;\t" {
		reader = newRowReader(content, delimiter)
		for range maxTitleRows {
			header, err = reader.readRecord()
			if errors.Is(err, errRowTooLong) {
				return reader, nil, line + 1, err
			}
			if err != nil {
				continue
			}
			line, _ = reader.FieldPos(0)
			for index, name := range header {
				header[index] = strings.Join(strings.Fields(strings.ToLower(name)), "_")
			}
			missing := listMissingColumns(header, columns)
			if len(missing) == 0 {
				return reader, header, line, cmp.Or(
					checkDuplicateColumns(header, columns), checkMisspelledColumns(header, columns),
					checkWideningColumns(header, columns),
				)
			}
			if len(missing) < len(fewestMissing) {
				fewestMissing = missing
				closestLine = line
			}
		}
	}
	return reader, nil, closestLine,
		fmt.Errorf("the header row lacks required columns: %s", strings.Join(fewestMissing, ", "))
}

func listMissingColumns(header []string, columns []column) []string {
	var missing []string
	for _, column := range columns {
		if column.presence == required && !slices.Contains(header, column.name) {
			missing = append(missing, column.name)
		}
	}
	return missing
}

func checkDuplicateColumns(header []string, columns []column) error {
	for _, column := range columns {
		if slices.Contains(header[slices.Index(header, column.name)+1:], column.name) {
			return fmt.Errorf("duplicate column %s", column.name)
		}
	}
	return nil
}

// checkMisspelledColumns rejects an unknown column whose name is close to that of an absent one,
// because ignoring it would drop a cost or a limit. Other unknown columns are the user's notes.
func checkMisspelledColumns(header []string, columns []column) error {
	const charactersPerEdit = 4
	for _, name := range header {
		if name == "" {
			continue
		}
		getDistance := func(c column) int { return levenshtein.ComputeDistance(name, c.name) }
		nearest := slices.MinFunc(columns, func(a, b column) int { return getDistance(a) - getDistance(b) })
		if !slices.Contains(header, nearest.name) &&
			getDistance(nearest) <= max(1, len(nearest.name)/charactersPerEdit) {
			return fmt.Errorf("unknown column %q; rename it to %s, or to something dissimilar if it is a note",
				name, nearest.name)
		}
	}
	return nil
}

func parseRecord(record, header []string, columns []column, decimalMark rune) error {
	if len(record) > len(header) && strings.TrimSpace(strings.Join(record[len(header):], "")) != "" {
		return fmt.Errorf("the row has %d fields, but the header has %d", len(record), len(header))
	}
	for _, column := range columns {
		text := ""
		if index := slices.Index(header, column.name); index >= 0 && index < len(record) {
			text = strings.TrimSpace(record[index])
		}
		if text == "" {
			if column.presence == required {
				return fmt.Errorf("%s is empty", column.name)
			}
			continue
		}
		if err := column.cell.parse(text, decimalMark); err != nil {
			return fmt.Errorf("%s is %q: %w", column.name, text, err)
		}
	}
	return nil
}

// formatTable returns rows as a CSV file.
func formatTable[Row any](bindColumns func(*Row) []column, rows []Row) ([]byte, error) {
	var row Row
	columns := bindColumns(&row)
	records := make([][]string, 1+len(rows))
	for _, column := range columns {
		records[0] = append(records[0], column.name)
	}
	for index := range rows {
		row = rows[index]
		for _, column := range columns {
			records[index+1] = append(records[index+1], column.cell.format())
		}
	}
	var content bytes.Buffer
	err := csv.NewWriter(&content).WriteAll(records)
	return content.Bytes(), err
}
