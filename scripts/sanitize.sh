#!/bin/sh
# Builds the C modules with sanitizers in a copy of the package, and runs their tests on that copy. Needs GCC.
set -eu
python=$1
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
cp -r src/switchback "$copy"
include=$("$python" -c 'import sysconfig; print(sysconfig.get_path("include"))')
for source in "$copy"/switchback/*/*.c; do
    case $source in
        */_appender.c | */_visit.c | */_asgi.c | */_wsgi.c | */_bodies.c) continue ;;
        */_request.c) parts=_appender.c ;;
        */_middleware.c) parts="_visit.c _asgi.c _wsgi.c _bodies.c" ;;
        *) parts= ;;
    esac
    rm -f "${source%.c}".*so
    (cd "${source%/*}" && gcc -shared -fPIC -g -O1 -fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all \
        -isystem "$include" "$source" $parts -o "${source%.c}.so")
done
# CPython does not free everything at exit, so leaks are left to a test of their own.
LD_PRELOAD=$(gcc -print-file-name=libasan.so) ASAN_OPTIONS=detect_leaks=0 PYTHONMALLOC=malloc PYTHONPATH=$copy \
    "$python" -m pytest -q --capture=sys -n 4 tests/wire tests/ledger tests/node/test_native.py \
    tests/node/test_spool.py tests/node/test_stamps.py tests/node/test_sdk.py tests/node/test_control.py \
    tests/agent/test_middleware.py tests/agent/test_native_middleware.py
