package mount_test

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/internal/front/api"
)

// writing starts a program that keeps a file open, and returns what has it write four bytes.
func (d *device) writing(name string) (*program, func(name, all string)) {
	p := d.start(`exec dd bs=4 status=none of="$1"`, name)
	return p, func(name, all string) {
		d.t.Helper()
		fmt.Fprint(p.in, all[len(all)-4:])
		d.eventually(name, all)
	}
}

// awaitUnfinished returns the name of the one file that is beside a name, once that has some bytes.
func (d *device) awaitUnfinished(name, want string) string {
	d.t.Helper()
	d.awaitOutput(`cat "`+name+` (unfinished "* 2> /dev/null || true`, want)
	d.sh(`test ! -e "$1"`, name)
	return strings.TrimSpace(d.sh(`ls "$1 (unfinished "*`, name))
}

const eachFile = `find . -type f | sort | while read -r f; do echo "$f=$(cat "$f")"; done | sed 's/ (unfinished [^)]*)/?/'`

func TestAFileThatStaysOpenIsBesideItsNameElsewhere(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`printf whole > rewritten; : > empty; printf keep > other`)
	sync(a, b)
	var writers []*program
	var writes []func(name, all string)
	names := []string{"empty", "new", "rewritten"}
	for _, name := range names {
		p, write := a.writing(name)
		write(name, "part")
		writers, writes = append(writers, p), append(writes, write)
	}
	b.awaitOutput(eachFile+` | LC_ALL=C sort`, "./empty=\n./empty?=part\n./new?=part\n./other=keep\n./rewritten=whole\n./rewritten?=part\n")
	a.expectOutput(`ls`, "empty\nnew\nother\nrewritten\n")
	for i, name := range names {
		writes[i](name, "partmore")
	}
	b.awaitOutput(`cat *unfinished*`, strings.Repeat("partmore", 3))
	a.Await("is safe", func(s api.Status) bool { return s.Safe })
	for _, p := range writers {
		p.finish()
	}
	sync(a, b)
	b.expectOutput(eachFile, "./empty=partmore\n./new=partmore\n./other=keep\n./rewritten=partmore\n")
}

func TestALogThatStaysOpenHasItsNameElsewhere(t *testing.T) {
	a, b := pair(t, "dd")
	fmt.Fprint(a.start(`exec dd bs=4 status=none >> log`).in, "line")
	b.eventually("log", "line")
	b.expectFiles(".", "line")
}

func TestNoOtherProgramPublishesAFileThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ file, script, now, meanwhile, end string }{
		"a move":                {"new", `mv new d/moved`, "d/moved", "./d/keep=keep\n./d/moved?=part\n./old=whole\n", "./d/keep=keep\n./d/moved=partrest\n./old=whole\n"},
		"a move over a file":    {"new", `mv new old`, "old", "./d/keep=keep\n./old=whole\n./old?=part\n", "./d/keep=keep\n./old=partrest\n"},
		"a link":                {"new", `ln new d/twin; test "$(stat -c %h new)" = 2`, "d/twin", "./d/keep=keep\n./new?=part\n./old=whole\n", "./d/keep=keep\n./d/twin=partrest\n./new=partrest\n./old=whole\n"},
		"a move by a link":      {"new", `ln new twin; mv twin d/moved; rm new; test "$(stat -c %h d/moved)" = 1`, "d/moved", "./d/keep=keep\n./d/moved?=part\n./old=whole\n", "./d/keep=keep\n./d/moved=partrest\n./old=whole\n"},
		"an fsync":              {"new", `sync new`, "new", "./d/keep=keep\n./new?=part\n./old=whole\n", "./d/keep=keep\n./new=partrest\n./old=whole\n"},
		"a move of a rewrite":   {"old", `mv old d/moved`, "d/moved", "./d/keep=keep\n./d/moved=whole\n./d/moved?=part\n", "./d/keep=keep\n./d/moved=partrest\n"},
		"a link to a rewrite":   {"old", `ln old twin`, "old", "./d/keep=keep\n./old=whole\n./old?=part\n./twin=whole\n", "./d/keep=keep\n./old=partrest\n./twin=partrest\n"},
		"an fsync of rewrite":   {"old", `sync old`, "old", "./d/keep=keep\n./old=whole\n./old?=part\n", "./d/keep=keep\n./old=partrest\n"},
		"a move after its half": {"new", ``, "d/moved", "./d/keep=keep\n./d/moved?=part\n./old=whole\n", "./d/keep=keep\n./d/moved=partrest\n./old=whole\n"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			a.sh(`mkdir d; printf keep > d/keep; printf whole > old`)
			sync(a, b)
			p, write := a.writing(c.file)
			write(c.file, "part")
			if c.script == "" {
				sync(a, b)
				c.script = `mv new d/moved`
			}
			a.sh(c.script)
			sync(a, b)
			b.expectOutput(eachFile+` | LC_ALL=C sort`, c.meanwhile)
			write(c.now, "partrest")
			p.finish()
			sync(a, b)
			a.expectOutput(eachFile, c.end)
			b.expectOutput(eachFile, c.end)
		})
	}
}

func TestTheEndOfOneWriterOfSeveralPublishesNothing(t *testing.T) {
	a, b := pair(t)
	a.write("first", "part")
	p := a.start(`(cat first; sh -c 'echo paused >&2'; cat) > joined`)
	p.await("paused")
	sync(a, b)
	b.expectOutput(eachFile, "./first=part\n./joined?=part\n")
	fmt.Fprint(p.in, "rest")
	p.finish()
	sync(a, b)
	b.expectOutput(eachFile, "./first=part\n./joined=partrest\n")
}

func TestAFileThatIsCutShortTakesThePlaceOfItsHalf(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*device){"a kill": (*device).kill, "a stop": func(d *device) { d.Stop() }} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			_, write := a.writing("new")
			write("new", "part")
			a.awaitDrafts(1)
			sync(a, b)
			a.sh(`mv new moved`)
			write("moved", "partmore")
			end(a)
			a.up()
			a.awaitDrafts(0)
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			b.expectOutput(eachFile, "./moved?=partmore\n")
		})
	}
}

func TestASlowCopyIsSentOnce(t *testing.T) {
	const step = 6 << 20
	a, b := pair(t, "dd")
	before, data := a.Status().BytesSent, noise(3*step)
	p := a.start(`exec dd bs=1M status=none of=film`)
	for i := 1; i <= 3; i++ {
		_, err := p.in.Write(data[(i-1)*step : i*step])
		must(t, err)
		if i < 3 {
			b.awaitOutput(`cat film\ * 2> /dev/null | wc -c`, fmt.Sprintln(i*step))
		}
	}
	p.finish()
	sync(a, b)
	b.expectFiles(".", string(data))
	if sent := a.Status().BytesSent - before; sent > 4*step {
		t.Errorf("%d bytes were sent for a file of %d", sent, len(data))
	}
}

func TestAnUnfinishedSaveOfAnIgnoredFileIsNotSentAfterAKill(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo dump.sql > .lockboxignore`)
	sync(a, b)
	a.start(`exec python3 -uc '
import os, tempfile
os.write(tempfile.mkstemp(dir=".")[0], b"secret")
input("written\n")'`).await("written")
	a.awaitDrafts(1)
	a.kill()
	a.up()
	a.awaitDrafts(0)
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	a.expectFiles(".", "dump.sql\n", "secret")
	b.expectFiles(".", "dump.sql\n")
}

func TestAnArchiversDeletionFollowsItsOpenArchive(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`mkdir d; printf text > d/source`)
	sync(a, b)
	a.start(`exec python3 -uc '
import os
os.write(os.open("archive", os.O_WRONLY | os.O_CREAT), open("d/source", "rb").read())
os.unlink("d/source")
input("deleted\n")'`).await("deleted")
	a.world.Eventually("the deletion arrives", func() error { return errIf(strings.Contains(b.Run("ls", "d"), "source"), "it has not") })
	b.expectOutput(eachFile, "./archive?=text\n")
}

func TestAWholeFileIsListedThoughItsHalfHasNotCome(t *testing.T) {
	a, b := pair(t, "dd")
	b.Run("limit", "--download", "20kB")
	a.world.Settle(a.Node, b.Node)
	data, p := noise(8<<20), a.start(`exec dd bs=1M status=none of=film`)
	for _, piece := range [][]byte{data[:4<<20], data[4<<20:]} {
		_, err := p.in.Write(piece)
		must(t, err)
		a.Run("sync", "--wait", "saved")
	}
	p.finish()
	b.awaitOutput(`stat -c %s film 2> /dev/null || true`, fmt.Sprintln(len(data)))
}

func TestAnUnfinishedFileIsSavedAgainIfItsCopyGoes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ script, others string }{
		"deleted":            {`rm d/*`, ""},
		"with its directory": {`rm -r d`, ""},
		"overwritten":        {`for f in d/*; do read -r line < "$f" || true; printf mine > "$f"; done`, "mine\n"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			a.sh(`mkdir d`)
			p, write := a.writing("d/new")
			write("d/new", "part")
			sync(a, b)
			b.sh(c.script)
			sync(b, a)
			sync(a, b)
			b.expectOutput(`for f in d/*; do cat "$f"; echo; done | sort`, c.others+"part\n")
			p.finish()
		})
	}
}

func TestARestoredDirectoryHasTheCopyOfAFileThatWasOpen(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`mkdir d`)
	p, write := a.writing("d/new")
	write("d/new", "part")
	a.sh(`printf keep > d/keep`)
	sync(a, b)
	a.sh(`rm -r d`)
	p.finish()
	a.Run("restore", "d")
	sync(a, b)
	b.expectOutput(eachFile, "./d/keep=keep\n./d/new?=part\n")
}

func TestAnotherProgramsFsyncKeepsTheNameThroughAKill(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ file, script, now, end string }{
		"a new file":    {"new", `sync new`, "new", "./new=partmore\n./old=whole\n"},
		"a rewrite":     {"old", `sync old`, "old", "./old=partmore\n"},
		"then moved":    {"new", `sync new; mv new moved; sync .`, "moved", "./moved=partmore\n./old=whole\n"},
		"then put over": {"new", `sync new; mv new old; sync .`, "old", "./old=partmore\n"},
		"linked":        {"new", `ln new twin; sync twin`, "new", "./new=partmore\n./old=whole\n./twin=partmore\n"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			a.sh(`printf whole > old`)
			_, write := a.writing(c.file)
			write(c.file, "part")
			sync(a, b)
			a.sh(c.script)
			write(c.now, "partmore")
			a.sh(`sync "$1"`, c.now)
			a.kill()
			a.up()
			a.awaitDrafts(0)
			a.world.Settle(a.Node, b.Node)
			sync(a, b)
			a.expectOutput(eachFile, c.end)
			b.expectOutput(eachFile, c.end)
		})
	}
}

func TestAnotherProgramsFsyncKeepsTheNameThroughAFailedWrite(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	for _, name := range []string{"new", "old"} {
		a := onSmallDisk(t)
		a.write("old", "whole")
		p := a.python(fmt.Sprintf(`f = os.open(%q, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(f, b"confirmed")`, name))
		a.sh(`sync "$1"`, name)
		a.fill()
		p.exec(`import unittest; unittest.TestCase().assertRaises(OSError, os.pwrite, f, os.urandom(100000), 4)`)
		must(t, unix.Mount("", a.Home, "", unix.MS_REMOUNT, "size=200m"))
		p.exec(`os.close(f)`)
		p.finish()
		a.Run("sync", "--wait", "saved")
		a.expect(name, "confirmed")
	}
}

func TestEachOpenFileThatIsMovedFromAnIgnoredNameIsSynced(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`echo '*.part' > .lockboxignore`)
	a.python(`
for n in "012":
    f = os.open("download.part", os.O_WRONLY | os.O_CREAT)
    os.write(f, n.encode()); os.rename("download.part", n); os.write(f, b"rest"); os.close(f)`).finish()
	sync(a, b)
	b.expectFiles(".", "*.part\n", "0rest", "1rest", "2rest")
}

func TestNoLaterRuleTakesAnOpenFileWhoseCopyHasLeft(t *testing.T) {
	t.Parallel()
	const rule = `printf 'talk*\nprivate/\n' > .lockboxignore`
	for name, c := range map[string]struct {
		change func(a, b *device)
		now    string
	}{
		"a rule":    {func(a, b *device) { b.sh(rule); sync(b, a) }, "d/talk"},
		"a move":    {func(a, _ *device) { a.sh(rule + `; mkdir private; mv d private`) }, "private/d/talk"},
		"meanwhile": {nil, "d/talk"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "dd")
			a.sh(`mkdir d`)
			p, write := a.writing("d/talk")
			write("d/talk", "part")
			sync(a, b)
			if c.change == nil {
				apart(a, b, func() { write(c.now, "partmore"); p.finish() }, func() { b.sh(rule) })
			} else {
				c.change(a, b)
				write(c.now, "partmore")
				b.awaitUnfinished(c.now, "partmore")
				p.finish()
				sync(a, b)
			}
			b.expectFiles(path.Dir(c.now), "partmore")
			b.expect(c.now, "partmore")
		})
	}
}

func TestAnIndexNeverOvertakesANewFileThatStaysOpen(t *testing.T) {
	t.Parallel()
	for index, wait := range map[string]bool{"mail.idx": false, "index": true} {
		t.Run(index, func(t *testing.T) {
			a, b := pair(t, "python3")
			p := a.python(`f = os.open("mail", os.O_WRONLY | os.O_CREAT); os.write(f, b"one")`)
			if wait {
				sync(a, b)
			}
			p.exec(fmt.Sprintf(`os.write(f, b"two"); open(%q, "w").write("2")`, index))
			a.world.Eventually("the index arrives", func() error { return errIf(b.Try(nil, "cat", index).Stdout != "2", "it has not") })
			b.expectOutput(`cat mail\ *`, "onetwo")
		})
	}
}

func TestAnArchiversDeletionsDoNotEachSendItsArchive(t *testing.T) {
	const files, size = 400, 200
	a, b := pair(t, "python3")
	a.python(fmt.Sprintf(`for i in range(%d): open(str(i), "wb").write(os.urandom(%d))`, files, size)).finish()
	sync(a, b)
	before := a.Status().BytesSent
	// A pause, as on a busy machine, lets the next state go at once.
	p := a.start(`exec python3 -c '
import os, time
f, pauses, last = os.open("archive", os.O_WRONLY | os.O_CREAT), 0, time.time()
began = last
for name in set(os.listdir()) - {"archive"}:
    os.write(f, open(name, "rb").read()); os.unlink(name)
    pauses += time.time() - last > 0.05; last = time.time()
print(2 * pauses + int(last - began) + 2, "done", sep="\n")'`)
	sendings, err := strconv.ParseInt(p.await("done")[0], 10, 64)
	must(t, err)
	p.finish()
	sync(a, b)
	b.expectFiles(".", a.read("archive"))
	if sent := a.Status().BytesSent - before; sent > files*2000+sendings*4*files*size {
		t.Errorf("%d bytes were sent for an archive of %d", sent, files*size)
	}
}

func TestAFileThatIsBeingWrittenEntersAUnitWhenItIsClosed(t *testing.T) {
	t.Parallel()
	for script, end := range map[string]string{`mv new d`: "", `ln new d`: "./new=partrest\n"} {
		t.Run(script, func(t *testing.T) {
			a, b := pair(t, "dd")
			a.sh(`mkdir d; touch d/.lockboxunit`)
			p, write := a.writing("new")
			write("new", "part")
			a.sh(script)
			sync(a, b)
			b.expectFiles("d", "")
			b.expectFiles(".", "part")
			write("d/new", "partrest")
			p.finish()
			sync(a, b)
			b.expectOutput(eachFile, "./d/.lockboxunit=\n./d/new=partrest\n"+end)
		})
	}
}
