package mount_test

import (
	"fmt"
	"strings"
	"testing"
)

// An editor that keeps a file's inode copies it to a backup before each save. Its buffer gets nothing of that.
func TestAnEditorsBackupOfAnEditIsNoReadingOfIt(t *testing.T) {
	t.Parallel()
	for name, dir := range map[string]string{"beside the file": ".", "outside the folder": t.TempDir()} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "vim")
			a.write("f", "one\n")
			sync(a, b)
			vim := a.start(`exec vim -u NONE -i NONE -N -n --not-a-term -T dumb --cmd "set backupskip= backupcopy=yes backupdir=$1" \
				-c "call append(1, 'mine')" -c "call writefile(['', 'read'], '/dev/stdout')" f`, dir)
			vim.await("read")
			b.sh(`echo theirs >> f`)
			sync(b, a)
			fmt.Fprintln(vim.in, ":wq")
			for asked := false; !asked && vim.scan(); {
				asked = strings.Contains(vim.out.Text(), "changed since reading")
			}
			fmt.Fprintln(vim.in, "y")
			vim.finish()
			sync(a, b)
			b.expectFiles(".", "one\nmine\n", "one\ntheirs\n")
		})
	}
}

// Two editors save at once. One has just set the file aside, as f~, when the other clears away its own f~.
func TestAnEditorDoesNotDeleteItsSaveAsAnothersBackup(t *testing.T) {
	a, b := pair(t, "python3")
	a.write("f", "one\n")
	sync(a, b)
	editor := a.start(`exec python3 -uc '
import os
with open("f", "w") as f: f.write("mine")
print("saved")
input()
os.unlink("f~")'`)
	editor.await("saved")
	sync(a, b)
	b.sh(`mv f f~`)
	sync(b, a)
	fmt.Fprintln(editor.in)
	editor.finish()
	sync(a, b)
	b.expectFiles(".", "mine")
}

func TestMovingAnEditAsideIsNoReadingOfIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, begin string }{
		"the file was empty":        {"", `true`},
		"an unread backup is there": {"one", `printf 1 > f~; printf 2 > f~`},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "python3")
			b.write("f", c.first)
			sync(b, a)
			editor := a.start(`exec python3 -uc '
import os
open("f").read()
input("read\n")
os.rename("f", "f~")
with open("f", "w") as f: f.write("mine")
os.unlink("f~")'`)
			editor.await("read")
			b.sh(c.begin + `; printf theirs >> f`)
			sync(b, a)
			fmt.Fprintln(editor.in)
			editor.finish()
			sync(a, b)
			b.expect("f", "mine")
			b.sh(`grep theirs f\ \(conflict*`)
		})
	}
}

// One editor has copied f to f~, and the other moves it there.
func TestASaveDoesNotFollowItsFileIntoABackup(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`printf one > f; cp f f~`)
	sync(a, b)
	editor := a.start(`exec python3 -uc '
import os
with open("f", "r+") as f:
    input(f.read() + "\n")
    f.write(" mine")
input("saved\n")
os.unlink("f~")'`)
	editor.await("one")
	b.sh(`python3 -c 'import os; open("f").read(); os.rename("f", "f~")'`)
	sync(b, a)
	fmt.Fprintln(editor.in)
	editor.await("saved")
	b.write("f", "one theirs")
	sync(b, a)
	fmt.Fprintln(editor.in)
	editor.finish()
	sync(a, b)
	b.expectFiles(".", "one mine", "one theirs")
}

// An edit may arrive between the mount's look at a file and its taking that away. The delay homes in on that moment.
func TestAnEditThatArrivesAsItsFileIsTakenAwayStays(t *testing.T) {
	a, b := pair(t, "python3")
	a.sh(`for f in $(seq 100 499); do echo one > $f; done`)
	sync(a, b)
	a.sh(`python3 -c '
import os, sys, time
delay = 0.005
for f in map(str, range(100, 500)):
    text = open(f).read()
    with open(os.path.join(sys.argv[1], f), "a") as theirs: theirs.write("theirs\n")
    time.sleep(delay)
    if int(f) % 3 == 0:
        os.unlink(f)
    else:
        os.rename(f, f + "~")
        delay = min(0.03, delay * (0.9 if os.stat(f + "~").st_size > 4 else 1.1))
    with open(f, "w") as mine: mine.write(text + "mine\n")
    if int(f) % 3: os.unlink(f + "~")' "$1"`, b.dir)
	sync(a, b)
	if lost := b.sh(`(seq 100 499; grep -l theirs * | cut -c-3) | sort | uniq -u`); lost != "" {
		t.Errorf("the edits of %v are gone", strings.Fields(lost))
	}
}
