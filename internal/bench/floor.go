package bench

import (
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// floorSaves times the least that a synced save can cost: a small file sent
// over loopback TCP, appended to a file, synced and acknowledged.
func (s *session) floorSaves(n int, gap time.Duration) (w waits, err error) {
	l, err := new(net.ListenConfig).Listen(s.ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer l.Close()
	near, err := new(net.Dialer).DialContext(s.ctx, "tcp", l.Addr().String())
	if err != nil {
		return nil, err
	}
	received := make(chan error)
	go func() { received <- s.receiveSaves(l, s.path("floor")) }()
	content := make([]byte, smallSize)
	for len(w) < n && err == nil {
		start := time.Now()
		if _, err = near.Write(content); err == nil {
			_, err = near.Read(content[:1])
		}
		w = append(w, time.Since(start))
		err = errors.Join(err, s.pause(gap))
	}
	return w, errors.Join(err, near.Close(), <-received)
}

func (s *session) receiveSaves(l net.Listener, name string) error {
	far, err := l.Accept()
	if err != nil {
		return err
	}
	defer far.Close()
	out, err := os.Create(name)
	if err != nil {
		return err
	}
	defer out.Close()
	content := make([]byte, smallSize)
	for {
		if _, err := io.ReadFull(far, content); err != nil {
			return nil // the sender has finished, or reports the failure itself
		}
		if _, err := out.Write(content); err != nil {
			return err
		}
		if err := fdatasync(out); err != nil {
			return err
		}
		time.Sleep(s.FsyncDelay)
		if _, err := far.Write(content[:1]); err != nil {
			return err
		}
	}
}

// floorCopy times one durable copy of a directory, with no network or cipher.
func (s *session) floorCopy(source string) (time.Duration, error) {
	target := s.path("copy")
	defer os.RemoveAll(target)
	return timed(func() error {
		return inOrder(func() error { return run(s.command(nil, "cp", "-r", "--reflink=never", source, target)) }, s.flush)
	})
}
