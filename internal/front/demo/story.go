package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"lockbox/internal/front/api"
	"lockbox/internal/front/demo/machine"
)

const (
	folderFiles = 1000
	staleFiles  = 300
	daysFiles   = 20
)

// A chapter's steps run in order, until one fails.
type chapter struct {
	title string
	steps []step
}

type step = func() error

func (d *demo) story() []chapter {
	devices := append(d.survivors(), d.laptop)
	documents, notes := newTree("documents", folderFiles, 4096), newTree("notes", staleFiles, 1024)
	report, drafts := newTree("report", daysFiles, 20_000), newTree("drafts", daysFiles, 20_000)
	slides, letters := newTree("slides", daysFiles, 20_000), newTree("letters", daysFiles, 20_000)
	up := func(m *machine.Machine) error { return m.Up() }
	return []chapter{
		{"Start three hubs, and a circle of four devices for Ada", []step{
			func() error { return d.admin.StartOrg(d.hubs) },
			func() error { return d.admin.Enrol("ada", d.path("ada.enrol"), devices) },
			d.check("joined", "desktop, server, laptop and tablet are members", func() (bool, error) {
				s, err := d.tablet.Status()
				return len(s.Members) == len(devices), err
			}),
		}},
		{fmt.Sprintf("Save a folder of %d files on the laptop", folderFiles), []step{
			d.put(d.laptop, documents, "all"),
			d.check("synced", "the desktop reads the same bytes", d.holds(d.desktop, documents)),
			d.check("opaque", "the desktop's disk shows neither the folder's name nor a file's bytes", hides(documents, d.desktop)),
		}},
		{"At work, with her other devices off, Ada saves a report and shuts the lid", []step{
			each((*machine.Machine).Kill, d.survivors()...),
			d.put(d.laptop, report, "saved"),
			d.check("deposited", "the laptop leaves it in a hub's depot before it sleeps", func() (bool, error) {
				s, err := d.laptop.API.Sleep(context.Background(), machine.Patience)
				return s.Safe && s.Deposited == daysFiles, err
			}),
			d.laptop.Kill,
			d.check("blind", "no hub's disk shows the report's name or its bytes", hides(report, d.hubs...)),
		}},
		{"At home she switches the desktop on", []step{
			each(up, d.desktop),
			func() error {
				return d.desktop.Run("sync", "--wait", "deposited", "--timeout", machine.Patience.String())
			},
			d.check("collected", "the report is there, though the two were never on together", d.holds(d.desktop, report)),
			d.desktop.Kill,
		}},
		{"The next day the laptop saves some drafts, and is lost. The helpdesk evicts it", []step{
			each(up, d.laptop),
			d.put(d.laptop, drafts, "deposited"),
			d.laptop.Kill,
			func() error { return d.admin.Run("admin", "evict", "ada", "laptop", "--yes") },
			each(up, d.desktop, d.server),
			each(d.awaitRewrap, d.desktop, d.server),
			d.check("rewrapped", "desktop and server have rewrapped every file off the laptop's key", sealedFor(d.survivors(), documents.name, d.desktop, d.server)),
			func() error {
				return d.desktop.Await("has found the drafts", func(s api.Status) bool { return s.LeftBy(d.laptop.ID) >= daysFiles })
			},
			d.check("left", "the desktop says what the laptop left, and takes none of it unasked", func() (bool, error) {
				return d.desktop.Try(nil, "ls", drafts.name).Status != 0, nil
			}),
			func() error { return d.desktop.Run("recover", "laptop", "--yes") },
			d.check("recovered", "after `lockbox recover laptop`, it has the drafts", d.holds(d.desktop, drafts)),
		}},
		{fmt.Sprintf("The tablet, which has not heard, saves %d files out of everyone's reach", staleFiles), []step{
			each((*machine.Machine).Kill, d.others()...),
			each(up, d.tablet),
			d.put(d.tablet, notes, "saved"),
			d.check("stale", "they are still wrapped for the laptop, and only on the tablet", sealedFor(devices, notes.name, d.tablet)),
		}},
		{"The tablet comes back in touch", []step{
			each(up, d.others()...),
			func() error { return machine.Settle(d.survivors()...) },
			d.check("agreed", "it has learnt of the eviction", func() (bool, error) {
				ours, err := d.tablet.Status()
				theirs, theirErr := d.server.Status()
				return ours.RecipientDigest == theirs.RecipientDigest, errors.Join(err, theirErr)
			}),
			d.check("kept", "all its files have reached the server", d.holds(d.server, notes)),
			d.check("sealed", "each member has wrapped all its files for those three and no other", sealedFor(d.survivors(), "", d.survivors()...)),
		}},
		{"Someone switches the lost laptop on", []step{
			each(up, d.laptop),
			func() error {
				return d.laptop.Await("has heard", func(s api.Status) bool { return s.State == "evicted" })
			},
			d.check("refused", "it learns that it is evicted, and refuses to show files", func() (bool, error) {
				return d.laptop.Try(nil, "ls").Status != 0, nil
			}),
			d.laptop.Kill,
			func() error { return d.laptop.Run("export", d.path("loot")) },
			d.check("excluded", "its own keys open only what it already held, and none of the tablet's new files", func() (bool, error) {
				loot, err := os.ReadDir(d.path("loot"))
				return slices.EqualFunc(loot, []tree{documents, drafts, report}, func(e fs.DirEntry, t tree) bool { return e.Name() == t.name }), err
			}),
		}},
		{"On a trip the tablet is stolen, with her other devices off at home. Ada buys a spare", []step{
			each((*machine.Machine).Kill, d.desktop, d.server),
			d.put(d.tablet, slides, "deposited"),
			d.awaitKept(d.tablet),
			d.tablet.Kill,
			d.check("unread", "no hub's disk shows what it keeps for a rescue", hides(slides, d.hubs...)),
			func() error { return d.admin.Run("admin", "evict", "ada", "tablet", "--yes") },
			func() error {
				return d.spare.Rescue(d.hubs[0].Addr, "ada", d.desktop.Phrase, d.admin, "--before", "tablet=now")
			},
			each(up, d.spare),
			d.check("rescued", "with her owner phrase and the helpdesk's approval, `lockbox rescue` makes it a member", func() (bool, error) {
				s, err := d.spare.Status()
				return slices.Contains(s.Members, d.spare.ID) && !slices.Contains(s.Members, d.tablet.ID), err
			}),
			d.check("reopened", "with no other device on, it opens her documents, and the slides that only the tablet had", func() (bool, error) {
				if ok, err := d.holds(d.spare, slides)(); !ok {
					return false, err
				}
				return d.holds(d.spare, documents)()
			}),
			d.put(d.spare, letters, "deposited"),
		}},
		{"Back at home she switches the others on", []step{
			each(up, d.desktop, d.server),
			func() error { return machine.Settle(d.desktop, d.server, d.spare) },
			d.check("inherited", "the server has the tablet's slides", d.holds(d.server, slides)),
			d.check("returned", "the desktop has what she wrote on the spare", d.holds(d.desktop, letters)),
		}},
	}
}

func each(do func(*machine.Machine) error, machines ...*machine.Machine) step {
	return func() (err error) {
		for i := 0; i < len(machines) && err == nil; i++ {
			err = do(machines[i])
		}
		return err
	}
}

func (d *demo) check(name, claim string, holds func() (bool, error)) step {
	return func() error {
		if ok, err := holds(); err != nil {
			return fmt.Errorf("check %s: %w", name, err)
		} else if !ok {
			return fmt.Errorf("check %s failed; it should be that %s", name, claim)
		}
		d.outcome.Checks[name] = true
		d.say("  ok  %s", claim)
		return nil
	}
}

func (d *demo) survivors() []*machine.Machine {
	return []*machine.Machine{d.desktop, d.server, d.tablet}
}

// others are everyone that could tell the tablet of the eviction.
func (d *demo) others() []*machine.Machine {
	return slices.Concat(d.hubs, []*machine.Machine{d.desktop, d.server})
}

func (d *demo) awaitRewrap(m *machine.Machine) error {
	return m.Await("has rewrapped", func(s api.Status) bool { return !slices.Contains(s.Members, d.laptop.ID) && s.StaleEnvelopes == 0 })
}

// awaitKept has a device shut its lid, once the hubs keep all its files for a rescue.
func (d *demo) awaitKept(m *machine.Machine) step {
	return func() error {
		return machine.Poll(m.Name+" could be rescued, with all its files", func() error {
			s, err := m.API.Sleep(context.Background(), machine.Patience)
			if err == nil && (s.Rescue == nil || !s.Rescue.Works || s.Rescue.Kept < s.Files) {
				err = fmt.Errorf("of its %d files: %+v", s.Files, s.Rescue)
			}
			return err
		})
	}
}

// sealedFor tests that the holders have wrapped every file in a directory for
// exactly the recipients.
func sealedFor(recipients []*machine.Machine, dir string, holders ...*machine.Machine) func() (bool, error) {
	return func() (bool, error) {
		var ids []string
		for _, m := range recipients {
			ids = append(ids, m.ID)
		}
		slices.Sort(ids)
		for _, m := range holders {
			envelopes, err := m.Envelopes(dir)
			if len(envelopes) == 0 || slices.ContainsFunc(envelopes, func(e api.Inspection) bool { return !slices.Equal(e.Recipients, ids) }) {
				return false, err
			}
		}
		return true, nil
	}
}

// A tree is a directory of random files, which are named by their index.
type tree struct {
	name  string
	files [][]byte
}

func newTree(name string, files, size int) tree {
	data := make([]byte, files*size)
	_, _ = rand.Read(data) // It never fails.
	return tree{name, slices.Collect(slices.Chunk(data, size))}
}

func (d *demo) put(m *machine.Machine, t tree, wait string) step {
	return func() error {
		err := os.Mkdir(d.path(t.name), 0o700)
		for i := 0; i < len(t.files) && err == nil; i++ {
			err = os.WriteFile(d.path(fmt.Sprint(t.name, "/", i)), t.files[i], 0o600)
		}
		if err != nil {
			return err
		}
		return m.Run("put", d.path(t.name), t.name, "--wait", wait, "--timeout", machine.Patience.String())
	}
}

// hides tests that neither a tree's name nor its bytes are on some machines' disks.
func hides(t tree, machines ...*machine.Machine) func() (bool, error) {
	return func() (bool, error) {
		for _, m := range machines {
			if found, err := m.DiskHolds([]byte(t.name), t.files[0][:32]); found || err != nil {
				return false, err
			}
		}
		return true, nil
	}
}

// holds tests that a device gives back every file of a tree.
func (d *demo) holds(m *machine.Machine, t tree) func() (bool, error) {
	return func() (bool, error) {
		got := d.path(t.name + "-on-" + m.Name)
		if err := m.Run("get", t.name, got); err != nil {
			return false, err
		}
		for i, want := range t.files {
			if data, err := fs.ReadFile(os.DirFS(got), fmt.Sprint(i)); !bytes.Equal(data, want) {
				return false, err
			}
		}
		return true, nil
	}
}
