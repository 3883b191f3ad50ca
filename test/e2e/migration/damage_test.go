//go:build linux

package migration

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	old "lockbox/internal/storage/format1"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// damageEnvelope alters the stored envelope of the version that a home shows at a path.
func (h *homes) damageEnvelope(n *node, path string) {
	segments, err := filepath.Glob(n.Home + "/store/index-*/*.seg")
	must(h.t, err)
	found := false
	for _, name := range segments {
		data, err := os.ReadFile(name)
		must(h.t, err)
		var id circle.ID
		if table, _, _ := shelf.OpenTable(data); table != nil {
			id = table.Circle
		}
		for record := range store.Records(data) {
			if e, err := envelope.Parse(record.Payload); err != nil || record.Kind != store.KindEnvelope {
				continue
			} else if v, err := old.ReadHeader(id, e); err == nil && strings.Contains(h.Views[n.Name].Entries[path], v.ID.String()) {
				record.Payload[len(record.Payload)/2]++
				found = true
			}
		}
		must(h.t, os.WriteFile(name, data, 0o600))
	}
	if !found {
		h.t.Fatalf("%s has no envelope of %s", n.Name, path)
	}
}

func TestALoneDeviceDoesNotPassOffTheVersionBeforeADamagedOne(t *testing.T) {
	for name, isolate := range map[string]func(*homes, *node){
		"new circle": func(_ *homes, n *node) { n.Run("init", "--new-circle", "--name", "laptop") },
		"last member": func(h *homes, n *node) {
			// A copy signs the evictions, so that the home itself stays in format 1.
			shell(h.t, "cp", "-a", n.Home, h.Path("signer"))
			signer := h.Node("signer")
			signer.UsePhrase(h.Phrase)
			signer.Up()
			var devices []api.Device
			signer.JSON(&devices, "devices")
			for _, d := range devices {
				if d.State == "member" && d.Name != n.Name {
					signer.Try(nil, "evict", d.ID, "--yes") // Nobody hears of it, so it does not report success.
				}
			}
			signer.Stop()
			shell(h.t, "cp", signer.Home+"/identity/log", n.Home+"/identity/log")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := thaw(t, archive)
			n := h.nodes["laptop"]
			h.damageEnvelope(n, "notes")
			h.damageEnvelope(n, "target")
			h.damageEnvelope(n, "kept/new")
			isolate(h, n)
			for range 2 {
				h.up("laptop")
				for _, path := range []string{"notes", "target"} {
					if r := n.Try(nil, "cat", path); r.Status == 0 || !strings.Contains(r.Stderr, "damaged") {
						t.Errorf("cat %s gave %+v", path, r)
					}
				}
				if r := n.Try(nil, "verify"); r.Status == 0 || !strings.Contains(r.Stdout+r.Stderr, "notes") || !strings.Contains(r.Stdout+r.Stderr, "damaged-") {
					t.Errorf("verify gave %+v", r)
				}
				n.Stop()
			}
			h.up("laptop")
			if locally(n, "restore", "notes"); n.Cat("notes") != "third notes" || n.Cat("plain") != "first plain" {
				t.Errorf("the version before is %q", n.Cat("notes"))
			}
		})
	}
}
