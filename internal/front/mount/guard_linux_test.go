package mount_test

import (
	"fmt"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

// python starts some code, and returns once that has run. The program then runs each line that it is given.
func (d *device) python(code string) *program {
	d.t.Helper()
	p := d.start(`exec python3 -uc "$1"`, "import os, sys, tempfile, time\n"+code+`
print("done")
for line in sys.stdin:
    exec(line)
    print("done")`)
	p.await("done")
	return p
}

func (p *program) exec(line string) {
	p.t.Helper()
	fmt.Fprintln(p.in, line)
	p.await("done")
}

func TestNoSaveWaitsForAFileThatItsProgramKeepsOpen(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		file, mode, text string
		stopsSync        bool
	}{
		"vim's swap file":     {".notes.swp", "0o600", "swap", false},
		"an empty lock":       {"lock", "0o600", "", false},
		"a log beside litter": {"littered/log", "0o644", "line", false},
		"a pid file":          {"pid", "0o600", "123", true},
		"a log beside a key":  {"keys/log", "0o644", "line", true},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo '*.key' > .lockboxignore; mkdir keys littered; echo old | tee notes keys/a.key keys/list littered/.DS_Store > littered/list`)
			sync(a, b)
			p := a.python(fmt.Sprintf(`
open("earlier", "x").write("first")
f = os.open(%q, os.O_RDWR | os.O_CREAT | os.O_EXCL, %s)
os.write(f, %q.encode()); os.fsync(f)
open("notes", "w").write("new")`, c.file, c.mode, c.text))
			b.eventually("notes", "new")
			b.eventually("earlier", "first")
			if !c.stopsSync {
				sync(a, b)
				a.Await("is safe", func(s api.Status) bool { return s.Safe })
			} else if r := a.Try(nil, "sync", "--timeout", "2s"); r.Status == 0 {
				t.Errorf("sync gave %+v", r)
			} else if r := a.Try(nil, "leave", "--yes"); r.Status == 0 || !strings.Contains(r.Stderr, c.file) {
				t.Errorf("leave gave %+v", r)
			}
			p.finish()
			sync(a, b)
			b.expect(c.file, c.text)
		})
	}
}

func TestASlowSaveOfAnIgnoredFileIsNotSent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, meanwhile string }{
		"alone in its directory": {``, ``},
		"in a new directory":     {`os.mkdir("new"); os.chdir("new")`, ``},
		"beside a second save":   {``, `os.close(tempfile.mkstemp(dir=".")[0])`},
		"with a second writer":   {``, `open(name, "a").write("secret")`},
		"that is synced":         {``, `os.fsync(f)`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo '*.sql' > .lockboxignore; mkdir dumps; echo old > dumps/db.sql`)
			sync(a, b)
			p := a.python(`os.chdir("dumps")` + "\n" + c.first + `
f, name = tempfile.mkstemp(dir=".")
os.write(f, b"secret")
` + c.meanwhile)
			if r := a.Try(nil, "sync", "--timeout", "2s"); r.Status == 0 {
				t.Errorf("sync gave %+v", r)
			}
			p.exec(`os.rename(name, "db.sql"); os.close(f)`)
			p.finish()
			sync(a, b)
			b.Try(nil, "restore", "/", "--wait", "saved")
			b.expectOutput(`grep -rl secret . || true`, "")
		})
	}
}

func TestAnOpenTemporaryFileOutlastsAStopAndIsNotSent(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*device){"a kill": (*device).kill, "a stop": func(d *device) { d.Stop() }} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo dump.sql > .lockboxignore`)
			sync(a, b)
			a.python(`
f = os.open("t", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
os.write(f, b"secret" * 50000)`)
			end(a)
			a.up()
			a.awaitDrafts(0)
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			a.expectFiles(".", "dump.sql\n", strings.Repeat("secret", 50000))
			b.expectOnlySaved(".lockboxignore")
		})
	}
}

// InnoDB makes a table's file so, and keeps it open.
func TestAPrivateFileThatWasFsyncedGoesOnSyncingAfterAStop(t *testing.T) {
	t.Parallel()
	const fsyncLast, fsyncFirst = `os.write(f, b"one"); os.fsync(f)`, `os.fsync(f); os.write(f, b"one")`
	stop := func(d *device) { d.Stop() }
	for name, c := range map[string]struct {
		code string
		end  func(*device)
	}{
		"a kill":                 {fsyncLast, (*device).kill},
		"a stop":                 {fsyncLast, stop},
		"an fsync with no bytes": {fsyncFirst, stop},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			a.sh(`echo dump.sql > .lockboxignore`)
			sync(a, b)
			a.python(`f = os.open("table", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600); ` + c.code)
			c.end(a)
			a.up()
			a.awaitDrafts(0)
			a.world.Settle(a.Node, b.Node)
			a.sh(`printf two >> table`)
			sync(a, b)
			b.expect("table", "onetwo")
		})
	}
}

func TestASyncWaitsForATemporaryFileAndSendsWhatItBecomes(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo dump.sql > .lockboxignore; echo old > notes`)
	sync(a, b)
	p := a.python(`f, name = tempfile.mkstemp(dir="."); os.write(f, b"new")`)
	p.exec(`import threading; threading.Timer(1, lambda: (os.close(f), os.rename(name, "notes"))).start()`)
	sync(a, b)
	p.finish()
	b.expectOutput(`cat notes tmp* 2> /dev/null | grep -c new`, "1\n")
}

// LibreOffice saves so.
func TestATemporaryFileThatIsCopiedToAnIgnoredOneIsNotSent(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo '*.odt' > .lockboxignore; echo old > notes`)
	sync(a, b)
	took := a.sh(`python3 -c '
import os, tempfile, time
f, name = tempfile.mkstemp(dir=".")
os.write(f, b"secret"); began = time.time(); os.close(f)
open("diary.odt", "w").write("secret"); os.unlink(name)
print(time.time() - began < 0.5)'`)
	if took != "True\n" {
		t.Skip("the program has outlasted its file's wait")
	}
	sync(a, b)
	b.expectOnlySaved(".lockboxignore", "notes")
}
