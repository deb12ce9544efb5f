#!/bin/sh
# target.sh apply|read FILE: a setting whose state is its own history, a line for each change with its time.
if [ "$1" = apply ]; then
    settings=$(cat)
    echo "$(date +%s%6N) $settings" >> "$2"
else
    tail -n 1 "$2" | cut -d ' ' -f 2-
fi
