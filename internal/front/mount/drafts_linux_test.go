package mount_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// update has a program write "EDIT" into a file and keep it open. It returns the bytes that result.
func (d *device) update(name, old string) string {
	d.t.Helper()
	fmt.Fprint(d.start(`exec dd bs=4 seek=2 conv=notrunc of="$1"`, name).in, "EDIT")
	want := old[:8] + "EDIT" + old[12:]
	d.eventually(name, want)
	return want
}

func (d *device) awaitDrafts(n int) {
	d.t.Helper()
	d.world.Eventually("the open files have drafts", func() error {
		return errIf(len(d.drafts()) != n || len(d.allDrafts()) != n, "they have not")
	})
}

// killedWithDraft returns the bytes that d/f has in a's draft.
func killedWithDraft(t *testing.T) (a, b *device, want string) {
	a, b = pair(t, "dd")
	old := string(noise(300_000))
	a.Put("d/f", old)
	sync(a, b)
	want = a.update("d/f", old)
	a.awaitDrafts(1)
	a.kill()
	return a, b, want
}

func TestDraftIsSavedWithoutAMount(t *testing.T) {
	a, b, want := killedWithDraft(t)
	a.Up()
	a.Run("leave", "--yes")
	b.eventually("d/f", want)
}

func TestDraftOutlastsJoiningAgain(t *testing.T) {
	a, b, want := killedWithDraft(t)
	old := b.read("d/f")
	b.Run("evict", a.Name, "--yes")
	a.Join(b.Node)
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expect("d/f", old)
	b.expectFiles("d", old, want)
}

func TestDraftOutlastsANewCircle(t *testing.T) {
	a, _, want := killedWithDraft(t)
	a.Init("--new-circle")
	a.up()
	a.eventually("d/f", want)
	a.awaitDrafts(0)
}

func TestEvictionLeavesADraftOfTheLatestWrites(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "0123456789abcdef")
	sync(a, b)
	want := a.update("f", "0123456789abcdef")
	b.Run("evict", a.Name, "--yes")
	a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
	a.Stop()
	a.Join(b.Node)
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expect("f", "0123456789abcdef")
	b.expectFiles(".", "0123456789abcdef", want)
}

func TestSightingsOutlastJoiningAgain(t *testing.T) {
	a, b := pair(t)
	b.write("f", "first\n")
	sync(b, a)
	editor := a.start(`cd /; exec sh -e`)
	editor.do(fmt.Sprintf(`read -r buffer < "%s"`, a.path("f")))
	a.Stop()
	b.Run("evict", a.Name, "--yes")
	a.Join(b.Node)
	a.up()
	b.write("f", "B\n")
	a.eventually("f", "B\n")
	editor.do(fmt.Sprintf(`echo A > "%s"`, a.path("f")))
	sync(a, b)
	b.expectFiles(".", "A\n", "B\n")
}

func TestDraftThatDoesNotOpenIsKeptAndCounted(t *testing.T) {
	a, b, want := killedWithDraft(t)
	name := a.drafts()[0]
	sealed, err := os.ReadFile(name)
	must(t, err)
	must(t, os.WriteFile(name, noise(len(sealed)), 0o600))
	a.up()
	a.Await("counts the draft", func(s api.Status) bool {
		return !s.Safe && s.Unsynced == 1 && strings.Contains(fmt.Sprint(s.Problems), filepath.Base(name))
	})
	for _, command := range [][]string{{"sync"}, {"leave", "--yes"}} {
		if r := a.Try(nil, command...); r.Status == 0 {
			t.Errorf("%s gave %+v", command, r)
		}
	}
	must(t, os.WriteFile(name, sealed, 0o600))
	sync(a, b)
	b.expectFiles("d", want)
}

func TestDraftFindsItsBase(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`mkdir renamed edited walled displaced; echo f > displaced/.lockboxignore`)
	old, want := map[string]string{}, map[string]string{}
	for i, dir := range []string{"renamed", "edited", "walled", "displaced"} {
		old[dir] = string(noise(300_000 + i))
		a.write(dir+"/f", old[dir])
	}
	sync(a, b)
	for dir := range old {
		want[dir] = a.update(dir+"/f", old[dir])
	}
	a.awaitDrafts(len(old))
	b.sh(load + `load edited/f; mv renamed/f renamed/g; printf B > edited/f; rm -r walled; ln -s elsewhere walled; printf B > displaced/g; mv displaced/g displaced/f`)
	b.Run("sync", "--wait", "all")
	a.Run("history", "--purge", "--yes")
	a.kill()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expect("renamed/g", want["renamed"])
	b.expectFiles("edited", "B", want["edited"])
	if found := b.sh(`find . -path './walled (conflict*' -prune -o -type f -size 300002c -exec cat {} +`); found != want["walled"] {
		t.Errorf("B has %d bytes of the file whose directory is gone", len(found))
	}
	b.expectOutput(`cat walled\ \(conflict*/f`, old["walled"]) // The link has taken the place of a file that B never read.
	a.expectFiles("displaced", "f\n", "B", want["displaced"])
	b.expectFiles("displaced", "f\n", "B")
}

func TestClosedFileOutlivesItsDirectory(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`echo '*.img' > .lockboxignore; for d in deleted walled both; do mkdir $d; echo old > $d/f; done`)
	sync(a, b)
	writer := a.start(`exec sh -e`)
	writer.do(`exec 4>> walled/f`)
	var makers []*program
	for _, name := range []string{"deleted/a.img", "both/b.img"} {
		makers = append(makers, a.start(`exec dd bs=6 seek=1 of="$1"`, name))
		fmt.Fprint(makers[len(makers)-1].in, "secret")
		a.eventually(name, "\x00\x00\x00\x00\x00\x00secret")
	}
	b.sh(`rm -r deleted walled both; ln -s elsewhere walled; ln -s elsewhere both`)
	b.Run("sync", "--wait", "all")
	writer.do(`echo new >&4`)
	for _, p := range append(makers, writer) {
		p.finish()
	}
	sync(a, b)
	b.expect("walled/f", "old\nnew\n")
	const count = `grep -rl secret . | wc -l`
	if here, there := a.sh(count), b.sh(count); here != "2\n" || there != "0\n" {
		t.Errorf("A has %q of the ignored files, and B %q", here, there)
	}
}

func TestExportHasTheDrafts(t *testing.T) {
	a, b := pair(t, "dd")
	old := string(noise(300_000))
	a.sh(`mkdir d; echo whole > d/rewritten`)
	a.write("d/f", old)
	sync(a, b)
	want := a.update("d/f", old)
	fmt.Fprint(a.start(`exec dd bs=4 of=d/rewritten`).in, "half")
	a.eventually("d/rewritten", "half")
	b.Run("evict", a.Name, "--yes")
	a.world.Eventually("it has unmounted", func() error { return errIf(a.mounted(), "it has not") })
	a.Stop()
	out := &device{Node: a.Node, t: t, dir: a.world.Path("out")}
	a.Run("export", out.dir)
	out.expect("d/f", want)
	out.expectFiles("d", want, "whole\n", "half")
	if len(a.allDrafts()) != 2 {
		t.Errorf("the home has the drafts %q", a.allDrafts())
	}
}

func TestDraftFollowsARenameOverAnotherFile(t *testing.T) {
	a, b := pair(t, "dd")
	old := string(noise(300_000))
	a.write("draft", old)
	a.write("final", "older")
	sync(a, b)
	want := a.update("draft", old)
	a.awaitDrafts(1)
	b.sh(`mv draft final`)
	b.Run("sync", "--wait", "all", "--timeout", proctest.Patience.String())
	a.kill()
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expectFiles(".", want, "older")
	b.expect("final", want)
}
