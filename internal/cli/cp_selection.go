package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
)

// selectionFlags holds the flags of cp that select and check keys. The zero value selects everything.
type selectionFlags struct {
	selection                      hopcopyv1.Selection
	fileListPath, checksumListPath string
	lists                          []*keylist.List
}

func addSelectionFlags(command *cobra.Command) *selectionFlags {
	f := &selectionFlags{}
	flags := command.Flags()
	// Both flags append to one sequence, because the first matching rule applies.
	appendRule := func(excludes bool) func(string) error {
		return func(glob string) error {
			f.selection.Rules = append(f.selection.Rules, &hopcopyv1.FilterRule{Glob: glob, Exclude: excludes})
			return nil
		}
	}
	setPath := func(path *string) func(string) error {
		return func(value string) error {
			if *path != "" || value == "" {
				return errors.New("expected exactly one file; concatenate several lists into one")
			}
			*path = value
			return nil
		}
	}
	flags.Func("include", "copy the keys that match this `glob` (repeatable; the first matching rule applies)",
		appendRule(false))
	flags.Func("exclude", "skip the keys and directories that match this `glob` (repeatable)", appendRule(true))
	flags.Func("directory", "copy only this `directory` of the source, beside the jobs for other ones (repeatable)",
		func(path string) error {
			f.selection.Directories = selection.NewDirectories(
				append(f.selection.Directories, strings.TrimPrefix(path, "./"))...)
			return nil
		})
	flags.Func("files-from",
		"copy only the keys in this newline- or NUL-separated `file` (- for stdin)", setPath(&f.fileListPath))
	flags.Func("checksums",
		"fail the objects that differ from this md5sum, sha1sum, sha256sum or sha512sum `file` (- for stdin)",
		setPath(&f.checksumListPath))
	flags.StringArrayVar(&f.selection.PublishLast, "publish-last", nil,
		"publish each key that matches this `glob` after the rest of its directory is verified (repeatable)")
	flags.BoolVar(&f.selection.CompleteOnly, "complete-only", false,
		"select only what lies in or below a directory that has its --publish-last sentinel at the source")
	return f
}

// readLists parses and sorts the lists, and adds their references to the selection. The caller must call closeLists.
func (f *selectionFlags) readLists(command *cobra.Command) (err error) {
	if f.fileListPath == "-" && f.checksumListPath == "-" {
		return errors.New("--files-from and --checksums cannot both read stdin")
	}
	if f.selection.FileList, err = f.readList(command, f.fileListPath, keylist.ParseFileList); err != nil {
		return fmt.Errorf("--files-from %s: %w", f.fileListPath, err)
	}
	if f.selection.ChecksumList, err = f.readList(command, f.checksumListPath, keylist.ParseChecksumList); err != nil {
		return fmt.Errorf("--checksums %s: %w", f.checksumListPath, err)
	}
	return nil
}

func (f *selectionFlags) readList(
	command *cobra.Command, path string, parse func(context.Context, io.Reader) (*keylist.List, error),
) (*hopcopyv1.ListReference, error) {
	if path == "" {
		return nil, nil
	}
	list, err := runInterruptibly(command.Context(), func() (*keylist.List, error) {
		input, err := openInput(path, command.InOrStdin())
		if err != nil {
			return nil, err
		}
		defer input.Close()
		return parse(command.Context(), input)
	})
	if err != nil {
		return nil, err
	}
	f.lists = append(f.lists, list)
	return list.Reference, nil
}

func (f *selectionFlags) closeLists() {
	for _, list := range f.lists {
		list.Close()
	}
}

func uploadLists(ctx context.Context, jobs *client.Client, lists []*keylist.List) error {
	for _, list := range lists {
		err := list.UploadPieces(ctx, func(ctx context.Context, piece *hopcopyv1.ListPiece) error {
			_, err := jobs.UploadListPiece(ctx, connect.NewRequest(piece))
			return err
		})
		if err != nil {
			return fmt.Errorf("upload a list of %d keys: %w", list.Reference.RecordCount, err)
		}
	}
	return nil
}
