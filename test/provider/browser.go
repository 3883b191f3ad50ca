package provider

import (
	"os"
	"os/exec"
	"testing"

	"lockbox/test/proctest"
)

// opener is an xdg-open that leaves its address in a link, for Await.
const opener = "#!/bin/sh\nln -sfn \"$1\" \"$HOME/opened\"\n"

// Equip gives a node a user's directory with opener on its path, and has it trust a server.
func Equip(t testing.TB, w *proctest.World, n *proctest.Node, user string, s *proctest.Server) {
	// A file that this process has written may still be open in a child that it is forking, and cannot be run then.
	if err := exec.Command("install", w.WriteFile(user+"/bin/opener", opener), w.Path(user+"/bin/xdg-open")).Run(); err != nil {
		t.Fatal(err)
	}
	n.Env = append(n.Env, "HOME="+w.Path(user), "PATH="+w.Path(user+"/bin")+":"+os.Getenv("PATH"), "SSL_CERT_FILE="+s.CertFile)
}

// Await returns the next address that a user's browser is asked to open.
func Await(w *proctest.World, user string) (address string) {
	w.Eventually("a browser is asked for", func() (err error) {
		if address, err = os.Readlink(w.Path(user + "/opened")); err != nil {
			return err
		}
		return os.Remove(w.Path(user + "/opened"))
	})
	return address
}
