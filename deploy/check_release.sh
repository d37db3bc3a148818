#!/usr/bin/env bash
# Builds a release for this machine, macOS and Windows from a clone of HEAD. Then runs 'blindfs demo'
# outside any checkout, from the Debian package and from 'go install'. Needs what release.sh needs.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

git init -q clone
git -C clone fetch -q --depth 1 "file://$repository" HEAD
git -C clone checkout -q FETCH_HEAD
clone/deploy/release.sh "linux/$(go env GOARCH)" darwin/arm64 windows/amd64
dpkg-deb --extract clone/dist/*.deb package
# The release's flags let this reuse its build cache.
CGO_ENABLED=0 GOBIN=$work_directory/installed go -C clone install -trimpath -buildvcs=true ./cmd/blindfs
commit=$(git -C clone rev-parse HEAD)
rm -rf clone

for executable in package/usr/bin/blindfs installed/blindfs; do
  "$executable" --version | grep "${commit:0:12}"
  "$executable" demo
done
