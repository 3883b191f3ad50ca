package metered

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"

	"lockbox/internal/base/pace"
)

const (
	// From nldef.h.
	costFixed, costVariable = 2, 3

	pollGap = 2 * time.Second
)

// Follow polls the connectivity hint, which Windows has had since version 2004.
func Follow(ctx context.Context, tell func(metered bool)) {
	get := windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetNetworkConnectivityHint")
	if get.Find() != nil {
		tell(false)
		return
	}
	for metered, again := false, true; again; again = pace.Sleep(ctx, pollGap) {
		var hint struct { // NL_NETWORK_CONNECTIVITY_HINT
			_, cost int32
			_       [4]byte
		}
		if failure, _, _ := get.Call(uintptr(unsafe.Pointer(&hint))); uint32(failure) == 0 {
			metered = hint.cost == costFixed || hint.cost == costVariable
		}
		tell(metered)
	}
}
