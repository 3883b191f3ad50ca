package mount_test

import (
	"fmt"
	"os"
	"testing"
)

func TestStaleSavesFromOutsideTheDevicesContainer(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a namespace of process ids needs root")
	}
	a, b := pair(t, "unshare", "python3")
	a.Stop()
	a.Wrapper = []string{"unshare", "--pid", "--fork", "--kill-child"}
	a.up()
	a.Wrapper = nil
	defer a.kill()
	a.world.Settle(a.Node, b.Node)

	const editor = `exec python3 -uc '
import os, subprocess, sys
def load():
    global text
    with open("f") as f: text = f.read()
def crowd():
    readers = [subprocess.Popen(["sh", "-c", "read x < f; echo; read x"], stdin=-1, stdout=-1) for _ in range(40)]
    for r in readers: r.stdout.readline()
    for r in readers: r.communicate()
def write(name, mode="w"):
    with open(name, mode) as f: f.truncate(0); f.write(text + "\nA"); f.flush(); os.fsync(f.fileno())
for line in sys.stdin: exec(line.removesuffix("; echo done\n")); print("done")'`
	saves := []string{
		`write("f")`, `write("f", "r+")`, `write("new"); os.rename("new", "f")`,
		`os.rename("f", "f~"); write("f"); os.remove("f~")`, `os.remove("f"); write("f")`, `write("f"); crowd()`,
	}
	for i, save := range saves {
		dir := fmt.Sprint(i)
		b.sh(`mkdir "$1"; echo original > "$1/f"`, dir)
		sync(b, a)
		p := a.start(`cd "$1"; `+editor, dir)
		p.do("load()")
		for _, round := range []struct{ theirs, save string }{{"seen", "load(); " + save + "; " + save}, {"unseen", save}} {
			b.write(dir+"/f", round.theirs)
			sync(b, a)
			a.sh(`for i in $(seq 30); do cat "$1/f"; done`, dir)
			p.do(round.save)
			sync(a, b)
		}
		b.expect(dir+"/f", "seen\nA")
		b.expectFiles(dir, "seen\nA", "unseen")
	}
}
