package mount_test

import "testing"

func TestARuleThatComesLateLeavesAUnitWhole(t *testing.T) {
	t.Parallel()
	const unpack = `cd "$1"; mkdir t; for i in $(seq "$2"); do echo $i > t/$i; echo secret > t/$i.o; done; echo '*.o' > t/.lockboxignore
		tar cf t.tar t/[0-9]* t/.lockboxignore; cd - > /dev/null; tar xf "$1/t.tar"`
	for name, c := range map[string]struct{ script, files string }{
		"a copy":            {unpack, "2"},
		"a large copy":      {unpack, "600"},
		"a moved file":      {`echo 1 > f; mv f .env`, ""},
		"a moved directory": {`mkdir out; echo 1 > out/f; mv out build`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, "tar")
			a.sh(`mkdir p; cd p; touch .lockboxunit; printf '.env\nbuild/\n' > .lockboxignore; echo 1 > kept`)
			sync(a, b)
			a.sh(`cd p; `+c.script+`; echo 2 >> kept`, t.TempDir(), c.files)
			sync(a, b)
			b.awaitOutput(`cat p*/kept; ls`, "1\n2\np\n")
			b.expectOutput(`grep -rl secret . || true`, "")
			b.Run("verify")
		})
	}
}

func TestARuleThatComesLateTakesTheStoresInsideWhatItCovers(t *testing.T) {
	a, b := pair(t, "tar", "git")
	a.sh(levelDB+`cd "$1"; mkdir -p p/vendor/x.app/Contents; echo secret > p/vendor/x.app/Contents/f; git init -q p/vendor/m; use p/vendor/level secret
		echo vendor > p/.lockboxignore; tar cf p.tar p/vendor p/.lockboxignore; cd - > /dev/null; tar xf "$1/p.tar"`, t.TempDir())
	sync(a, b)
	b.expectOutput(`find p`, "p\np/.lockboxignore\n")
	a.expectOutput(`cat p/vendor/x.app/Contents/f; git -C p/vendor/m fsck 2> /dev/null; ls p/vendor`, "secret\nlevel\nm\nx.app\n")
}

func (d *device) awaitOutput(script, want string) {
	d.t.Helper()
	d.world.Eventually(script+" gives "+want, func() error {
		got := d.sh(script)
		return errIf(got != want, "it gives "+got)
	})
}
