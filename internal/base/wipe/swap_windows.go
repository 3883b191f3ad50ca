package wipe

import (
	"fmt"

	"golang.org/x/sys/windows"
)

// resident is how much of the process Windows is told never to page out.
const resident = 512 << 20

// KeepOutOfSwap holds for a process that stays within resident. Windows has no call that
// locks memory as it grows, and the runtime does not say where it grows.
func KeepOutOfSwap() error {
	err := windows.SetProcessWorkingSetSizeEx(windows.CurrentProcess(), resident, 2*resident,
		windows.QUOTA_LIMITS_HARDWS_MIN_ENABLE|windows.QUOTA_LIMITS_HARDWS_MAX_DISABLE)
	if err != nil {
		return fmt.Errorf("set the working set: %w", err)
	}
	return nil
}
