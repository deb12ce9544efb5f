# Servers in containers

## The problem

A server wrote two notes in its bundle, and showed only certificates that `bundle` had made. On Kubernetes the bundle is a read-only Secret, and
certificates come from the platform and expire.

## Options

None of the losers was built.

| Question | Options | Choice |
|---|---|---|
| Where the notes go | Teach every user of a bundle a second folder; copy the bundle to a writable one; fill a writable one with links | Links. Nothing else changes, and a copy would miss a renewed certificate. |
| Whose authority | Give `bundle` the operator's signing key; trust their authority beside our own | Trust both. We never hold their key, and `wait` and `recover` keep a certificate of their own. |
| Renewal | Reload every TLS context in place; restart the server process | Restart. It costs one failover every few weeks, and etcd rereads its files by itself. |
| A liveness probe | `/health/live`; none | None. A server rightly stays down while its launcher waits for a quorum, and a restart would only hide the reason. |

## What was run

No container engine was at hand. The test installs the chart into a real kube-apiserver that enforces the `restricted` standard, and a stand-in for the
kubelet runs each pod's command under a read-only root. Buildah built the image on a base made with debootstrap, and three servers ran in it as its own user.
The image was 897 MB. No real kubelet, cluster DNS or volume driver has run any of this. The dashboard's queries pass `promtool`, but no Grafana has drawn it.

## A rollout

Kubernetes 1.33 ignores `minReadySeconds` for pods that start together, and restarted the next server 0.1 s after the last was ready.
`OrderedReady` honours it, but no server is ready until all have started, and the field cannot be changed in an upgrade. So the 30 s moved
into the readiness probe, where drains honour it too. Such a rollout also never looks at the pods that it has not reached, so a `preStop`
hook waits while another member is down. The hook's command is tested against real servers. No kubelet has run the probe or the hook.

## What is left

The note that a server has had data lives in the pod's memory. So if every volume is deleted, the install starts empty, where one on machines refuses.
