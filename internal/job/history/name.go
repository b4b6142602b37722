package history

// The names of the files are the record's index, so no writer updates a shared file:
//
//	history/SHARD/HASH/HASH/HASH/@/TIME.JOB.SOURCE.RANDOM.SUMMARY
//
// Each HASH stands for one directory that all keys of the file are in, up to maxDepth of them. A search for a prefix
// therefore lists one subtree, and the "@" of each node above it. SUMMARY rules out most of the other files.

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

// Directory is the metadata directory of a work store that holds the record.
const Directory = "history"

const (
	fileDirectory = "@"
	maxDepth      = 3
	// shardCount is the number of listings that cover the whole record concurrently.
	shardCount = 32

	// These keep a name below the 255 bytes that file systems allow.
	maxFirstKeyBytes   = 80
	maxLastSuffixBytes = 20
	filterBytes        = 32
	sourceTagLength    = 8
	randomLength       = 8

	bitsPerDirectory = 3
)

var namePattern = regexp.MustCompile(`^([0-7][0-9a-f]{15})\.([^.]+)\.([0-9a-f]{8})\.[A-Z2-7]+\.([\w-]+)$`)

// A directoryFilter is a Bloom filter of the names of the directories in some keys.
type directoryFilter [filterBytes]byte

func (f *directoryFilter) addName(name string) {
	for i, hash := 0, xxhash.Sum64String(name); i < bitsPerDirectory; i, hash = i+1, hash>>8 {
		f[uint8(hash)/8] |= 1 << (hash % 8)
	}
}

func (f *directoryFilter) containsAll(other *directoryFilter) bool {
	for i := range f {
		if other[i]&^f[i] != 0 {
			return false
		}
	}
	return true
}

// A fileName is a parsed name.
type fileName struct {
	name, jobID, sourceTag string
	unixNanos              int64
	directories            directoryFilter
	// No key precedes lowerBound. A key that follows upperPrefix starts with it.
	lowerBound, upperPrefix string
}

// endsBefore reports whether each key of the file precedes key.
func (n *fileName) endsBefore(key string) bool {
	return key > n.upperPrefix && !strings.HasPrefix(key, n.upperPrefix)
}

func formatSourceTag(id receipt.SourceID) string { return string(id[:sourceTagLength]) }

// listNodes returns the nodes from the root to the one that has all keys with prefix in its subtree or above it.
func listNodes(prefix string) []string {
	nodes := []string{Directory}
	for len(nodes) <= maxDepth {
		name, rest, isDirectory := strings.Cut(prefix, "/")
		if !isDirectory {
			break
		}
		parent, hash := nodes[len(nodes)-1], xxhash.Sum64String(name)
		if parent == Directory {
			parent = formatShard(int(hash % shardCount))
		}
		nodes, prefix = append(nodes, fmt.Sprintf("%s/%08x", parent, hash>>32)), rest
	}
	return nodes
}

func formatShard(index int) string { return fmt.Sprintf("%s/%02x", Directory, index) }

// listDirectories returns directories that do not overlap, and hold every file that may have a key with prefix.
func listDirectories(prefix string) (directories []string) {
	nodes := listNodes(prefix)
	for _, node := range nodes[:max(len(nodes)-1, 1)] {
		directories = append(directories, node+"/"+fileDirectory)
	}
	if len(nodes) > 1 {
		return append(directories, nodes[len(nodes)-1])
	}
	for index := range shardCount {
		directories = append(directories, formatShard(index))
	}
	return directories
}

func findSharedPrefix(first, last string) string {
	return first[:varfield.CountSharedBytes(first, last)]
}

// generateName returns a name that no other write uses. The file has at least one entry.
func (f *file) generateName() string {
	var directories directoryFilter
	previousKey := ""
	for i := range f.entries {
		key := f.entries[i].Key
		rest := key[strings.LastIndexByte(findSharedPrefix(previousKey, key), '/')+1:]
		for name, tail, isDirectory := strings.Cut(rest, "/"); isDirectory; name, tail, isDirectory = strings.Cut(tail, "/") {
			directories.addName(name)
		}
		previousKey = key
	}
	first, last := f.entries[0].Key, previousKey
	lowerBound := first[:min(len(first), maxFirstKeyBytes)]
	sharedCount := varfield.CountSharedBytes(lowerBound, last)
	summary := varfield.AppendString(directories[:], lowerBound)
	summary = varfield.AppendDelta(summary, lowerBound, last[:min(len(last), sharedCount+maxLastSuffixBytes)])
	nodes := listNodes(findSharedPrefix(first, last))
	return fmt.Sprintf("%s/%s/%016x.%s.%s.%s.%s", nodes[len(nodes)-1], fileDirectory, f.time.UnixNano(), f.job.ID,
		formatSourceTag(f.job.SourceID), rand.Text()[:randomLength], base64.RawURLEncoding.EncodeToString(summary))
}

// parseName returns nil for a file of another program.
func parseName(name string) *fileName {
	fields := namePattern.FindStringSubmatch(path.Base(name))
	if fields == nil {
		return nil
	}
	summary, err := base64.RawURLEncoding.DecodeString(fields[4])
	if err != nil || len(summary) < filterBytes {
		return nil
	}
	parsed := &fileName{name: name, jobID: fields[2], sourceTag: fields[3], directories: directoryFilter(summary)}
	parsed.unixNanos, _ = strconv.ParseInt(fields[1], 16, 64) // The pattern admits no overflow.
	decoder := varfield.NewDecoder(summary[filterBytes:])
	parsed.lowerBound = string(decoder.ReadBytes(decoder.ReadInteger(maxFirstKeyBytes)))
	shared := parsed.lowerBound[:decoder.ReadInteger(uint64(len(parsed.lowerBound)))]
	parsed.upperPrefix = shared + string(decoder.ReadBytes(decoder.ReadInteger(maxLastSuffixBytes)))
	if decoder.HasFailed() {
		return nil
	}
	return parsed
}
