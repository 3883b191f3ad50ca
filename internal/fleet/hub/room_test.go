package hub

import (
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"runtime"
	"strings"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
)

func TestARoomJudgesAgainIfItsLogMoves(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(nil)
	_, owner, _ := ed25519.GenerateKey(nil)
	kem, _ := hpke.MLKEM768X25519().GenerateKey()
	id := circle.IDOf(key)
	log, err := circle.New(key, "a", kem.PublicKey().Bytes(), owner, nil)
	if err != nil {
		t.Fatal(err)
	}
	leave, _ := log.Leave(id)
	evict, _ := log.Evict(id, id, [32]byte(circle.IDOf(owner)))
	evicted, err := log.Add(evict, key, owner)
	if err = errors.Join(err, leave.Sign(key)); err != nil {
		t.Fatal(err)
	}
	r, judged := &room{store: &store{peers: new(peers)}}, make(chan *circle.Log)
	r.current.Store(&dossier.Dossier{Log: log})

	r.mu.Lock()
	go func() {
		log, _ := r.judge(id, [][]byte{leave.Marshal()})
		judged <- log
	}()
	for stacks := make([]byte, 1<<20); ; runtime.Gosched() {
		before, _, found := strings.Cut(string(stacks[:runtime.Stack(stacks, true)]), "(*room).judge(")
		if found && strings.Contains(before[max(0, strings.LastIndex(before, "\n\n")):], "Mutex") {
			break // it has checked the leave, and waits for the lock
		}
	}
	r.current.Store(&dossier.Dossier{Log: evicted})
	r.mu.Unlock()
	if got := <-judged; got != evicted {
		t.Errorf("a device evicted meanwhile was heard: %d records", got.Len())
	}
}
