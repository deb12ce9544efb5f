# A power cut in the S3 store took the objects of a finished restore

**Found by** a model tester of the fixes to storage.

**How it showed.** SeaweedFS syncs nothing. If it lost its latest objects just after `restore`, the open install lacked them, and had to be emptied and restored again.

**Cause.** Servers [keep copies of their own recent objects](store-acknowledges-without-a-sync.md), but `restore` writes to the bucket itself, and believed its answers.

**Fix.** The install opens only once every object has been read back, two minutes or more after it was put. One that is missing, torn or unreadable is put again,
and waits again. After five rounds the command fails, and the install stays closed. A restore that is run again waits too, since the last try may have just put what it finds.

Two other ways were not built. A server could keep the copies, but a backup's pack can have 256 MB, and two minutes of a restore can be more than such a server's disk.
The command could open the install first, but a power cut that takes both the store and the command would then leave nobody to put the objects back.

**Cost.** With any store but Amazon's, a restore takes two minutes more, and reads the backup and the bucket once more.

**Tests.** `test_what_a_restore_has_just_put_is_put_back` in `tests/backup/test_s3.py` deletes the objects from a real SeaweedFS. It replaces an expected failure of that name,
which asked a server's store to keep the copies. No power was cut. Also `test_a_restore_replaces_an_unreadable_object_only_in_its_own_folder`.
