//go:build linux

package migration

import (
	"os"
	"testing"

	"lockbox/test/proctest"
)

func TestOldHardLinksBecomeSeparateFiles(t *testing.T) {
	for flag, release := range map[string]string{"format2": *format2, "format3": *format3} {
		t.Run(flag, func(t *testing.T) {
			if release == "" {
				t.Skip("only with -" + flag)
			}
			t.Parallel()
			w := proctest.New(t)
			program := w.Binary
			w.Binary = release
			all := w.Circle("early", "late")
			early, late := all[0], all[1]
			stop(all...)
			mount := func(n *node) { n.Up("--mount", w.Path(n.Name+"-mount")) }
			on := func(n *node, script string) {
				shell(t, "bash", "-ec", `cd "$0"; `+script+"; sync .", w.Path(n.Name+"-mount"))
			}
			mount(early)
			on(early, `for f in kept edited both dropped gone; do printf 0 > $f; ln $f $f.2; printf $f > $f; done`)
			late.Up()
			w.Settle(all...)
			on(early, `rm dropped.2 gone gone.2; printf later > dropped`)
			w.Settle(all...)
			late.Stop()
			on(early, `printf early > both`)
			early.Stop()

			early.Program = program
			early.Run("export", w.Path("exported"))
			if got, err := os.ReadFile(w.Path("exported/kept.2")); string(got) != "kept" {
				t.Errorf("an export before the upgrade has %q, %v", got, err)
			}
			early.Up()
			early.Kill()
			early.Up()
			early.Save("kept.2", "parted")
			mount(late)
			on(late, `printf late | tee both > edited; ln edited edited.3`)
			late.Stop()
			late.Program = program
			late.Up()
			w.Settle(all...)
			for _, name := range []string{"dropped.2", "gone", "gone.2"} {
				late.Run("restore", name)
			}
			w.Settle(all...)

			want := map[string]string{
				"kept": "kept", "kept.2": "parted", "edited": "late", "edited.2": "late", "edited.3": "late",
				"dropped": "later", "dropped.2": "dropped", "gone": "gone", "gone.2": "gone",
				"both": "late", "both.2": "late", "copy of both": "early", "copy of both.2": "early",
			}
			for _, n := range all {
				got := map[string]string{}
				for _, e := range list(n) {
					name := e.Path
					if e.ConflictOf != "" {
						name = "copy of " + e.ConflictOf
					}
					got[name] += n.Cat(e.Path)
				}
				wantSame(t, n.Name, got, want)
			}
		})
	}
}

func TestOldLocalCloneKeepsItsObjects(t *testing.T) {
	if *format3 == "" {
		t.Skip("only with -format3")
	}
	t.Parallel()
	w := proctest.New(t)
	program := w.Binary
	w.Binary = *format3
	all := w.Circle("one", "two")
	on := func(n *node, script string) {
		const git = `git() { command git -c user.name=u -c user.email=u@example.com "$@"; }; `
		shell(t, "bash", "-ec", git+`cd "$0"; `+script, w.Path(n.Name+"-mount"))
	}
	all[0].Stop()
	all[0].Up("--mount", w.Path("one-mount"))
	on(all[0], `git init -q r; cd r; seq 9 > f; git add f; git commit -qm 1; cd ..; git clone -q r clone`)
	w.Settle(all...)
	stop(all...)
	for _, n := range all {
		n.Program = program
		n.Up("--mount", w.Path(n.Name+"-mount"))
	}
	w.Settle(all...)
	on(all[1], `git -C r fsck; rm -rf r; cd clone; echo 10 >> f; git commit -qam 2`)
	all[1].Run("sync")
	w.Settle(all...)
	for _, n := range all {
		on(n, `test "$(ls)" = clone; test -z "$(find . -name '*conflict*')"; git -C clone fsck; git -C clone diff --quiet HEAD`)
	}
}
