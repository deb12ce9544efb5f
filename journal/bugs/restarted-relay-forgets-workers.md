# A restarted relay forgot workers that were on treatment

## Found by

A model tester of the SDKs.

## How it showed

An app's `on_flip` forked a worker, and the app died. After the relay was restarted, `halt` exited with 0 while the worker ran treatment.

## Cause

The relay deleted the dead client's file, and kept only a descriptor of it.

## Fix

The file is renamed, and stays until no worker holds it. Each later relay answers for it, and one that stops meanwhile stays on the roster.

## Test

`test_each_later_relay_finds_the_file_that_they_hold`
