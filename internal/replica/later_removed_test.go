package replica

import (
	"errors"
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
	desktop.wantNotHere("video")
	return w, laptop, desktop, server, video
}

func TestPartIsNotGivenWhileAMemberMayHaveARemovedDevicesRest(t *testing.T) {
	w, _, desktop, server, video := cutShort(t, func(w *town, laptop, server *node) { w.together(laptop, server, func() {}) })
	desktop.wantSync(nil)
	if err := desktop.Stale("video"); !errors.Is(err, ErrStale) {
		t.Errorf("an export says %v", err)
	}
	for _, meddle := range []func(){func() {}, desktop.dropIndex} {
		desktop.reboot(meddle)
		w.run(time.Minute)
		desktop.wantNotHere("video")
	}
	w.meet(desktop, server)
	desktop.wantFile("video", video)
}

func TestPartIsGivenOnceEveryMemberHasDeniedTheRest(t *testing.T) {
	for name, ask := range map[string]func(w *town, desktop, server *node){
		"face to face": func(w *town, desktop, server *node) {
			w.together(desktop, server, func() { desktop.wantSync(nil); w.run(4 * lossDelay) })
		},
		"by notes": func(w *town, desktop, server *node) { w.shift(desktop, server, desktop) },
	} {
		t.Run(name, func(t *testing.T) {
			w, _, desktop, server, video := cutShort(t, func(*town, *node, *node) {})
			ask(w, desktop, server)
			desktop.wantFile("video", video[:partSize])
			desktop.reboot()
			w.run(time.Minute)
			desktop.wantFile("video", video[:partSize])
			desktop.wantFile("original", []byte("whole"))
			desktop.wantSync(nil)
		})
	}
}

func TestRecoveryTakesTheRestThatEveryMemberHasDenied(t *testing.T) {
	w, laptop, desktop, server, video := cutShort(t, func(w *town, laptop, _ *node) { w.visit(laptop) })
	w.together(desktop, server, func() { w.run(4 * lossDelay) })
	desktop.wantFile("video", video[:partSize])
	w.visit(desktop, func() { must.Get(0, desktop.recover(laptop)) })
	desktop.wantFile("video", video)
	desktop.wantNames(1)
}
