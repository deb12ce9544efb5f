# An edit that turns the harm watch on takes treatment from a healthy fleet

## Found by

A model tester of the core.

## How it showed

A run was edited from `auto_halt = false` to `true`. From three minutes later until the edit took effect, every request ran control as `expired`, and `status` said that the watch kept starting afresh.

## Cause

Owners asked whether the latest version is watched, and the watch went by the version in force. So owners waited for a watch that had nothing to do. An edit to `false` dropped their guard early.

## Fix

Both go by the version in force.

## Test

`test_an_edit_of_auto_halt_moves_the_guard_only_once_it_takes_effect`.
