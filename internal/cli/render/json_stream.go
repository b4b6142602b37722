package render

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/hopcopy/hopcopy/internal/cli/report"
)

// StreamDocument prints one JSON object without holding its array in memory. produce passes the elements of the array
// field to emit, and returns a struct with the other fields.
// After an error, the object is closed with an "error" field.
func StreamDocument(
	stdout io.Writer, arrayName string, produce func(emit func(element any) error) (fields any, err error),
) error {
	output := bufio.NewWriter(stdout)
	separator := ""
	fmt.Fprintf(output, "{\n  %q: [", arrayName)
	fields, err := produce(func(element any) error {
		if lines, isEncoded := element.(JSONLines); isEncoded {
			return lines.writeElements(output, &separator)
		}
		encoded, err := json.Marshal(element)
		if err == nil {
			_, err = fmt.Fprintf(output, "%s\n    %s", separator, report.EscapeJSON(encoded))
		}
		separator = ","
		return err
	})
	if err != nil {
		fields = map[string]string{"error": err.Error()}
	}
	encoded, encodeErr := json.MarshalIndent(fields, "", "  ")
	if encodeErr != nil {
		return encodeErr
	}
	fmt.Fprintf(output, "\n  ],%s\n", report.EscapeJSON(encoded[len("{"):]))
	return cmp.Or(err, output.Flush())
}

// JSONLines stands, in StreamDocument, for one element on each of its lines. They are encoded and escaped.
type JSONLines []byte

func (l JSONLines) writeElements(output *bufio.Writer, separator *string) (err error) {
	for line := range bytes.Lines(l) {
		_, _ = output.WriteString(*separator + "\n    ") // The writer repeats its first error.
		_, err = output.Write(bytes.TrimSuffix(line, []byte("\n")))
		*separator = ","
	}
	return err
}
