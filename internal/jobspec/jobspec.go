// Package jobspec parses and validates the locations of a job.
package jobspec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/profile"
	"github.com/hopcopy/hopcopy/internal/quote"
)

// ParseLocation parses REGION=PATH or REGION=URL. It makes a path absolute and resolves its symbolic links,
// so that two spellings of one directory name the same job.
func ParseLocation(text string) (*hopcopyv1.Location, error) {
	region, url, _ := strings.Cut(text, "=")
	if region == "" || url == "" || !utf8.ValidString(text) {
		return nil, fmt.Errorf("invalid location %q: expected REGION=PATH or REGION=URL, such as aws:us-east-1=/data/run42", text)
	}
	if !IsDirectory(url) {
		return &hopcopyv1.Location{Region: region, Url: strings.TrimSuffix(url, "/")}, nil
	}
	path, err := ResolvePath(url)
	if err != nil {
		return nil, fmt.Errorf("invalid location %q: %w", text, err)
	}
	return &hopcopyv1.Location{Region: region, Url: path}, nil
}

// IsDirectory reports whether a location's URL is a directory path.
func IsDirectory(url string) bool { return !strings.Contains(url, "://") }

// ResolvePath returns an absolute path without symbolic links. The last components need not exist.
func ResolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		resolved, err = ResolvePath(filepath.Dir(path))
		return filepath.Join(resolved, filepath.Base(path)), err
	}
	return resolved, err
}

// ContainsLocation reports whether inner is outer or lies below it.
func ContainsLocation(outer, inner string) bool {
	return strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}

// Validate checks everything about spec that needs no access to its stores.
func Validate(spec *hopcopyv1.JobSpec, cloud *profile.Profile) error {
	if err := quote.ValidateSpec(spec, cloud); err != nil {
		return err
	}
	locations := append([]*hopcopyv1.Location{spec.GetSource()}, spec.GetDestinations()...)
	describeLocation := func(index int) string {
		if index == 0 {
			return fmt.Sprintf("source %q", locations[index].GetUrl())
		}
		return fmt.Sprintf("destination %q", locations[index].GetUrl())
	}
	for innerIndex, inner := range locations {
		if url := inner.GetUrl(); IsDirectory(url) && (!filepath.IsAbs(url) || filepath.Clean(url) != url) {
			return fmt.Errorf("%s is neither a URL nor a clean absolute path", describeLocation(innerIndex))
		}
		for outerIndex, outer := range locations {
			if innerIndex != outerIndex && ContainsLocation(outer.GetUrl(), inner.GetUrl()) {
				return fmt.Errorf("%s is inside %s", describeLocation(innerIndex), describeLocation(outerIndex))
			}
		}
	}
	return nil
}

// CheckDirectories checks spec's directories on this machine: the source must be readable,
// and each destination must be a directory or absent.
func CheckDirectories(spec *hopcopyv1.JobSpec) error {
	if path := spec.GetSource().GetUrl(); IsDirectory(path) {
		if err := checkDirectory(path); err != nil {
			return fmt.Errorf("source is not a readable directory: %w", err)
		}
	}
	for _, destination := range spec.GetDestinations() {
		if path := destination.GetUrl(); IsDirectory(path) {
			if err := checkDirectory(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("destination is not a readable directory: %w", err)
			}
		}
	}
	return nil
}

func checkDirectory(path string) error {
	// The trailing separator makes the open fail on anything else, instead of blocking on a FIFO.
	directory, err := os.Open(path + "/")
	if err != nil {
		return err
	}
	return directory.Close()
}
