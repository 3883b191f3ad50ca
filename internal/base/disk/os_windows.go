package disk

import "golang.org/x/sys/windows"

// noRoom has the errors that mean a full disk. Windows never returns ENOSPC.
var noRoom = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}

// Windows cannot sync a directory. NTFS logs changes to names in order.
func syncDir(string) error { return nil }

// Space implements FS.
func (d Dir) Space() (free, total int64, err error) {
	var available, size uint64
	path, err := windows.UTF16PtrFromString(string(d))
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(path, &available, &size, nil)
	}
	return int64(available), int64(size), err
}
