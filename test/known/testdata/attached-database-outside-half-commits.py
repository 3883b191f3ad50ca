"""A transaction over two databases, whose main one is outside the folder, is cut short by the end of the program and the device.
SQLite rolls the main one back before the device starts. The other then commits. With CONTROL=1 the device starts first."""

from connectors_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    main, inside, trace = w.root / "current.db", a.mount / "savings.db", w.root / "trace"
    trace.touch()
    for db in main, inside:
        sh(f"sqlite3 {db} 'create table account(balance); insert into account values (500)'", "/")
    sync(a)
    transfer = f"attach '{inside}' as s; begin; update main.account set balance = 400; update s.account set balance = 600; commit"
    hold = ["strace", "-o", trace, "-e", "trace=unlink", "-e", "inject=unlink:delay_enter=60000000"]
    program = subprocess.Popen([*hold, "sqlite3", main, transfer], start_new_session=True)
    try:
        until(lambda: "-mj" in trace.read_text(), "the program is about to commit", 20)
        a.stop(kill=True)
    finally:
        os.killpg(program.pid, signal.SIGKILL)
        program.wait()
    if CONTROL:
        a.up(mount=True)
    outside = sh(f"sqlite3 {main} 'select balance from account'", "/").strip()
    settle([a if CONTROL else a.up(mount=True), b])
    got = ask_folder(b, "savings.db", "select balance from account")
    verdict((outside, got) != ("500", [(500,)]), f"the main database has {outside}, and the folder's has {got}")
