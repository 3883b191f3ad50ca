package player

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages has the heap's first bytes lie in huge pages. Go asks for none, but the advice
// outlasts the slice. A thousand devices take turns in no order, so small pages miss the TLB at every turn.
func useHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // Small ones work too.
	debug.FreeOSMemory()
}
