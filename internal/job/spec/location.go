package spec

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// ParseLocation parses REGION=PATH, [REGION=]URL or [REGION=]REMOTE:PATH, which BindLocation resolves. It makes a path
// absolute and resolves its symbolic links, so that two spellings of one directory name the same job.
func ParseLocation(text string) (*hopcopyv1.Location, error) {
	region, url, err := splitLocation(text)
	if err != nil {
		return nil, err
	}
	return resolveLocation(region, url)
}

func splitLocation(text string) (region, url string, err error) {
	region, url, _ = strings.Cut(text, "=")
	if err := cmp.Or(storeurl.RejectSecret(text), storeurl.RejectSecret(url)); err != nil {
		return "", "", err
	}
	if isBucketWithoutRegion(text) {
		region = ""
		url = text
	}
	if region == "" && url != text || url == "" || !utf8.ValidString(text) {
		return "", "", fmt.Errorf("invalid location %q: expected REGION=PATH or REGION=URL, "+
			"such as aws:us-east-1=/data/run42, or a bucket's URL or REMOTE:BUCKET/PREFIX", text)
	}
	if scheme, rest, hasColon := strings.Cut(url, ":"); hasColon && !strings.HasPrefix(rest, "//") &&
		backend.IsScheme(scheme) {
		return "", "", fmt.Errorf("invalid URL %q: expected %s://; for a directory of that name, write %q",
			url, scheme, "./"+url)
	}
	return region, url, nil
}

// isBucketWithoutRegion allows an "=" only in the prefix, because a region also has a colon.
func isBucketWithoutRegion(text string) bool {
	canonical, _ := storeurl.Canonicalize(text)
	_, _, isURL := backend.FindProvider(canonical)
	beforeSign, _, hasSign := strings.Cut(text, "=")
	return isURL || isRemoteReference(text) && (!hasSign || strings.Contains(beforeSign, "/"))
}

// isRemoteReference is false for a relative path whose first component exists.
func isRemoteReference(text string) bool {
	_, _, isReference := remote.SplitReference(text)
	firstComponent, _, _ := strings.Cut(text, "/")
	_, err := os.Lstat(firstComponent)
	return isReference && err != nil
}

// ParseStoreLocation is ParseLocation with an optional region. An existing path is never split at an "=".
func ParseStoreLocation(text string) (*hopcopyv1.Location, error) {
	region, _, hasRegion := strings.Cut(text, "=")
	if _, err := os.Lstat(text); text == "" || err != nil && hasRegion && !strings.Contains(region, "/") {
		return ParseLocation(text)
	}
	if err := storeurl.RejectSecret(text); err != nil {
		return nil, err
	}
	return resolveLocation("", text)
}

// ParseWorkStoreLocation is ParseStoreLocation for a store that is opened without the named remotes.
func ParseWorkStoreLocation(text string) (*hopcopyv1.Location, error) {
	location, err := ParseStoreLocation(text)
	if err == nil && isRemoteReference(location.GetUrl()) {
		return nil, fmt.Errorf("work store %q names a remote, expected a bucket URL or a directory such as ./%[1]s",
			location.GetUrl())
	}
	return location, err
}

func resolveLocation(region, url string) (*hopcopyv1.Location, error) {
	path, isDirectory := storeurl.GetDirectory(url)
	if !isDirectory || isRemoteReference(url) {
		return &hopcopyv1.Location{Region: region, Url: strings.TrimSuffix(url, "/")}, storeurl.RejectSecret(url)
	}
	resolved, err := ResolvePath(path)
	if err != nil {
		return nil, fmt.Errorf("invalid path %q: %w", path, err)
	}
	return &hopcopyv1.Location{Region: region, Url: storeurl.ReplaceDirectory(url, resolved)}, nil
}

// ResolvePath returns an absolute path without symbolic links. The last components need not exist.
func ResolvePath(path string) (string, error) {
	path, err := expandHomeDirectory(path)
	if err != nil {
		return "", err
	}
	// The path is not cleaned first, because ".." after a symbolic link refers to the parent of the link's target.
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		parent, name := filepath.Split(strings.TrimRight(path, "/"))
		resolved, err = ResolvePath(parent)
		resolved = filepath.Join(resolved, name)
		// A ".." after a missing component leads back to names that exist.
		if target, targetErr := filepath.EvalSymlinks(resolved); targetErr == nil {
			resolved = target
		}
	}
	return resolved, err
}

// expandHomeDirectory replaces a first component "~", which a shell does not expand after REGION= or --flag=.
// A path that exists as written is unchanged.
func expandHomeDirectory(path string) (string, error) {
	if _, err := os.Lstat(path); err == nil || !strings.HasPrefix(path+"/", "~/") {
		return path, nil
	}
	home, err := os.UserHomeDir()
	return home + path[1:], err
}
