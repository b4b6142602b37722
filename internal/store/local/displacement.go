package local

// No rename or unlink is conditional on the file that it removes. A conditional replacement or deletion therefore
// moves the file of the key to a slot in a staging directory, compares it there, and restores it if it differs.
// The slot's name lists the fingerprints of the files that may be removed from it, so the rename that displaces any
// other file also protects it from the removal of staged data. Only the process that has named a slot acts on it.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// A slot is named slotPrefix + "KEYHASH.PLACEHOLDER.COMPARED.RANDOM".
	slotPrefix = "slot-"
	// keyRecordName is the file that starts with the key of the only slot in its directory, and a NUL byte.
	keyRecordName = "key"
	// replacementName is a link to the file that a fence publishes if the slot's key is absent.
	replacementName = "replacement"
	// emptyFileName is the placeholder of all deletions in one directory.
	emptyFileName = "empty"
	// keyFileSuffix ends the name of the file that holds the key of a preserved file.
	keyFileSuffix = ".key"
)

// renameMode selects what a rename does if its target exists.
type renameMode uint8

const (
	renameReplace renameMode = iota
	renameExchange
	renameExclusive
)

// A slot is a name in a staging directory that may hold a displaced file.
type slot struct {
	confinedPath
	// key is empty if its record is lost.
	key     string
	keyHash string
	// placeholder and compared are the fingerprints of the slot's initial file and of the file that it may displace.
	placeholder, compared string
}

func formatHash(text string) string { return fmt.Sprintf("%016x", xxhash.Sum64String(text)) }

// computeFingerprint covers the mode and all fields of a version but the ctime, which a rename changes.
func (v *versionReader) computeFingerprint(status *unix.Stat_t) string {
	return formatHash(fmt.Sprint(status.Size, status.Mtim.Nano(), status.Mode, v.getStableInode("", status)))
}

func (s slot) generateName() string {
	return slotPrefix + strings.Join([]string{s.keyHash, s.placeholder, s.compared, rand.Text()}, ".")
}

// writeKeyRecord does not truncate the record, which would make ext4 flush it.
func (s slot) writeKeyRecord() error {
	fd, err := confinedPath{s.parentFD, keyRecordName}.openDescriptor(unix.O_WRONLY|unix.O_CREAT, stagingMode)
	if err != nil {
		return err
	}
	return errors.Join(writeFull(fd, append([]byte(s.key), 0), 0), unix.Close(fd))
}

// readSlot returns false if path is not named like a slot. The key record is not synced, so it is checked by its hash.
func readSlot(path confinedPath) (_ slot, isSlot bool) {
	name, isSlot := strings.CutPrefix(path.name, slotPrefix)
	fields := strings.Split(name, ".")
	if !isSlot || len(fields) != 4 {
		return slot{}, false
	}
	s := slot{confinedPath: path, keyHash: fields[0], placeholder: fields[1], compared: fields[2]}
	if fd, err := (confinedPath{path.parentFD, keyRecordName}).openDescriptor(unix.O_RDONLY, 0); err == nil {
		record := os.NewFile(uintptr(fd), keyRecordName)
		defer record.Close()
		content, _ := io.ReadAll(io.LimitReader(record, unix.PathMax))
		if key, _, _ := strings.Cut(string(content), "\x00"); formatHash(key) == s.keyHash {
			s.key = key
		}
	}
	return s, true
}

// A displacement replaces or deletes the file of key, if that still has the status compared.
type displacement struct {
	writer    *Writer
	key       string
	published confinedPath
	compared  *unix.Stat_t
}

// useSlot calls use with a new slot that is a link to placeholder or, if that is nil, to an empty file. It removes the
// file that use has displaced, or restores it if use fails.
func (d displacement) useSlot(placeholder *confinedPath, use func(slot) error) error {
	w := d.writer
	return w.useStagingDirectory(w.idleSlotDirectories, func(directory string) error {
		return w.store.usePath("use the slot of", directory+"/"+keyRecordName, func(record confinedPath) error {
			s, err := d.createSlot(record, placeholder)
			if err != nil {
				return err
			}
			if err := use(s); err != nil {
				return cmp.Or(w.store.restoreFile(s), err)
			}
			return ignoreMissing(s.removeFile())
		})
	})
}

// createSlot checks the key record after the link, because a fence removes a record that has no slot.
func (d displacement) createSlot(record confinedPath, placeholder *confinedPath) (slot, error) {
	if placeholder == nil {
		placeholder = &confinedPath{record.parentFD, emptyFileName}
		fd, err := placeholder.openDescriptor(unix.O_RDONLY|unix.O_CREAT, stagingMode)
		if err != nil {
			return slot{}, err
		}
		unix.Close(fd)
	}
	s := slot{confinedPath: record, key: d.key, keyHash: formatHash(d.key)}
	var status unix.Stat_t
	if err := cmp.Or(s.writeKeyRecord(), placeholder.readStatus(&status)); err != nil {
		return s, err
	}
	s.placeholder, s.compared = d.writer.store.computeFingerprint(&status), d.writer.store.computeFingerprint(d.compared)
	s.name = s.generateName()
	return s, cmp.Or(placeholder.linkTo(s.confinedPath), record.readStatus(&status))
}

// replaceFile links staged, which keeps its name, to the key.
// It returns store.ErrChanged if the key has another file, or none.
func (d displacement) replaceFile(staged confinedPath) error {
	return d.useSlot(&staged, func(s slot) error {
		err := d.displaceFile(s, renameExchange)
		if !isRenameModeUnsupported(err) {
			return err
		}
		if d.writer.store.DeliversOnce { // A fence cannot tell an unpublished replacement from a consumed one.
			return d.replaceInTwoSteps(s, staged)
		}
		replacement := confinedPath{s.parentFD, replacementName}
		if err := staged.linkTo(replacement); err != nil {
			return err
		}
		err = d.replaceInTwoSteps(s, staged)
		return cmp.Or(err, ignoreMissing(replacement.removeFile()))
	})
}

// replaceInTwoSteps leaves the key absent between its steps, and replaces nothing that appears there.
func (d displacement) replaceInTwoSteps(s slot, staged confinedPath) error {
	err := d.displaceFile(s, renameReplace)
	if err == nil {
		err = staged.linkTo(d.published)
	}
	if hasErrno(err, unix.EEXIST) {
		return cmp.Or(s.removeFile(), store.ErrChanged)
	}
	return err
}

// deleteFile returns store.ErrChanged if the key has another file, or none.
func (d displacement) deleteFile() error {
	return d.useSlot(nil, func(s slot) error { return d.displaceFile(s, renameReplace) })
}

// displaceFile returns store.ErrChanged unless it has moved the compared file to the slot.
func (d displacement) displaceFile(s slot, mode renameMode) error {
	// Only an exchange moves a directory onto a file.
	if err := d.writer.store.renameFile(d.published, s.confinedPath, mode); hasErrno(err, unix.ENOENT, unix.ENOTDIR) {
		return cmp.Or(s.readStatus(&unix.Stat_t{}), store.ErrChanged)
	} else if err != nil {
		return markDeniedRemoval(err) // The creation of the slot has shown that the store is writable.
	}
	if isCompared, err := d.writer.store.hasComparedFile(s); !isCompared {
		return cmp.Or(err, store.ErrChanged)
	}
	return nil
}

// hasComparedFile reports whether the slot holds the compared file, and no process can still edit that through a
// descriptor. The status is read last, so it shows the edit of a process that has just closed the file.
func (s *Store) hasComparedFile(slot slot) (bool, error) {
	release, hasWriter := slot.excludeWriters()
	defer release()
	fingerprint, err := s.readFingerprint(slot.confinedPath)
	return err == nil && !hasWriter && fingerprint == slot.compared, err
}

func (s *Store) readFingerprint(path confinedPath) (string, error) {
	_, _, _ = path.refreshStatus() // readStatus reports any error.
	var status unix.Stat_t
	if err := path.readStatus(&status); err != nil {
		return "", err
	}
	return s.computeFingerprint(&status), nil
}

func isRenameModeUnsupported(err error) bool {
	return hasErrno(err, unix.EINVAL, unix.ENOSYS, unix.ENOTSUP, unix.EOPNOTSUPP)
}

// restoreFile empties the slot. It removes the placeholder, and moves any other file back to its key, or else below
// displacedPrefix.
func (s *Store) restoreFile(slot slot) error {
	fingerprint, err := s.readFingerprint(slot.confinedPath)
	if err == nil && fingerprint != slot.placeholder {
		if err = s.moveToKey(slot); err == nil {
			fingerprint, err = s.readFingerprint(slot.confinedPath)
		}
	}
	switch {
	case err != nil:
		return ignoreMissing(err)
	case fingerprint == slot.placeholder:
		return ignoreMissing(slot.removeFile())
	}
	return s.preserveFile(slot)
}

// moveToKey durably moves the slot's file to its key, if that is absent or has the placeholder. Otherwise, or if the
// file system refuses, it changes nothing.
func (s *Store) moveToKey(slot slot) error {
	parents := parentCache{store: s}
	defer parents.close()
	parentFD, name, err := parents.openParent(slot.key)
	if err != nil || s.validateKey(slot.key) != nil {
		return nil //nolint:nilerr // The caller preserves the file.
	}
	published := confinedPath{parentFD, name}
	mode := renameExclusive
	if fingerprint, _ := s.readFingerprint(published); fingerprint == slot.placeholder {
		mode = renameExchange
	}
	err = s.renameFile(slot.confinedPath, published, mode)
	needsLink := isRenameModeUnsupported(err)
	if needsLink {
		err = slot.linkTo(published)
	}
	if err != nil {
		return nil //nolint:nilerr // The caller preserves the file.
	}
	if err := s.syncPath(s.resolvePath(parents.prefix)); err != nil || !needsLink {
		return err
	}
	return slot.removeFile()
}

// preserveFile durably moves the slot's file below displacedPrefix, where no job removes it.
func (s *Store) preserveFile(slot slot) error {
	fd, err := s.openDirectory(displacedPrefix, true)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	// The file is not below the directories that restrict access to it.
	if err := setDirectoryMode(fd, 0); err != nil {
		return err
	}
	name := rand.Text()
	if err := slot.renameTo(confinedPath{fd, name}); err != nil {
		return ignoreMissing(err)
	}
	s.Warn(fmt.Sprintf("another program changed the key %q while it was being replaced or deleted, and its file "+
		"could not be restored: it is now %q", slot.key, s.resolvePath(displacedPrefix+name)))
	recordErr := confinedPath{fd, name + keyFileSuffix}.writeFile([]byte(slot.key), stagingMode)
	return errors.Join(recordErr, s.ancestorSyncer.syncAncestors(displacedPrefix+name))
}

// removeStaged removes a writer's file or directory, after it has settled the batches and slots in it.
func (s *Store) removeStaged(path confinedPath) error {
	if path.name == keyRecordName || path.name == replacementName {
		return removeUnusedSlotFiles(path.parentFD)
	}
	slot, isSlot := readSlot(path)
	if !isSlot {
		if err := s.settleDirectory(path); err != nil {
			return err
		}
		return path.removeTreeWith(s.removeStaged)
	}
	// The new name defeats each later system call of the writer, and of a concurrent fence.
	slot.name = slot.generateName()
	if err := path.renameTo(slot.confinedPath); err != nil {
		return ignoreMissing(err)
	}
	isCompared, err := s.hasComparedFile(slot)
	if isCompared {
		if err = s.completeReplacement(slot); err == nil {
			err = slot.removeFile()
		}
	} else if err == nil {
		err = s.restoreFile(slot)
	}
	if err == nil {
		err = removeUnusedSlotFiles(slot.parentFD)
	}
	return ignoreMissing(err)
}

// completeReplacement publishes the replacement of the slot's file, if there is one and the key is absent.
func (s *Store) completeReplacement(slot slot) error {
	slot.name = replacementName
	if fingerprint, err := s.readFingerprint(slot.confinedPath); fingerprint != slot.placeholder {
		return ignoreMissing(err)
	}
	return ignoreMissing(s.moveToKey(slot))
}

// removeUnusedSlotFiles removes the key record and the replacement from a directory that has no slot.
func removeUnusedSlotFiles(directoryFD int) error {
	isUsed := false
	err := scanDirectory(directoryFD, func(name string) { isUsed = isUsed || strings.HasPrefix(name, slotPrefix) })
	if err != nil || isUsed {
		return ignoreMissing(err)
	}
	return cmp.Or(ignoreMissing(confinedPath{directoryFD, replacementName}.removeFile()),
		ignoreMissing(confinedPath{directoryFD, keyRecordName}.removeFile()))
}
