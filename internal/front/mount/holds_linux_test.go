package mount_test

import (
	"strings"
	"testing"
)

func TestLargeCopyIsHeldNoFurther(t *testing.T) {
	a, b := pair(t, "tar")
	_, add := a.unpacking()
	add("large", strings.Repeat("x", 33<<20))
	// tar never rests, so only the bound can end its hold.
	name := "n"
	b.world.Eventually("the file arrives", func() error {
		name += "n"
		add(name[:1+len(name)%200], "1")
		return errIf(b.Try(nil, "ls", "large").Status != 0, "it has not")
	})
}

func TestCopyAfterAnExecIsHeld(t *testing.T) {
	a, b := pair(t, "tar")
	a.sh(`echo secret > "$1/.env"; echo .env > "$1/.lockboxignore"; tar -cf "$1/t" -C "$1" .env .lockboxignore; exec tar xf "$1/t" > log`, t.TempDir())
	sync(a, b)
	b.expectNoTrace(".env")
}

func TestFileThatAPatternAsksForIsNoWorkingCopy(t *testing.T) {
	a, b := pair(t)
	a.sh(`printf '*\n!*.*\n' > .lockboxignore; echo 1 > game.save`)
	sync(a, b)
	b.expect("game.save", "1\n")
}

func TestCopyIntoADirectoryThatAPeerRemovesSyncs(t *testing.T) {
	a, b := pair(t, "tar")
	a.sh(`mkdir in`)
	sync(a, b)
	_, add := a.unpacking("in/p/1")
	b.sh(`rm -r in`)
	sync(b)
	add("in/p/2", "2")
	add("in/p/3", "3")
	sync(a, b)
	b.expect("in/p/2", "2")
}
