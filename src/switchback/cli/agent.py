"""`agent`: the sidecar."""

import asyncio
import ipaddress
import os
import re
import shlex
import shutil
import socket
import ssl
from pathlib import Path

import click
from click.core import ParameterSource
from msgspec.structs import replace

from switchback.agent import sidecar
from switchback.agent.central import agent as central
from switchback.agent.central.options import CentralOptions
from switchback.agent.options import Options, Scraping
from switchback.agent.series.discovery import Discovery, is_url, scrape_url
from switchback.agent.series.source import MAX_SOURCES
from switchback.agent.targets.notice import TargetName, send_notice
from switchback.agent.targets.specs import CommandSpec, KubernetesSpec, Spec, ValkeySpec
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS
from switchback.agent.targets.valkey.topology import Deployment
from switchback.cli.output import say
from switchback.clock import SECOND_US
from switchback.config import load_config
from switchback.errors import InputError
from switchback.schedule.durations import format_duration, parse_duration_us
from switchback.schedule.selectors import parse_matchers, plain_name
from switchback.service.logs import add_fields, start_logging
from switchback.service.renewing import RenewingTls
from switchback.wire.limits import check_cluster_name, check_label
from switchback.wire.source_names import without_secrets
from switchback.wire.vouch import CacheState

PASSWORD_VARIABLE = "SWITCHBACK_VALKEY_PASSWORD"
SENTINEL_PASSWORD_VARIABLE = "SWITCHBACK_SENTINEL_PASSWORD"
TOKEN_VARIABLE = "SWITCHBACK_AGENT_TOKEN"
_CENTRAL_OPTIONS = {
    "prometheus",
    "by",
    "replica_label",
    "samples_within",
    "cluster",
    "name",
    "monitor",
    "certificate",
    "key",
    "no_tls",
    "state_dir",
}


@click.command()
@click.option("--cluster", help="That of the service or the app. --prometheus reads all, unless it is given.")
@click.option("--name", help="Names what it drives. Keep it the same across restarts. [default: HOST:PORT]")
@click.option("--valkey", "--redis", "url", metavar="URL", help="The server, as valkey://HOST:PORT.")
@click.option("--valkey-cluster", "seed", metavar="URL", help="Any server of a cluster. All are then driven.")
@click.option("--sentinel", metavar="URL", help="A Sentinel. Its primary and replicas are then driven.")
@click.option("--primary", metavar="NAME", help="The primary's name, if the Sentinel watches several.")
@click.option("--kubernetes", metavar="KIND/NAME", help="An hpa, deployment, statefulset or configmap.")
@click.option(
    "--namespace", metavar="NAME", help="That of --kubernetes. [default: the pod's or the context's]"
)
@click.option("--used-by", metavar="KIND/NAME", multiple=True, help="Reads the configmap. May repeat.")
@click.option(
    "--kubeconfig", metavar="FILE", help="[default: the pod's account, $KUBECONFIG, ~/.kube/config]"
)
@click.option("--context", metavar="NAME", help="Of the kubeconfig. [default: its current one]")
@click.option("--apply", metavar="COMMAND", help="Applies the settings that it gets as JSON on its input.")
@click.option("--read", metavar="COMMAND", help="Prints the settings that are serving, as JSON.")
@click.option(
    "--setting",
    "settings",
    metavar="NAME[=PARAMETER]",
    multiple=True,
    help="A setting to drive, such as pool=env.POOL or cpu=target.cpu for --kubernetes. "
    "[default for Valkey: policy, and the eviction parameters]",
)
@click.option(
    "--hits", metavar="METRIC", help="Record Valkey's lookups under this name: 1 for a hit, else 0."
)
@click.option("--scrape", metavar="URL", multiple=True, help="Read these Prometheus metrics. May repeat.")
@click.option(
    "--discover",
    metavar="FILE|URL",
    multiple=True,
    help="Scrape the targets of a Prometheus file or HTTP discovery. May repeat.",
)
@click.option("--match", metavar="LABELS", help='Only discovered targets with these: job="fares".')
@click.option("--scrape-every", metavar="TIME", default="10s", show_default=True, help="Between scrapes.")
@click.option("--otlp", metavar="[IP:]PORT", help="Take OpenTelemetry metrics over HTTP, usually on 4318.")
@click.option("--prometheus", metavar="URL", help="Measure every cluster from this store's raw samples.")
@click.option("--by", metavar="LABEL", help="Names a series' cluster in --prometheus. [default: cluster]")
@click.option(
    "--replica-label",
    metavar="LABEL",
    help="Series in --prometheus that differ only in this count once. [default: prometheus_replica]",
)
@click.option(
    "--samples-within",
    metavar="TIME",
    help="--prometheus has a series' next sample within this time of its last. [default: 2m]",
)
@click.option("--listen", metavar="[IP:]PORT", help="Serve OFREP and record calls, by default on loopback.")
@click.option("--monitor", metavar="[IP:]PORT", help="Serve only health and metrics. --listen has them too.")
@click.option("--certificate", type=Path, help="Serve every port with TLS. Needed off loopback.")
@click.option("--key", type=Path, help="The certificate's key, if it is in another file.")
@click.option(
    "--no-tls",
    is_flag=True,
    envvar="SWITCHBACK_AGENT_NO_TLS",
    help="Serve plain HTTP off loopback, for a network that encrypts by itself.",
)
@click.option(
    "--poll",
    metavar="TIME",
    help="Between readings. [default: 100ms for one Valkey, 500ms for several, else 1s]",
)
@click.option("--timeout", metavar="TIME", default="3s", show_default=True, help="For one call or command.")
@click.option(
    "--converges-within",
    metavar="TIME",
    help="Until a change is serving. One that takes longer is stuck. [default: 10m for a rollout, else 1m]",
)
@click.option(
    "--state-dir", type=Path, help="Should outlive the agent. [default: $SWITCHBACK_SPOOL, /var/tmp]"
)
@click.option("--retire", is_flag=True, help="Say that what --name names is gone for good, and exit.")
def agent(
    cluster: str | None,
    name: str | None,
    url: str | None,
    seed: str | None,
    sentinel: str | None,
    primary: str | None,
    kubernetes: str | None,
    namespace: str | None,
    used_by: tuple[str, ...],
    kubeconfig: str | None,
    context: str | None,
    apply: str | None,
    read: str | None,
    settings: tuple[str, ...],
    hits: str | None,
    scrape: tuple[str, ...],
    discover: tuple[str, ...],
    match: str | None,
    scrape_every: str,
    otlp: str | None,
    prometheus: str | None,
    by: str | None,
    replica_label: str | None,
    samples_within: str | None,
    listen: str | None,
    monitor: str | None,
    certificate: Path | None,
    key: Path | None,
    no_tls: bool,
    poll: str | None,
    timeout: str,
    converges_within: str | None,
    state_dir: Path | None,
    retire: bool,
) -> None:
    """Drive a service's settings, read the metrics that apps export, or serve apps in any language."""
    token = os.environ.get(TOKEN_VARIABLE) or None
    if prometheus is not None:
        monitored = _address("--monitor", monitor) if monitor else None
        tls = _tls([monitored[0]] if monitored else [], certificate, key, no_tls)
        reading = _store_options(prometheus, by, replica_label, samples_within, cluster, name, state_dir)
        start_logging("agent")
        add_fields(agent=reading.name)
        return central.run(reading._replace(monitor=monitored, token=token, tls=tls))
    if by or replica_label or samples_within:
        raise InputError("--by, --replica-label and --samples-within need --prometheus.")
    if cluster is None:
        raise click.UsageError("Missing option '--cluster'.")
    check_cluster_name(cluster)
    for option, text in (("--name", name), ("--hits", hits), *(("--setting", each) for each in settings)):
        if text is not None:
            check_label(option, text)
    if sum(map(bool, (url, seed, sentinel))) > 1:
        raise InputError("Give only one of --valkey, --valkey-cluster and --sentinel.")
    if primary and not sentinel:
        raise InputError("--primary is a name among Sentinels, so it needs --sentinel.")
    url = url or seed or sentinel
    timeout_s = _duration_us("--timeout", timeout, 100_000) / SECOND_US
    if sum(map(bool, (url, kubernetes, apply or read))) > 1:
        raise InputError("An agent drives one thing. Give --valkey, or --kubernetes, or --apply and --read.")
    if not kubernetes and (namespace or used_by or kubeconfig or context):
        raise InputError("--namespace, --used-by, --kubeconfig and --context need --kubernetes.")
    target: Spec | Deployment | None
    if kubernetes:
        fields = {each.partition("=")[0]: each.split("=", 1)[-1] for each in settings}
        target = KubernetesSpec(
            kubernetes, fields, used_by, kubeconfig, context, namespace, timeout_s=timeout_s
        ).resolved()
        target = replace(
            target, converges_us=_converges_us(converges_within or ("10m" if target.restarts else "1m"))
        )
    else:
        target = _target(url, apply, read, settings, timeout_s, converges_within)
    if isinstance(target, ValkeySpec) and (seed or sentinel):
        if target.url.startswith("unix:"):
            raise InputError("The other servers are reached as the first is, so give its HOST:PORT.")
        target = Deployment(target, bool(sentinel), primary, os.environ.get(SENTINEL_PASSWORD_VARIABLE))
    if hits and not url:
        raise InputError("--hits reads Valkey's INFO, so it needs --valkey.")
    scraping = _scraping(scrape, discover, match, scrape_every)
    if not (target or listen or scraping or otlp or (retire and name)):
        raise InputError(
            "Give --name of what to retire, as `switchback status` shows it."
            if retire
            else "The agent has nothing to do. Give --valkey or --kubernetes, or --apply and --read, or "
            "--listen, --scrape, --discover or --otlp."
        )
    address = _address("--listen", listen) if listen else None
    monitored = _address("--monitor", monitor) if monitor else None
    exported = _address("--otlp", otlp) if otlp else None
    tls = _tls([each[0] for each in (address, monitored, exported) if each], certificate, key, no_tls)
    name = name or _default_name(target, address or exported)
    config = load_config(None)
    if retire:
        asyncio.run(send_notice(TargetName(config, cluster, name), CacheState(0, "down"), retire=True))
        return say(f"From now on, {cluster} needs no agent to vouch for {name}.")
    poll_us = _duration_us(
        "--poll", poll or ("500ms" if seed or sentinel else "100ms" if url else "1s"), 10_000
    )
    start_logging("agent")
    add_fields(cluster=cluster, agent=name)
    options = Options(config, cluster, name, state_dir, target, poll_us, hits, address, monitored, token)
    sidecar.run(options._replace(scraping=scraping, otlp=exported, tls=tls))


def _label_name(option: str, given: str | None, default: str) -> str:
    if not re.fullmatch(r"[A-Za-z_][\w.]*", name := default if given is None else given, re.ASCII):
        raise InputError(f"{option} takes the name of one label, such as {default}.")
    return plain_name(name)


def _store_options(
    url: str,
    by: str | None,
    replica_label: str | None,
    within: str | None,
    cluster: str | None,
    name: str | None,
    state_dir: Path | None,
) -> CentralOptions:
    context = click.get_current_context()
    for each in context.command.params:
        is_given = context.get_parameter_source(each.name or "") is ParameterSource.COMMANDLINE
        if is_given and each.name not in _CENTRAL_OPTIONS:
            raise InputError(f"With --prometheus, an agent only measures. Run another for {each.opts[0]}.")
    if cluster is not None:
        check_cluster_name(cluster)
    check_label("--name", name := name or "prometheus")
    by = _label_name("--by", by, "cluster")
    replica_label = _label_name("--replica-label", replica_label, "") if replica_label else None
    if replica_label in (by, "job", "instance"):
        raise InputError(
            f"--replica-label cannot be {replica_label}, which tells clusters or processes apart."
        )
    wait_us = _duration_us("--samples-within", within or "2m", SECOND_US)
    return CentralOptions(load_config(None), name, state_dir, url, by, cluster, wait_us, replica_label)


def _scraping(
    urls: tuple[str, ...], places: tuple[str, ...], match: str | None, every: str
) -> Scraping | None:
    if match and not places:
        raise InputError("--match chooses among discovered targets, so it needs --discover.")
    if len(urls) > MAX_SOURCES:
        raise InputError(f"An agent reads up to {MAX_SOURCES:,} targets. Divide them among agents.")
    option = "--scrape"
    try:
        urls, option = tuple(map(scrape_url, urls)), "--match"
        matchers = parse_matchers((match or "").strip().removeprefix("{").removesuffix("}"))
        for place in places:
            option = f"--discover {without_secrets(place)}"
            if is_url(place):
                scrape_url(place)
            else:
                Discovery(place, matchers).check()
    except InputError as error:
        raise InputError(f"{option}: {str(error).rstrip('.')}.") from error
    every_us = _duration_us("--scrape-every", every, 100_000)
    return Scraping(urls, tuple(dict.fromkeys(places)), matchers, every_us) if urls or places else None


def _target(
    url: str | None,
    apply: str | None,
    read: str | None,
    settings: tuple[str, ...],
    timeout_s: float,
    converges: str | None,
) -> Spec | None:
    if converges and not apply:
        raise InputError("--converges-within is for a slow setting, so it needs --apply or --kubernetes.")
    if url:
        parameters = {each.partition("=")[0]: each.rpartition("=")[2].lower() for each in settings}
        for name, parameter in parameters.items():
            if not (name and re.fullmatch(r"[a-z0-9._-]+", parameter)):
                raise InputError("Write --setting as NAME or NAME=PARAMETER: policy=maxmemory-policy.")
        password = os.environ.get(PASSWORD_VARIABLE)
        target = ValkeySpec(url, password, parameters or DEFAULT_PARAMETERS, timeout_s=timeout_s)
        target.open()
        return target
    if apply and read and settings:
        commands = _words("--apply", apply), _words("--read", read)
        converges_us = _converges_us(converges or "1m")
        slow = bool(converges and converges_us)
        return CommandSpec(
            *commands,
            list(settings),
            timeout_s=timeout_s,
            converges_us=converges_us,
            slow=slow,
            restarts=slow,
        )
    if apply or read or settings:
        raise InputError("Commands need all of --apply, --read and --setting: only what is read back counts.")
    return None


def _converges_us(text: str) -> int:
    return _duration_us("--converges-within", text, 0, 24 * 3600 * SECOND_US)


def _words(option: str, command: str) -> list[str]:
    try:
        words = shlex.split(command)
    except ValueError as error:
        raise InputError(f"{option} cannot be split into words: {error}.") from error
    if not (words and shutil.which(words[0])):
        raise InputError(f"{option} must begin with a program that can be run. Check its path and mode.")
    if {"|", "&&", "||", ">", "<"} & set(words):
        raise InputError(f"No shell runs {option}. Put pipes and redirections in a script, and name that.")
    return words


def _duration_us(option: str, text: str, least_us: int, most_us: int = 600 * SECOND_US) -> int:
    if not least_us <= (duration_us := parse_duration_us(text)) <= most_us:
        raise InputError(f"{option} must be from {format_duration(least_us)} to {format_duration(most_us)}.")
    return duration_us


def _address(option: str, listen: str) -> tuple[str, int]:
    host, _, port = listen.rpartition(":")
    host = "127.0.0.1" if host in ("", "localhost") else host.strip("[]")
    try:
        local, number = ipaddress.ip_address(host).is_loopback, int(port)
        if not 0 <= number < 1 << 16:
            raise ValueError(port)
    except ValueError:
        raise InputError(f"Write {option} as PORT or IP:PORT, such as 8016 or 127.0.0.1:8016.") from None
    if not (local or os.environ.get(TOKEN_VARIABLE)):
        raise InputError(f"Others could reach {host}. Listen on loopback, or set ${TOKEN_VARIABLE}.")
    return host, number


def _tls(hosts: list[str], certificate: Path | None, key: Path | None, no_tls: bool) -> ssl.SSLContext | None:
    exposed = [host for host in hosts if not ipaddress.ip_address(host).is_loopback]
    if key and not certificate:
        raise InputError("--key needs --certificate.")
    if exposed and not (certificate or no_tls):
        raise InputError(
            f"Callers of {exposed[0]} would send the agent's token in clear. Give --certificate and --key, "
            "or listen on loopback. If the network encrypts by itself, as a service mesh does, give --no-tls."
        )
    return RenewingTls(certificate, key or certificate) if certificate else None


def _default_name(target: Spec | Deployment | None, address: tuple[str, int] | None) -> str:
    """A cache on another machine keeps its name wherever its agent runs."""
    if isinstance(target, KubernetesSpec):
        return f"{target.namespace}/{target.ref}"[-128:]
    if isinstance(target, Deployment):
        return f"servers of {target.seed.open().place}"[-128:]
    if isinstance(target, ValkeySpec):
        place = target.open().place
        host, _, port = place.rpartition(":")
        if host and not re.fullmatch(r"localhost|127\..*|::1|None", host):
            return place[-128:]
    elif target:
        port = ",".join(target.settings)
    else:
        port = str(address[1] if address else "scrape")
    return f"{socket.gethostname()[:64]}:{port[-63:]}"


COMMANDS = [agent]
