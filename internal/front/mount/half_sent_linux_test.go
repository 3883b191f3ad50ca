package mount_test

import (
	"os"
	"testing"

	"lockbox/test/proctest"
)

func TestAHalfSentFileCanBeLinked(t *testing.T) {
	a, b := pair(t)
	b.Stop()
	kept, moved := proctest.Random(8<<20), proctest.Random(8<<20)
	a.Save("kept", kept)
	a.Save("moved", moved)
	b.Up("--mount", b.dir, "--download-limit", "100kB")
	a.world.Eventually("both files are listed", func() error {
		entries, _ := os.ReadDir(b.dir)
		return errIf(len(entries) != 2, "they are not")
	})
	a.Stop()
	b.sh(`ln kept link; test kept -ef link; mkdir d; ln moved d/moved; rm moved; sync .`)
	b.kill()
	b.Up("--mount", b.dir, "--download-limit", "1GB")
	b.sh(`test kept -ef link; test -f d/moved`)
	a.Up("--mount", a.dir, "--history-days", "0")
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expect("kept", kept)
		d.expect("link", kept)
		d.expect("d/moved", moved)
		d.sh(`test ! -e moved`)
		d.Run("verify")
	}
}
