package disk

import "golang.org/x/sys/windows"

func (f osFile) made() int64 {
	var info windows.ByHandleFileInformation
	if windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &info) != nil {
		return 0
	}
	return info.CreationTime.Nanoseconds()
}

// birth is the file's id, which NTFS does not use twice. The time of creation would not do: backup
// programs restore it, and a file that is renamed over another is given that one's.
func (f osFile) birth() int64 {
	var info windows.ByHandleFileInformation
	var features uint32
	handle := windows.Handle(f.Fd())
	if windows.GetFileInformationByHandle(handle, &info) != nil ||
		windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, &features, nil, 0) != nil ||
		features&windows.FILE_PERSISTENT_ACLS == 0 { // It is FAT, where a rename changes the id.
		return 0
	}
	return int64(info.FileIndexHigh)<<32 | int64(info.FileIndexLow)
}
