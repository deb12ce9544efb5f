# `wait` calls an emptied install whole once the first admin token is rotated

**Found by** a model tester of the operator's tools.

**How it showed.** Three servers started with no disks and no note. `wait` said that the install was whole, and `status` only that the token was unknown.

**Cause.** An empty install knows only the tokens in its bundles. `wait` asked for the status with the admin's, and took the refusal for an install that has data.

**Fix.** `wait` reads the key `restore` with the servers' token, and fails if it cannot. It names an unfinished restore too.

**What is left.** The first admin token works again on the empty install, and `status` and `init` need it. The record of its rotation was on the lost disks. A server could note it in its bundle, but one that can keep a note refuses to start empty. So an install that starts empty unasked has nothing to tell by. One that is emptied on purpose must take some token for `init`, and knows no other.

**Test.** `test_wait_needs_no_admin_token_to_see_that_an_install_is_closed`. `test_an_emptied_install_refuses_a_first_token_that_was_rotated` is expected to fail.
