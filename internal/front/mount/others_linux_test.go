package mount_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// onEachKindOfMount runs a test without allow_other, and with it if this user may.
func onEachKindOfMount(t *testing.T, programs []string, test func(*device)) {
	t.Parallel()
	t.Run("ordinary", func(t *testing.T) {
		laptop, _ := pair(t, programs...)
		test(laptop)
	})
	t.Run("allow_other", func(t *testing.T) {
		_, desktop := pair(t, programs...)
		test(desktop)
	})
}

func needOtherIDs(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing ids needs root")
	}
}

func TestTheUsersOwnProgramsGetInWithAnotherGroup(t *testing.T) {
	needOtherIDs(t)
	a, b := pair(t, "setpriv")
	b.sh(`umask 027; setpriv --egid 8 --keep-groups mkdir d; setpriv --egid 8 --keep-groups touch d/mine; test "$(stat -c %a d d/mine | xargs)" = "750 640"`)
	b.expectFiles("d", "")
	a.sh(`LC_ALL=C setpriv --egid 8 --keep-groups mkdir e 2>&1 | grep "Permission denied"`) // So the tests have both kinds.
}

// The kernel answers some of these by itself, so the mount's own refusals would not do.
func TestAnotherUserLearnsNothingFromTheMount(t *testing.T) {
	needOtherIDs(t)
	onEachKindOfMount(t, []string{"setpriv", "inotifywait"}, func(a *device) {
		a.Stop()
		must(a.t, os.Chmod(filepath.Dir(a.dir), 0o700))
		a.up()
		a.sh(`chmod 777 . ..; echo text > f; ln -s f l; for mode in 700 705 750 755; do mkdir -m $mode $mode; cp -P f l $mode; done`)
		for _, c := range []struct{ in, top string }{{".", "."}, {".", a.dir}, {"700", "."}, {"705", "."}, {"750", "."}, {"755", "."}} {
			for _, use := range []string{
				`stat "$1/f"`, `readlink -v "$1/l"`, `inotifywait -t 1 "$1"`, `cat "$1/f"`, `touch "$1/g"`, `ls "$1"`,
			} {
				out := a.sh(`cd "$2"; ls -la > /dev/null; LC_ALL=C setpriv --reuid 65534 `+use+` || true`, c.top, c.in)
				if !strings.Contains(out, "Permission denied") {
					a.t.Errorf("in %v, %s gives %q", c, use, out)
				}
			}
		}
	})
}

// As with `sudo -u postgres psql < dump`.
func TestAnotherUserReadsAFileThatTheyWereHanded(t *testing.T) {
	needOtherIDs(t)
	onEachKindOfMount(t, []string{"python3"}, func(a *device) {
		a.sh(`python3 -c '
import os
out = os.open("f", os.O_WRONLY | os.O_CREAT)
f = os.open("f", os.O_RDONLY)
def as_another(call, *args):
    os.write(out, b"text") # The kernel must now ask for the size.
    os.seteuid(65534)
    try: return call(f, *args)
    finally: os.seteuid(0)
assert as_another(os.read, 99) == b"text"
assert as_another(os.lseek, 0, os.SEEK_END) == 8
assert as_another(os.lseek, 0, os.SEEK_HOLE) == 12'`)
	})
}
