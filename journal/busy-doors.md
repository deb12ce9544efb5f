# Busy doors: short turns, and a fixed share for callers

A door that was short of CPU read every ready socket before it let in eight more callers, so its turns grew to seconds and its callers starved.
It now reads a few in each turn, dates every read, and has the same priority as the owners.
