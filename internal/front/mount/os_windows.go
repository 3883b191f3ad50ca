package mount

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/windows"
)

// askProcess calls ask, unless the process has gone or this user may not ask about it.
func askProcess(id uint32, ask func(windows.Handle)) error {
	process, err := windows.OpenProcess(windows.PROCESS_QUERY_LIMITED_INFORMATION, false, id)
	if err == nil {
		defer windows.Close(process)
		ask(process)
	}
	return err
}

func argumentsOf(id uint32) (words []string) {
	_ = askProcess(id, func(process windows.Handle) { // One that has gone has none.
		line := new(struct {
			windows.NTUnicodeString
			_ [1 << 15]uint16
		})
		if windows.NtQueryInformationProcess(process, windows.ProcessCommandLineInformation, unsafe.Pointer(line), uint32(unsafe.Sizeof(*line)), nil) == nil {
			words, _ = windows.DecomposeCommandLine(line.String())
		}
	})
	return words
}

func findLife(id uint32) life {
	found := life(id)
	_ = askProcess(id, func(process windows.Handle) { // Its start is then not known.
		var started, other windows.Filetime
		if windows.GetProcessTimes(process, &started, &other, &other, &other) == nil {
			found = lifeOf(id, uint64(started.Nanoseconds()/1e6))
		}
	})
	return found
}

func hasExited(id uint32) (exited bool) {
	err := askProcess(id, func(process windows.Handle) {
		var code uint32
		exited = windows.GetExitCodeProcess(process, &code) == nil && code != uint32(windows.STATUS_PENDING)
	})
	return exited || errors.Is(err, windows.ERROR_INVALID_PARAMETER)
}
