"""The production node, server and storage code on a simulated network, disks and clocks.

One seed gives one history. ../README.md says how to run it, and what it does and does not show.
"""
