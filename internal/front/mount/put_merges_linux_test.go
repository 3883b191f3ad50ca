package mount_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPutMergesAttributes(t *testing.T) {
	a, b := pair(t)
	set := func(path, name string) { must(t, unix.Setxattr(path, "user."+name, []byte("1"), 0)) }
	a.sh(`mkdir d; printf text > d/f`)
	set(a.path("d/f"), "dropped")
	set(a.path("d"), "theirs")
	local := a.world.Path("local")
	must(t, os.Mkdir(local, 0o700)) // It keeps its own attributes.
	a.Run("get", "d", local)
	sync(a, b)
	set(b.path("d/f"), "theirs")
	b.sh(`chmod 755 d/f`)
	sync(b, a)
	set(local+"/f", "mine")
	set(local, "mine")
	must(t, unix.Removexattr(local+"/f", "user.dropped"))
	for range 2 {
		a.Run("put", local, "d")
		sync(a, b)
		for _, path := range []string{"d", "d/f"} {
			list := make([]byte, 256)
			n, err := unix.Listxattr(b.path(path), list)
			must(t, err)
			names := strings.Split(strings.TrimSuffix(string(list[:n]), "\x00"), "\x00")
			if slices.Sort(names); !slices.Equal(names, []string{"user.mine", "user.theirs"}) {
				t.Errorf("%s has %q", path, names)
			}
		}
		b.sh(`test "$(stat -c %a d d/f | uniq)" = 755`)
	}
}
