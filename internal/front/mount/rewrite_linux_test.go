package mount_test

import (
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
	fmt.Fprint(a.start(`exec dd bs=4 of=f.log`).in, "half")
	a.eventually("f.log", "half")
	sync(a, b)
	b.expectFiles(".", "*.log", "half")
	a.expectFiles(".", "*.log", "half")
}
