package bench

import (
	"errors"
	"io"
	"net"
	"os"
	"time"
)

// floorSaver returns the least that a synced save can cost: a small file sent
// over loopback TCP, appended to a file, synced and acknowledged.
func (s *session) floorSaver() (timedSave, error) {
	l, err := new(net.ListenConfig).Listen(s.ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer l.Close()
	near, err := new(net.Dialer).DialContext(s.ctx, "tcp", l.Addr().String())
	if err != nil {
		return nil, err
	}
	s.atEnd(func() { _ = near.Close() })
	far, err := l.Accept()
	if err != nil {
		return nil, err
	}
	ended, name := make(chan error, 1), s.path("floor")
	go func() { ended <- errors.Join(s.receiveSaves(far, name), far.Close()) }()
	return func(f file) (time.Duration, error) {
		content, _ := io.ReadAll(f.open())
		return timed(func() error {
			if _, err := near.Write(content); err != nil {
				return err
			}
			if _, err := near.Read(content[:1]); err != nil {
				return errors.Join(err, <-ended)
			}
			return nil
		})
	}, nil
}

func (s *session) receiveSaves(far net.Conn, name string) error {
	out, err := os.Create(name)
	if err != nil {
		return err
	}
	defer out.Close()
	content := make([]byte, smallSize)
	for {
		if _, err := io.ReadFull(far, content); err != nil {
			return err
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
		return inOrder(func() error { return s.finish(s.command(nil, "cp", "-r", "--reflink=never", source, target)) }, s.flush)
	})
}
