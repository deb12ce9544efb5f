# `wait` calls an emptied install whole once the first admin token is rotated

**Found by** a model tester of the operator's tools.

**How it showed.** Three servers started with no disks and no note. `wait` said that the install was whole, and `status` only that the token was unknown.

**Cause.** An empty install knows only the tokens in its bundles. `wait` asked for the status with the admin's, and took the refusal for an install that has data.

**Fix.** `wait` reads the key `restore` with the servers' token, and fails if it cannot. It names an unfinished restore too.

**The first tokens.** The record of a rotation is on the lost disks, so the first admin token worked again, and could `init`. A server could note it in its bundle, but one that can keep a note refuses to start empty.
So `init` now takes the servers' token, from the install's folder. Unless a note there says that the install was never opened, it revokes the first admin and reader tokens in the same write, and issues new ones.
Always to issue new ones would break a `client.toml` that was copied before the first `init`. The first node token stays, or every node would be locked out.

**What is left.** If the first `init` ran from a copy of the folder, the original still has the note, and keeps the first tokens once more.

**Test.** `test_wait_needs_no_admin_token_to_see_that_an_install_is_closed` and `test_an_emptied_install_refuses_a_first_token_that_was_rotated`.
