//go:build linux

package e2e

import (
	"crypto/rand"
	"io"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestLostLaptopTurnsUp(t *testing.T) {
	w, desktop, laptop := pair(t)
	desktop.Put("edited", "0")
	desktop.Put("deleted", "kept")
	w.Settle(desktop, laptop)
	desktop.Stop()
	laptop.Save("edited", "on the laptop")
	laptop.Save("new", "only on the laptop")
	locally(laptop, "rm", "deleted")
	laptop.Stop()
	desktop.Up()
	desktop.Run("evict", laptop.Name, "--yes")

	laptop.Join(desktop)
	laptop.Up()
	w.Settle(desktop, laptop)
	files := agreed(t, desktop, laptop)
	wantVersions(t, files, "0", "kept", "on the laptop", "only on the laptop")
	if files["edited"] != "0" {
		t.Errorf("the evicted device's edit took the name: %q", files)
	}
}

func TestFileComesBackOnlyOnce(t *testing.T) {
	w, desktop, laptop, phone := trio(t)
	desktop.Stop()
	laptop.Put("f", "on both lost devices")
	laptop.Stop()
	phone.Stop()
	desktop.Up()
	desktop.Run("evict", laptop.Name, "--yes")
	desktop.Run("evict", phone.Name, "--yes")

	laptop.Join(desktop)
	laptop.Up()
	w.Settle(desktop, laptop)
	desktop.Run("rm", "f", patient)
	desktop.Stop()
	desktop.Up()
	phone.Join(desktop)
	phone.Up()
	w.Settle(desktop, laptop, phone)
	if files := agreed(t, desktop, laptop, phone); len(files) > 0 {
		t.Errorf("the deleted file is back: %q", files)
	}
}

func TestConflictComesBackAsAConflict(t *testing.T) {
	w, desktop, laptop, phone := trio(t)
	desktop.Stop()
	phone.Stop()
	laptop.Save("f", "on the laptop")
	laptop.Stop()
	phone.Up()
	phone.Save("f", "on the phone")
	laptop.Up()
	laptop.Await("has the conflict", func(s api.Status) bool { return s.Conflicts == 1 })
	laptop.Stop()
	phone.Stop()
	desktop.Up()
	desktop.Run("evict", laptop.Name, "--yes")

	laptop.Join(desktop)
	laptop.Up()
	w.Settle(desktop, laptop)
	wantVersions(t, agreed(t, desktop, laptop), "on the laptop", "on the phone")
	if n := desktop.Status().Conflicts; n != 1 {
		t.Errorf("it lists %d conflicts", n)
	}
}

func TestHeldDeviceJoinsAgainWithItsFiles(t *testing.T) {
	w, desktop, laptop := pair(t)
	phone := w.Node("phone")
	laptop.Stop()
	desktop.Run("evict", laptop.Name, "--yes")
	desktop.Stop()
	laptop.Up()
	phone.Join(laptop)
	phone.Up()
	phone.Put("f", "1")
	laptop.Stop()
	desktop.Up()
	phone.Await("is held", func(s api.Status) bool { return s.State == "held" })

	phone.Stop()
	phone.Join(desktop, "--keep-key")
	phone.Up()
	w.Settle(desktop, phone)
	wantFiles(t, map[string]string{"f": "1"}, desktop, phone)
}

func TestAdminApprovesAForgottenPhrase(t *testing.T) {
	t.Parallel()
	org := proctest.New(t).Org(1)
	n := org.Circle("ada", "laptop")[0]
	before := n.Status().Epoch
	var replaced struct{ Phrase, Code string }
	n.JSON(&replaced, "phrase", "--forgotten")
	org.Admin.Run("admin", "approve-phrase", "ada", "--code", replaced.Code, "--yes")
	n.Await("has the approval", func(s api.Status) bool { return s.Epoch != before })
	wantFailure(t, n.Try(nil, "invite"), 1, "phrase")
	n.UsePhrase(replaced.Phrase)
	n.Invite()
}

func TestStatusSaysThatTheHubIsGone(t *testing.T) {
	t.Parallel()
	org := proctest.New(t).Org(1)
	n := org.Circle("ada", "laptop")[0]
	org.Hubs[0].Kill()
	n.Await("misses its hub", func(s api.Status) bool { return s.HubError != "" })
	if status := n.Run("status"); !strings.Contains(status, "not connected") {
		t.Errorf("status says %q", status)
	}
}

func TestNewCircleTakesTheFilesAlong(t *testing.T) {
	w, a, b := pair(t)
	a.Put("f", "1")
	a.Stop()
	a.Init("--new-circle")
	a.Up()
	c := w.Node("gamma")
	c.Join(a)
	c.Up()
	w.Settle(a, c)
	wantFiles(t, map[string]string{"f": "1"}, a, c)
	if slices.Contains(a.Status().Members, b.ID) {
		t.Error("the old circle's device came along")
	}
}

func TestStoppingInTheMiddleOfCalls(t *testing.T) {
	_, a, _ := pair(t)
	a.Put("f", proctest.Random(8<<20))
	download, err := a.API.Open(t.Context(), "f", "")
	must(t, err)
	defer download.Close()
	body, feed := io.Pipe()
	uploaded := make(chan proctest.Result)
	go func() { uploaded <- a.Try(body, "put", "-", "g") }()
	_, err = io.CopyN(feed, rand.Reader, 8<<20)
	must(t, err)

	a.Stop()
	must(t, feed.Close())
	wantFailure(t, <-uploaded, 1, "the device stopped")
	if _, err := io.Copy(io.Discard, download); err == nil {
		t.Error("half a download passed for the whole")
	}
	a.Up()
	if files := list(t, a); len(files) != 1 {
		t.Errorf("the folder holds %+v", files)
	}
}
