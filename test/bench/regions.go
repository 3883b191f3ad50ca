package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockbox/test/wan"
)

// wifiLoss is that of a fair home network.
const wifiLoss = 0.004

// hubDetours is how much further from the user each hub is than the nearest.
var hubDetours = []time.Duration{0, 90 * time.Millisecond, 150 * time.Millisecond}

// A regions is three hubs at three sites, and one user's two devices near the first.
type regions struct {
	*session
	link            wan.Shape // between a device and the nearest hub
	net             *wan.Net
	hubs            circle
	admin           *device
	laptop, desktop *device
	cut             sync.Map // its keys are the addresses that nothing reaches or leaves
}

// newRegions returns with both devices stopped.
func (s *session) newRegions(rtt time.Duration) (r *regions, err error) {
	r = &regions{session: s, link: wan.Shape{RTT: rtt, Mbit: 100, Loss: wifiLoss}}
	if r.net, err = s.newNet(len(hubDetours)+2, wan.Shape{}); err != nil {
		return nil, err
	}
	enrolment, err := r.startHubs()
	if err != nil {
		return nil, err
	}
	c, err := s.circleOn(r.net.Hosts[len(hubDetours):], "--enrol", enrolment)
	if err != nil {
		return nil, err
	}
	r.laptop, r.desktop = c[0], c[1]
	err = errors.Join(r.laptop.down(), r.desktop.down())
	for i, detour := range hubDetours { // Two hosts are the mean of their round trips apart.
		r.net.Hosts[i].Reshape(wan.Shape{RTT: 2 * detour})
	}
	r.reshape(r.link)
	return r, err
}

func (r *regions) startHubs() (enrolment string, err error) {
	admin, err := r.newDevice(siteOf(r.net.Hosts[0]))
	if err != nil {
		return "", err
	}
	r.admin = admin
	hosts, found := r.net.Hosts[:len(hubDetours)], []string{"admin", "init", "--name", "helpdesk"}
	for _, h := range hosts {
		found = append(found, "--hub", h.IP+":443")
	}
	if err := admin.run(found...); err != nil {
		return "", err
	}
	for _, h := range hosts {
		hub, err := r.newDevice(siteOf(h))
		r.hubs = append(r.hubs, hub)
		if err := errors.Join(err, admin.run("admin", "hub-config", h.IP+":443", "--out", hub.home+".config"), r.startHub(hub)); err != nil {
			return "", err
		}
	}
	for i, h := range hosts { // It is refused until the hubs have met.
		if err := r.until(100*time.Millisecond, func() (bool, error) {
			return admin.run("admin", "hubs", "site", h.IP+":443", fmt.Sprint("site", i)) == nil, r.hubs[i].alive()
		}); err != nil {
			return "", err
		}
	}
	enrolment = admin.home + ".enrolment"
	return enrolment, admin.run("admin", "enrol", "ada", "--out", enrolment)
}

func (r *regions) startHub(hub *device) (err error) {
	hub.process, err = r.start(hub.command("hub", "--config", hub.home+".config"))
	return err
}

// reshape gives both devices a link, which loses packets each way.
func (r *regions) reshape(link wan.Shape) {
	devices := r.net.Hosts[len(hubDetours):]
	link.RTT *= 2
	for _, h := range devices {
		h.Reshape(link)
	}
	r.net.Block(func(from, to *wan.Host, _ bool) bool {
		_, silenced := r.cut.Load(from.IP)
		_, deafened := r.cut.Load(to.IP)
		return silenced || deafened || slices.Contains(devices, to) && rand.Float64() < link.Loss
	})
}

// shutLid stops a device and its network, with no warning.
func (r *regions) shutLid(d *device) error {
	r.cut.Store(d.site.ip, true)
	return d.freeze()
}

func (r *regions) openLid(d *device) error {
	r.cut.Delete(d.site.ip)
	return errors.Join(d.thaw(), d.call(http.MethodPost, "/v1/wake", nil, nil))
}

// collects fails unless the desktop gets exactly these files from a depot. It is not timed.
func (r *regions) collects(t tree) error {
	r.reshape(wan.Shape{})
	return inOrder(r.laptop.down, func() error { return r.desktop.up() },
		func() error { return r.desktop.awaitFiles(len(t)) }, func() error { return r.desktop.holds(t) })
}

func (d *device) timedDeposit(f file) (time.Duration, error) {
	return timed(func() error { return d.save(f, "deposited&timeout=10m") })
}

// stored returns the size of the files in a home.
func (d *device) stored() (bytes int64) {
	_ = filepath.WalkDir(d.home, func(_ string, entry fs.DirEntry, err error) error { // A file may go meanwhile.
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}
