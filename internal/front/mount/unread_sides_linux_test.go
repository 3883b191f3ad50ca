package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// The editor has read the other device's side, and this device's own then takes the name.
func TestAnEditorHasNotReadOnesOwnSideThatTakesTheName(t *testing.T) {
	a, b := pair(t)
	edit := func(d *device, line string) func() {
		return func() { d.sh(`mkdir -p renamed command; echo $1 | tee -a renamed/f command/f`, line) }
	}
	edit(a, "base")()
	apart(a, b, edit(a, "A"), edit(b, "B"))
	for dir, settle := range map[string]func(){
		"renamed": func() { a.sh(`cd renamed; rm f; mv f\ \(conflict\ from\ laptop* f`) },
		"command": func() { a.Run("mv", "command/"+a.copyOf("command/f"), "command/f") },
	} {
		editor := a.start(`cd "$1"; exec sh -e`, dir)
		editor.do(load + `load f; grep -q B f`)
		settle()
		editor.do(`printf 'base\nB\ntyped\n' > f`)
		a.expectKept(dir, "A")
	}
}

func TestEveryVersionThatWasDeletedUnreadIsOwed(t *testing.T) {
	a, b := pair(t)
	const versions = 6
	for i := range versions {
		b.write("f", fmt.Sprintln("version", i))
		sync(b, a)
		a.sh(`rm f`)
		sync(a, b)
	}
	a.Stop()
	a.up()
	a.sh(`echo stale > f`)
	a.expectOutput(`cat f* | grep -c version`, fmt.Sprintln(versions))
}

func TestAMirrorDeletesNoConflictCopyThatNobodyHasRead(t *testing.T) {
	a, b := pair(t, "rsync")
	source := a.world.Path("source")
	a.sh(`mkdir "$1"; echo mine > "$1/f"`, source)
	b.sh(`mkdir d; echo theirs > d/f`)
	sync(b, a)
	const mirror = `rsync -rI --delete "$1/" d`
	a.sh(mirror, source)
	if said, err := a.shell(mirror, source).CombinedOutput(); err == nil || !strings.Contains(string(said), "conflict from") {
		t.Errorf("the second run said %q, and ended with %v", said, err)
	}
	a.expectFiles("d", "mine\n", "theirs\n")
	a.sh(mirror, source)
	a.expectFiles("d", "mine\n")
}

func TestPutSparesWhatACopyFromTheMountHasMissed(t *testing.T) {
	a, b := pair(t)
	out := &device{t: t, dir: a.world.Path("out")}
	must(t, os.Mkdir(out.dir, 0o700))
	put := func(local, dir string) { a.Run("put", out.path(dir+"."+local), dir+"/f") }
	for _, dir := range []string{"text", "binary", "looked", "saved"} {
		a.sh(`mkdir $1; echo old > $1/f; cp $1/f "$2/$1.one"; cp $1/f "$2/$1.two"`, dir, out.dir)
	}
	out.sh(`for f in text.* looked.*; do echo ${f#*.} >> $f; done; for f in binary.* saved.*; do echo ${f#*.} > $f; done`)
	for _, dir := range []string{"text", "binary", "looked"} {
		put("one", dir)
	}
	a.Cat("looked/f")
	a.sh(`echo one > saved/f`)
	for _, dir := range []string{"text", "binary", "looked", "saved"} {
		put("two", dir)
	}
	sync(a, b)
	b.expectFiles("text", "old\none\n", "old\ntwo\n")
	b.expectFiles("looked", "old\none\n", "old\ntwo\n")
	b.expectFiles("binary", "one\n", "two\n")
	b.expectFiles("saved", "one\n", "two\n")
}

func TestPutOfCopiesThatAreTakenInTurnMakesNoConflict(t *testing.T) {
	a, _ := pair(t)
	a.write("f", "0\n")
	for _, turn := range []string{"1", "2", "3"} {
		a.sh(`cp f "$1"; echo $2 >> "$1"`, a.world.Path(turn), turn)
		a.Run("put", a.world.Path(turn), "f")
	}
	a.expectFiles(".", "0\n1\n2\n3\n")
}

func TestAGlanceThroughAWritableHandleIsNoReadingHoweverMuchElseIsRead(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`mkdir d; seq 500 > d/f`)
	sync(a, b)
	b.sh(`echo edit >> d/f`)
	sync(b, a)
	a.sh(`python3 -c '
import os
f = os.open("d/f", os.O_RDWR)
os.read(f, 1)
os.read(os.open("/dev/zero", os.O_RDONLY), 1 << 20)
os.ftruncate(f, 0)
os.pwrite(f, b"new", 0)'`)
	a.expectOutput(`cat d/* | grep -c edit || true`, "1\n")
}

func TestASmallFileThatIsReadAndMappedThroughOneHandleShowsEachWrite(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "0000")
	sync(a, b)
	b.overwrite("f", "1111")
	sync(b, a)
	a.expectOutput(`python3 -c '
import mmap, os
f = os.open("f", os.O_RDWR)
os.read(f, 100)
m, other = mmap.mmap(f, 0), os.open("f", os.O_RDONLY)
os.pread(other, 4, 0)
m[0:1] = b"a"
os.pwrite(f, b"b", 1)
m[2:3] = b"c"
print(m[:], os.pread(f, 4, 0), os.pread(other, 4, 0))'`, "b'abc1' b'abc1' b'abc1'\n")
	sync(a, b)
	b.expectFiles(".", "abc1")
}
