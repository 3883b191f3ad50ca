package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// orphaned has the laptop sync a video with the server, or lose it. The desktop has only its header, and evicts the laptop.
func orphaned(t *testing.T, synced bool) (w *town, desktop, server *node, video []byte) {
	w, n := newTown(t, "laptop", "desktop", "server")
	laptop, desktop, server, video := n[0], n[1], n[2], random(3<<20)
	desktop.SetMetered(true)
	w.together(laptop, desktop, func() { laptop.put("video", video) })
	if synced {
		w.together(laptop, server, func() {})
		server.wantFile("video", video)
	}
	w.remove(desktop, laptop)
	desktop.SetMetered(false)
	w.run(time.Minute)
	desktop.wantNames(1)
	return w, desktop, server, video
}

func TestARemovedDevicesFileStaysListedWhileAMemberMayHaveIt(t *testing.T) {
	w, desktop, server, video := orphaned(t, true)
	desktop.wantSync(nil)
	for _, meddle := range []func(){func() {}, desktop.dropIndex} {
		desktop.reboot(meddle)
		w.run(time.Minute)
		desktop.wantNames(1)
	}
	w.meet(desktop, server)
	desktop.wantFile("video", video)
}

func TestARemovedDevicesLostFileGoesOnceEveryMemberHasDeniedIt(t *testing.T) {
	for name, ask := range map[string]func(w *town, desktop, server *node){
		"face to face": func(w *town, desktop, server *node) { w.together(desktop, server, func() {}) },
		"by notes": func(w *town, desktop, server *node) {
			must.Get(0, server.Merge(desktop.Log().Since(nil)))
			w.shift(desktop, server, desktop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, desktop, server, _ := orphaned(t, false)
			ask(w, desktop, server)
			desktop.wantNames(0)
			desktop.reboot()
			desktop.wantNames(0)
		})
	}
}
