package local

import (
	"bufio"
	"container/heap"
	"errors"
	"io"
	"os"
	"slices"
)

const (
	// maxRunBytes is the memory for the names of one directory. Beyond it, sorted runs spill to a temporary file.
	maxRunBytes = 16 << 20
	// nameOverheadBytes approximates the string header and allocation rounding of one name.
	nameOverheadBytes = 32
	runBufferBytes    = 16 << 10
)

// nameSorter is an external merge sort of file names. Spilled names are terminated by NUL.
type nameSorter struct {
	runLimitBytes int
	names         []string
	nameBytes     int
	spillFile     *os.File
	spilledBytes  int64
	runs          runHeap
}

func (s *nameSorter) addName(name string) error {
	s.names = append(s.names, name)
	if s.nameBytes += len(name) + nameOverheadBytes; s.nameBytes < s.runLimitBytes {
		return nil
	}
	return s.spillRun()
}

func (s *nameSorter) spillRun() (err error) {
	if s.spillFile == nil {
		if s.spillFile, err = os.CreateTemp("", "hopcopy-list-"); err != nil {
			return err
		}
		// An unlinked file is released even if the process is killed.
		if err := os.Remove(s.spillFile.Name()); err != nil {
			return err
		}
	}
	slices.Sort(s.names)
	output, start := bufio.NewWriterSize(s.spillFile, runBufferBytes), s.spilledBytes
	for _, name := range s.names {
		_, _ = output.WriteString(name) // Flush reports write errors.
		_ = output.WriteByte(0)
		s.spilledBytes += int64(len(name)) + 1
	}
	section := io.NewSectionReader(s.spillFile, start, s.spilledBytes-start)
	s.runs = append(s.runs, &sortedRun{input: bufio.NewReaderSize(section, runBufferBytes)})
	clear(s.names)
	s.names, s.nameBytes = s.names[:0], 0
	return output.Flush()
}

// finishInput must be called between the last addName and visitNames.
func (s *nameSorter) finishInput() error {
	if s.spillFile == nil {
		slices.Sort(s.names)
		return nil
	}
	if len(s.names) > 0 {
		if err := s.spillRun(); err != nil {
			return err
		}
	}
	s.names = nil
	for _, run := range s.runs {
		if err := run.readName(); err != nil {
			return err
		}
	}
	heap.Init(&s.runs)
	return nil
}

// visitNames calls visit for each name in byte order, and stops at the first error.
func (s *nameSorter) visitNames(visit func(name string) error) error {
	for _, name := range s.names {
		if err := visit(name); err != nil {
			return err
		}
	}
	for len(s.runs) > 0 {
		if err := visit(s.runs[0].name); err != nil {
			return err
		}
		switch err := s.runs[0].readName(); {
		case err == nil:
			heap.Fix(&s.runs, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&s.runs)
		default:
			return err
		}
	}
	return nil
}

func (s *nameSorter) close() {
	if s.spillFile != nil {
		s.spillFile.Close()
	}
}

type sortedRun struct {
	input *bufio.Reader
	name  string
}

func (r *sortedRun) readName() error {
	terminated, err := r.input.ReadString(0)
	if err == nil {
		r.name = terminated[:len(terminated)-1]
	}
	return err
}

type runHeap []*sortedRun

func (h *runHeap) Len() int           { return len(*h) }
func (h *runHeap) Less(i, j int) bool { return (*h)[i].name < (*h)[j].name }
func (h *runHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runHeap) Push(run any)       { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
