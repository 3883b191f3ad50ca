package proc

import (
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Describe returns zero for a process that has gone, or that this user may not ask about.
// A name is in lower case and has no ".exe", so that a program has the same one everywhere.
func Describe(id uint32) Info {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, id)
	if err != nil {
		return Info{}
	}
	defer windows.Close(process)
	var basic windows.PROCESS_BASIC_INFORMATION
	err = windows.NtQueryInformationProcess(process, windows.ProcessBasicInformation, unsafe.Pointer(&basic), uint32(unsafe.Sizeof(basic)), nil)
	if err != nil || basic.ExitStatus != windows.STATUS_PENDING {
		return Info{}
	}
	var path [1024]uint16
	_ = windows.QueryFullProcessImageName(process, 0, &path[0], new(uint32(len(path)))) // It then has no name.
	_, name := filepath.Split(strings.ToLower(windows.UTF16ToString(path[:])))
	return Info{ID: id, Parent: uint32(basic.InheritedFromUniqueProcessId), Name: strings.TrimSuffix(name, ".exe")}
}

// BindChildren has every process that this one starts from now on end with it, however it ends.
func BindChildren() error {
	job, err := windows.CreateJobObject(nil, nil) // The end of the process closes it.
	if err != nil {
		return err
	}
	// The call takes its address as a number, so it must not be on a stack, which may move.
	if _, err = windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&killOnClose)), uint32(unsafe.Sizeof(killOnClose))); err != nil {
		return err
	}
	return windows.AssignProcessToJobObject(job, windows.CurrentProcess())
}

var killOnClose = windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION{
	BasicLimitInformation: windows.JOBOBJECT_BASIC_LIMIT_INFORMATION{LimitFlags: windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE},
}
