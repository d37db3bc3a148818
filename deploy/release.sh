#!/usr/bin/env bash
# Builds the release archives and Debian packages into dist/. Needs Go, Git, GNU tar, zip and dpkg-deb.
# Usage: deploy/release.sh [OS/ARCHITECTURE...]
# The version is the one that Go derives from Git: the tag vX.Y.Z of the commit, or a pseudo-version.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

targets=("$@")
if [ $# -eq 0 ]; then
  targets=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64)
fi
output_directory=$PWD/dist
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH CGO_ENABLED=0

# print_licenses prints the license and notice files of Go and of every module in the binary.
print_licenses() {
  {
    echo "Go $(go env GOROOT)"
    go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/blindfs | sort -u
  } | while read -r module directory; do
    printf '\n==== %s ====\n\n' "$module"
    find "$directory/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) -print0 | sort -z | xargs -0 -r cat
  done
}

# build_package packs the archive's directory $1 as version $2.
build_package() {
  local root=$staging_directory/debian-$GOARCH debian_version=${2//-/\~}
  install -D "$1/blindfs" "$root/usr/bin/blindfs"
  install -D -m 0644 -t "$root/lib/systemd/system" deploy/systemd/*
  install -D -t "$root/DEBIAN" deploy/debian/postinst
  mkdir -p "$root/usr/share/doc"
  cp -r "$1" "$root/usr/share/doc/blindfs"
  rm "$root/usr/share/doc/blindfs/blindfs"
  cat >"$root/DEBIAN/control" <<END
Package: blindfs
Version: $debian_version
Architecture: $GOARCH
Maintainer: The blindfs project
Section: net
Priority: optional
Installed-Size: $(du -sk --apparent-size "$root" | cut -f1)
Depends: passwd
Recommends: fuse3
Description: distributed file system whose servers never see plaintext
 The client, the FUSE mount, the metadata and storage servers and the
 operator's tools, in one binary.
END
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/blindfs_${debian_version}_$GOARCH.deb" >/dev/null
}

for target in "${targets[@]}"; do
  export GOOS=${target%/*} GOARCH=${target#*/}
  directory=$staging_directory/blindfs
  rm -rf "$directory"
  go build -trimpath -buildvcs=true -o "$directory/" ./cmd/blindfs
  version=$(go version -m "$directory"/blindfs* | awk '$1 == "mod" { print substr($3, 2) }')
  print_licenses >"$directory/THIRD_PARTY_LICENSES"
  git ls-files -z 'README*' CHANGELOG.md 'LICENSE*' docs deploy/{Containerfile,grafana,prometheus,systemd} | xargs -0 cp --parents -t "$directory"

  archive=$output_directory/blindfs_${version}_${GOOS}_$GOARCH
  if [ "$GOOS" = windows ]; then
    (cd "$staging_directory" && zip -qr - blindfs) >"$archive.zip"
  else
    tar -C "$staging_directory" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" -czf "$archive.tar.gz" blindfs
  fi
  if [ "$GOOS" = linux ]; then
    build_package "$directory" "$version"
  fi
done
cd "$output_directory"
sha256sum blindfs_* | tee SHA256SUMS
