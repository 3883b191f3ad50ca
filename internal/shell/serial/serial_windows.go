package serial

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

func fromFirmware() string {
	const rawSMBIOS, header = 'R'<<24 | 'S'<<16 | 'M'<<8 | 'B', 8
	buf := make([]byte, 1<<20)
	n, _, _ := windows.NewLazySystemDLL("kernel32.dll").NewProc("GetSystemFirmwareTable").
		Call(rawSMBIOS, 0, uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
	if n < header || n > uintptr(len(buf)) {
		return ""
	}
	return InSMBIOS(buf[header:n])
}
