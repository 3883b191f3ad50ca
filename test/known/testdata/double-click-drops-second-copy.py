"""Three files have conflict copies. In Chromium with scripts off, the user clicks "Drop the copy" of the first, and double-clicks that of the next, with 0.3 s between the clicks.
A double click acts once, so one copy should be left.
With CONTROL=1 scripts are on."""

import json
from mount_lib import *


class Browser:
    def __init__(self, profile):
        command = f"exec chromium --headless --no-sandbox --disable-gpu --remote-debugging-pipe --user-data-dir={profile} 3<&0 4>&1 >/dev/null 2>&1"
        self.p, self.n, self.rest, self.session = subprocess.Popen(["bash", "-c", command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0), 0, b"", {}
        target = self("Target.createTarget", url="about:blank")["targetId"]
        self.session = {"sessionId": self("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}

    def __call__(self, method, **params):
        self.n += 1
        self.p.stdin.write(json.dumps({"id": self.n, "method": method, "params": params, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.rest:
                more = self.p.stdout.read(65536)
                need(more, "Chromium runs")
                self.rest += more
            message, self.rest = self.rest.split(b"\0", 1)
            if (message := json.loads(message)).get("id") == self.n:
                return message["result"]


with world() as w:
    a, b = w.circle("ab")
    cut()
    for d in (a, b):
        for name in ("f0", "f1", "f2"):
            d.put(name, d.name.encode(), "saved")
    heal()
    settle([a, b]), settle([a, b])
    ui = subprocess.Popen([w.bin / "lockbox", "ui"], env=a.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    url, browser = ui.stdout.readline().strip(), Browser(w.root / "profile")
    try:
        browser("Emulation.setScriptExecutionDisabled", value=not CONTROL)
        browser("Page.navigate", url=url + "conflicts")
        time.sleep(2)
        dropped = []
        for clicks in (1, 2):  # A single click first, so that the page has its notice and keeps its layout.
            node = browser("DOM.querySelector", nodeId=browser("DOM.getDocument")["root"]["nodeId"], selector="button.bad")["nodeId"]
            box, before = browser("DOM.getBoxModel", nodeId=node)["model"]["content"], a.status()["conflicts"]
            for count in range(1, clicks + 1):
                for kind in ("mousePressed", "mouseReleased"):
                    browser("Input.dispatchMouseEvent", type=kind, x=box[0] + 5, y=box[1] + 5, button="left", clickCount=count)
                time.sleep(0.3)
            time.sleep(2)
            dropped.append(before - a.status()["conflicts"])
    finally:
        browser.p.terminate(), ui.terminate()
        browser.p.wait()
    need(dropped[0] == 1 and dropped[1], f"the clicks work: {dropped}")
    verdict(dropped[1] > 1, f"the double click dropped {dropped[1]} copies")
