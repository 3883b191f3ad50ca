package device

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
)

// A node is a home, and the device that may be running on it.
type node struct {
	*Device
	t      *testing.T
	cfg    Config
	phrase string
}

func newNode(t *testing.T) *node {
	return &node{t: t, cfg: Config{Home: filepath.Join(t.TempDir(), "home"), Secret: identity.RawKey([32]byte{1}), Listen: ownLoopback() + ":0"}}
}

// ownLoopback draws an address at which no other test listens. A device that restarts is found only at
// its old port, which at 127.0.0.1 any socket may have been given meanwhile. macOS has no other address.
func ownLoopback() string {
	if runtime.GOOS == "darwin" {
		return "127.0.0.1"
	}
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// newCircle returns running devices that are all in touch.
func newCircle(t *testing.T, names ...string) []*node {
	t.Parallel()
	nodes := []*node{newNode(t).init(names[0], nil)}
	for _, name := range names[1:] {
		nodes = append(nodes, newNode(t).join(nodes[0], name, false))
	}
	settle(nodes...)
	return nodes
}

func (n *node) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// ctx bounds a wait, only so that a failure ends.
func (n *node) ctx() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	n.t.Cleanup(cancel)
	return ctx
}

func (n *node) init(name string, enrolment []byte) *node {
	n.t.Helper()
	var err error
	_, n.phrase, err = Init(n.cfg, name, enrolment)
	n.check(err)
	return n.up()
}

func (n *node) invite() string {
	n.t.Helper()
	code, err := n.Owner().Invite(n.phrase)
	n.check(err)
	return code
}

func (n *node) join(sponsor *node, name string, keepKey bool) *node {
	n.t.Helper()
	_, err := Join(n.ctx(), n.cfg, sponsor.invite(), name, keepKey)
	n.check(err)
	n.phrase = sponsor.phrase
	return n.up()
}

func (n *node) up() *node {
	n.t.Helper()
	d, err := Start(n.cfg)
	n.check(err)
	n.Device = d
	n.t.Cleanup(func() { _ = d.Close() })
	return n
}

func (n *node) down() *node {
	n.t.Helper()
	n.check(n.Close())
	return n
}

// eventually polls, since what tests wait for spans devices and their disks.
func (n *node) eventually(what string, holds func() bool) {
	n.t.Helper()
	for ctx := n.ctx(); !holds(); time.Sleep(2 * time.Millisecond) {
		if ctx.Err() != nil {
			n.t.Fatalf("%s never %s: %+v", n.Name(), what, n.Status())
		}
	}
}

func (n *node) awaitState(want circle.State) {
	n.t.Helper()
	n.eventually("became "+want.String(), func() bool { return n.Status().State == want.String() })
}

func settle(nodes ...*node) {
	nodes[0].t.Helper()
	for _, n := range nodes {
		n.eventually("settled", func() bool {
			s := n.Status()
			return s.State == "member" && s.PeersOnline == len(nodes)-1 && s.Epoch == nodes[0].Status().Epoch
		})
		n.check(n.WaitRewrapped(n.ctx()))
	}
	for _, n := range nodes {
		if len(nodes) > 1 {
			n.check(n.Files().Sync(n.ctx(), replica.All, 0))
		}
	}
}

func (n *node) put(path, content string, level replica.Level) {
	n.t.Helper()
	res, err := n.Files().Put(n.ctx(), path, strings.NewReader(content), files.PutOptions{})
	n.check(err)
	_, err = n.Files().Wait(n.ctx(), res, level, 0)
	n.check(err)
}

func (n *node) reads(path, want string) {
	n.t.Helper()
	n.eventually("read "+path, func() bool {
		f, err := n.Files().Open(n.ctx(), path)
		if err != nil {
			return false
		}
		defer f.Close()
		got, err := io.ReadAll(io.NewSectionReader(f, 0, f.Size()))
		return err == nil && bytes.Equal(got, []byte(want))
	})
}

func (n *node) evict(target *node) Change {
	n.t.Helper()
	c, err := n.Owner().Evict(n.ctx(), target.ID(), n.phrase)
	n.check(err)
	return c
}

func (n *node) keysOnDisk() *identity.Keys {
	n.t.Helper()
	keys, err := identity.Load(n.home.Disk, identity.KeysFile, n.cfg.Secret)
	n.check(err)
	return keys
}
