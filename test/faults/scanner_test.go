//go:build linux

package faults

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/klauspost/compress/zstd"
)

const metadataDirectory = ".hopcopy"

// fileStamp changes with every write to a file, and with its replacement.
type fileStamp struct {
	inode      uint64
	size       int64
	changeTime syscall.Timespec
}

// scanner finds the changes of one directory tree.
type scanner struct {
	root                        string
	objectStamps, receiptStamps map[string]fileStamp
}

// readStamps returns the stamp of each regular file below root by its relative path.
// It skips a top-level metadataDirectory.
func readStamps(root string) map[string]fileStamp {
	stamps := map[string]fileStamp{}
	// A file that is removed during the walk is absent from the result.
	_ = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if path == filepath.Join(root, metadataDirectory) {
			return fs.SkipDir
		}
		if err == nil && info.Mode().IsRegular() {
			status := info.Sys().(*syscall.Stat_t)
			stamps[path[len(root)+1:]] = fileStamp{status.Ino, status.Size, status.Ctim}
		}
		return nil
	})
	return stamps
}

// scanObjects returns the objects that were created, changed or removed since the previous call.
func (s *scanner) scanObjects() map[string]objectVersion {
	changes := map[string]objectVersion{}
	stamps := readStamps(s.root)
	for key, stamp := range stamps {
		if stamp != s.objectStamps[key] {
			changes[key] = readVersion(filepath.Join(s.root, key))
		}
	}
	for key := range s.objectStamps {
		if _, exists := stamps[key]; !exists {
			// A directory listing may omit a name that is being replaced, so absence is confirmed by name.
			changes[key] = readVersion(filepath.Join(s.root, key))
		}
	}
	s.objectStamps = stamps
	return changes
}

func readVersion(path string) objectVersion {
	file, err := os.Open(path)
	if err != nil {
		return objectVersion{}
	}
	defer file.Close()
	hash := sha256.New()
	size, readErr := io.Copy(hash, file)
	info, statErr := file.Stat()
	if readErr != nil || statErr != nil {
		return objectVersion{}
	}
	return objectVersion{
		Digest: hex.EncodeToString(hash.Sum(nil)[:12]), Size: size, Inode: info.Sys().(*syscall.Stat_t).Ino,
	}
}

// scanReceipts returns the keys in the receipt files that were written since the previous call.
func (s *scanner) scanReceipts() (keys []string, err error) {
	root := filepath.Join(s.root, metadataDirectory, "receipts")
	stamps := readStamps(root)
	for name, stamp := range stamps {
		if stamp == s.receiptStamps[name] {
			continue
		}
		// A fault may have removed the file or truncated it to zero bytes.
		if content, _ := os.ReadFile(filepath.Join(root, name)); len(content) > 0 {
			fileKeys, err := decodeReceiptKeys(content)
			if err != nil {
				return nil, fmt.Errorf("decode receipt file %s: %w", name, err)
			}
			keys = append(keys, fileKeys...)
		}
	}
	s.receiptStamps = stamps
	return keys, nil
}

// decodeReceiptKeys returns the keys in the state "delivered". It is written from internal/job/README.md.
func decodeReceiptKeys(content []byte) ([]string, error) {
	const magic, headerSize, trailerSize, checksumSize = "HCRC\x05", 9, 16, 32
	if len(content) < headerSize+trailerSize || !bytes.HasPrefix(content, []byte(magic)) {
		return nil, errors.New("the header is not that of format version 5")
	}
	decoded, err := zstd.DecodeTo(nil, content[headerSize:len(content)-trailerSize])
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(decoded)
	readUint := func() int {
		value, _ := binary.ReadUvarint(body) // The final length check detects a short body.
		return int(value)
	}
	readText := func() string { return string(body.Next(readUint())) }
	keys := make([]string, binary.LittleEndian.Uint32(content[len(magic):]))
	key := ""
	for index := range keys {
		key = key[:min(readUint(), len(key))]
		key += readText()
		keys[index] = key
		// The job ID, the kind, both versions and the size.
		_, _, _, _, _, _ = readUint(), readText(), readUint(), readText(), readText(), readUint()
		// The source ID and the time.
		_, _, _ = readUint(), readText(), readUint()
		if state := readUint(); state != 0 {
			keys[index] = ""
		}
		readUint() // The flags.
	}
	if body.Len() != checksumSize*len(keys) {
		return nil, fmt.Errorf("%d bytes follow %d records, expected their checksums", body.Len(), len(keys))
	}
	return slices.DeleteFunc(keys, func(key string) bool { return key == "" }), nil
}
