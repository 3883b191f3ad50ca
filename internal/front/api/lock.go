package api

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/device"
)

// The states of a device that has no keys, or is about to have none.
const (
	StateLocked  = "locked"
	StateLocking = "locking"
)

const lockPoll = 10 * time.Millisecond

var errLocked = errors.New("this device is locked: run `lockbox unlock`")

// lock answers before the device stops, and only if nothing would be lost.
func (s *circleServer) lock(w http.ResponseWriter, r *http.Request) error {
	defer s.device.Replica().EndWaits()()
	if err := s.mount.FlushToStop(r.Context()); err != nil {
		return fmt.Errorf("the device has not locked, because an open file cannot be saved: %w", err)
	}
	defer s.device.Latch().Want(device.Asked)
	return accepted(w)
}

// accepted sends a whole response at once, for a server that is about to close.
func accepted(w http.ResponseWriter) error {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", "2")
	_, _ = w.Write([]byte("{}"))
	_ = http.NewResponseController(w).Flush() // It fails only if the client has gone.
	return nil
}

func (s *circleServer) unlock(r *http.Request) (struct{}, error) {
	key, err := readJSON[device.Key](r)
	if err == nil && key.Share != nil {
		s.device.Latch().Continue(&key)
	}
	return struct{}{}, err
}

// LockedStatus returns the status of a device whose keys are not in memory.
func LockedStatus(log *circle.Log, id circle.DeviceID, state, verdict string) Status {
	self, _ := log.Device(id)
	digest := log.RecipientDigest()
	s := Status{
		Device: id.String(), Name: self.Name, Circle: log.ID().String(), State: state, Verdict: verdict, Epoch: log.EpochString(),
		RecipientDigest: hex.EncodeToString(digest[:]), Members: []string{}, Addresses: []string{}, Problems: []string{}, Notes: []string{},
	}
	for _, member := range log.Members() {
		s.Members = append(s.Members, member.ID.String())
	}
	return s
}

// ServeLocked answers for a locked device until ctx ends, and then lets the calls
// under way finish. lock must end any try at unlocking, and unlock returns once the device runs.
func ServeLocked(ctx context.Context, l net.Listener, release string, status func() Status, lock, stop func(), unlock func(*device.Key) error) {
	mux := http.NewServeMux()
	mux.Handle("GET /v1/status", answer(func(*http.Request) (Status, error) { return status(), nil }).taking())
	mux.Handle("POST /v1/lock", handler(func(w http.ResponseWriter, _ *http.Request) error {
		lock()
		return accepted(w)
	}).taking())
	mux.Handle("POST /v1/down", down(noMount{}, stop))
	mux.Handle("POST /v1/unlock", answer(func(r *http.Request) (struct{}, error) {
		key, err := readJSON[device.Key](r)
		if err == nil {
			err = unlock(&key)
		}
		return struct{}{}, err
	}).taking(jsonBody))
	server := &http.Server{Handler: asRelease(release, handler(func(w http.ResponseWriter, r *http.Request) error {
		// The mux would redirect a path that has "." in it.
		if _, pattern := mux.Handler(r); pattern != r.Method+" "+r.URL.Path {
			return errLocked
		}
		mux.ServeHTTP(w, r)
		return nil
	}))}
	server.SetKeepAlivesEnabled(false)  // The next call may be for a device that runs.
	go func() { _ = server.Serve(l) }() // It ends with the listener.
	<-ctx.Done()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = errors.Join(server.Shutdown(grace), server.Close(), l.Close()) // Nothing is lost with them.
}

// Lock returns once the device's keys are out of memory.
func (c *Client) Lock(ctx context.Context) (Status, error) {
	if _, err := call[struct{}](c, request(ctx, http.MethodPost, "lock", nil, nil)); err != nil {
		return Status{}, err
	}
	for heard := time.Now(); pace.Sleep(ctx, lockPoll); {
		c.Close()
		switch s, err := c.Status(ctx); {
		case err == nil && s.State == StateLocked:
			return s, nil
		case err == nil:
			heard = time.Now()
		case time.Since(heard) > lockGap:
			return s, err
		}
	}
	return Status{}, ctx.Err()
}

// Unlock returns once the device runs.
func (c *Client) Unlock(ctx context.Context, key *device.Key) error {
	_, err := post[struct{}](ctx, c, "unlock", key)
	return err
}
