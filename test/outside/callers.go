package outside

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"

	"lockbox/internal/base/disk"
	demo "lockbox/internal/front/demo/machine"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
	"lockbox/test/proctest"
	"lockbox/test/trace"
)

// A caller says to the run's depots, with one device's key, what the shipped program never would. It needs root.
type caller struct {
	link.TCP
	from  *machine
	keys  *identity.Keys
	epoch circle.Epoch
	hubs  []org.Hub
}

// newCaller has one device's key, and knows of the circle what another does.
func (r *run) newCaller(m, informed *machine) *caller {
	passphrase, err := os.ReadFile(r.world.Path(demo.UnlockFile))
	r.check(err)
	keys, err := identity.Load(disk.Dir(m.Home), identity.KeysFile, identity.Passphrase(passphrase))
	r.check(err)
	log, err := sidecar.ReadLog(disk.Dir(informed.Home), keys.Circle)
	r.check(err)
	list, err := device.Hubs(disk.Dir(informed.Home))
	r.check(err)
	return &caller{from: m, keys: keys, epoch: log.Epoch(), hubs: list.Hubs}
}

func (c *caller) Dial(ctx context.Context, addr string) (conn net.Conn, err error) {
	err = c.from.InNetwork(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp4", addr)
		return err
	})
	return conn, err
}

// ask returns the code with which a depot refuses a frame, or zero if it answers otherwise.
func (c *caller) ask(hub org.Hub, frame parcel.Frame) (parcel.Code, error) {
	ctx, cancel := context.WithTimeout(context.Background(), proctest.Patience)
	defer cancel()
	pipe, err := wire.DialPipe(ctx, c, c.keys.Sign, hub, &wire.Depot{Circle: c.keys.Circle})
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, pipe.Reset)
	var codec parcel.Codec
	for _, f := range []parcel.Frame{&parcel.Hello{Epoch: c.epoch, Bulk: true}, frame} {
		err = errors.Join(err, pipe.Send(codec.Append(nil, f)))
	}
	data, readErr := pipe.Receive(nil)
	if readErr != nil {
		return 0, errors.Join(err, readErr)
	}
	answer, err := codec.Parse(data)
	if refusal, refused := answer.(*parcel.Refusal); refused {
		return refusal.Code, nil
	}
	return 0, err
}

// sendBadParcels has a member send each depot what it must refuse, and for the right reason.
func (r *run) sendBadParcels(m *machine) {
	if os.Geteuid() != 0 {
		return
	}
	c, noise := r.newCaller(m, m), make([]byte, parcel.MaxBody+2*parcel.MaxLabel)
	rand.Read(noise)
	for _, hub := range c.hubs {
		for want, frame := range map[parcel.Code]parcel.Frame{
			parcel.Bad:      &parcel.Deposit{Data: noise[:1000]},
			parcel.TooLarge: &parcel.Deposit{Data: noise},
			parcel.Broken:   &parcel.Chunk{Data: noise[:1000]},
		} {
			r.world.Eventually(fmt.Sprintf("%s says that %v", hub.Addr, want), func() error {
				code, err := c.ask(hub, frame)
				if err == nil && code == 0 {
					r.t.Fatalf("%s has not refused, though %v", hub.Addr, want)
				} else if err == nil && code != want {
					err = fmt.Errorf("it says that %v", code)
				}
				return err
			})
		}
	}
}

// callAsEvicted has an evicted device call at each depot, in the epoch of some device.
func (r *run) callAsEvicted(m, informed *machine) {
	if os.Geteuid() != 0 {
		return
	}
	c := r.newCaller(m, informed)
	for _, listed := range c.hubs {
		start := r.now()
		if code, err := c.ask(listed, &parcel.Ask{}); code == 0 && err == nil {
			r.trace.Handouts = append(r.trace.Handouts, trace.Handout{Span: r.since(start), Hub: r.hubAt(listed.Addr), Node: m.Name})
		}
	}
}
