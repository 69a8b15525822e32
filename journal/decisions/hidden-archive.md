# An archive below a missing mount

## Problem

If all nodes share one machine, and `archive.directory` is a mount point whose file system is missing at the first pass, the cluster adopts the
empty directory. The replicas drop their copies. When the mount returns it hides every object, and the events are `replicas_unavailable`.
The check of `/etc/fstab` misses mount units, automounts and container volumes.

## Options

| Option | Result |
|---|---|
| Refuse a directory on the device of `/` or of the data directory | Also refuses every deliberate directory on the same disk, which is how a first cluster and most tests archive |
| Tell the two apart | Impossible: both are an empty directory |
| Keep the hot copies | The archive then frees no space |
| Copy the objects into the new directory when the marker vanishes | A volume that is unmounted later looks the same, and the node would write below it |
| **Hard links from each data directory, used only for reading** | Chosen |

## Design

A directory that hides behind a mount is on the mount of its parent. If that is also the data directory's, a hard link reaches the file whatever is
mounted later, and costs one directory entry. A node links the objects before the import that drops its own copies, and every 2 s it removes the links
of deleted objects, so that expired payloads do not outlive them. It reads a link only when the object and the marker are both absent and the directory has another inode than before, and it still writes nothing
and reports the problem.

Across two mounts no link is possible. An empty directory of the root file system is then refused, and any file in it states the operator's intent.
The device number does not decide that case, because two bind mounts of one disk share it and still refuse a link.
