//go:build !linux

package local

import "errors"

const noAccessTimeFlag = 0

func openWithoutSymlinks(string, string) (int, error) { return -1, errors.ErrUnsupported }
