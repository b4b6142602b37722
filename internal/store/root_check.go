package store

// A RootCheck restricts a directory store to roots that have a certain metadata file. Such a store never creates its
// root. It reads the file through the descriptor that the following system calls use, so no unmount can come between
// the check and an access. A bucket ignores it.
type RootCheck struct {
	// Name is the metadata file.
	Name string
	// CheckContent returns the error of each call of the store, or nil. isFound is false if the file or the root is
	// missing. The error must not match fs.ErrNotExist. CheckContent may be called concurrently.
	CheckContent func(content []byte, isFound bool) error
}
