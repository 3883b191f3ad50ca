package mount_test

import "testing"

func TestExportHasADraftUnderEachLink(t *testing.T) {
	a, b := pair(t, "dd")
	old := string(noise(300_000))
	a.write("f", old)
	a.sh(`ln f link`)
	sync(a, b)
	want := a.update("f", old)
	b.Run("evict", a.Name, "--yes")
	a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
	a.Stop()
	out := &device{Node: a.Node, t: t, dir: a.world.Path("out")}
	a.Run("export", out.dir)
	out.expect("f", want)
	out.expect("link", want)
}
