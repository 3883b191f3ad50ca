package depot

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// awaitReport waits until the hubs have a device's counts of its unsynced files, and of the deposited among them.
func awaitReport(w *proctest.World, o *proctest.Org, n *node, unsynced, deposited int) {
	w.Eventually("the hubs have the counts of "+n.Name, func() error {
		var devices []admin.Device
		o.Admin.JSON(&devices, "admin", "devices")
		for _, d := range devices {
			if d.ID == n.ID && d.Deposited != nil && *d.Unsynced == unsynced && *d.Deposited == deposited {
				return nil
			}
		}
		return fmt.Errorf("they have %+v", devices)
	})
}

func TestEveryEvictionSaysWhatBecomesOfDepositedWork(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Deposit("thesis", "finished")
	awaitReport(w, o, laptop, 1, 1)
	dryRun := func(args ...string) proctest.Result {
		return o.Admin.Try(nil, append(append([]string{"admin"}, args...), "--dry-run")...)
	}
	for _, r := range []proctest.Result{dryRun("evict", "ada", "laptop"), laptop.Try(nil, "evict", "laptop")} {
		if says(t, r, r.Status, "1 file in the depot", "`lockbox recover`, on a device that stays"); strings.Contains(r.Stderr, "only copy") {
			t.Errorf("deposited work is called the only copy: %s", r.Stderr)
		}
	}
	laptop.Kill()
	both := w.WriteFile("both.csv", "user,device\nada,laptop\nada,desktop\n")
	for _, r := range []proctest.Result{dryRun("evict", "--from", both), dryRun("offboard", "ada")} {
		says(t, r, 0, "1 file in the depot", "No member will be left to open the depot", "only copy")
	}

	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	for _, r := range []proctest.Result{
		dryRun("evict", "ada", "desktop"), dryRun("evict", "--from", w.WriteFile("last.csv", "user,device\nada,desktop\n")),
		dryRun("offboard", "ada"), dryRun("offboard", "--from", w.WriteFile("leavers.csv", "user\nada\n")),
	} {
		says(t, r, 0, "Only desktop can open the last work of laptop")
	}
	desktop.Up()
	desktop.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 1 })
	spare := w.Node("spare")
	spare.Join(desktop)
	says(t, dryRun("evict", "ada", "desktop"), 0, "Only desktop can open the last work of laptop")
	if r := dryRun("evict", "ada", "spare"); strings.Contains(r.Stderr, "last work") {
		t.Errorf("a device that came later is taken for a reader: %s", r.Stderr)
	}
	desktop.Await("has reached the depot", func(s api.Status) bool { return s.Depot == api.DepotReady })
	desktop.Run("recover", "laptop", "--yes")
	w.Eventually("the warning has gone", func() error {
		if r := dryRun("evict", "ada", "desktop"); strings.Contains(r.Stderr, "last work") {
			return fmt.Errorf("it says %s", r.Stderr)
		}
		return nil
	})
}

func TestAnUploadUnderWayIsNotSafe(t *testing.T) {
	h := newHome(t)
	h.laptop.Await("is safe", func(s api.Status) bool { return s.Safe })
	for name, upload := range map[string]func(body io.Reader) error{
		"by the API": func(body io.Reader) error {
			_, err := h.laptop.API.Change(api.Wait{Level: api.Deposited}).Put(t.Context(), "film", body)
			return err
		},
		"by the command": func(body io.Reader) error {
			if r := h.laptop.Try(body, "put", "-", "film", "--wait=deposited"); r.Status != 0 {
				return fmt.Errorf("%+v", r)
			}
			return nil
		},
	} {
		body, feed := io.Pipe()
		done := make(chan error, 1)
		go func() { done <- upload(body) }()
		_, _ = io.WriteString(feed, proctest.Random(1<<20)) // The upload reports a failure.
		h.laptop.Await("counts the upload "+name, func(s api.Status) bool { return !s.Safe && strings.Contains(s.Verdict, "1 upload (film)") })
		if _ = feed.Close(); <-done != nil {
			t.Fatalf("the upload %s has failed", name)
		}
		h.laptop.Await("is safe again", func(s api.Status) bool { return s.Safe })
	}
}

func TestAFileThatNoDepotCouldHoldIsNamed(t *testing.T) {
	t.Parallel()
	o := proctest.New(t).Org(1)
	o.Admin.Run("admin", "policy", "--depot-size", "3MB")
	devices := o.Circle("ada", "laptop", "desktop")
	laptop := devices[0]
	devices[1].Stop()
	devices[1].Up("--cache-size=1MB") // It takes no parts.
	devices[1].Run("sync", patience)
	devices[1].Stop()
	laptop.Await("is alone with the depot", alone)
	says(t, laptop.Try(strings.NewReader(proctest.Random(4<<20)), "put", "-", "video", "--wait=deposited"), 3, "too large for the depot")
	laptop.Await("names the file", func(s api.Status) bool {
		return !s.Safe && strings.Contains(s.Verdict, "too little for 1 file (video)")
	})
	laptop.Deposit("note", "small")
	if said := laptop.Run("status"); strings.Contains(said, "full") {
		t.Errorf("the depot is nearly empty, and the status is %s", said)
	}
}
