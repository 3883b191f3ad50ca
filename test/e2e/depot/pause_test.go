package depot

import (
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func noting(words string) func(api.Status) bool {
	return func(s api.Status) bool { return strings.Contains(strings.Join(s.Notes, " "), words) }
}

func TestAPausedDeviceIsAsleepToTheOthers(t *testing.T) {
	h := newHome(t)
	arrive(h.desktop)
	h.laptop.Put("before", "kept")
	h.laptop.Run("pause")
	h.laptop.Kill()
	h.laptop.Up()
	reads(t, h.laptop, "before", "kept")
	for _, level := range []string{"deposited", "synced", "all"} {
		says(t, h.laptop.Try(strings.NewReader(level), "put", "-", level, "--wait="+level, patience), 3, "saved on this device, but this device is paused")
	}
	says(t, h.laptop.Try(nil, "sync"), 3, "this device is paused")
	says(t, h.laptop.Try(nil, "status"), 0, "Not synced", "This device is paused")

	h.desktop.Await("knows of the pause", noting("laptop is paused"))
	says(t, h.desktop.Try(nil, "devices"), 0, "online", ", paused")
	says(t, h.desktop.Try(nil, "sync", "--wait=deposited", patience), 0, "Paused: laptop")
	report := proctest.Random(300_000)
	h.desktop.Deposit("report", report)
	says(t, h.desktop.Try(nil, "sync"), 3, "in the depot", "paused on laptop")
	if l, d := h.laptop.Status(), h.desktop.Status(); l.Files != 4 || l.Deposited != 0 || l.Safe || d.Files != 2 {
		t.Fatalf("something has passed: %+v and %+v", l, d)
	}
	h.desktop.Stop()
	h.laptop.Run("resume")
	h.laptop.Await("is alone with the depot", alone)
	h.laptop.Run("sync", "--wait=deposited", patience)
	reads(t, h.laptop, "report", report)
}

func TestAPausedDeviceHearsOfJoinsAndEvictions(t *testing.T) {
	h := newHome(t)
	arrive(h.desktop)
	h.laptop.Put("before", "kept")
	h.desktop.Run("pause")
	phone := h.Node("phone")
	phone.Join(h.laptop)
	h.desktop.Await("has heard of the join", func(s api.Status) bool { return len(s.Members) == 3 })
	h.desktop.Save("during", "saved")
	h.laptop.Run("evict", "phone", "--yes")
	h.desktop.Await("has rewrapped", func(s api.Status) bool { return s.Paused && len(s.Members) == 2 && s.StaleEnvelopes == 0 })
	h.desktop.Run("resume")
	h.desktop.Run("sync", patience)
	reads(t, h.laptop, "during", "saved")
	h.desktop.Run("pause")
	h.laptop.Run("evict", "desktop", "--yes")
	h.desktop.Await("knows that it is out", func(s api.Status) bool { return !s.Serving() })
}

func TestATransferIsLimitedPausedAndLetGo(t *testing.T) {
	t.Parallel()
	devices := proctest.New(t).Circle("laptop", "desktop")
	laptop, desktop, film := devices[0], devices[1], proctest.Random(24<<20)
	laptop.Stop()
	laptop.Up("--upload-limit=1GB")
	laptop.Run("limit", "--upload=200kB")
	laptop.Stop()
	laptop.Up("--upload-limit=1GB")
	says(t, laptop.Try(nil, "limit"), 0, "uploads at most 200")
	laptop.Save("film", film)
	desktop.Await("has a part", func(s api.Status) bool { return s.BytesReceived > 200_000 && s.Files == 1 })
	desktop.Run("pause")
	says(t, desktop.Try(nil, "cat", "film"), 1, "this device is paused")
	laptop.Run("pause")
	desktop.Run("resume")
	desktop.Await("knows of the pause", noting("laptop is paused"))
	says(t, desktop.Try(nil, "cat", "film"), 1, `"laptop" has it, and is paused`)
	laptop.Run("resume")
	laptop.Run("limit", "--upload=0")
	laptop.Run("sync", patience)
	laptop.Stop()
	reads(t, desktop, "film", film)
}

func TestAMeteredDeviceFetchesOnlyWhatIsRead(t *testing.T) {
	for name, flags := range map[string][]string{"whole": nil, "cache": {"--cache-size=100MB"}} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t)
			h.desktop.Up(flags...)
			h.desktop.Run("metered", "yes")
			h.laptop.Await("knows of the link", noting("desktop is on a metered link"))
			files := map[string]string{"small": proctest.Random(40_000), "medium": proctest.Random(400_000), "large": proctest.Random(3 << 20)}
			for path, content := range files {
				h.laptop.Deposit(path, content)
			}
			h.desktop.Put("sent", proctest.Random(2<<20))
			says(t, h.desktop.Try(nil, "sync", patience), 0, "This device's changes are synced", "metered")
			if l, d := h.laptop.Status(), h.desktop.Status(); l.Unsynced != 3 || d.Absent != 3 || d.BytesReceived > 40_000 {
				t.Fatalf("content has come unasked: %+v and %+v", l, d)
			}

			reads(t, h.desktop, "small", files["small"])
			h.desktop.Run("pin", "medium")
			h.laptop.Await("counts the two copies", func(s api.Status) bool { return s.Unsynced == 1 })
			files["small"] = proctest.Random(40_000)
			h.laptop.Deposit("small", files["small"])
			h.desktop.Await("shows the edit of a file that is read", func(api.Status) bool { return h.desktop.Cat("small") == files["small"] })

			h.laptop.Deposit("draft", proctest.Random(40_000))
			h.desktop.Run("sync", patience)
			h.desktop.Run("mv", "draft", "final", patience)

			h.desktop.Run("metered", "no")
			h.laptop.Run("sync", patience)
			h.laptop.Stop()
			h.hub.Stop()
			for path, content := range files {
				reads(t, h.desktop, path, content)
			}
		})
	}
}
