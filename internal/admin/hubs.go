package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"lockbox/internal/disk"
	"lockbox/internal/hub"
	"lockbox/internal/hub/keepers"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

// ErrUnpublished means that a new hub list is saved here, but no hub has it.
var ErrUnpublished = errors.New("the new list is saved here, but no hub has it yet; the next admin command that reaches one passes it on")

func (k *keys) addHub(list *org.HubList, addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 || host == "" {
		return fmt.Errorf("%q is not a hub's address: give a host and a port, such as hub1.example.com:7400", addr)
	}
	if _, err := findHub(list, addr); err == nil {
		return fmt.Errorf("%s is in the hub list already", addr)
	}
	key := org.NewKey()
	k.Hubs, list.Hubs = append(k.Hubs, key), append(list.Hubs, org.Hub{Addr: addr, Key: org.KeyOf(key)})
	return nil
}

func findHub(list *org.HubList, addr string) (int, error) {
	var addrs []string
	for i, h := range list.Hubs {
		if addrs = append(addrs, h.Addr); h.Addr == addr {
			return i, nil
		}
	}
	return 0, fmt.Errorf("%s is not in the hub list, which has %q", addr, addrs)
}

// HubConfig returns the file that a listed hub starts from.
func (a *Admin) HubConfig(addr string) ([]byte, error) {
	k, err := a.rootKeys()
	if err != nil {
		return nil, err
	}
	list := a.Hubs()
	i, err := findHub(list, addr)
	if err != nil {
		return nil, err
	}
	for _, key := range k.Hubs {
		if org.KeyOf(key) == list.Hubs[i].Key {
			return hub.MarshalFile(key, list), nil
		}
	}
	return nil, fmt.Errorf("this home lacks the key of %s: give it a new one with `lockbox admin hubs replace`", addr)
}

// ChangeHubs removes and adds hubs in one new list. An address in both gets a new key.
func (a *Admin) ChangeHubs(ctx context.Context, remove, add []string) error {
	return a.publish(ctx, func(k *keys, list *org.HubList) error {
		for _, addr := range remove {
			i, err := findHub(list, addr)
			if err != nil {
				return err
			}
			list.Hubs = slices.Delete(list.Hubs, i, i+1)
		}
		for _, addr := range add {
			if err := k.addHub(list, addr); err != nil {
				return err
			}
		}
		if len(list.Hubs) == 0 {
			return errors.New("that is the last hub: add another first")
		}
		return nil
	})
}

// keepsLogs refuses a list that drops a running hub, unless every circle has a
// keeper that stays and is steady. Hubs take nothing from one that is unlisted,
// so what it alone holds would go with it.
func keepsLogs(last, next *org.HubList, running []reply[bool]) error {
	doubtful, leaving := len(last.Hubs), ""
	for _, r := range running {
		if _, dropped := findHub(next, r.addr); dropped != nil {
			leaving = r.addr
		} else if steady := *r.value; steady {
			doubtful--
		}
	}
	if leaving != "" && doubtful >= len(keepers.First(last.Hubs)) {
		return fmt.Errorf("no other hub is ready to take over some circles from %s: let the others connect and refill, add one, or first remove those that are gone for good", leaving)
	}
	return nil
}

// publish signs the next hub list, and gives it to the hubs of the last one.
func (a *Admin) publish(ctx context.Context, edit func(*keys, *org.HubList) error) error {
	if _, err := a.rootKeys(); err != nil {
		return err
	}
	// A home restored from a backup learns here of the lists that it missed.
	// The hubs may all be down, which is one reason to change them.
	reached, _ := each(ctx, a, everyHub, func(ctx context.Context, hub *wire.Caller) (*bool, error) {
		_, err := wire.Call[wire.Done](ctx, hub, &wire.Hubs{List: a.Hubs().Marshal()})
		_, unsteady := wire.Call[wire.Done](ctx, hub, &wire.Steady{})
		return new(unsteady == nil), err
	})
	var next *org.HubList
	err := a.home.locked(func() error {
		k, err := a.rootKeys()
		if err != nil {
			return err
		}
		last, err := ReadHubs(string(a.home.dir))
		if err != nil {
			return err
		}
		draft := *last
		draft.Serial, draft.Hubs, draft.Revoked = last.Serial+1, slices.Clone(last.Hubs), slices.Clone(last.Revoked)
		if err := edit(k, &draft); err != nil {
			return err
		}
		if err := keepsLogs(last, &draft, reached); err != nil {
			return err
		}
		if next, err = draft.Sign(k.Root); err != nil {
			return err
		}
		if err := a.home.saveKeys(k); err != nil {
			return err
		}
		return disk.WriteFile(a.home.dir, hubsFile, next.Marshal())
	})
	if err != nil {
		return err
	}
	defer a.learn(next.Marshal())
	if len(reached) > 0 {
		_, err = ask[wire.Done](ctx, a, &wire.Hubs{List: next.Marshal()}, everyHub)
	}
	if err != nil || len(reached) == 0 {
		return ErrUnpublished
	}
	return nil
}
