package mount_test

import "testing"

func TestAnExportWithTrueNamesIsBroughtBackByPutOrCp(t *testing.T) {
	for name, above := range map[string]string{"with a list": "*.key", "with rules alone": "other"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			a.sh(`mkdir -p work/p/d/e; echo "$1" > work/.lockboxignore; printf '*.env\nout/\n' > work/p/.lockboxignore
				cd work/p/d; mkdir out; echo shared > plain; echo secret | tee own.env e/own.env out/f
				[ "$1" = other ] || echo secret | tee above.key e/above.key`, above)
			sync(a, b)
			a.Stop()
			out := a.world.Path("out")
			a.Run("export", out, "--path", "work/p", "--true-names")
			b.sh(`cp -r "$1" whole; cp -r "$1/d" part; mkdir one; cp "$1/d/own.env" "$1/d/plain" one`, out)
			b.Run("put", out+"/d", "put", "--wait", "saved")
			a.up()
			sync(b, a)
			const count = `grep -rlx "$1" whole part one put | wc -l`
			if sent, shared := a.sh(count, "secret"), a.sh(count, "shared"); sent != "0\n" || shared != "4\n" {
				t.Errorf("the other device has %s", a.sh(`grep -r . whole part one put`))
			}
			b.sh(`diff -r "$1/d" whole/d; diff -r "$1/d" part; diff -r "$1/d" put; cmp "$1/d/own.env" one/own.env`, out)
		})
	}
}

func TestAnExportSendsNothingThatWasIgnoredHoweverItComesBack(t *testing.T) {
	a, b := pair(t, "tar", "rsync")
	a.sh(`mkdir -p work/p/d; printf '*.key\nprivate/\n' > work/.lockboxignore; cd work/p/d; mkdir -p private/secret-name
		echo shared > plain; echo secret | tee above.key private/f private/secret-name/f
		for i in 1 2 3 4 5 6; do ln -s /secret private/link$i; done`)
	sync(a, b)
	a.Stop()
	out := a.world.Path("out")
	a.Run("export", out, "--path", "work/p")
	b.sh(`mkdir back; cd back; mkdir tar picked; tar c -C "$1" d | tar x -C tar; rsync -a "$1/d" rsync; cp -a "$1/d" cp; cp -a "$1"/d/private/* picked`, out)
	a.up()
	sync(b, a)
	b.expectOutput(`grep -rlx secret back | wc -l`, "11\n")
	a.expectOutput(`grep -rlx shared back | wc -l`, "3\n")
	a.expectOutput(`grep -rl secret back || true; find back -type l -o -name '*secret*'`, "")
}
