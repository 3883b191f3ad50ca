package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func needTraffic(t *testing.T) {
	if _, err := os.Stat("/proc/self/io"); err != nil {
		t.Skip("the kernel does not count what processes read and write")
	}
}

func TestReadingAPartOfAFileIsNoReading(t *testing.T) {
	needTraffic(t)
	a, b := pair(t, "python3")
	for _, lines := range []string{"2000", "500000"} {
		for _, mode := range []string{"rb", "r+b"} {
			dir := lines + mode
			b.sh(`for d in new edited indexed whole edited-indexed edited-whole; do mkdir -p "$1/$d"; (seq $2; echo B) > "$1/$d/f"; done
				echo 2 | tee -a "$1"/edited*/f`, dir, lines)
			sync(b, a)
			a.sh(`cd "$1"; cat *indexed/f > /dev/null; python3 -c '
import sys
for d, size in ("new", 10), ("edited", 10), ("indexed", 10), ("whole", -1), ("edited-indexed", 10), ("edited-whole", -1):
    with open(d + "/f", sys.argv[1], 0) as f: f.read(size)
    with open(d + "/f", "w") as f: f.write("A")' "$2"`, dir, mode)
			for _, part := range []string{"/new", "/edited", "/indexed", "/edited-indexed"} {
				a.expectKept(dir+part, "B")
			}
			a.expectFiles(dir+"/whole", "A")
			a.expectFiles(dir+"/edited-whole", "A")
		}
	}
}

func TestRewritingThroughAHandleThatHasReadAPartSparesTheFile(t *testing.T) {
	needTraffic(t)
	a, b := pair(t, "python3")
	b.sh(`for d in part whole; do mkdir $d; (seq 2000; echo B) > $d/f; done`)
	sync(b, a)
	a.sh(`python3 -c '
for d, size in ("part", 10), ("whole", -1):
    with open(d + "/f", "r+b", 0) as f: f.read(size); f.seek(0); f.truncate(); f.write(b"A")'`)
	a.expectKept("part", "B")
	a.expectFiles("whole", "A")
}

// The program keeps the file open, as it would for a lock.
func TestReplacingAnOpenFileOfWhichAPartWasReadSparesIt(t *testing.T) {
	needTraffic(t)
	a, b := pair(t, "python3")
	for dir, save := range map[string]string{
		"renamed": `write("new"); os.rename("new", "f")`,
		"deleted": `os.unlink("f"); write("f")`,
		"backup":  `os.rename("f", "f~"); write("f"); os.unlink("f~")`,
	} {
		b.sh(`for d in part whole; do mkdir -p $1/$d; (seq 2000; echo B) > $1/$d/f; done`, dir)
		sync(b, a)
		a.sh(`cd $1; python3 -c '
import os, sys
def write(name):
    with open(name, "w") as new: new.write("A")
for d, size in ("part", 10), ("../whole", -1):
    os.chdir(d)
    with open("f", "r+b", 0) as f: f.read(size); exec(sys.argv[1])' "$2"`, dir, save)
		a.expectKept(dir+"/part", "B")
		a.expectFiles(dir+"/whole", "A")
	}
}

func TestAnotherProgramsGlanceTakesNothingFromAReading(t *testing.T) {
	a, b := pair(t, "python3")
	b.sh(`seq 300000 | tee before > after; echo B | tee -a before after`)
	sync(b, a)
	a.sh(`exec 3< before; python3 -c '
import os
for name, glance in ("before", "head -c 10 <&3"), ("after", "head -c 10 after"):
    with open(name) as f: os.system(glance); f.read()
    with open(name, "w") as f: f.write("A")'`)
	a.expectFiles(".", "A", "A")
}

// The program has read an earlier version too, and reads the last in full.
func TestAProgramThatReadsEachVersionMayReplaceTheLast(t *testing.T) {
	needTraffic(t)
	a, b := pair(t, "python3")
	const fresh, further = `"new"`, `print("reloaded") or text.replace("three", "three four")`
	for dir, save := range map[string]string{"plain": fresh, "unit.rtfd": fresh, "editor": further} {
		a.sh(`mkdir "$1"; echo one > "$1/f"`, dir)
		sync(a, b)
		program := a.start(`cd "$1"; exec python3 -uc '
import sys
open("f").read()
input("read\n")
text = open("f").read()
text = eval(sys.argv[1])
with open("f", "w") as f: f.write(text)' "$2"`, dir, save)
		program.await("read")
		b.sh(`sed -i 's/one/one two three\nB/' "$1/f"`, dir)
		sync(b, a)
		fmt.Fprintln(program.in)
		program.finish()
		a.expectOutput(`ls `+dir, "f\n")
	}
	a.expectOutput(`echo *; cat */f`, "editor plain unit.rtfd\none two three four\nB\nnewnew")
}

func TestABusyProgramMayRewriteWhatItHasReadThroughTheSameDescriptor(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "one\n")
	sync(a, b)
	program := a.start(`exec python3 -uc '
open("f").read()
input("read\n")
with open("f", "r+") as f:
    print(len(f.read()))
    f.seek(0), f.truncate(), f.write("new")'`)
	program.await("read")
	b.sh(`echo two three >> f`)
	sync(b, a)
	fmt.Fprintln(program.in)
	program.finish()
	a.expectOutput(`ls; cat f`, "f\nnew")
}

func TestABackupThroughTheDescriptorOfAStaleSaveIsNoReading(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`mkdir d; printf 'title\none\n' > d/f`)
	sync(a, b)
	program := a.start(`exec python3 -uc '
import sys
text = open("d/f").read()
input("read\n")
with open("d/f", "r+") as f:
    with open(sys.argv[1], "w") as backup: backup.write(f.read())
    f.seek(0), f.truncate(), f.write(text.replace("one", "A"))' "$1"`, a.world.Path("backup"))
	program.await("read")
	b.sh(`sed -i s/one/B/ d/f`)
	sync(b, a)
	fmt.Fprintln(program.in)
	program.finish()
	a.expectKept("d", "B")
}

func TestCpCopiesAFileWhoseEditItsOpenFetches(t *testing.T) {
	a, b := pair(t)
	a.write("f", "old")
	sync(a, b)
	b.Run("metered", "yes")
	a.world.Eventually("the other device knows that", func() error {
		return errIf(!strings.Contains(a.Run("devices", "--json"), `"metered"`), "it does not")
	})
	a.Save("f", string(noise(3_000_001)))
	a.world.Eventually("cp gives the edit", func() error {
		return errIf(b.sh(`cp f "$1"; wc -c < "$1"`, a.world.Path("copy")) != "3000001\n", "it does not")
	})
}

func TestAGlanceThroughAMappingIsNoReading(t *testing.T) {
	a, b := pair(t, "python3")
	if !hasCoherentDirectIO() {
		t.Skip("this kernel passes every read through its cache")
	}
	const mapped = `mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)`
	ways := map[string]string{
		"glance":  mapped + `[0]; text = b"A"`,
		"advice":  `os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_WILLNEED); ` + mapped + `[0]; text = b"A"`,
		"read":    mapped + `[0]; f.read(); text = b"A"`,
		"amended": `text = ` + mapped + `[:] + b"A\n"`,
	}
	for dir, way := range ways {
		b.sh(`mkdir $1; (seq 2000; echo B) > $1/f`, dir)
		sync(b, a)
		a.sh(`cd $1; python3 -c '
import mmap, os, sys
with open("f", "rb", 0) as f: exec(sys.argv[1])
with open("new", "wb") as new: new.write(text)
os.rename("new", "f")' "$2"`, dir, way)
	}
	a.expectKept("glance", "B")
	a.expectKept("advice", "B")
	a.expectFiles("read", "A")
	a.expectOutput(`ls amended; tail -n 2 amended/f`, "f\nB\nA\n")
}

// hasCoherentDirectIO reports whether the kernel is 6.6 or later.
func hasCoherentDirectIO() bool {
	var major, minor int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	_, _ = fmt.Sscanf(string(release), "%d.%d", &major, &minor)
	return major > 6 || major == 6 && minor >= 6
}
