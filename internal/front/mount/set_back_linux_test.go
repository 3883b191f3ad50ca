package mount_test

import "testing"

// The bytes are the same as before, as they are once a database has rolled a transaction back.
func TestDraftGoesBesideAFileThatAnotherDeviceHasSetBack(t *testing.T) {
	a, b := pair(t, "dd")
	const old = "the state before"
	a.Put("d/f", old)
	sync(a, b)
	drafted := a.update("d/f", old)
	a.awaitDrafts(1)
	a.kill()
	b.sh(`dd if=d/f of=d/f conv=notrunc`)
	a.up()
	a.world.Settle(a.Node, b.Node)
	sync(a, b)
	b.expectFiles("d", old, drafted)
	b.expect("d/f", old)
}
