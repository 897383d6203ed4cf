# The soak test could fail in its cleanup

One run of `scripts/soak` passed every check, and then failed in `rm` with "Directory not empty". The script unmounted the disks of running servers.
One of them exited, and its supervisor recorded that in a new file during the removal. The script now stops the supervisors and the servers first.
