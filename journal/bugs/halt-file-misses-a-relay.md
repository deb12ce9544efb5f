# The manual's halt file did nothing to a relay's clients

## Found by

A model tester of leads.

## How it showed

With no server, `touch /var/tmp/switchback-halt` left 198 of 198 requests on treatment.

## Cause

A relay looked only in its own folder, and its clients look nowhere.

## Fix

Every program looks in the default folder too.

## Test

`test_the_manuals_halt_file_is_seen_from_any_folder`
