#!/bin/sh
# Usage: get-browser.sh TOOLS NAME. Make TOOLS/NAME, chromium or firefox, a browser for tests/web.
# Without one on PATH, unpack Debian's and the libraries that this machine lacks. Needs no root.
set -eu
name=$2
mkdir -p "$1"
cd "$1"

# Each gives: its names on PATH, the variable that names another, and Debian's packages and program.
case $name in
chromium)
    programs="${CHROMIUM:-chromium} chromium-browser google-chrome" variable=CHROMIUM
    debian="chromium-headless-shell chromium-common" debian_program=chromium/chromium-headless-shell ;;
firefox)
    programs="${FIREFOX:-firefox} firefox-esr" variable=FIREFOX
    debian=firefox-esr debian_program=firefox-esr/firefox-esr ;;
esac

from_path() {
    for program in $programs; do
        found=$(command -v "$program") && "$found" --version >/dev/null 2>&1 && ln -sf "$found" "$name" && return
    done
    return 1
}

from_debian() {
    command -v apt-get >/dev/null || return 1
    root=$PWD/debian-$name
    rm -rf "$root" "$name" && mkdir -p "$root/apt/lists/partial" "$root/apt/cache" "$root/apt/debs/partial"
    set -- -qq -o "Dir::State::Lists=$root/apt/lists" -o "Dir::Cache=$root/apt/cache" \
        -o "Dir::Cache::Archives=$root/apt/debs" -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)"
    apt-get "$@" update && apt-get "$@" install --download-only --reinstall --no-install-recommends \
        $debian fonts-dejavu-core fonts-inter || return 1
    for package in "$root"/apt/debs/*.deb; do dpkg-deb -x "$package" "$root" || return 1; done
    rm -rf "$root/apt"
    echo "<fontconfig><dir>$root/usr/share/fonts</dir><cachedir>$root/fonts</cachedir></fontconfig>" >"$root/fonts.conf"
    program=$root/usr/lib/$debian_program
    libraries=$(printf '%s:' "$root"/usr/lib/*-linux-* "$root"/usr/lib/*-linux-*/pulseaudio "$root"/lib/*-linux-*)
    # Firefox's sandbox lets a page read fonts only from the usual places, of which XDG_DATA_HOME is one.
    printf '#!/bin/sh\nXDG_DATA_HOME="%s" FONTCONFIG_FILE="%s" LD_LIBRARY_PATH="%s" exec "%s" "$@"\n' \
        "$root/usr/share" "$root/fonts.conf" "$libraries$(dirname "$program")" "$program" >"$name"
    chmod +x "$name" && "./$name" --version >/dev/null
}

from_path || from_debian || {
    rm -f "$name"
    echo "Could not get $name. Install it, put it on PATH or in $variable, and run make again." >&2
    exit 1
}
"./$name" --version
