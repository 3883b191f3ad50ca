package mount_test

import "testing"

func TestNameThatGoFuseReservesIsLikeAnyOther(t *testing.T) {
	const name = ".go-fuse-epoll-hack"
	a, b := pair(t)
	a.write(name, "mine")
	sync(a, b)
	b.Stop()
	b.up()
	b.expect(name, "mine")
	b.sh(`mv "$1" f; ln f "$1"; rm "$1"; mkdir "$1"; rmdir "$1"; ln -s f "$1"; mv f "$1"`, name)
	b.expectFiles(".", "mine")
}
