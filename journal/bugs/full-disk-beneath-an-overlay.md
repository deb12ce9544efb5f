# A full Btrfs or ZFS disk beneath an overlay can kill the app (open)

**Found by** a model reader of the manual. It has not been reproduced on such a disk.

**Cause.** Those file systems need new room for each write to a mapped page, and without it the kernel sends SIGBUS. The SDK maps nothing on them, but an overlay hides which lies beneath.

**Fix.** None yet. Mapping nothing on any overlay would make every killed process in a container lose ten seconds. A handler for SIGBUS could put memory in the page's place, but
forked children share their slots by that mapping, and `faulthandler` replaces the handler.

**Test.** `test_an_app_outlives_a_page_that_its_disk_refuses` is expected to fail. It truncates the file, which brings the same signal.
