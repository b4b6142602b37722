package cloud

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// vmInterpreter is the dynamic linker of the VMs' image.
const vmInterpreter = "/lib64/ld-linux-x86-64.so.2"

// Binary is the hopcopy executable that VMs run.
type Binary struct {
	// Compressed is in gzip format, and SHA256 is its digest in hexadecimal.
	Compressed []byte
	SHA256     string
}

// LoadBinary reads the executable at path, or this process's if path is empty.
func LoadBinary(path string) (_ *Binary, err error) {
	if path == "" {
		if path, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil || file.Machine != elf.EM_X86_64 {
		return nil, fmt.Errorf("%s is not an executable for Linux on x86-64; name one with --gateway-binary", path)
	}
	if interpreter := readInterpreter(file); interpreter != "" && interpreter != vmInterpreter {
		return nil, fmt.Errorf("%s needs the dynamic linker %q, but the VMs have %q; "+
			"build it with CGO_ENABLED=0, and name it with --gateway-binary", path, interpreter, vmInterpreter)
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content) // Close returns the error too.
	err = writer.Close()
	return NewBinary(compressed.Bytes()), err
}

// NewBinary returns the executable whose gzip file is compressed.
func NewBinary(compressed []byte) *Binary {
	return &Binary{Compressed: compressed, SHA256: fmt.Sprintf("%x", sha256.Sum256(compressed))}
}

// readInterpreter returns "" for a static executable.
func readInterpreter(file *elf.File) string {
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_INTERP {
			name, _ := io.ReadAll(segment.Open()) // A truncated name differs from vmInterpreter.
			return string(bytes.TrimRight(name, "\x00"))
		}
	}
	return ""
}

// ComputeDownloadBytes bounds the billed size of one download, with packet headers and retransmissions.
func (b *Binary) ComputeDownloadBytes() units.Bytes { return units.Bytes(len(b.Compressed)) * 5 / 4 }
