# The runs of release 0.5.0

[The benchmark page](../../docs/benchmarks.md) has the method and the verdicts. `reelfs` is 8e96e9b6 with link-time optimization, and `r040` is 0862b8d.
Each series had its own virtual machine. The vCPU wait is the time that all 32 virtual CPUs together waited for the host.

- The two halves with a wait above 140 s have most of the worst figures, of reelfs in round 1 and of the others in round 2.
- The first run of each fault was the worst, and three of the four missed their floor. The cause was not traced; the four clusters and CephFS shared the machine and its disk.
- CephFS had one active MDS, because with three it never finished creating the tree. Its seven tasks were all first tasks, on that busy machine, so its figure is an upper bound.
- 0.4.0 does not sustain the rate of `farm` here, so its latency is a backlog. [Without saturation](refills.md#result), a mount needs two thirds of its CPU time, not half.

## Earlier single rounds

On the same kind of machine, in ms.

| `task` | p50 | p99 |
|---|---|---|
| ed4e31df with the kernel cache | 405 | 934 |
| A later build that did not cache symbolic links below private directories | 582 | 915 |
| MooseFS | 1,327 | 1,441 |
| GlusterFS | 2,523 | 2,969 |

With a warm-up of 5 s, the publish p99 of `farm` was 2,949 for ed4e31df and 8,782 for 0.4.0. With 20 s and [the changes to refills](refills.md) it was 117. Those two effects were not separated.

## Output

The line of ab1abcf has the p50, the p99, and the counts of tasks, stale tasks and failures.

```text
# Series 1, round 1, first half: 261 s, vCPU wait 30 s
moosefs task p50=1409 p99=1613.6 tasks=42 stale=0 failures=0
moosefs releases p50=1376.3 p99=1508.6 tasks=43 stale=15 failures=0
moosefs shared_mount p50=4325.4 p99=4341.8 tasks=32 stale=0 failures=0
moosefs busy_cores p50=958.5 p99=1725.2 tasks=9 stale=0 failures=0
moosefs posix stat=72015 list_directory=271232 publish_frame:4=1436 create_shared=11982
moosefs commands tar_x=4798 ls_lR=454 cp_a=6720
r040 task p50=3014.7 p99=4168.1 tasks=21 stale=0 failures=0
r040 posix stat=52661 list_directory=29116 publish_frame:4=2423 create_shared=5857
r040 farm rate=11408.5 publish_p50=9437.2 publish_p99=14155.8 stall=633.3 mount_cpu_us=1436.3 failures=0
r040 hot_create rate=224750.3 failures=0
r040 hot_publish rate=61484.2 failures=0
ab1abcf task [3866.624,5576.011,14,0,0]
# Second half: 301 s, vCPU wait 144 s
reelfs task p50=417.8 p99=786.4 tasks=133 stale=0 failures=0
reelfs releases p50=446.5 p99=794.6 tasks=116 stale=0 failures=0
reelfs shared_mount p50=2048 p99=3508.8 tasks=64 stale=0 failures=0
reelfs busy_cores p50=475.1 p99=999.9 tasks=15 stale=0 failures=0
reelfs posix stat=104682 list_directory=58068 publish_frame:4=2649 create_shared=6612
reelfs commands tar_x=6191 ls_lR=348 cp_a=6815
reelfs farm rate=15740.1 publish_p50=55.3 publish_p99=348.2 stall=226 mount_cpu_us=762.5 failures=0
reelfs hot_create rate=231483 failures=0
reelfs hot_publish rate=59620.8 failures=0
moosefs idle p50=1039.5 p99=1039.5 tasks=1 stale=0 failures=0
reelfs idle p50=384.7 p99=384.7 tasks=1 stale=0 failures=0

# Round 2, first half: 272 s, vCPU wait 164 s
moosefs task p50=1572.9 p99=1752.5 tasks=40 stale=0 failures=0
moosefs releases p50=1507.3 p99=1666.4 tasks=42 stale=11 failures=0
moosefs shared_mount p50=4840.7 p99=4840.7 tasks=32 stale=0 failures=0
moosefs busy_cores p50=1212.4 p99=2711.8 tasks=7 stale=0 failures=0
moosefs posix stat=61497 list_directory=224112 publish_frame:4=1242 create_shared=11087
moosefs commands tar_x=5434 ls_lR=548 cp_a=6737
r040 task p50=3113 p99=4309.5 tasks=21 stale=0 failures=0
r040 posix stat=47794 list_directory=25674 publish_frame:4=2425 create_shared=5632
r040 farm rate=9713.8 publish_p50=13238.3 publish_p99=18087.9 stall=769.6 mount_cpu_us=1522.3 failures=0
r040 hot_create rate=195483.3 failures=0
r040 hot_publish rate=54225 failures=0
ab1abcf task [4096,5626.597,14,0,0]
# Second half: 293 s, vCPU wait 19 s
reelfs task p50=385 p99=737.3 tasks=144 stale=0 failures=0
reelfs releases p50=450.6 p99=794.6 tasks=116 stale=0 failures=0
reelfs shared_mount p50=1687.6 p99=2885.8 tasks=76 stale=0 failures=0
reelfs busy_cores p50=462.8 p99=1104.3 tasks=16 stale=0 failures=0
reelfs posix stat=107461 list_directory=56933 publish_frame:4=2714 create_shared=6383
reelfs commands tar_x=5477 ls_lR=326 cp_a=6469
reelfs farm rate=15677.4 publish_p50=28.7 publish_p99=120.8 stall=208 mount_cpu_us=716.6 failures=0
reelfs hot_create rate=235770 failures=0
reelfs hot_publish rate=69002.8 failures=0
moosefs idle p50=815.1 p99=815.1 tasks=1 stale=0 failures=0
reelfs idle p50=275.2 p99=275.2 tasks=1 stale=0 failures=0

# Round 3, first half: 255 s, vCPU wait 26 s
moosefs task p50=1327.1 p99=1392.2 tasks=47 stale=0 failures=0
moosefs releases p50=1294.3 p99=1412.2 tasks=48 stale=16 failures=0
moosefs shared_mount p50=4194.3 p99=4469 tasks=32 stale=0 failures=0
moosefs busy_cores p50=1007.6 p99=1250.4 tasks=9 stale=0 failures=0
moosefs posix stat=75221 list_directory=313893 publish_frame:4=1512 create_shared=12577
moosefs commands tar_x=5233 ls_lR=512 cp_a=6514
r040 task p50=3047.4 p99=4310.3 tasks=21 stale=0 failures=0
r040 posix stat=54127 list_directory=27118 publish_frame:4=2452 create_shared=6087
r040 farm rate=12299 publish_p50=8912.9 publish_p99=13107.2 stall=519.2 mount_cpu_us=1361.2 failures=0
r040 hot_create rate=257264.8 failures=0
r040 hot_publish rate=65646 failures=0
ab1abcf task [3833.856,5374.286,14,0,0]
# Second half: 288 s, vCPU wait 12 s
reelfs task p50=376.8 p99=720.9 tasks=145 stale=0 failures=0
reelfs releases p50=454.7 p99=786.4 tasks=116 stale=0 failures=0
reelfs shared_mount p50=1769.5 p99=2948.1 tasks=80 stale=0 failures=0
reelfs busy_cores p50=491.5 p99=830.3 tasks=16 stale=0 failures=0
reelfs posix stat=109109 list_directory=61156 publish_frame:4=2900 create_shared=7245
reelfs commands tar_x=5359 ls_lR=517 cp_a=7266
reelfs farm rate=15687.9 publish_p50=25.9 publish_p99=93.2 stall=109.9 mount_cpu_us=712.5 failures=0
reelfs hot_create rate=240610.5 failures=0
reelfs hot_publish rate=66012.4 failures=0
moosefs idle p50=844.6 p99=844.6 tasks=1 stale=0 failures=0
reelfs idle p50=232.4 p99=232.4 tasks=1 stale=0 failures=0

# Series 2, round 1: 128 s, vCPU wait 16 s
glusterfs task p50=2785.3 p99=3197.9 tasks=21 stale=0 failures=0
glusterfs posix stat=76606 list_directory=213900 publish_frame:4=603 create_shared=1486
reelfs task p50=393.2 p99=775.5 tasks=140 stale=0 failures=0
# Round 2: 118 s, vCPU wait 2 s
glusterfs task p50=2752.5 p99=3188.5 tasks=21 stale=0 failures=0
glusterfs posix stat=83877 list_directory=140179 publish_frame:4=554 create_shared=1666
reelfs task p50=380.9 p99=729.1 tasks=144 stale=0 failures=0
# Round 3: 129 s, vCPU wait 15 s
glusterfs task p50=2916.4 p99=3091.3 tasks=21 stale=0 failures=0
glusterfs posix stat=60563 list_directory=214184 publish_frame:4=501 create_shared=1630
reelfs task p50=417.8 p99=786.4 tasks=129 stale=0 failures=0

# Between rounds 1 and 2, CephFS and the four faults at once: 194 s, 4,342 s of CPU time, vCPU wait 97 s
cephfs task p50=9306.1 p99=9331.6 tasks=7 stale=0 failures=0
# fault stall_before stall p99.9_10s stall_recovery publish_p99_before publish_p99_after_10s demoted errors
restart 67.97 519.74 380.93 78.533 70.794 56.734 0 0
restart 64.759 64.066 44.032 63.265 58.632 42.524 0 0
restart 59.383 59.968 52.224 86.05 60.038 45.626 0 0
kill 103.24 385.36 262.14 65.635 71.899 48.332 0 0
kill 64.072 220.6 72.704 84.762 54.022 51.656 0 0
kill 59.421 183.78 89.088 102.33 52.438 35.104 0 0
pause 153.03 868.42 1196 87.439 131.79 46.767 0 0
pause 55.661 596.56 454.66 216.93 47.837 49.136 0 0
pause 60.07 554.88 372.74 106.16 62.925 46.895 0 0
partial 144.42 673.35 503.81 86.894 124.17 56.582 1 0
partial 56.149 574.19 466.94 108.43 46.698 56.204 1 0
partial 55.529 606.83 487.42 64.002 42.391 47.389 1 0
```

## The release's source, with one fault at a time

The trash and the NFS change followed 8e96e9b6, and the faults above had shared their machine. So 61e07e81 ran on a third machine, with nothing beside it, in three rounds.
The virtual CPUs waited for 0.2 to 9.3 s per run. The task's ratios to MooseFS are 3.3, 3.4 and 3.4, against 3.4, 4.1 and 3.5 before; the two commits were not alternated.

```
moosefs task p50=1458.2 p99=1606.4    reelfs task p50=446.5 p99=892.9 stale=0 failures=0
moosefs task p50=1278 p99=1418.1      reelfs task p50=380.9 p99=712.7 stale=0 failures=0
moosefs task p50=1523.7 p99=1642.5    reelfs task p50=454.7 p99=852 stale=0 failures=0
# fault stall_before stall p99.9_10s stall_recovery publish_p99_before publish_p99_after_10s demoted errors
restart 55.221 53.082 28.416 78.829 41 48.064 0 0
restart 59.621 55.903 23.296 40.754 56.306 26.755 0 0
restart 58.022 163.55 56.32 57.539 38.871 47.502 0 0
kill 55.267 191.16 119.81 52.288 50.484 43.361 0 0
kill 55.827 206.83 79.872 54.566 57.299 30.295 0 0
kill 60.388 196.03 105.47 56.003 50.36 51.875 0 0
pause 63.674 625.62 589.82 164.35 43.477 42.469 0 0
pause 46.15 544.19 256 65.446 27.037 46.216 0 0
pause 54.992 748.97 581.63 49.637 55.818 30.293 0 0
```
