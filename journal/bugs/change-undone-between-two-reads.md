# A change that is undone between two `--read`s goes unseen

**Found by** reading the manual. It has not been run.

**How it shows.** Somebody sets another value and puts the first back within one `--poll`, and the span is vouched for.

**Cause.** A command says only what is serving as it runs.

**Fix.** None is possible in the agent. Both readings have the bytes of an untouched target, so the safe side would exclude every span of every command's target. A `--read` whose `instance` also changes with each write does show it. Valkey's own count of writes is used already.

**Test.** None, since no input tells the two apart.
