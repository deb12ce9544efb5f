"""The service's objects, as its team would keep them in Git."""

import sys
from pathlib import Path

from examples.kubernetes.stand_ins import NODE


def workload(kind: str = "Deployment", replicas: int = 2, pool: int = 8, supplier_s: float = 0.3) -> dict:
    container = {
        "name": "fares",
        "image": "fares:1",
        "command": [sys.executable, "-I", "-S", str(Path(__file__).with_name("fares.py")), str(supplier_s)],
        "env": [{"name": "POOL", "value": str(pool)}],
        "resources": {"requests": {"cpu": "100m"}, "limits": {"memory": "256Mi"}},
    }
    template = {
        "metadata": {"labels": {"app": "fares"}},
        "spec": {"nodeName": NODE, "containers": [container]},
    }
    spec = {"replicas": replicas, "selector": {"matchLabels": {"app": "fares"}}, "template": template}
    return {"apiVersion": "apps/v1", "kind": kind, "metadata": {"name": "fares"}, "spec": spec}


def autoscaler(cpu_percent: int) -> dict:
    target = {"type": "Utilization", "averageUtilization": cpu_percent}
    spec = {
        "scaleTargetRef": {"apiVersion": "apps/v1", "kind": "Deployment", "name": "fares"},
        "minReplicas": 2,
        "maxReplicas": 12,
        "metrics": [{"type": "Resource", "resource": {"name": "cpu", "target": target}}],
        "behavior": {
            "scaleDown": {"stabilizationWindowSeconds": 2},
            "scaleUp": {"policies": [{"type": "Pods", "value": 12, "periodSeconds": 1}]},
        },
    }
    return {
        "apiVersion": "autoscaling/v2",
        "kind": "HorizontalPodAutoscaler",
        "metadata": {"name": "fares"},
        "spec": spec,
    }
