#!/bin/sh
# Usage: get-chromium.sh TOOLS. Make TOOLS/chromium a browser for tests/web.
# Without one on PATH, unpack Debian's and the libraries that this machine lacks. Needs no root.
set -eu
mkdir -p "$1"
cd "$1"

from_path() {
    for program in "${CHROMIUM:-chromium}" chromium-browser google-chrome; do
        found=$(command -v "$program") && "$found" --version >/dev/null 2>&1 && ln -sf "$found" chromium && return
    done
    return 1
}

from_debian() {
    command -v apt-get >/dev/null || return 1
    root=$PWD/debian-chromium
    rm -rf "$root" chromium && mkdir -p "$root/apt/lists/partial" "$root/apt/cache" "$root/apt/debs/partial"
    set -- -qq -o "Dir::State::Lists=$root/apt/lists" -o "Dir::Cache=$root/apt/cache" \
        -o "Dir::Cache::Archives=$root/apt/debs" -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)"
    apt-get "$@" update && apt-get "$@" install --download-only --reinstall --no-install-recommends \
        chromium-headless-shell chromium-common fonts-dejavu-core fonts-inter || return 1
    for package in "$root"/apt/debs/*.deb; do dpkg-deb -x "$package" "$root" || return 1; done
    rm -rf "$root/apt"
    echo "<fontconfig><dir>$root/usr/share/fonts</dir><cachedir>$root/fonts</cachedir></fontconfig>" >"$root/fonts.conf"
    libraries=$(printf '%s:' "$root"/usr/lib/*-linux-* "$root"/usr/lib/*-linux-*/pulseaudio "$root"/lib/*-linux-*)
    printf '#!/bin/sh\nFONTCONFIG_FILE="%s" LD_LIBRARY_PATH="%s" exec "%s" "$@"\n' "$root/fonts.conf" \
        "$libraries$root/usr/lib/chromium" "$root/usr/lib/chromium/chromium-headless-shell" >chromium
    chmod +x chromium && ./chromium --version >/dev/null
}

from_path || from_debian || {
    rm -f chromium
    echo "Could not get Chromium. Install it or Chrome, put it on PATH or in CHROMIUM, and run make again." >&2
    exit 1
}
./chromium --version
