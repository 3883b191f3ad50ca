package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A path is an emulated network under the kernel's real TCP: a bottleneck with
// a drop-tail queue, then delay and random loss. The zero path is loopback.
type path struct {
	name       string
	mbit       float64
	rtt, queue time.Duration
	loss       float64
	congestion string
}

const pathPort = 7000

// connect returns a connection over p. It lives in a network namespace of its
// own, whose TUN device reflects each packet with its addresses swapped.
func (p path) connect(b *testing.B) (dialled, accepted net.Conn) {
	if p.mbit == 0 {
		return socketPair(b)
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with its namespace
		err := p.build(b)
		if err == nil {
			dialled, accepted, err = dialThrough(b)
		}
		done <- err
	}()
	if err := <-done; errors.Is(err, unix.EPERM) {
		b.Skip("an emulated path needs root, or unshare --map-root-user")
	} else if err != nil {
		b.Fatal(err)
	}
	return dialled, accepted
}

func (p path) build(b *testing.B) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("tun0")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	tun := os.NewFile(uintptr(fd), "tun0")
	var running sync.WaitGroup
	running.Go(func() { p.reflect(tun) })
	b.Cleanup(func() { _ = tun.Close(); running.Wait() })
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader("link set lo up\nlink set tun0 txqueuelen 10000 up\naddress add 10.9.0.1/32 dev tun0\n" +
		"route add 10.9.0.2 dev tun0 congctl " + p.congestion + "\n")
	if out, err := ip.CombinedOutput(); err != nil {
		return errors.Join(err, errors.New(string(out)))
	}
	return nil
}

func dialThrough(b *testing.B) (dialled, accepted net.Conn, err error) {
	l, err := TCP{}.Listen(fmt.Sprint("10.9.0.1:", pathPort))
	if err != nil {
		return nil, nil, err
	}
	defer l.Close()
	if dialled, err = (TCP{}).Dial(b.Context(), fmt.Sprint("10.9.0.2:", pathPort)); err == nil {
		accepted, err = l.Accept()
	}
	return dialled, accepted, err
}

func (p path) reflect(tun *os.File) {
	type packet struct {
		data []byte
		due  time.Time
	}
	var (
		lines   [2]chan packet
		free    [2]time.Time // when each direction's bottleneck is next idle
		writers sync.WaitGroup
	)
	defer writers.Wait()
	for i := range lines {
		lines[i] = make(chan packet, 1<<16)
		defer close(lines[i])
		writers.Go(func() {
			for pk := range lines[i] {
				time.Sleep(time.Until(pk.due))
				_, _ = tun.Write(pk.data)
			}
		})
	}
	for {
		data := make([]byte, 1500)
		n, err := tun.Read(data)
		if err != nil {
			return
		}
		if data[0] != 0x45 { // not plain IPv4
			continue
		}
		data[15], data[19] = data[19], data[15] // the checksums stay right
		now, way := time.Now(), 0
		if binary.BigEndian.Uint16(data[20:]) == pathPort {
			way = 1
		}
		if free[way].Before(now) {
			free[way] = now
		}
		if free[way].Sub(now) > p.queue {
			continue
		}
		free[way] = free[way].Add(time.Duration(float64(n) * 8e3 / p.mbit))
		if rand.Float64() >= p.loss {
			lines[way] <- packet{data[:n], free[way].Add(p.rtt / 2)}
		}
	}
}
