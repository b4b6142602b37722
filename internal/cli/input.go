package cli

import (
	"io"
	"os"
)

// openInput opens the file at path, or returns stdin if path is "-".
func openInput(path string, stdin io.Reader) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(stdin), nil
	}
	return os.Open(path)
}
