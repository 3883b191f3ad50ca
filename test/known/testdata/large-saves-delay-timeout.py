"""UDP does not pass, the only other member is paused, and a program saves 20 kB three times a second. `put --timeout 3s` must give up in about that time.
With CONTROL=1 nothing else saves."""

import threading
from links_lib import *

with network(2) as (w, path):
    a, b = w.circle("ab")
    rules(a, "meta l4proto udp drop"), rules(b, "meta l4proto udp drop"), restart(a)
    settle([a, b])
    a.put("first", os.urandom(20_000_000))  # The socket's buffers grow with use.
    settle([a, b])
    ended = threading.Event()

    def keep_saving():
        while not CONTROL and not ended.wait(0.3):
            a.api("PUT", "files/other?wait=saved", os.urandom(20_000))

    writer = threading.Thread(target=keep_saving)
    b.process.send_signal(signal.SIGSTOP)
    writer.start()
    began = now()
    result = a.attempt("put", "-", "file", "--timeout", "3s", data=os.urandom(20_000))
    took = now() - began
    ended.set()
    writer.join()
    need(result.returncode != 0, "the put fails")
    verdict(took > 7, f"after {took:.1f} s, put gives {said(result)}")
