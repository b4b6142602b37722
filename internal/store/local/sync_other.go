//go:build !linux

package local

import "errors"

func syncFileSystem(int) error { return errors.ErrUnsupported }
