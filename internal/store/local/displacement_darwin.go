package local

import "golang.org/x/sys/unix"

func renameFile(source, target confinedPath, mode renameMode) error {
	flags := [...]uint32{renameExchange: unix.RENAME_SWAP, renameExclusive: unix.RENAME_EXCL}[mode]
	return unix.RenameatxNp(source.parentFD, source.name, target.parentFD, target.name, flags)
}

func (confinedPath) excludeWriters() (release func(), hasWriter bool) { return func() {}, false }
