package mount_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"lockbox/internal/front/api"
)

func TestASyncDuringARewriteSavesItBesideTheWholeVersion(t *testing.T) {
	a, b := pair(t, "dd")
	a.sh(`mkdir -p plain/d in/d.rtfd; printf whole | tee plain/d/f > in/d.rtfd/f`)
	sync(a, b)
	for dir, beside := range map[string]string{"plain/d": "plain/d/f", "in/d.rtfd": "in/d.rtfd\\ -\\ f"} {
		writer := a.start(`exec dd bs=4 status=none > "$1/f"`, dir)
		for written, part := "", 0; part < 3; part++ {
			a.eventually(dir+"/f", written)
			sync(a, b)
			b.expect(dir+"/f", "whole")
			b.expectOutput(`cat `+beside+`\ \(unfinished* 2> /dev/null || true`, written)
			a.Await("is safe", func(s api.Status) bool { return s.Safe })
			fmt.Fprint(writer.in, "part")
			written += "part"
		}
		writer.finish()
		sync(a, b)
		b.expect(dir+"/f", "partpartpart")
		b.expectOutput(`find . -name '*unfinished*'`, "")
	}
}

func TestASyncGivesNoNameToHalfAFileThatIsBeingMadeAgain(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "whole")
	sync(a, b)
	writer := a.start(`exec python3 -c '
import os
os.unlink("f")
f = os.open("f", os.O_WRONLY | os.O_CREAT)
while piece := os.read(0, 4):
    os.write(f, piece)'`)
	fmt.Fprint(writer.in, "half")
	a.eventually("f", "half")
	sync(a, b)
	b.expectOutput(`test -e f || cat f\ \(unfinished*`, "half")
	fmt.Fprint(writer.in, "rest")
	writer.finish()
	sync(a, b)
	b.expect("f", "halfrest")
	b.expectFiles(".", "halfrest")
}

func TestDeletingAHalfRewrittenFileDeletesWhatASyncHasSavedOfIt(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f", "whole")
	sync(a, b)
	fmt.Fprint(a.start(`exec dd bs=4 of=f`).in, "half")
	a.eventually("f", "half")
	sync(a, b)
	b.expectFiles(".", "whole", "half")
	a.sh(`rm f`)
	sync(a, b)
	b.expectFiles(".")
}

func TestASyncSavesALogThatAnotherProgramHasEmptied(t *testing.T) {
	a, b := pair(t, "dd")
	server := a.start(`echo old > log; exec dd bs=4 >> log`)
	fmt.Fprint(server.in, "more")
	a.eventually("log", "old\nmore")
	sync(a, b)
	a.sh(`: > log`)
	fmt.Fprint(server.in, "next")
	a.eventually("log", "next")
	a.world.Eventually("the other device has it", func() error {
		sync(a, b)
		return errIf(b.read("log") != "next", "it has not")
	})
}

func TestASyncSendsARewriteWhoseHalfARuleWouldKeepHere(t *testing.T) {
	a, b := pair(t, "dd")
	a.write("f.log", "whole")
	sync(a, b)
	a.write(".lockboxignore", "*.log")
	writer := a.start(`exec dd bs=4 status=none of=f.log`)
	fmt.Fprint(writer.in, "half")
	a.eventually("f.log", "half")
	sync(a, b)
	b.expectFiles(".", "*.log", "whole", "half")
	b.expect("f.log", "whole")
	a.expectFiles(".", "*.log", "half")
	writer.finish()
	sync(a, b)
	b.expectFiles(".", "*.log", "half")
}

func TestALongRewriteIsSentAsItIsWrittenUnlessItIsIgnored(t *testing.T) {
	const size = 24 << 20
	a, b := pair(t, "dd")
	a.sh(`echo '*.private' > .lockboxignore; printf whole | tee film > film.private`)
	sync(a, b)
	before, data := a.Status().BytesSent, make([]byte, size)
	var writers []*program
	for _, name := range []string{"film.private", "film"} {
		writer := a.start(`exec dd bs=1M status=none of="$1"`, name)
		rand.Read(data)
		_, err := writer.in.Write(data)
		must(t, err)
		writers = append(writers, writer)
	}
	a.Await("has sent half", func(s api.Status) bool { return s.BytesSent-before > size/2 })
	b.expect("film", "whole")
	for _, writer := range writers {
		writer.finish()
	}
	sync(a, b)
	b.expect("film", string(data))
	if sent := a.Status().BytesSent - before; sent > size*3/2 {
		t.Errorf("%d bytes were sent for a file of %d", sent, size)
	}
}

func TestSyncBeforeTheFirstWriteOfASaveByRename(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "old")
	sync(a, b)
	editor := a.start(`exec python3 -uc "$1"`, `
import os
os.rename("f", "f~")
f = os.open("f", os.O_WRONLY | os.O_CREAT)
print("created")
input()
os.write(f, b"new")
os.close(f)`)
	editor.await("created")
	a.Run("sync")
	fmt.Fprintln(editor.in)
	editor.finish()
	sync(a, b)
	b.expect("f", "new")
	b.expectFiles(".", "new", "old")
}
