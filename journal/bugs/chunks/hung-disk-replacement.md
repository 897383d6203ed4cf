# The replacement of a hung data disk was never opened

- **Found by:** the third independent test of the operator's tools, from an earlier lead.
- **Symptom:** after the documented replacement, the new disk stayed unused and `disk remove` waited.
- **Cause:** the only thread of the path was blocked on the old disk.
- **Fix:** while a call takes over a second, another thread compares the device and inode of the path with those of the opened directory. If they differ, a new `DataDisk` takes the path.
  The old one closes its disk if the call ever returns.
- **Test:** `DataDiskCommandTest.ReplacementOfAHungDiskIsOpened` failed without the fix.
- **Limits:** the old disk's threads and index stay until its calls return or the node restarts. If even `stat` of the path hangs, the node needs a restart.
