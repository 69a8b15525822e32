"""Control of the processes, network and disks under test."""
