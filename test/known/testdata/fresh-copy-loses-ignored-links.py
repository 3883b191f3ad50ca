"""`LICENSE` has 40 more names in an ignored `node_modules`, as after deduplication. The rules never change.
`rm -rf p; cp -a src/p .` must succeed, and leave every name. With CONTROL=1 there are 20, whose paths come to under 4 KiB."""

from mount_lib import CONTROL, need, sh, sync, tree, verdict, world

PACKAGE = "node_modules/.pnpm/@typescript-eslint+eslint-plugin@8.18.0_typescript@5.7.2_$i/node_modules/@typescript-eslint/eslint-plugin"

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir src; mount -t tmpfs none src; mkdir src/p", w.root)
    source = w.root / "src/p"
    sh(f"echo text > LICENSE; for i in $(seq {20 if CONTROL else 40}); do mkdir -p {PACKAGE}; ln LICENSE {PACKAGE}; done", source)
    sh("echo node_modules/ > .lockboxignore", source)
    sh(f"cp -a {source} .", a.mount)
    sync(a, b)
    need(tree(a.mount / "p") == tree(source), "the first copy is not whole")
    said = sh(f"rm -rf p; cp -a {source} .", a.mount, check=False)
    sync(a, b)
    gone = set(tree(source)) - set(tree(a.mount / "p"))
    verdict(bool(gone), f"{len(gone)} names are missing; cp failed {said.count('cannot')} times")
