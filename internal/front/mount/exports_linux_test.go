package mount_test

import "testing"

func TestAnExportThatIsBroughtBackSendsNothingThatWasIgnored(t *testing.T) {
	for name, above := range map[string]string{"with a list": "*.key", "with rules alone": "other"} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			a.sh(`mkdir -p work/p/d/e; echo "$1" > work/.lockboxignore; printf '*.env\nout/\n' > work/p/.lockboxignore
				cd work/p/d; mkdir out; echo shared > plain; echo secret | tee own.env e/own.env out/f
				[ "$1" = other ] || echo secret | tee above.key e/above.key`, above)
			sync(a, b)
			a.Stop()
			out := a.world.Path("out")
			a.Run("export", out, "--path", "work/p")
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
