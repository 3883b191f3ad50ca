"""A path silently drops packets of over 1,200 bytes, and a handshake must pass it. This runs the TCP code of macOS and Windows on Linux, whose kernel never tries
smaller segments by itself. It cannot show whether theirs would do so in time. With CONTROL=1 the code is Linux's own."""

import json, os, subprocess, sys, tempfile
from pathlib import Path

LINK, TEST = Path("internal/shell/link").resolve(), "TestAHandshakePassesAPathThatWasNarrowFromTheStart"

with tempfile.TemporaryDirectory() as scratch:
    portable, overlay = Path(scratch, "tcp.go"), Path(scratch, "overlay")
    portable.write_text((LINK / "tcp_other.go").read_text().replace("//go:build !linux", ""))
    overlay.write_text(json.dumps({"Replace": {} if os.environ.get("CONTROL") == "1" else {str(LINK / "tcp_linux.go"): str(portable)}}))
    done = subprocess.run(["go", "test", "-overlay", overlay, "-count=1", "-v", "-run", f"^{TEST}$", LINK], capture_output=True, text=True)
print(done.stdout + done.stderr)
sys.exit(1 if f"--- FAIL: {TEST}" in done.stdout else 0 if f"--- PASS: {TEST}" in done.stdout else 2)
