package disk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/windows"
)

var (
	// noRoom has the errors that mean a full disk. Windows never returns ENOSPC.
	noRoom = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}
	// badBlock has those that mean a block which cannot be read. Nor does it return EIO.
	badBlock = []error{
		windows.ERROR_CRC, windows.ERROR_SECTOR_NOT_FOUND, windows.ERROR_READ_FAULT, windows.ERROR_IO_DEVICE,
		windows.ERROR_DEVICE_HARDWARE_ERROR, windows.ERROR_DISK_OPERATION_FAILED, windows.ERROR_FILE_CORRUPT, windows.ERROR_DATA_CHECKSUM_ERROR,
	}
)

func syncDir(path string) error {
	f, err := openFile(path, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS)
	if err != nil {
		return err
	}
	defer f.Close()
	if err = f.Sync(); errors.Is(err, windows.ERROR_INVALID_FUNCTION) { // A file server has no such call.
		return nil
	}
	return err
}

// Space implements FS.
func (d Dir) Space() (free, total int64, err error) {
	var available, size uint64
	path, err := windows.UTF16PtrFromString(string(d))
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(path, &available, &size, nil)
	}
	return int64(available), int64(size), err
}

// MakePrivate makes a directory, unless it is there, and closes it and all in it to
// everyone but this user and the system. It inherits nothing from its parent.
func MakePrivate(dir string) error {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	security, err := windows.SecurityDescriptorFromString(fmt.Sprintf("D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;%s)", user.User.Sid))
	if err != nil {
		return err
	}
	list, _, err := security.DACL()
	if err == nil {
		err = windows.SetNamedSecurityInfo(dir, windows.SE_FILE_OBJECT,
			windows.DACL_SECURITY_INFORMATION|windows.PROTECTED_DACL_SECURITY_INFORMATION, nil, nil, list, nil)
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) { // FAT has no lists.
		return &os.PathError{Op: "set the access list of", Path: dir, Err: err}
	}
	return nil
}
