"""Whether a pod, or a pod's template, is given a key of a ConfigMap. No I/O."""

from switchback.agent.targets.kubernetes.paths import Json, Named, find


def reads(made_from: Json, config_map: str, key: str) -> bool:
    spec = made_from["spec"]
    files = {each["name"] for each in spec.get("volumes") or () if _has_file(each, config_map, key)}
    return any(
        _has_variable(container, config_map, key)
        or any(mount["name"] in files for mount in container.get("volumeMounts") or ())
        for container in (*spec["containers"], *(spec.get("initContainers") or ()))
    )


def _has_file(volume: Json, config_map: str, key: str) -> bool:
    """A volume with no `items` has every key."""
    sources = (each.get("configMap") for each in (volume, *(find(volume, ("projected", "sources")) or ())))
    named = (each for each in sources if each and each.get("name") == config_map)
    return any(not each.get("items") or key in (item["key"] for item in each["items"]) for each in named)


def _has_variable(container: Json, config_map: str, key: str) -> bool:
    """One that the container lists hides that of its name in `envFrom`."""
    listed = (find(each, ("valueFrom", "configMapKeyRef")) or {} for each in container.get("env") or ())
    return any((each.get("name"), each.get("key")) == (config_map, key) for each in listed) or any(
        find(each, ("configMapRef", "name")) == config_map
        and not find(container, ("env", Named(each.get("prefix", "") + key)))
        for each in container.get("envFrom") or ()
    )
