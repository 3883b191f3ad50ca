package wipe

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/windows"
)

const memPrivate = 0x20000 // MEM_PRIVATE

var suspendProcess = windows.NewLazySystemDLL("ntdll.dll").NewProc("NtSuspendProcess")

// Zero freezes a child, and overwrites its private, writable memory. The caller then ends it.
func Zero(pid int) error {
	process, err := windows.OpenProcess(
		windows.PROCESS_SUSPEND_RESUME|windows.PROCESS_QUERY_INFORMATION|windows.PROCESS_VM_OPERATION|windows.PROCESS_VM_WRITE, false, uint32(pid))
	if err != nil {
		return err
	}
	defer windows.Close(process)
	if status, _, _ := suspendProcess.Call(uintptr(process)); uint32(status) != 0 {
		return windows.NTStatus(status)
	}
	regions, err := writable(process)
	zeros := make([]byte, 1<<20)
	for _, r := range regions {
		for done := uintptr(0); done < r.RegionSize; done += uintptr(len(zeros)) {
			err = errors.Join(err, windows.WriteProcessMemory(process, r.BaseAddress+done, &zeros[0], min(r.RegionSize-done, uintptr(len(zeros))), nil))
		}
	}
	return err
}

func writable(process windows.Handle) (regions []windows.MemoryBasicInformation, _ error) {
	for r := (windows.MemoryBasicInformation{}); ; {
		err := windows.VirtualQueryEx(process, r.BaseAddress+r.RegionSize, &r, unsafe.Sizeof(r))
		if errors.Is(err, windows.ERROR_INVALID_PARAMETER) { // It is past the last address.
			return regions, nil
		} else if err != nil {
			return regions, err
		}
		if r.State == windows.MEM_COMMIT && r.Type == memPrivate && r.Protect == windows.PAGE_READWRITE {
			regions = append(regions, r)
		}
	}
}
