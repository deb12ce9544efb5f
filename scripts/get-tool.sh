#!/bin/sh
# Usage: get-tool.sh TOOLS NAME. Make TOOLS/NAME a working copy of one of the programs below.
# Needs no root, and installs or starts no system service.
set -eu
name=$2
ask_version=--version
mkdir -p "$1"
cd "$1"

# Each gives: its names on PATH, the Debian program and packages, and the conda-forge package.
case $name in
etcd)
    programs=etcd debian_program=etcd debian=etcd-server conda="etcd>=3.5.6,<3.6" wanted="etcd 3.4 from 3.4.22, or 3.5 from 3.5.6" ;;
valkey-server)
    # Debian's redis-server is a link to this program, which looks at its own name to tell its job.
    programs=valkey-server debian_program=redis-check-rdb conda=valkey-server
    debian="redis-tools libjemalloc2 liblzf1 libatomic1" wanted="Valkey, or Redis 7 or later" ;;
weed)
    programs=weed debian="" conda=seaweedfs wanted="SeaweedFS 4.18 or later" ask_version=version ;;
nats-server)
    programs=$name debian_program=$name debian=$name conda="" wanted="NATS 2.9 or later" ;;
promtool)
    programs=promtool debian_program=promtool debian=prometheus conda=prometheus wanted="promtool, from Prometheus" ;;
prometheus)
    programs=prometheus debian_program=prometheus debian=prometheus conda=prometheus wanted=Prometheus ;;
victoria-metrics)
    programs=$name debian_program=$name debian=$name conda="" wanted=VictoriaMetrics ;;
prometheus-redis-exporter)
    programs="$name redis_exporter" debian_program=$name debian=$name conda="" wanted=redis_exporter ;;
helm)
    programs=helm debian="" conda=kubernetes-helm wanted="Helm 3 or later" ask_version=version ;;
kube-apiserver)
    programs=kube-apiserver debian="" conda=kubernetes-server wanted="kube-apiserver, from Kubernetes" ;;
go)
    programs=go debian="" conda="go-nocgo>=1.22" wanted="Go 1.22 or later" ask_version=version ;;
javac)
    programs=javac debian="" conda="openjdk=17" wanted="the JDK of Java 17" ;;
java)
    programs=java debian="" conda="openjdk=25" wanted="Java 21 or later" ;;
tomcat)
    # Only jars, which go to the folder TOOLS/tomcat.
    debian="libtomcat10-embed-java libtomcat10-java" ;;
node)
    programs=node debian="" conda=nodejs wanted="Node.js 20 or later, with npm" ;;
python)
    programs=python3.15 debian="" conda="python=3.15" wanted="Python 3.15, with its headers and venv" ;;
python3.14t)
    programs=python3.14t debian="" conda="python-freethreading=3.14" wanted="free-threaded Python 3.14, with its headers and venv" ;;
esac

works() {
    version=$("$1" $ask_version 2>/dev/null) || return 1
    case $version in *" v="[1-6].* | v[0-9].* | v1[0-9].*) return 1 ;; esac
    [ "$name" != go ] || case $version in *" go1."1[0-9][.\ ]* | *" go1."2[01][.\ ]*) return 1 ;; esac
    [ "$name" != javac ] || case $version in "javac 17"*) ;; *) return 1 ;; esac
    [ "$name" != java ] || echo "$version" | grep -Eq '^[a-z]+ (2[1-9]|[3-9][0-9])' || return 1
    # The releases that the launcher accepts: LEAST_PATCH in deploy/etcd/program.py.
    [ "$name" != etcd ] || echo "$version" |
        grep -Eq '^etcd Version: 3\.(4\.(2[2-9]|[3-9][0-9])|5\.([6-9]|[1-9][0-9])|[67]\.)' || return 1
    [ "$name" != node ] || [ -e "$(dirname "$(realpath "$1")")/npm" ] || command -v npm >/dev/null
}

from_path() {
    for program in $programs; do
        found=$(command -v "$program") && works "$found" && ln -sf "$found" "$name" && return
    done
    return 1
}

# Private package lists, since the machine's may be empty or old and only root can refresh those.
unpack_debian() {
    [ -n "$debian" ] && command -v apt-get >/dev/null || return 1
    root=$PWD/debian-$name
    rm -rf "$root" "$name" && mkdir -p "$root/apt/lists/partial" "$root/apt/cache"
    set -- -qq -o "Dir::State::Lists=$root/apt/lists" -o "Dir::Cache=$root/apt/cache" \
        -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)"
    (cd "$root/apt" && { apt-get "$@" download $debian 2>/dev/null ||
        { apt-get "$@" update && apt-get "$@" download $debian; }; }) || return 1
    for package in "$root"/apt/*.deb; do dpkg-deb -x "$package" "$root" || return 1; done
    rm -rf "$root/apt"
}

from_debian() {
    unpack_debian || return 1
    mv "$root"/usr/*bin/"$debian_program" "$root/$name"
    set -- "$root"/usr/lib/*-linux-*
    if [ -d "$1" ]; then
        printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' "$1" "$root/$name" >"$name" && chmod +x "$name"
    else
        mv "$root/$name" "$name" && rm -rf "$root"
    fi
    works "./$name"
}

# One at a time on this machine. micromamba deletes the file of its own lock as it ends, so one that waited for
# that lock and one that starts later both unpack into the package cache, and delete each other's folders.
from_conda_forge() {
    [ -n "$conda" ] && mamba=$(command -v micromamba) &&
        flock "$mamba" "$mamba" create -q -y -p "$PWD/conda-$name" -c conda-forge "$conda" &&
        ln -sf "$PWD/conda-$name/bin/$name" "$name" && works "./$name"
}

from_anywhere() {
    if [ "$name" = valkey-server ]; then
        # Debian's is Redis, which stands in only where no Valkey is to be had.
        from_path || from_conda_forge && return
        echo "Valkey is not on PATH, and conda-forge's needs a working micromamba. Using Redis in its place." >&2
        programs=redis-server
        from_path || from_debian
    else
        from_path || from_debian || from_conda_forge
    fi
}

if [ "$name" = tomcat ]; then
    unpack_debian || { echo "Could not get Tomcat 10.1. Put its embed-core and annotations-api jars in $PWD/tomcat." >&2; exit 1; }
    mkdir tomcat && cp -L "$root"/usr/share/java/tomcat10-embed-core.jar "$root"/usr/share/java/tomcat10-annotations-api.jar tomcat
    rm -rf "$root"
    exit
fi

from_anywhere || {
    rm -f "$name"
    echo "Could not get $wanted. Install it, put it on PATH, and run make again." >&2
    exit 1
}
"./$name" $ask_version | head -n 1
