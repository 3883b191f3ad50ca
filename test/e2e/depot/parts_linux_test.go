package depot

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// copyIn starts a copy onto a mount, and returns its input and what ends it. It is another process,
// since each child of this one would close the file, and so save it.
func copyIn(t *testing.T, to string) (in io.Writer, finish func()) {
	copier := exec.CommandContext(t.Context(), "dd", "bs=64k", "status=none", "of="+to)
	pipe := must.Get(copier.StdinPipe())
	must.Get(0, copier.Start())
	return pipe, func() { must.Get(0, errors.Join(pipe.Close(), copier.Wait())) }
}

func awaitSize(t *testing.T, w *proctest.World, n *node, path string, size int) {
	w.Eventually(n.Name+" lists the file's size", func() error {
		found, err := n.API.List(t.Context(), path, false)
		if err == nil && found[0].Size != int64(size) {
			return fmt.Errorf("it has %d bytes", found[0].Size)
		}
		return err
	})
}

func TestNoReaderGetsPartOfAFileThatDoesNotFitTheDepot(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	o.Admin.Run("admin", "policy", "--standby", "on", "--standby-size", "3MB") // With more, the hubs would keep the whole file for a rescue.
	o.Admin.Run("admin", "policy", "--depot-size", "3MB")
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Stop()
	laptop.Up("--mount", w.Path("here"))
	defer laptop.Stop()
	laptop.Await("is alone with the depot", alone)
	laptop.Deposit("mounted", "")
	w.Eventually("the folder is mounted", func() error { _, err := os.Stat(w.Path("here/mounted")); return err })

	video, part := proctest.Random(6<<20), 1<<20
	in, finish := copyIn(t, w.Path("here/video"))
	must.Get(io.WriteString(in, video[:part]))
	w.Eventually("the part is written", func() error {
		if info, err := os.Stat(w.Path("here/video")); err != nil || info.Size() != int64(part) {
			return errors.New("it is not")
		}
		return nil
	})
	laptop.Run("sync", "--wait=deposited", patience)
	must.Get(io.WriteString(in, video[part:]))
	finish()
	laptop.Await("finds the depot full", func(s api.Status) bool { return s.Depot == api.DepotFull })
	laptop.Sleep()
	laptop.Stop()

	desktop.Up("--mount", w.Path("there"))
	defer desktop.Stop()
	awaitSize(t, w, desktop, "video", len(video))
	says(t, desktop.Try(nil, "cat", "video"), 1, "not on this device")
	says(t, desktop.Try(nil, "get", "video", w.Path("copy")), 1, "not on this device")
	says(t, desktop.Try(nil, "get", "/", w.Path("all")), 1, "video", "not on this device")
	w.Eventually("the folder is mounted", func() error { _, err := os.Stat(w.Path("there/mounted")); return err })
	if data, err := os.ReadFile(w.Path("there/video")); !errors.Is(err, syscall.EHOSTDOWN) {
		t.Errorf("the mount gives %d bytes, and %v", len(data), err)
	}
	desktop.Stop()
	says(t, desktop.Try(nil, "export", w.Path("exported")), 1, "video", "cut short")

	desktop.Up()
	laptop.Up()
	desktop.Await("has met the laptop", func(s api.Status) bool { return s.PeersOnline == 1 })
	reads(t, desktop, "video", video)
}

func TestAFileThatIsLargerThanTheDiskIsReadWhole(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	laptop, desktop := w.Circle("laptop")[0], w.Node("desktop")
	desktop.LimitDisk(16 << 20)
	desktop.Join(laptop)
	desktop.Up()
	laptop.Stop()
	laptop.Up("--mount", w.Path("here"))
	defer laptop.Stop()
	laptop.Put("mounted", "")
	root := "/proc/" + strconv.Itoa(laptop.PID()) + "/root"
	w.Eventually("the folder is mounted", func() error { _, err := os.Stat(root + w.Path("here/mounted")); return err })

	video, part := proctest.Random(24<<20), 1<<20
	in, finish := copyIn(t, root+w.Path("here/video"))
	must.Get(io.WriteString(in, video[:part]))
	var unfinished string
	w.Eventually("the part is beside its name", func() error {
		found, err := desktop.API.List(t.Context(), "", false)
		for _, e := range found {
			if strings.HasPrefix(e.Path, "video (unfinished ") && e.Size == int64(part) {
				unfinished = e.Path
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("it lists %v", found))
	})
	reads(t, desktop, unfinished, video[:part])
	must.Get(io.WriteString(in, video[part:]))
	finish()
	awaitSize(t, w, desktop, "video", len(video))
	desktop.Run("get", "video", w.Path("copy"))
	if got := w.ReadFile("copy"); string(got) != video {
		t.Errorf("get has written %d bytes", len(got))
	}
	desktop.Stop()
	desktop.Up()
	reads(t, desktop, "video", video)
}
