package sidecar

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/store"
)

// LogName is where a home has its membership log.
const LogName = "identity/log"

// The store has a copy of the log. Otherwise an old identity/ beside a newer
// store would have it rewrapped for a device evicted since.
func logCopyName(tenure [8]byte) string { return path.Join(store.IndexDir(tenure), "log") }

// WriteLog durably replaces the log of a home that is not running.
func WriteLog(fsys disk.FS, log *circle.Log) error {
	if err := fsys.Mkdir(path.Dir(LogName)); err != nil {
		return err
	}
	if err := disk.WriteFile(fsys, LogName, log.Marshal()); err != nil {
		return fmt.Errorf("write the membership log: %w", err)
	}
	return fsys.SyncDir(".")
}

// ReadLog reads a home's log. It is empty if the home has none for the circle.
func ReadLog(fsys disk.FS, id circle.ID) (*circle.Log, error) {
	return readLog(fsys, LogName, id, nil)
}

// ReadLogCopy is ReadLog for the copy in an index directory.
func ReadLogCopy(fsys disk.FS, dir string, id circle.ID) (*circle.Log, error) {
	return readLog(fsys, path.Join(dir, "log"), id, nil)
}

// readLog checks every signature that is not in verified: whoever can write to the disk
// must not be able to add a recipient.
func readLog(fsys disk.FS, name string, id circle.ID, verified *circle.Log) (*circle.Log, error) {
	data, err := disk.ReadFile(fsys, name)
	if errors.Is(err, fs.ErrNotExist) {
		return circle.Empty(id), nil
	}
	var log *circle.Log
	if err == nil {
		log, err = circle.ParseBeside(data, verified)
	}
	if err != nil {
		return nil, fmt.Errorf("read the membership log (if it is damaged, remove %s and it is fetched again): %w", name, err)
	}
	if log.ID() != id {
		return circle.Empty(id), nil
	}
	return log, nil
}

// RecoverLog returns the union of the copies. One that is damaged is made
// good from the other, which is as new but for a crash between their writes. Records that
// are in verified, which may be nil, are not checked again.
func RecoverLog(fsys disk.FS, tenure [8]byte, id circle.ID, reserve *store.Reserve, verified *circle.Log) (*circle.Log, error) {
	if err := fsys.Mkdir(path.Dir(LogName)); err != nil {
		return nil, err
	}
	// A killed run may have renamed a log into place and no more.
	if err := fsys.SyncDir(path.Dir(LogName), "."); err != nil {
		return nil, err
	}
	union, apart, err := readLogs(fsys, tenure, id, verified)
	// What this run acts on must survive the loss of either copy.
	if err == nil && union.Len() > 0 && apart {
		err = writeCopies(fsys, reserve, union, LogName, logCopyName(tenure))
	}
	return union, err
}

// ReadLogs is RecoverLog that writes nothing.
func ReadLogs(fsys disk.FS, tenure [8]byte, id circle.ID) (*circle.Log, error) {
	union, _, err := readLogs(fsys, tenure, id, nil)
	return union, err
}

// readLogs also reports whether either copy needs to be written.
func readLogs(fsys disk.FS, tenure [8]byte, id circle.ID, verified *circle.Log) (_ *circle.Log, apart bool, _ error) {
	log, err := readLog(fsys, LogName, id, verified)
	copied, copyErr := readLog(fsys, logCopyName(tenure), id, log)
	uncopied := copyErr == nil && copied.Len() == 0
	if uncopied { // Format 1 kept it in its own index.
		copied, copyErr = readLog(fsys, path.Join(store.OldIndexDir(tenure), "log"), id, log)
	}
	union := log
	switch {
	case copyErr != nil || copied.Len() == 0:
	case err != nil && !errors.Is(err, org.ErrNewer):
		union, err = copied, nil
	case err == nil:
		union, err = log.Merge(copied.Since(log.Heads()))
	}
	if errors.Is(copyErr, org.ErrNewer) {
		err = copyErr
	}
	if err == nil {
		union, err = withRemovals(fsys, tenure, union)
	}
	if err != nil {
		return nil, false, err
	}
	return union, uncopied || log == nil || copied == nil || log.Epoch() != union.Epoch() || copied.Epoch() != union.Epoch(), nil
}

// WriteLogs replaces the copies of a running device's log. On a full disk it uses the reserve.
func WriteLogs(fsys disk.FS, tenure [8]byte, reserve *store.Reserve, log *circle.Log) error {
	return keepRemovals(fsys, tenure, log, func(third ...string) error {
		return writeCopies(fsys, reserve, log, append(third, LogName, logCopyName(tenure))...)
	})
}

// writeCopies writes all at once, since an eviction waits for it and the disk may be busy. A full one takes them in turn.
func writeCopies(fsys disk.FS, reserve *store.Reserve, log *circle.Log, names ...string) error {
	data := log.Marshal()
	err := disk.WriteCopies(fsys, names, data)
	if store.IsFull(err) {
		for _, name := range names {
			if err = reserve.WriteForEviction(name, data); err != nil {
				break
			}
		}
	}
	if err != nil {
		return fmt.Errorf("write the membership log: %w", err)
	}
	return nil
}
