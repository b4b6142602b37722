package cloud

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeExecutable returns the path of an x86-64 ELF file whose only segment names interpreter.
func writeExecutable(t *testing.T, interpreter string) string {
	header := elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT), Phnum: 1,
		Phoff: uint64(binary.Size(elf.Header64{})), Phentsize: uint16(binary.Size(elf.Prog64{})),
	}
	segment := elf.Prog64{
		Type: uint32(elf.PT_INTERP), Off: header.Phoff + uint64(header.Phentsize), Filesz: uint64(len(interpreter) + 1),
	}
	content, err := binary.Append(nil, binary.LittleEndian, struct {
		elf.Header64
		Segment elf.Prog64
	}{header, segment})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "hopcopy")
	require.NoError(t, os.WriteFile(path, append(content, interpreter+"\x00"...), 0o600))
	return path
}

func TestBinaryWithAnInterpreterThatTheVMLacksIsRefused(t *testing.T) {
	_, err := LoadBinary(writeExecutable(t, "/lib64/ld-linux-x86-64.so.2"))
	require.NoError(t, err)
	_, err = LoadBinary(writeExecutable(t, "/lib/ld-musl-x86_64.so.1"))
	require.ErrorContains(t, err, "CGO_ENABLED=0")
}
