package mount_test

import (
	"fmt"
	"strings"
	"testing"
)

// GIO saves so: it renames the file after its fsync, and before its close.
func TestTemporaryFileOfAnIgnoredOneIsNotSent(t *testing.T) {
	t.Parallel()
	for _, target := range []string{".env", "new.key", "sub/.env"} {
		t.Run(target, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`printf '.env\n*.key\n' > .lockboxignore; mkdir sub; echo old | tee .env sub/.env > synced`)
			sync(a, b)
			const save = `exec python3 -uc '
import os, sys
f = os.open("temporary", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
os.write(f, sys.argv[2].encode()); os.fsync(f)
print("written"); input()
os.rename("temporary", sys.argv[1])' "$@"`
			for _, c := range [][2]string{{"synced", "new"}, {target, "secret"}} {
				name, text := c[0], c[1]
				p := a.start(save, name, text)
				p.await("written")
				a.Run("sync", "--wait", "saved")
				fmt.Fprintln(p.in)
				p.finish()
				sync(a, b)
				a.expect(name, text)
			}
			b.expect("synced", "new")
			b.Try(nil, "restore", "/", "--wait", "saved")
			b.expectOutput(`grep -rl secret . || true`, "")
		})
	}
}

// Beside a running tar, a temporary file's version waits long after its rename.
func TestTemporaryFileIsNotSentThoughItWaitsOn(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"restart":         `echo secret > t; mv t .env`,
		"name used again": `echo secret > t; mv t .env; echo new > t; mv t synced`,
		"over a new one":  `echo secret > t1; mv t1 new.key; echo secret 2 > t2; mv t2 new.key; echo secret 3 > t3; mv t3 new.key`,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.write(".lockboxignore", ".env\n*.key\n")
			sync(a, b)
			a.unpacking("p/a", "p/b")
			a.sh(`cd p; echo old > .env; ` + script)
			if a.Run("sync", "--wait", "saved"); name == "restart" {
				a.Stop()
				a.up()
				a.world.Settle(a.Node, b.Node)
			}
			sync(a, b)
			a.expectOutput(`grep -rl secret . | wc -l`, "1\n")
			b.Try(nil, "restore", "/", "--wait", "saved")
			b.expectOutput(`grep -rl secret . || true`, "")
		})
	}
}

func TestSyncSendsANewFileThatGoesOnGrowing(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo .env > .lockboxignore; echo old > notes`)
	sync(a, b)
	a.start(`exec python3 -uc '
import time
video = open("video", "xb", 0)
video.write(b"start")
print("begun")
while True:
    video.write(b"x" * 70000); time.sleep(0.5)'`).await("begun")
	a.Run("sync", "--timeout", "1m")
	b.expectOutput(`head -c5 video\ \(unfinished*`, "start")
}

func TestSyncSendsNothingOfAnUnfinishedUnpacking(t *testing.T) {
	a, b := pair(t, "tar")
	p, add := a.unpacking("p/.env", "p/a.c")
	if a.Try(nil, "sync", "--timeout", "1s").Status == 0 {
		t.Error("sync has passed")
	}
	add("p/.lockboxignore", ".env")
	p.finish()
	sync(a, b)
	b.expect("p/a.c", "p/a.c")
	b.expectNoTrace("p/.env")
}

func TestTemporaryFileOfASyncedOneIsSentThoughARuleMatches(t *testing.T) {
	a, b := pair(t, "git")
	a.sh(`git config -f a.conf a.b 0`)
	sync(a, b)
	a.sh(`echo '*.conf' > .lockboxignore; echo secret > b.conf`)
	for _, save := range []string{
		`git config -f a.conf a.b 1`, `sed -i s/1/2/ a.conf`, `echo 3 > new; mv new a.conf`, `echo 4 > new; mv a.conf a.conf~; mv new a.conf`,
	} {
		a.sh(save)
		sync(a, b)
		b.expect("a.conf", a.read("a.conf"))
	}
}

func TestTemporaryFileIsNotSentAfterAKillAtItsRename(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo .env > .lockboxignore; echo old > .env`)
	sync(a, b)
	b.Stop() // A temporary file that is slow to be renamed would be sent.
	a.killAfter(`
f = os.open("t", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
os.write(f, b"secret")
os.fsync(f)
os.rename("t", ".env")`)
	b.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	a.expect(".env", "secret")
	b.Try(nil, "restore", "/", "--wait", "saved")
	b.expectOutput(`grep -rl secret . || true`, "")
}

func TestTemporaryFileIsNotSentAfterAKillWhereverItWas(t *testing.T) {
	for name, c := range map[string]struct{ first, temporary, target string }{
		"another directory": {``, "tmp/t", "old.env"},
		"a new target":      {`os.mkdir("d"); open("d/key", "w").close(); open("d/.lockboxignore", "w").write("key")`, "d/t", "d/key"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo '*.env' > .lockboxignore; echo old > old.env; mkdir tmp; echo 1 > tmp/other`)
			sync(a, b)
			b.Stop()
			a.killAfter(fmt.Sprintf(`%s
f = os.open(%[2]q, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
os.write(f, b"secret")
os.fsync(f)
os.rename(%[2]q, %[3]q)`, c.first, c.temporary, c.target))
			b.up()
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			if a.sh(`cat `+c.target+` || true`) != "secret" {
				t.Skip("the kill has undone the rename, and so left an ordinary file")
			}
			b.Try(nil, "restore", "/", "--wait", "saved")
			b.expectOutput(`grep -rl secret . || true`, "")
		})
	}
}

// Both editors save as vim does. One's file has got a synced namesake, and the other's has been sent by its user.
func TestAnEditorThatMovesANamesakeAsideSendsNothing(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`mkdir kept sent; echo .env | tee kept/.lockboxignore > sent/.lockboxignore; echo B > kept/example; echo secret > kept/.env; echo plain > sent/.env`)
	sync(a, b)
	editor := a.start(`exec python3 -uc '
import os
texts = {f: open(f).read() for f in ("kept/.env", "sent/.env")}
input("read\n")
for f, text in texts.items():
    os.rename(f, f + "~")
    with open(f, "w") as new: new.write(text + "A\n")
    os.unlink(f + "~")'`)
	editor.await("read")
	a.sh(`rm sent/.lockboxignore`)
	a.Run("unignore", "sent/.env")
	sync(a, b)
	b.sh(`mv kept/example kept/.env; echo B >> sent/.env`)
	sync(b, a)
	fmt.Fprintln(editor.in)
	editor.finish()
	sync(a, b)
	b.expectOutput(`grep -rl secret . || true`, "")
	b.expectKept("kept", "B")
	a.expectKept("kept", "A")
	b.expectFiles("sent", "plain\nA\n", "plain\nB\n")
}

func TestALateRuleSparesTheLastNameOfASyncedFileAfterARestart(t *testing.T) {
	a, b := pair(t)
	a.sh(`echo moved > moved; echo linked > linked`)
	apart(a, b, func() {
		a.sh(`echo new > new; for f in moved linked new; do ln $f $f.log; done; rm moved new`)
	}, func() { b.write(".lockboxignore", "*.log") })
	b.expectFiles(".", "*.log", "moved\n", "linked\n")
}

func TestSyncSendsNothingOfAStalledSaveOfAnIgnoredFile(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo dump.sql > .lockboxignore; echo old > notes`)
	sync(a, b)
	p := a.start(`exec python3 -uc '
import os, tempfile
f, name = tempfile.mkstemp(dir=".")
os.write(f, b"secret\n" * 50000)
print("written"); input()
os.close(f); os.replace(name, "dump.sql")'`)
	p.await("written")
	if r := a.Try(nil, "sync", "--timeout", "12s"); r.Status == 0 || !strings.Contains(r.Stderr, "still writing") {
		t.Errorf("sync gave %+v", r)
	}
	fmt.Fprintln(p.in)
	p.finish()
	sync(a, b)
	b.Try(nil, "restore", "/", "--wait", "saved")
	b.expectOutput(`grep -rl secret . || true`, "")
}
