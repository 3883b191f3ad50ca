# Sources are relative to the directory that main.go stages for one platform.
# What is not in the archive is two levels up.
name: lockbox
version: ${VERSION}
arch: ${ARCH}
section: net
license: Apache-2.0
maintainer: The Lockbox authors
description: |
  One folder, encrypted and in step on all your machines
  Devices sync directly with each other, and store only ciphertext.
  You or your helpdesk can evict one that is lost.
recommends:
  - fuse3
scripts:
  postinstall: ../../after-install
  preremove: ../../before-remove
contents:
  - {src: lockbox, dst: /usr/bin/lockbox}
  - {src: ../../lockbox.desktop, dst: /usr/share/applications/lockbox.desktop}
  - {src: ../../icon.svg, dst: /usr/share/icons/hicolor/scalable/apps/lockbox.svg}
  - {src: man/lockbox.1, dst: /usr/share/man/man1/lockbox.1}
  - {src: completions/lockbox.bash, dst: /usr/share/bash-completion/completions/lockbox}
  - {src: completions/lockbox.fish, dst: /usr/share/fish/vendor_completions.d/lockbox.fish}
  - {src: completions/_lockbox, dst: /usr/share/zsh/vendor-completions/_lockbox, packager: deb}
  - {src: completions/_lockbox, dst: /usr/share/zsh/site-functions/_lockbox, packager: rpm}
  - {src: systemd/, dst: /usr/lib/systemd/system/}
  - {src: ../lockbox-sleep.service, dst: /usr/lib/systemd/system/sleep.target.wants/lockbox-sleep.service, type: symlink}
  - {src: ../../tmpfiles.conf, dst: /usr/lib/tmpfiles.d/lockbox.conf}
  - {src: NetworkManager/50-lockbox, dst: /usr/lib/NetworkManager/dispatcher.d/pre-down.d/50-lockbox, file_info: {mode: 0755}}
  - {dst: /etc/lockbox, type: dir, file_info: {mode: 0755}}
  - {src: docs, dst: /usr/share/doc/lockbox/docs, type: tree}
  - {src: README.md, dst: /usr/share/doc/lockbox/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/lockbox/CHANGELOG.md}
  - {src: LICENSE, dst: /usr/share/doc/lockbox/copyright}
