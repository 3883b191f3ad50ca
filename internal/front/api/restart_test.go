package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"lockbox/internal/base/must"
)

func TestAQuestionOutlastsARestartAndAChangeIsNotRepeated(t *testing.T) {
	home := t.TempDir()
	var calls atomic.Int32
	server := &http.Server{Handler: answer(func(*http.Request) (Status, error) {
		switch calls.Add(1) {
		case 2:
			panic(http.ErrAbortHandler)
		case 3:
			return Status{}, nil
		}
		return Status{}, context.Canceled
	})}
	listener, client := must.Get(Listen(home)), NewClient(home)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	defer client.Close()
	if _, err := client.Status(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := client.Down(t.Context()); err == nil || calls.Load() != 4 {
		t.Errorf("after %d calls: %v", calls.Load(), err)
	}
}
