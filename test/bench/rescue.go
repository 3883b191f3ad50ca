package bench

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"time"

	"lockbox/test/wan"
)

var rescueCode = regexp.MustCompile(`(?m)^ +(\d{4}.\d{4})$`)

// A toll is what some work takes, in a circle with a standby or in one without.
type toll struct {
	// imported and saved are the bytes that the laptop has sent for the folder, and for the saves.
	imported, saved int64
	saves           waits
	waking          arrival
}

// rescueRow has two circles do the same work, and then rescues the one that has a standby.
func rescueRow(s *session) error {
	var with, without toll
	if err := s.sideBySide(
		inRegions(nearTrip, func(r *regions) error { return r.workAndLose(true, &with) }),
		inRegions(nearTrip, func(r *regions) error { return r.workAndLose(false, &without) }),
	); err != nil {
		return err
	}
	for i, t := range []toll{without, with} {
		how := []string{"no standby", "a standby"}[i]
		s.record("66 kB to deposited, "+how, "ms", t.saves.percentile(50))
		s.record("waking to the newest file, "+how, "ms", t.waking.newest.percentile(50))
	}
	s.record("added to the import's upload", "%", 100*float64(with.imported-without.imported)/float64(without.imported)).atMost(10)
	s.record("added to the saves' upload", "%", 100*float64(with.saved-without.saved)/float64(without.saved)).atMost(10)
	return nil
}

func (r *regions) workAndLose(standby bool, t *toll) error {
	all, setting := r.smallTree("folder", usualFolder), "off"
	if r.reshape(wan.Shape{}); standby {
		setting = "on"
	}
	// sent returns what the laptop sends for some work, once its inventory has that.
	sent := func(bytes *int64, work func() error) func() error {
		return func() error {
			before, err := r.laptop.status()
			err = errors.Join(err, work(), r.laptop.inventory(standby, len(all)))
			after, last := r.laptop.status()
			*bytes = after.BytesSent - before.BytesSent
			return errors.Join(err, last)
		}
	}
	err := inOrder(
		func() error { return r.admin.run("admin", "policy", "--standby", setting) },
		func() error { return r.laptop.up() }, func() error { return r.desktop.up() },
		func() error {
			if !standby {
				return nil
			}
			return r.laptop.run("standby", "on")
		},
		circle{r.laptop, r.desktop}.settle, r.desktop.down,
		sent(&t.imported, func() error { return r.laptop.load(all, "deposited") }),
		func() error { return r.desktop.up() }, circle{r.laptop, r.desktop}.settle,
		func() error { return r.desktop.inventory(standby, len(all)) }, r.desktop.down, r.laptop.down,
		func() error { r.reshape(r.link); return r.pause(5 * time.Second) }, // for the keepers to have it all
		func() error { return r.laptop.up() }, func() error { return r.pause(3 * time.Second) },
		sent(&t.saved, func() error {
			saves, took, err := r.someSaves(r.laptop, "saves")
			all, t.saves = append(all, saves...), took
			return err
		}),
		r.laptop.down, func() error { return r.desktop.up() }, func() error { return r.desktop.awaitFiles(len(all)) },
	)
	for i := 0; i < 5 && err == nil; i++ {
		more := r.smallTree(fmt.Sprint("t", i), 10)
		all, err = append(all, more...), r.sitDown(more, false, &t.waking)
	}
	if err != nil || !standby {
		return err
	}
	all = append(all, r.newFile("yesterday", 1_000_000))
	return inOrder(
		r.desktop.down, func() error { return r.laptop.up() }, func() error { return r.laptop.save(all[len(all)-1], "deposited") },
		func() error { return r.laptop.inventory(true, len(all)) }, r.laptop.down, func() error { return r.pause(3 * time.Second) },
		func() error { return r.rescue(all) },
	)
}

// inventory waits until the device's keeps so many files, if it has one. A warning of sleep has it put nothing off.
func (d *device) inventory(has bool, files int) error {
	return d.s.until(100*time.Millisecond, func() (bool, error) {
		err := errors.Join(d.call(http.MethodPost, "/v1/sleep?within=60s", nil, nil), d.call(http.MethodPost, "/v1/wake", nil, nil))
		st, last := d.status()
		return !has || st.Rescue.Kept >= files, errors.Join(err, last)
	})
}

// rescue times a new machine in the laptop's place. The folder's last file is the one that its user wants.
func (r *regions) rescue(all tree) error {
	m, err := r.newDevice(r.laptop.site)
	if err != nil {
		return err
	}
	m.phrase = r.laptop.phrase
	command, err := r.start(m.command("rescue", "--org", r.hubs[0].site.ip+":443", "--user", "ada", "--name", m.name, "--before", r.laptop.name+"=now", "--yes"))
	if err != nil {
		return err
	}
	var code [][]byte
	if err := inOrder(func() error {
		return r.until(10*time.Millisecond, func() (bool, error) {
			said, err := os.ReadFile(command.log)
			code = rescueCode.FindSubmatch(said)
			return code != nil, errors.Join(err, command.alive())
		})
	}, func() error { return r.admin.run("admin", "approve-rescue", "ada", "--code", string(code[1]), "--yes") }); err != nil {
		return err
	}
	began := time.Now()
	mark := func(name string, most float64) func() error {
		return func() error {
			if f := r.record(name, "ms", millis(time.Since(began))); most > 0 {
				f.atMost(most)
			}
			began = time.Now()
			return nil
		}
	}
	return inOrder(
		func() error {
			return r.until(2*time.Millisecond, func() (bool, error) { return command.alive() != nil, nil })
		},
		func() error { return m.up() },
		func() error {
			return r.until(5*time.Millisecond, func() (bool, error) {
				st, err := m.status()
				return st.State == "member" && st.Files == len(all), err
			})
		},
		mark("from the approval to the whole listing", 10_000),
		func() error {
			return r.until(2*time.Millisecond, func() (bool, error) { return m.has(all[len(all)-1]) == nil, m.alive() })
		},
		mark("then to yesterday's 1 MB", 1000),
		func() error { return m.awaitFiles(len(all)) },
		mark("then to every file", 0),
		func() error { return m.holds(all) },
		func() error {
			_, w, err := r.someSaves(m, "later")
			if err == nil {
				r.record("66 kB to deposited, on the new machine", "ms", w.percentile(50))
			}
			return err
		},
	)
}

func (r *regions) someSaves(d *device, root string) (tree, waits, error) {
	saves := r.newTree(root, 21, func() int { return 66_000 })
	took, err := r.inTurn(saves, 300*time.Millisecond, d.timedDeposit)
	return saves, took[0], err
}
