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
