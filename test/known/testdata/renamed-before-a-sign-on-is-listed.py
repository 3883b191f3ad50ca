"""Someone signs on in a rush, is renamed at the provider before that sign-on is listed, and signs on at a second server."""

import json, subprocess, sys, tempfile
from pathlib import Path

ADMIN, TEST = Path("internal/fleet/admin").resolve(), "TestRenamedBeforeListing"
SOURCE = """package admin_test

import ("fmt"; "testing"; "lockbox/test/hubtest")

func TestRenamedBeforeListing(t *testing.T) {
    hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
        east, west := serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))
        for i := range 20 {
            o.Check(signOn(t, east, fmt.Sprint("user", i), "laptop"))
        }
        last := hubtest.NewApplicant("user19", "desktop")
        if last.User = "renamed"; last.SignOn(t.Context(), west) == nil {
            t.Error("a second circle was founded")
        }
    })
}
"""

with tempfile.TemporaryDirectory() as scratch:
    source, overlay = Path(scratch, "test.go"), Path(scratch, "overlay")
    source.write_text(SOURCE)
    overlay.write_text(json.dumps({"Replace": {str(ADMIN / "known_test.go"): str(source)}}))
    done = subprocess.run(["go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-v", "-run", f"^{TEST}$", ADMIN], capture_output=True, text=True)
print(done.stdout + done.stderr)
sys.exit(1 if "a second circle was founded" in done.stdout else 0 if f"--- PASS: {TEST}" in done.stdout else 2)
