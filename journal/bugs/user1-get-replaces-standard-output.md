# user1: `get FILE /dev/stdout` replaces the file behind standard output

**Found by** a model testing the clients and connectors.

**Symptom.** `{ blindfs get /file /dev/stdout; echo later; } >> log` left only the download in the log. If standard output was an
unlinked file, the symbolic link itself was replaced by the plaintext. Both exited with 0.

**Cause.** `get` resolved `/proc/self/fd/1` as text, and renamed a new file over the result. `atomicfile.Write`, which writes keys and
configurations, did the same. `backup create` does not: it refuses every symbolic link.

**Fix.** `atomicfile.IsDescriptorPath` follows the links of a path until one lies in a directory of descriptors. Unless that descriptor is
a pipe, device or directory, `get` writes through a duplicate of it, as for `-`. `atomicfile.Write` refuses such a path.

Opening the path would not do: on Linux that has an offset of its own, so the script's later output would overwrite the download. Only an inherited
descriptor is duplicated, since `/dev/fd/5` can also be one that the command has opened itself.

**Cost.** A regular file behind another process's descriptor is refused. So are `--verify` and the other options that need a local path.

**Tests.** `descriptors.txtar` and `TestDescriptorPathIsNotReplaced`.
