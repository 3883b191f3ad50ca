package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
)

const partSize = 1 << 20

// cutShort leaves the desktop with a part of a video and the header of the whole, and has it evict the laptop.
// That copies the video and deletes the original, and may then hand on the rest.
func cutShort(t *testing.T, handOn func(w *town, laptop, server *node)) (w *town, laptop, desktop, server *node, video []byte) {
	w, n := newTown(t, "laptop", "desktop", "server")
	laptop, desktop, server, video = n[0], n[1], n[2], random(3*partSize)
	laptop.inOrder = true
	w.together(laptop, desktop, func() { laptop.put("original", []byte("whole")); laptop.putPart("video", video[:partSize]) })
	w.together(desktop, server, func() {})
	desktop.wantFile("video", video[:partSize])
	desktop.SetMetered(true)
	w.together(laptop, desktop, func() { laptop.put("video", video); laptop.remove("original") })
	handOn(w, laptop, server)
	w.remove(desktop, laptop)
	must.Get(0, server.Merge(desktop.Log().Since(nil)))
	desktop.SetMetered(false)
	w.run(time.Minute)
	desktop.wantFile("original", []byte("whole"))
	return w, laptop, desktop, server, video
}

func TestRecoveryTakesTheRestThatEveryMemberHasDenied(t *testing.T) {
	w, laptop, desktop, server, video := cutShort(t, func(w *town, laptop, _ *node) { w.visit(laptop) })
	w.together(desktop, server, func() { w.run(4 * lossDelay) })
	desktop.wantFile("video", video[:partSize])
	w.visit(desktop, func() { must.Get(0, desktop.recover(laptop)) })
	desktop.wantFile("video", video)
	desktop.wantNames(1)
}
