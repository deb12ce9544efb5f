"""Every driver. A new kind of target needs only one more here."""

from tests.contracts.targets.caches import Sentinels, Valkey, ValkeyCluster
from tests.contracts.targets.objects import Autoscaler, ConfigMap, Deployment, StatefulSet
from tests.contracts.targets.workers import Callbacks, Commands, SlowCommands

OBJECTS = [Deployment, StatefulSet, ConfigMap, Autoscaler]
DRIVERS = [Valkey, ValkeyCluster, Sentinels, Commands, SlowCommands, Callbacks, *OBJECTS]
