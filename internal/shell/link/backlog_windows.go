package link

import (
	"unsafe"

	"golang.org/x/sys/windows"
)

var wsaPoll = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

// readable reports whether a read of the socket would return at once.
func readable(fd uintptr) bool {
	const pollRdNorm = 0x100
	socket := struct {
		fd              uintptr
		events, revents int16
	}{fd: fd, events: pollRdNorm}
	n, _, _ := wsaPoll.Call(uintptr(unsafe.Pointer(&socket)), 1, 0) // The read reports a failure.
	return int32(n) != 0
}
