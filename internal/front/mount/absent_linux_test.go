package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// withoutContent returns a circle of three, of which c has none of the named files on its disk.
func withoutContent(t *testing.T, names ...string) (a, b, c *device, content string) {
	t.Helper()
	a, b = pair(t)
	content = proctest.Random(3 << 20)
	for _, name := range names {
		a.write(name, name+content)
	}
	sync(a, b)
	c = newDevice(t, a.world, "small")
	c.Join(a.Node)
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.Run("sync")
	c.awaitAbsent(len(names), names[0])
	return a, b, c, content
}

// awaitAbsent waits until a cache lacks so many files, and has no piece of them. It may have
// fetched some before it knew of the other copies. A purge of any path frees that.
func (c *device) awaitAbsent(files int, purged string) {
	c.Await("lists the files and has none", func(s api.Status) bool { return s.Absent == files && s.AbsentUnsynced == 0 })
	c.Run("history", "--purge", purged, "--yes")
	c.Await("has freed them", func(s api.Status) bool { return s.Stored < 1<<20 })
}

func TestOfflineCacheLinksAFileThatIsNotHere(t *testing.T) {
	a, b, c, content := withoutContent(t, "f")
	c.Stop()
	a.sh(`rm f`)
	a.Stop()
	b.Stop()
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.sh(`ln f g; ln f gone; rm gone; test f -ef g`)
	c.Run("sync", "--wait", "saved")
	c.kill()
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.sh(`test f -ef g`)
	a.up()
	b.up()
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(a, b, c)
	for _, d := range []*device{a, b, c} {
		d.expect("g", "f"+content)
		d.sh(`test "$(ls)" = g`)
	}
}

func TestFilesThatAreNotHereWorkLikeOthers(t *testing.T) {
	a, b, c, content := withoutContent(t, "read", "appended", "patched", "cut", "moved", "kept open")
	open := c.open("kept open", os.O_RDONLY)
	a.write("kept open", "replaced")
	c.expect("read", "read"+content)
	c.sh(`printf more >> appended; printf P 1<> patched; truncate -s 2000000 cut; mv moved there; ln there linked`)
	sync(c, a, b)
	for _, d := range []*device{b, c} {
		d.expect("appended", "appended"+content+"more")
		d.expect("patched", "Patched"+content)
		d.expect("cut", ("cut" + content)[:2000000])
	}
	c.expectLinked("moved"+content, "there", "linked")
	b.expectApart("moved"+content, "there", "linked")
	old := make([]byte, len(content))
	if _, err := open.ReadAt(old, int64(len("kept open"))); err != nil || string(old) != content {
		t.Errorf("the open file no longer has its bytes: %v", err)
	}
}

func TestFileThatNobodyInReachHas(t *testing.T) {
	a, b, c, content := withoutContent(t, "read", "patched", "overwritten", "removed")
	a.Stop()
	b.Stop()
	if got, err := os.ReadFile(c.path("read")); !errors.Is(err, syscall.EHOSTDOWN) || len(got) > 0 {
		t.Errorf("reading gave %d bytes and %v", len(got), err)
	}
	f := c.open("patched", os.O_WRONLY)
	_, err := f.WriteAt([]byte("P"), 0)
	if err = errors.Join(err, f.Close()); !errors.Is(err, syscall.EHOSTDOWN) {
		t.Errorf("a write into it gave %v", err)
	}
	c.write("overwritten", "overwritten"+content) // the bytes that it had, in chunks that must be new
	c.sh(`rm removed; ls -l`)
	forgetAll(c.dir)
	c.expect("overwritten", "overwritten"+content)

	a.up()
	b.up()
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(c, a, b)
	c.expect("read", "read"+content)
	if got := b.read("patched"); got[1:] != "atched"+content {
		t.Error("the write that failed has damaged the file")
	}
}

func TestWaitForContentCanBeInterrupted(t *testing.T) {
	a, b, c, _ := withoutContent(t, "buffered", "direct")
	c.write("here", "x")
	c.Stop()
	c.Up("--mount", c.dir, "--cache-size", "1MiB", "--download-limit", "20kB")
	a.world.Settle(a.Node, b.Node, c.Node)
	for _, script := range []string{`dd if=direct iflag=direct bs=1M`, `cat buffered`} {
		reader := c.start(`exec ` + script + ` > /dev/null`)
		before := c.Status().BytesReceived
		c.world.Eventually("the program waits in a read", func() error {
			call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", reader.Process.Pid))
			return errors.Join(err, errIf(!strings.HasPrefix(string(call), fmt.Sprint(syscall.SYS_READ, " ")), string(call)))
		})
		c.expect("here", "x")
		must(t, reader.Process.Signal(syscall.SIGTERM))
		err := reader.Wait()
		if got := c.Status().BytesReceived - before; !reader.ProcessState.Sys().(syscall.WaitStatus).Signaled() || got > 800_000 {
			t.Errorf("%s ended with %v, after %d bytes had come", script, err, got)
		}
	}
}

func TestChangeToAFileThatCannotComeIsRefusedAtOnce(t *testing.T) {
	a, b, c, content := withoutContent(t, "log", "source")
	a.write("log", "log2"+content)
	c.write("target", "mine")
	sync(a, b, c)
	c.awaitAbsent(2, "source")
	a.Stop()
	b.Stop()
	f := c.open("log", os.O_WRONLY|os.O_APPEND)
	_, appended := f.WriteString("a line")
	must(t, f.Close())
	for what, err := range map[string]error{
		"append":      appended,
		"extend":      os.Truncate(c.path("log"), 4<<20),
		"rename over": os.Rename(c.path("source"), c.path("target")),
	} {
		if !errors.Is(err, syscall.EHOSTDOWN) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	if _, err := c.API.Change(api.Wait{Level: api.Saved}).Restore(t.Context(), "log", ""); err == nil || !strings.Contains(err.Error(), "online") {
		t.Errorf("restoring a version that is not here gave %v", err)
	}
	c.expect("target", "mine")
	if s := c.Status(); s.Unsynced != 0 {
		t.Errorf("the refused changes have left %d files unsynced", s.Unsynced)
	}
}

func TestEditOfAFileThatWasNotHereIsWholeOnItsAuthor(t *testing.T) {
	a, b, c, content := withoutContent(t, "log")
	f := c.open("log", os.O_WRONLY|os.O_APPEND)
	_, err := f.WriteString("a line")
	must(t, err)
	a.Stop()
	b.Stop()
	must(t, errors.Join(f.Sync(), f.Close()))
	c.Stop()
	c.Up("--mount", c.dir, "--cache-size", "1MiB")
	c.expect("log", "log"+content+"a line")
}

func TestFileIsTheSameToStatAndOpenWhenItsEarlierVersionStandsIn(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, a.world, "slow")
	c.Join(a.Node)
	c.up()
	a.write("f", proctest.Random(100_000))
	old := a.read("f")
	sync(a, b, c)
	c.Stop()
	content := proctest.Random(6 << 20)
	a.write("f", content)
	a.Run("sync")
	c.Up("--mount", c.dir, "--download-limit", "20kB")
	c.world.Eventually("the new version is listed", func() error {
		info, err := os.Stat(c.path("f"))
		return errIf(err != nil || info.Size() != int64(len(content)), "it is not")
	})
	c.sh(`ls -l`)
	a.Stop()
	b.Stop()
	c.world.Eventually("the earlier version stands in", func() error { return errIf(c.Try(nil, "cat", "f").Status != 0, "it does not") })
	c.sh(`cp f copy`)
	c.expect("copy", old)
}

func TestOfflineCacheRenamesAFileThatOutlivedItsDeletion(t *testing.T) {
	for name, change := range map[string]string{"mv": `mv g h`, "ln": `ln g h; rm g`, "chmod": `chmod 600 g; mv g h`} {
		t.Run(name, func(t *testing.T) {
			a, b, c, content := withoutContent(t, "f", "other")
			start := func() { c.Up("--mount", c.dir, "--cache-size", "1MiB") }
			meet := func() {
				a.up()
				b.up()
				a.world.Settle(a.Node, b.Node, c.Node)
				sync(a, b, c)
			}
			c.Stop()
			a.sh(`rm f`)
			a.Stop()
			b.Stop()
			start()
			c.sh(`mv f g`)
			meet()
			c.awaitAbsent(2, "other")
			a.Stop()
			b.Stop()
			c.sh(`if mv g other; then exit 1; fi`) // That would retire a file for bytes that are not here.
			c.sh(change)
			c.Run("sync", "--wait", "saved")
			c.kill()
			start()
			c.sh(`test -e h; test ! -e g`)
			meet()
			for _, d := range []*device{a, b, c} {
				d.expect("h", "f"+content)
				d.expect("other", "other"+content)
				d.sh(`test ! -e g`)
			}
		})
	}
}

func TestNameOfAHalfSentFileThatOutlivedItsDeletionGoesOrGivesAnError(t *testing.T) {
	a, b := pair(t)
	slowly := func() { a.Up("--upload-limit", "10kB") }
	awaitName := func(name string) {
		a.world.Eventually("b lists "+name, func() error {
			_, err := os.Stat(filepath.Join(b.dir, name))
			return err
		})
	}
	content := proctest.Random(20 << 20)
	a.Stop()
	slowly()
	a.Save("f", content)
	awaitName("f")
	b.Stop()
	a.Run("rm", "f", "--wait", "saved")
	a.Run("mkdir", "later", "--wait", "saved")
	a.Stop()
	b.up()
	b.sh(`if ln f one; then exit 1; fi; mv f one`)
	slowly()
	awaitName("later")
	a.Stop()
	b.sh(`if mv one two; then test ! -e one; fi`)
	b.Run("sync", "--wait", "saved")
	a.up()
	a.world.Settle(a.Node, b.Node)
	b.sh(`test ! -e one || mv one two`)
	sync(a, b)
	for _, d := range []*device{a, b} {
		d.expect("two", content)
		d.sh(`test ! -e one`)
	}
}

func TestTimeoutBoundsTheFetchBeforeAMove(t *testing.T) {
	a, b, c, content := withoutContent(t, "f", "g")
	a.Pause()
	b.Pause()
	// With no bound, the fetch ends once the members count as offline, and with another message.
	r := c.Try(nil, "mv", "f", "g", "--timeout", "1s")
	if r.Status != 1 || !strings.Contains(r.Stderr, "stopped answering") {
		t.Errorf("the move ended with %+v", r)
	}
	a.Resume()
	b.Resume()
	a.world.Settle(a.Node, b.Node, c.Node)
	c.expect("g", "g"+content)
	c.Run("mv", "f", "g", "--timeout", "5m")
	c.expect("g", "f"+content)
}

func TestACacheBringsBackADeletedFileOnlyIfADeviceHasItsBytes(t *testing.T) {
	a, b, c, content := withoutContent(t, "kept", "purged")
	c.sh(`rm kept purged`)
	sync(c, a, b)
	for _, d := range []*device{a, b} {
		d.Run("history", "--purge", "purged", "--yes")
	}
	a.write("later", "1") // Its report follows that of the purge.
	b.write("last", "1")
	a.world.Settle(a.Node, b.Node, c.Node)
	sync(a, b, c)
	c.sh(`echo new > kept; echo new > purged`)
	c.expectOutput(`ls purged*`, "purged\n")
	sync(c, a, b)
	if a.sh(`cat kept\ *`) != "kept"+content {
		t.Error("the copy has other bytes")
	}
}
